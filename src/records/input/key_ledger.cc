#include "records/input/key_ledger.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <deque>
#include <map>
#include <mutex>
#include <queue>
#include <set>
#include <tuple>

#include "records/files/in_parallel.h"
#include "records/files/posix_files.h"
#include "records/files/storage.h"
#include "records/format/tar.h"
#include "records/format/webdataset.h"
#include "records/input/torn_samples.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

struct Entry {
  uint64_t hash = 0;  // Only to make comparing quick.
  std::string key;
  uint64_t suffixes = 0;  // See TornSamples. Not 0 for the key that a sample had before a new one.
  uint32_t file = 0;

  friend auto operator<=>(const Entry&, const Entry&) = default;
};

// In a run, an entry is its hash (8 bytes), its suffixes (8), its file (4), the size of its key (4)
// and the key.
constexpr size_t kEntryHeadBytes = 24;
constexpr size_t kWriteBytes = 64 * kKiB;

// Reads one sorted run of the spill file.
class RunCursor {
 public:
  RunCursor(const posix::OpenFile& file, uint64_t begin, uint64_t end, size_t buffer_bytes)
      : file_(&file), offset_(begin), end_(end), buffer_bytes_(buffer_bytes) {}

  std::optional<Entry> Next() {
    if (used_ == buffer_.size() && offset_ == end_) return std::nullopt;
    const char* const head = Take(kEntryHeadBytes).data();
    Entry entry{.hash = LoadAs<uint64_t>(head),
                .suffixes = LoadAs<uint64_t>(head + 8),
                .file = LoadAs<uint32_t>(head + 16)};
    entry.key = Take(LoadAs<uint32_t>(head + 20));
    return entry;
  }

 private:
  std::string_view Take(size_t count) {
    if (const size_t left = buffer_.size() - used_; left < count) {
      buffer_.erase(0, std::exchange(used_, 0));
      buffer_.resize(std::min(std::max(count, buffer_bytes_), left + end_ - offset_));
      offset_ += file_->ReadAt(offset_, std::span(buffer_).subspan(left));
    }
    used_ += count;
    return std::string_view(buffer_).substr(used_ - count, count);
  }

  const posix::OpenFile* file_;
  uint64_t offset_;
  uint64_t end_;
  size_t buffer_bytes_;
  std::string buffer_;
  size_t used_ = 0;
};

// Is given entries in sorted order, and refuses a key that may not come back as it does.
class RepeatCheck {
 public:
  RepeatCheck(const std::vector<std::string>& paths, const TornSamples& torn)
      : paths_(&paths), torn_(&torn) {}

  void Add(const Entry& entry) {
    if (!kinds_.empty() && (kinds_[0].hash != entry.hash || kinds_[0].key != entry.key)) {
      kinds_.clear();
    }
    for (const Entry& earlier : kinds_) {
      if (entry.suffixes == 0) RefuseRepeat(earlier, entry);
      if (earlier.suffixes != 0) CheckUntorn(earlier, entry);
    }
    if (kinds_.empty() || kinds_.back().suffixes != entry.suffixes) kinds_.push_back(entry);
  }

 private:
  [[noreturn]] void RefuseRepeat(const Entry& one, const Entry& other) const {
    if (one.file == other.file) {
      throw Error(ErrorKind::kInvalid,
                  "the key `{}` is in two places in {}. Are those members of one sample? {}. If "
                  "they are two samples, give all samples new keys with --format webdataset:rekey",
                  one.key, (*paths_)[one.file], kSortAdvice);
    }
    const auto [first, second] = std::minmax((*paths_)[one.file], (*paths_)[other.file]);
    throw Error(ErrorKind::kInvalid,
                "the key `{}` is in {} and again in {}, so a shuffle could merge two samples. To "
                "give all samples new keys, use --format webdataset:rekey. With that, give the two "
                "files different names",
                one.key, first, second);
  }

