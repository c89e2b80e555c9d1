// From paths to records.
// Calls block. Bad input throws an Error that names the file, the offset and the cause.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "records/format/format.pb.h"
#include "records/format/skipped.h"
#include "records/input/rules/rules.h"
#include "runtime/base/error.h"

namespace eshuf {

struct Inputs {
  pb::Format format;
  std::vector<pb::InputFile> files;  // In the order of their records.
  uint64_t files_left_out = 0;
  // The paths of two tars that get new keys, have one name and belong to different inputs, if any.
  std::optional<std::pair<std::string, std::string>> namesakes_apart;
  // By path, of the files and indexes that have links on their way. See IdentifyFiles.
  std::map<std::string, std::string> real_paths{};
  std::optional<Error> refusal{};    // By a rule, if that was deferred.
  std::vector<std::string> notes{};  // For the user, on how the files were understood.
};

struct ListingOptions {
  RuleOptions rules{};
  std::vector<std::string> columns{};  // Of Parquet, those to keep. All, if there are none.

  // The rest keeps the listing within a command's memory.
  uint64_t bytes_max = UINT64_MAX;  // See FileListBytes.
  // Throws. It is told of all files, if their list would pass that.
  std::function<void(uint64_t files, uint64_t path_bytes)> refuse{};
  // Is given Parquet files before any footer is parsed. It says how many may be at once, or throws.
  std::function<size_t(std::span<const pb::InputFile>)> footers_at_once = [](auto /*files*/) {
    return SIZE_MAX;
  };
  // Is told of all files, and of the memory for their manifests, before each is read. It may throw.
  std::function<void(std::span<const pb::InputFile>, uint64_t bytes)> admit_manifests =
      [](auto /*files*/, auto /*bytes*/) {};

  // Tells the files that an earlier run of this command has written, which are no input.
  std::function<bool(const pb::InputFile&)> is_output{};
};

// Expands folders and globs, and settles the format. `format_name` is --format, or empty.
Inputs ListInputs(std::span<const std::string> paths, std::string_view format_name,
                  const ListingOptions& options = {});

// The same for a mixture: each file says which of the paths is its source.
Inputs ListSources(std::span<const std::string> paths, std::string_view format_name,
                   const ListingOptions& options = {});

// Gives what ListSources has listed the new keys that each source gets as a dataset of its own.
void CountNamesakesWithinSources(Inputs& inputs,
                                 const std::set<const pb::InputFile*>& part_starts = {});

// The format of `first` followed by `second`, for datasets and parts that are shuffled as one.
// Throws kInvalid if they disagree.
pb::Format JoinFormats(const pb::Format& first, const pb::Format& second);

// Whether equal records in these formats are the same data, for a load that is repeated.
bool AreSameFormat(const pb::Format& one, const pb::Format& other);

// Throws kInvalid unless ListInputs could have given this format.
void CheckFormat(const pb::Format& format);

// Cuts the inputs into units of about `unit_bytes`, in record order. Small files of one source
// share a unit. A file that can only be read from its start is never split.
std::vector<pb::InputUnit> PlanUnits(const Inputs& inputs, uint64_t unit_bytes);

inline size_t SourceOf(const pb::InputUnit& unit) { return unit.extents(0).file().source(); }

// The refusal of a file that a reader with a larger decoder_bytes_max could read.
class WindowTooLarge : public Error {
 public:
  explicit WindowTooLarge(const Error& error, uint64_t window_bytes = 0)
      : Error(error), window_bytes_(window_bytes) {}

  [[nodiscard]] uint64_t window_bytes() const { return window_bytes_; }  // 0 if it is not known.

 private:
  uint64_t window_bytes_;
};

inline constexpr size_t kDecoderSpareBytes = 1'000'000;

struct ReadLimits {
  // A batch ends with the record that brings it to this size, or to batch_bytes / 16 records.
  size_t batch_bytes = 0;
  size_t record_bytes_max = 0;
  size_t decoder_bytes_max = 0;  // For a decompressor's window.
  // The --memory that these limits follow from, if any, so that a refusal can say what would do.
  uint64_t memory_bytes = 0;
  // Where a zstd decoder lives, with kDecoderSpareBytes beside its window. If empty, on the heap.
  std::span<char> decoder_room{};

  // The memory that a reader needs.
  [[nodiscard]] size_t BufferBytes() const;
};

// Records as they go into the output. The views last until the reader's next call.
struct RecordBatch {
  struct Origin {
    pb::Extent extent;  // For a file that is not compressed, exactly the bytes of those records.
    uint64_t records = 0;
    std::vector<pb::SampleKeys::Original> originals{};  // See Cutter::TakeOriginals.
  };

  std::string_view bytes;  // The records, one after another.
  std::span<const uint32_t> sizes;
  std::vector<Origin> origins;  // In order.

  // The reader's buffer up to the end of `bytes`. It may be overwritten until the next call.
  std::span<char> spent;
};

class UnitReader {
 public:
  // `buffer` has limits.BufferBytes() bytes, and only as many are touched as the records need.
  static std::unique_ptr<UnitReader> Open(const pb::Format& format, const pb::InputUnit& unit,
                                          const ReadLimits& limits, std::span<char> buffer);
  virtual ~UnitReader() = default;

  // The next batch, which is never empty; no value at the end of the unit.
  virtual std::optional<RecordBatch> Next() = 0;

  [[nodiscard]] virtual Skipped skipped() const = 0;
  [[nodiscard]] virtual uint64_t file_bytes_read() const = 0;  // Before decompression.
};

// Whether the file's batches can be read again by Reread: it is seekable and not compressed.
bool CanReread(const pb::InputFile& file);

// Reads again the batch whose origins are `extents`, into arrays of exactly its sizes.
// Throws kInvalid, naming the file, if that has changed.
void Reread(const pb::Format& format, const pb::InputUnit& extents, std::span<char> bytes,
            std::span<uint32_t> sizes);

}  // namespace eshuf
