#include "records/input/repeats.h"

#include <functional>
#include <map>

#include "records/format/file_names.h"
#include "records/format/tar.h"
#include "records/input/extent_reader.h"
#include "records/input/key_ledger.h"
#include "runtime/base/memory.h"

namespace eshuf {
namespace {

constexpr size_t kSampleRecords = 32;

// A WebDataset sample may have got a new key, so only its members' data count.
size_t Fingerprint(std::string_view record, bool has_key) {
  const std::hash<std::string_view> hash;
  if (!has_key) return hash(record);
  size_t sum = 0;
  while (const std::optional<TarMember> member = ParseTarMember(record)) {
    sum += hash(record.substr(member->head_bytes, member->data_bytes));
    record.remove_prefix(member->bytes());
  }
  return sum;
}

// Gives `take` the fingerprints of the file's records, until it returns false.
void ReadFingerprints(const pb::Format& format, const pb::InputFile& file, const ReadLimits& limits,
                      const std::function<bool(size_t)>& take) {
  const Pages buffer(limits.BufferBytes());
  const bool has_keys = HasKeys(format);
  pb::InputUnit unit;
  *unit.add_extents() = MakeExtent(file, 0, file.size());
  const std::unique_ptr<UnitReader> reader = UnitReader::Open(format, unit, limits, buffer.bytes());
  while (std::optional<RecordBatch> batch = reader->Next()) {
    for (const uint32_t size : batch->sizes) {
      if (!take(Fingerprint(batch->bytes.substr(0, size), has_keys))) return;
      batch->bytes.remove_prefix(size);
    }
  }
}

}  // namespace

std::vector<std::string_view> FoldersOfRepeats(const Inputs& inputs,
                                               std::span<const std::string_view> folders,
                                               const ReadLimits& limits) {
  std::multimap<size_t, std::string_view> sought;
  std::map<std::string_view, size_t> missed;
  for (const std::string_view folder : folders) missed[folder] = 0;
  for (const pb::InputFile& file : inputs.files) {
    const auto count = missed.find(FolderOf(file.path()));
    if (count == missed.end() || count->second == kSampleRecords) continue;
    ReadFingerprints(inputs.format, file, limits, [&](size_t fingerprint) {
      sought.emplace(fingerprint, count->first);
      return ++count->second < kSampleRecords;
    });
  }
  std::vector<std::string_view> repeats;
  for (const pb::InputFile& file : inputs.files) {
    if (sought.empty()) break;
    const std::string_view here = FolderOf(file.path());
    ReadFingerprints(inputs.format, file, limits, [&](size_t fingerprint) {
      for (auto [entry, end] = sought.equal_range(fingerprint); entry != end;) {
        const std::string_view folder = entry->second;
        if (folder != here && --missed[folder] == 0) repeats.push_back(folder);
        entry = folder != here ? sought.erase(entry) : std::next(entry);
      }
      return true;
    });
  }
  return repeats;
}

}  // namespace eshuf