  void CheckUntorn(const Entry& one, const Entry& other) const {
    if (!torn_->ArePieces({one.suffixes, one.file}, {other.suffixes, other.file})) return;
    const auto [first, second] = std::minmax((*paths_)[one.file], (*paths_)[other.file]);
    if (one.file == other.file) {
      throw Error(ErrorKind::kInvalid, "{}: the members of the sample `{}` lie apart. {}", first,
                  one.key, kSortAdvice);
    }
    throw Error(ErrorKind::kInvalid,
                "the members of the sample `{}` lie apart, in {} and {}. Pack each sample into "
                "one tar. If they are two samples, give the tars new keys separately",
                one.key, first, second);
  }

  const std::vector<std::string>* paths_;
  const TornSamples* torn_;
  std::vector<Entry> kinds_;  // Of the last key: its first entry with each set of suffixes.
};

// A slice with less memory would spill more runs than it can merge.
constexpr size_t kSliceBytesMin = 4 * kMiB;

// The keys of one range of hashes.
class Slice {
 public:
  Slice(std::string scratch_folder, size_t memory_bytes)
      : scratch_folder_(std::move(scratch_folder)), memory_bytes_(memory_bytes) {}

  void Add(std::span<Entry> entries) {
    const std::scoped_lock lock(mutex_);
    entries_.reserve(memory_bytes_ / sizeof(Entry) + 1);  // Untouched until it is used.
    for (Entry& entry : entries) {
      held_bytes_ += sizeof(Entry) + entry.key.size() + kEntryHeadBytes;
      entries_.push_back(std::move(entry));
      if (held_bytes_ >= memory_bytes_) Spill();
    }
  }

  void CheckDistinct(RepeatCheck check) {
    if (!spill_) {
      std::ranges::sort(entries_);
      for (const Entry& entry : entries_) check.Add(entry);
      return;
    }
    Spill();
    entries_.shrink_to_fit();
    CheckRuns(check);
  }

 private:
  void Spill() {
    if (!spill_) spill_.emplace(posix::CreateUnnamed(scratch_folder_));
    std::ranges::sort(entries_);
    run_bounds_.push_back(run_bounds_.back());
    std::string bytes;
    for (const Entry& entry : entries_) {
      AppendAs(bytes, entry.hash);
      AppendAs(bytes, entry.suffixes);
      AppendAs(bytes, entry.file);
      AppendAs(bytes, static_cast<uint32_t>(entry.key.size()));
      bytes += entry.key;
      if (bytes.size() < kWriteBytes && &entry != &entries_.back()) continue;
      spill_->Write(bytes);
      run_bounds_.back() += bytes.size();
      bytes.clear();
    }
    entries_.clear();
    held_bytes_ = 0;
  }

  void CheckRuns(RepeatCheck& check) {
    using Head = std::pair<Entry, size_t>;  // And its run.
    std::priority_queue<Head, std::vector<Head>, std::greater<>> heads;
    std::vector<RunCursor> runs;
    const auto advance = [&](size_t run) {
      if (std::optional<Entry> next = runs[run].Next()) heads.emplace(*std::move(next), run);
    };
    for (size_t run = 0; run + 1 < run_bounds_.size(); ++run) {
      runs.emplace_back(*spill_, run_bounds_[run], run_bounds_[run + 1],
                        std::max(memory_bytes_ / run_bounds_.size(), kKiB));
      advance(run);
    }
    while (!heads.empty()) {
      const Head least = heads.top();
      heads.pop();
      advance(least.second);
      check.Add(least.first);
    }
  }

  std::string scratch_folder_;
  size_t memory_bytes_;
  std::mutex mutex_;
  std::vector<Entry> entries_;
  size_t held_bytes_ = 0;
  std::optional<posix::OpenFile> spill_;
  std::vector<uint64_t> run_bounds_ = {0};
};

}  // namespace

