// A folder of output that many machines write, in any number of attempts. Shards appear one by
// one, each whole, and the manifest last. All progress is in the folder, so any step may be
// repeated, by anyone, also while a stale attempt at it is still running.
//
// A folder that is finished stays so, also while it is repaired. An attempt whose folder has been
// emptied, or has become another output's, fails. Calls block.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "records/format/format.pb.h"
#include "records/format/manifest.h"
#include "records/output/claim.h"
#include "runtime/base/error.h"

namespace eshuf {

// An attempt gives up if a shard is missing after it was written so often.
inline constexpr int kRoundsOfWritingMax = 5;

// One attempt.
class SharedOutput {
 public:
  // `manifest` is the epoch's.
  SharedOutput(std::string folder, pb::OutputPlan plan, Manifest manifest);

  // For those who write shards.
  [[nodiscard]] const Claim& claim() const { return claim_; }

  // Where a shard's part of the index begins, except in Parquet.
  [[nodiscard]] uint64_t IndexOffset(uint64_t shard) const { return index_offsets_[shard]; }

  // Returns each shard's stamp (see shard_check.h), or 0 if it is still to be written. So is one
  // that has the wrong size, which is removed. The first call claims the folder.
  // Throws kConflict if the folder holds anything but this same output, finished or not.
  std::vector<uint64_t> Look();

  // Reads those of the chosen shards that Look has found. Returns whether any was damaged.
  bool DiscardDamagedParquet(std::span<const uint64_t> stamps,
                             const std::function<bool(uint64_t)>& chosen) const;

  // Writes the index and the manifest, and removes the notes. Throws kNotFound if a shard is
  // missing.
  void Finish() const;

  // Throws `failure`, unless another try may get past it. An attempt that finishes the folder
  // removes the claim, the notes and the unfinished files of all others, whose steps may then fail.
  // And a disk may be full of what killed writers have left, which this removes.
  void PrepareRetry(const Error& failure, int earlier_tries) const;

 private:
  // kNotYet: the index of a finished folder is lost, so the file may well be sound.
  enum class Known : uint8_t { kNot, kNotYet, kByNote, kByIndex };

  [[nodiscard]] const std::string& folder() const { return claim_.folder; }
  [[nodiscard]] bool Has(std::string_view name, std::string_view bytes) const;
  [[nodiscard]] bool IsFinished() const;
  void RequireOurs() const;
  [[nodiscard]] Claim OldClaim() const;
  [[nodiscard]] bool WasBegunByOldRelease(const std::vector<std::string>& names) const;
  void ClaimEmptyFolder() const;
  void PutClaim(const std::function<void(const std::vector<std::string>&)>& check) const;
  [[nodiscard]] std::vector<Known> Survey() const;
  void Publish(std::string_view name, const std::function<void(FileWriter&)>& fill) const;
  void PublishText(std::string_view name, std::string_view text) const;
  void PublishCard() const;
  void PublishOptionalFiles() const;
  void PublishIndexFromNotes() const;
  void FitIndexToShards() const;
  [[nodiscard]] bool RemoveUnfinishedFiles() const;

  pb::OutputPlan plan_;
  Manifest manifest_;
  uint64_t manifest_bytes_ = 0;  // Of its JSON, which may have 100 MB. So is the hash.
  std::string manifest_hash_;
  Claim claim_;
  std::vector<uint64_t> index_offsets_;
  bool has_looked_ = false;
};

// Throws kConflict if the folder has a shard that the manifest does not list, such as one that its
// user has compressed.
void RequireNoOtherShards(const std::string& folder, const Manifest& manifest);

}  // namespace eshuf
