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
#include "runtime/base/error.h"

namespace eshuf {
namespace {

struct Entry {
  uint64_t hash = 0;  // Only to make comparing quick.
  std::string key;
  uint32_t file = 0;

  friend auto operator<=>(const Entry&, const Entry&) = default;
};

// In a run, an entry is its hash (8 bytes), its file (4), the size of its key (4) and the key.
constexpr size_t kEntryHeadBytes = 16;
constexpr size_t kWriteBytes = 64 * kKiB;

// Reads one sorted run of the spill file.
class RunCursor {
 public:
  RunCursor(const posix::OpenFile& file, uint64_t begin, uint64_t end, size_t buffer_bytes)
      : file_(&file), offset_(begin), end_(end), buffer_bytes_(buffer_bytes) {}

  std::optional<Entry> Next() {
    if (used_ == buffer_.size() && offset_ == end_) return std::nullopt;
    const char* const head = Take(kEntryHeadBytes).data();
    Entry entry{.hash = LoadAs<uint64_t>(head), .file = LoadAs<uint32_t>(head + 8)};
    entry.key = Take(LoadAs<uint32_t>(head + 12));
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

// A slice with less memory would spill more runs than it can merge.
constexpr size_t kSliceBytesMin = 4 * kMiB;

// The keys of one range of hashes.
class Slice {
 public:
  Slice(std::string scratch_folder, size_t memory_bytes, const std::vector<std::string>& paths)
      : scratch_folder_(std::move(scratch_folder)), memory_bytes_(memory_bytes), paths_(&paths) {}

  void Add(std::span<Entry> entries) {
    const std::scoped_lock lock(mutex_);
    entries_.reserve(memory_bytes_ / sizeof(Entry) + 1);  // Untouched until it is used.
    for (Entry& entry : entries) {
      held_bytes_ += sizeof(Entry) + entry.key.size() + kEntryHeadBytes;
      entries_.push_back(std::move(entry));
      if (held_bytes_ >= memory_bytes_) Spill();
    }
  }

  void CheckDistinct() {
    if (!spill_) {
      std::ranges::sort(entries_);
      for (size_t i = 1; i < entries_.size(); ++i) CheckDiffer(entries_[i - 1], entries_[i]);
      return;
    }
    Spill();
    entries_.shrink_to_fit();
    CheckRuns();
  }

 private:
  void Spill() {
    if (!spill_) spill_.emplace(posix::CreateUnnamed(scratch_folder_));
    std::ranges::sort(entries_);
    run_bounds_.push_back(run_bounds_.back());
    std::string bytes;
    for (const Entry& entry : entries_) {
      AppendAs(bytes, entry.hash);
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

  void CheckRuns() {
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
      if (!heads.empty()) CheckDiffer(least.first, heads.top().first);
    }
  }

  void CheckDiffer(const Entry& one, const Entry& other) const {
    if (one.hash != other.hash || one.key != other.key) return;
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

  std::string scratch_folder_;
  size_t memory_bytes_;
  const std::vector<std::string>* paths_;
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
    while (slices_.size() < count)
      slices_.emplace_back(scratch_folder, memory_bytes / count, paths_);
  }

  void Add(const pb::SampleKeys::Run& run, uint64_t list) {
    const std::optional<uint32_t> file = FileOfNewRun(run, list);
    if (!file) return;
    std::vector<std::vector<Entry>> dealt(slices_.size());
    for (const std::string& key : run.keys()) {
      const uint64_t hash = XXH3_64bits(key.data(), key.size());
      dealt[ShareStart(dealt.size(), hash >> 32, 1ULL << 32)].push_back({hash, key, *file});
    }
    for (size_t slice = 0; slice < dealt.size(); ++slice) {
      if (!dealt[slice].empty()) slices_[slice].Add(dealt[slice]);
    }
  }

  void CheckDistinct() {
    CheckUntorn();
    InParallel(slices_.size(), slices_.size(),
               [&](size_t slice) { slices_[slice].CheckDistinct(); });
  }

 private:
  // No value if the run was added before.
  std::optional<uint32_t> FileOfNewRun(const pb::SampleKeys::Run& run, uint64_t list) {
    const std::scoped_lock lock(mutex_);
    const auto [known, fresh] =
        files_.try_emplace({run.path(), run.namesakes(), run.part(), list}, paths_.size());
    if (fresh) paths_.push_back(run.path());
    if (!added_.emplace(known->second, run.offset()).second) return std::nullopt;
    for (const pb::SampleKeys::Original& sample : run.originals()) {
      NotePiece(sample, known->second, list);
    }
    return known->second;
  }

  // A key that merely repeats comes back with some of the extensions that it had.
  void NotePiece(const pb::SampleKeys::Original& sample, uint32_t file, uint64_t list) {
    Piece piece{.file = file};
    for (const std::string& suffix : sample.suffixes()) {
      piece.suffixes |= uint64_t{1}
                        << (suffixes_.try_emplace(suffix, suffixes_.size()).first->second % 64);
    }
    const uint64_t hash = XXH3_64bits_withSeed(sample.key().data(), sample.key().size(), list);
    const Piece& first = pieces_.try_emplace(hash, piece).first->second;
    kinds_.insert(piece.suffixes);
    suffixes_of_file_[file] |= piece.suffixes;
    if ((first.suffixes & piece.suffixes) == 0) doubts_.try_emplace({first, piece}, sample.key());
  }

  // Extensions that both files use, and that no sample has together, stand in for each other, as
  // `.jpg` and `.png` may.
  void CheckUntorn() const {
    for (const auto& doubt : doubts_) {
      const Piece& first = doubt.first.first;
      const Piece& second = doubt.first.second;
      const auto has_both = [&](uint64_t kind) {
        return (kind & first.suffixes) != 0 && (kind & second.suffixes) != 0;
      };
      if ((suffixes_of_file_.at(first.file) & suffixes_of_file_.at(second.file)) != 0 &&
          std::ranges::none_of(kinds_, has_both)) {
        continue;
      }
      const auto [one, other] = std::minmax(paths_[first.file], paths_[second.file]);
      throw Error(ErrorKind::kInvalid,
                  "the members of the sample `{}` lie apart, in {} and {}. Pack each sample into "
                  "one tar. If they are two samples, give the tars new keys separately",
                  doubt.second, one, other);
    }
  }

  struct Piece {
    uint64_t suffixes = 0;  // A bit for each.
    uint32_t file = 0;

    friend auto operator<=>(const Piece&, const Piece&) = default;
  };

  std::mutex mutex_;
  std::map<std::tuple<std::string, uint32_t, uint32_t, uint64_t>, uint32_t>
      files_;  // Into `paths_`.
  std::vector<std::string> paths_;
  std::set<std::pair<uint32_t, uint64_t>> added_;  // A file, and an offset in it.
  std::map<std::string, size_t> suffixes_;         // Their numbers.
  std::map<uint64_t, Piece> pieces_;               // By the hash of an original key.
  std::set<uint64_t> kinds_;                       // The suffixes of whole samples.
  std::map<uint32_t, uint64_t> suffixes_of_file_;
  std::map<std::pair<Piece, Piece>, std::string> doubts_;  // A key that has no suffix in both.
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