class KeyLedger::State {
 public:
  State(const std::string& scratch_folder, size_t memory_bytes, size_t threads) {
    const size_t count = std::clamp<size_t>(memory_bytes / kSliceBytesMin, 1, threads);
    while (slices_.size() < count) slices_.emplace_back(scratch_folder, memory_bytes / count);
  }

  void Add(const pb::SampleKeys::Run& run, uint64_t list) {
    const std::optional<uint32_t> file = FileOfNewRun(run, list);
    if (!file) return;
    std::vector<std::vector<Entry>> dealt(slices_.size());
    const auto deal = [&](const std::string& key, uint64_t suffixes) {
      const uint64_t hash = XXH3_64bits(key.data(), key.size());
      dealt[ShareStart(dealt.size(), hash >> 32, 1ULL << 32)].push_back(
          {hash, key, suffixes, *file});
    };
    for (const std::string& key : run.keys()) deal(key, 0);
    if (!run.originals().empty()) {
      const std::scoped_lock lock(mutex_);
      for (const pb::SampleKeys::Original& sample : run.originals()) {
        deal(sample.key(), torn_.Note(sample, *file).suffixes);
      }
    }
    for (size_t slice = 0; slice < dealt.size(); ++slice) {
      if (!dealt[slice].empty()) slices_[slice].Add(dealt[slice]);
    }
  }

  void CheckDistinct() {
    InParallel(slices_.size(), slices_.size(),
               [&](size_t slice) { slices_[slice].CheckDistinct({paths_, torn_}); });
  }

 private:
  // No value if the run was added before.
  std::optional<uint32_t> FileOfNewRun(const pb::SampleKeys::Run& run, uint64_t list) {
    const std::scoped_lock lock(mutex_);
    const auto [known, fresh] =
        files_.try_emplace({run.path(), run.namesakes(), run.part(), list}, paths_.size());
    if (fresh) paths_.push_back(run.path());
    if (!added_.emplace(known->second, run.offset()).second) return std::nullopt;
    return known->second;
  }

  std::mutex mutex_;
  std::map<std::tuple<std::string, uint32_t, uint32_t, uint64_t>, uint32_t>
      files_;  // Into `paths_`.
  std::vector<std::string> paths_;
  std::set<std::pair<uint32_t, uint64_t>> added_;  // A file, and an offset in it.
  TornSamples torn_;
  std::deque<Slice> slices_;
};

bool HasKeys(const pb::Format& format) { return format.name() == "webdataset"; }

pb::SampleKeys KeysOf(const pb::Format& format, const RecordBatch& batch) {
  pb::SampleKeys keys;
  if (!HasKeys(format)) return keys;
  std::string_view bytes = batch.bytes;
  const uint32_t* size = batch.sizes.data();
  for (const RecordBatch::Origin& origin : batch.origins) {
    pb::SampleKeys::Run& run = *keys.add_runs();
    run.set_path(origin.extent.file().path());
    run.set_namesakes(origin.extent.file().namesakes());
    run.set_offset(origin.extent.begin());
    run.mutable_originals()->Add(origin.originals.begin(), origin.originals.end());
    for (uint64_t i = 0; i < origin.records; ++i) {
      run.add_keys(std::string(SampleKeyOf(ParseTarMember(bytes).value().name).value()));
      bytes.remove_prefix(*size++);
    }
  }
  return keys;
}

KeyLedger::KeyLedger(const std::string& scratch_folder, size_t memory_bytes, size_t threads)
    : state_(std::make_unique<State>(scratch_folder, memory_bytes, threads)) {}

KeyLedger::~KeyLedger() = default;

void KeyLedger::Add(const pb::SampleKeys& keys, uint64_t list) {
  for (const pb::SampleKeys::Run& run : keys.runs()) state_->Add(run, list);
}

void KeyLedger::CheckDistinct() { state_->CheckDistinct(); }

}  // namespace eshuf
