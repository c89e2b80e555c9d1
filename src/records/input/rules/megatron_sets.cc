// Megatron's tools leave several sets of files in one folder: partitions beside the file that joins
// them, and a file for each field of the same documents, such as their text and their labels.

#include <algorithm>
#include <deque>
#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "records/files/in_parallel.h"
#include "records/format/file_names.h"
#include "records/input/megatron_files.h"
#include "records/input/rules/checks.h"
#include "records/input/source.h"
#include "runtime/base/bytes.h"
#include "runtime/base/checksum.h"

namespace eshuf {
namespace {

constexpr size_t kFirstDocuments = 16;
constexpr size_t kUnlikeLengthsMin =
    4;  // Among those. With fewer, chance could make two files alike.
constexpr size_t kComparedBytes = 64 * kKiB;

// What is learnt of a file from its start.
struct Outline {
  [[nodiscard]] const pb::InputFile& index() const {
    return file->has_index() ? file->index() : file->list();
  }

  const pb::InputFile* file;
  uint64_t documents = 0;
  uint64_t tokens = 0;
  uint64_t bytes = 0;
  std::vector<uint32_t> first_lengths{};
  uint32_t first_crc = 0;  // Of the start of its first document.
};

void Measure(Outline& outline) try {
  MegatronIndexFile opened(outline.index());
  MegatronIndex& index = opened.index;
  outline.documents = index.documents();
  outline.bytes = index.data_bytes();
  outline.tokens = outline.bytes / index.type().bytes;
  if (outline.documents == 0) return;
  for (uint64_t next = 0, start = 0; next < std::min(kFirstDocuments, outline.documents); ++next) {
    const uint64_t bytes = index.Measure(next, start);
    outline.first_lengths.push_back(bytes / index.type().bytes);
    start += bytes;
  }
  outline.first_crc =
      Crc32(FirstBytesOf(*outline.file, std::min(kComparedBytes, index.StartOf(1))));
} catch (const Error& error) {
  if (error.kind() != ErrorKind::kInvalid) throw;
  outline.bytes = 0;  // Damage is for the file's reader to judge.
}

bool BeginsWith(const Outline& whole, const Outline& part) {
  const size_t bytes = std::min(kComparedBytes, part.bytes);
  return std::equal(part.first_lengths.begin(), part.first_lengths.end(),
                    whole.first_lengths.begin()) &&
         MegatronIndexFile(whole.index()).index.StartOf(part.documents) == part.bytes &&
         FirstBytesOf(*whole.file, bytes) == FirstBytesOf(*part.file, bytes);
}

// A file that joins others begins with one of them, whatever it is called.
std::optional<std::string> FindJoined(std::span<Outline> outlines) {
  std::ranges::sort(outlines, {}, [](const Outline& outline) {
    return std::tie(outline.first_crc, outline.first_lengths, outline.documents);
  });
  const auto part =
      std::ranges::adjacent_find(outlines, [](const Outline& part, const Outline& whole) {
        return part.first_crc == whole.first_crc && part.documents <= whole.documents &&
               BeginsWith(whole, part);
      });
  if (part == outlines.end()) return std::nullopt;
  return fmt::format("{} begins with all the documents of {}", std::next(part)->file->path(),
                     part->file->path());
}

std::string WithoutDigits(std::string path) {
  std::erase_if(path, [](char byte) { return byte >= '0' && byte <= '9'; });
  return path;
}

// From a path such as `d/web_0_text_document.bin`.
struct Name {
  std::string prefix;  // `d/web_0`
  std::string family;  // `d/web`
  std::string field;   // `_text_document`
};

std::optional<Name> NameOf(const Outline& outline) {
  const std::string folder(FolderOf(outline.file->path()));
  const std::string name = DecodedName(outline.file->path());
  if (!name.ends_with("_document.bin") && !name.ends_with("_sentence.bin")) return std::nullopt;
  const size_t field = name.substr(0, name.rfind('_')).rfind('_');
  if (field == std::string::npos) return std::nullopt;
  return Name{.prefix = folder + name.substr(0, field),
              .family = folder + name.substr(0, name.find('_')),
              .field = name.substr(field)};
}

// Whether `whole` has documents of the part's first lengths in a row.
bool HasLengthsOf(const Outline& whole, const Outline& part) try {
  MegatronIndexFile opened(whole.index());
  std::deque<uint32_t> lengths;
  for (uint64_t next = 0, start = 0; next < whole.documents; ++next) {
    const uint64_t bytes = opened.index.Measure(next, start);
    start += bytes;
    lengths.push_back(bytes / opened.index.type().bytes);
    if (lengths.size() > part.first_lengths.size()) lengths.pop_front();
    if (std::ranges::equal(lengths, part.first_lengths)) return true;
  }
  return false;
} catch (const Error& error) {
  if (error.kind() != ErrorKind::kInvalid) throw;
  return false;  // Damage is for the file's reader to judge.
}

// Megatron numbers partitions from 0. Without that one, the number may be part of a corpus's name.
std::optional<std::string> FindPartition(std::span<Outline> outlines) {
  constexpr size_t kDigitsMax = 3;  // A year is no partition's number.
  std::map<std::string, const Outline*> by_name;
  for (const Outline& outline : outlines) {
    if (const auto name = NameOf(outline)) by_name[name->prefix + name->field] = &outline;
  }
  for (const Outline& part : outlines) {
    const std::optional<Name> name = NameOf(part);
    if (!name) continue;
    const size_t joint = name->prefix.rfind('_');
    const std::string number = name->prefix.substr(joint + 1);
    if (number.size() > kDigitsMax || !ParseWholeNumber<uint16_t>(number)) continue;
    const auto whole = by_name.find(name->prefix.substr(0, joint) + name->field);
    if (whole == by_name.end() || whole->second->bytes <= part.bytes) continue;
    if (ParseWholeNumber<uint16_t>(number) != 0 && !HasLengthsOf(*whole->second, part)) continue;
    return fmt::format("by its name, {} is a partition of {}", part.file->path(),
                       whole->second->file->path());
  }
  return std::nullopt;
}

// Labels and masks have a value for each token. Other fields have as many documents, and a name
// that differs in the field.
std::optional<std::string> FindFields(std::span<Outline> outlines) {
  std::map<std::tuple<uint64_t, uint64_t, std::vector<uint32_t>>, const Outline*> by_lengths;
  std::map<std::pair<uint64_t, std::string>, std::pair<std::string, const Outline*>> by_family;
  const auto found = [](const Outline& one, const Outline& other) {
    return fmt::format("{} and {} seem to hold two fields of the same documents", one.file->path(),
                       other.file->path());
  };
  for (const Outline& outline : outlines) {
    const std::vector<uint32_t>& lengths = outline.first_lengths;
    if (std::set(lengths.begin(), lengths.end()).size() >= kUnlikeLengthsMin) {
      const Outline& first =
          *by_lengths.try_emplace({outline.documents, outline.tokens, lengths}, &outline)
               .first->second;
      if (WithoutDigits(first.file->path()) != WithoutDigits(outline.file->path())) {
        return found(first, outline);
      }
    }
    const std::optional<Name> name = NameOf(outline);
    if (!name) continue;
    const auto& [field, first] =
        by_family.try_emplace({outline.documents, name->family}, name->field, &outline)
            .first->second;
    if (field != name->field) return found(*first, outline);
  }
  return std::nullopt;
}

}  // namespace

void CheckMegatronSets(const Evidence& evidence) {
  std::vector<Outline> outlines;
  for (const pb::InputFile* file : evidence.files) {
    const Outline outline{.file = file};
    // An output may repeat records, so two of its shards may begin alike.
    if (outline.index().path().ends_with(".idx") && !file->shard()) outlines.push_back(outline);
  }
  if (outlines.size() < 2) return;
  InParallel(outlines.size(), RequestsAtOnce(evidence.files.back()->path()),
             [&](size_t number) { Measure(outlines[number]); });
  std::erase_if(outlines, [](const Outline& outline) { return outline.bytes == 0; });
  for (const auto find : {FindPartition, FindJoined, FindFields}) {
    if (const std::optional<std::string> sets = find(outlines)) throw SeveralSets(*sets);
  }
}

}  // namespace eshuf
