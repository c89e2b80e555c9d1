// A worker's immutable, checksummed blobs. Calls block, and any thread may make them.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/stored.pb.h"
#include "cluster/store/deletion_permits.h"
#include "cluster/store/weave.h"
#include "runtime/base/bytes.h"
#include "runtime/base/error.h"
#include "runtime/io/appender.h"
#include "runtime/io/disk.h"

namespace eshuf {

// The unit that is checked on reading. Reads that are aligned to it are the cheapest.
// Blobs of version 1 have larger pages.
inline constexpr uint64_t kPageBytes = 4 * kKiB;

inline constexpr const char* kBlobsFolder = "blobs";  // Within a worker's folder.

// What a readable blob adds to BlobStore::NameSum.
uint64_t HashOfBlobName(std::string_view name);

class BlobStore;

// A blob that does not exist until Commit. Destroying the writer before that leaves nothing.
class BlobWriter {
 public:
  BlobWriter(BlobStore& store, OwnerId owner, std::string name);
  BlobWriter(const BlobWriter&) = delete;
  BlobWriter& operator=(const BlobWriter&) = delete;
  ~BlobWriter();

  void Append(std::string_view bytes);

  // Instead of Append: the caller appends strands, writes their weave to the file, and then says
  // where that ends and what it reads as.
  void AppendToStrands(std::string_view bytes) { out_.Append(bytes); }
  File& file() { return *file_; }
  void SetWoven(uint64_t end, uint64_t size, uint32_t crc);

  void WriteThrough(std::span<char> stage) { out_.WriteThrough(stage); }  // See Appender.

  // What has been appended so far, without holders.
  [[nodiscard]] const pb::Blob& blob() const { return blob_; }

  // Before Commit, for a name that follows from the bytes.
  void Rename(std::string name);

  // When this returns, the blob survives a power loss.
  void Commit();

  // After Commit, for a blob that will not be read soon. See File::Evict.
  void Evict();

 private:
  BlobStore* store_;
  pb::Blob blob_;
  std::string path_;
  std::string draft_path_;
  std::unique_ptr<File> file_;
  Appender out_;
  std::vector<uint32_t> page_crcs_;
  std::optional<uint64_t> weave_end_;
};

// A damaged blob throws kCorrupt, and gets copied anew. One with wrong bytes is dropped from the
// store. One that the disk fails to read is only set aside, since that may pass, and be so of every
// copy at once.
class BlobReader {
 public:
  // Throws kNotFound unless the store has a blob with this owner, name, size and CRC.
  BlobReader(BlobStore& store, const pb::Blob& blob);

  // Fills `into` with checked bytes. Throws kInvalid if they pass the blob's end.
  void Read(uint64_t offset, std::span<char> into);

  // Reads through File::ReadDirectly, for a blob that is not woven.
  void ReadDirectly(uint64_t offset, std::span<char> into) { ReadChecked(offset, into, true); }

  // Puts the ranges at these ascending offsets into `into`, end to end. It reads neighbours
  // together through `buffer`, and checks only the pages that they lie in.
  void ReadScattered(std::span<const uint64_t> offsets, std::span<const uint32_t> sizes,
                     std::span<char> into, std::span<char> buffer);

  // As Read, but also finds damage in the checksums of the pages between the two ends.
  void Verify(uint64_t offset, std::span<char> into);

  // The CRC-32 of the blob's first `size` bytes.
  uint32_t PrefixCrc(uint64_t size);

  [[nodiscard]] uint64_t page_bytes() const { return page_bytes_; }

  void ExpectScatteredReads() { file_->ExpectScatteredReads(); }

  // A hint that reads will follow each other up to this offset, and no further.
  void ExpectReadsUpTo(uint64_t end);

  // For a blob that will not be read again soon.
  void Evict();

 private:
  friend BlobStore;

  BlobReader(BlobStore& store, std::string path);

  // Sets the blob aside if `use` of its file fails.
  void UseFile(const auto& use);
  void ReadFile(uint64_t offset, std::span<char> into);

  // For whole pages. Other reads look only at the checksums at their two ends.
  void ReadCheckingEveryPage(uint64_t offset, std::span<char> into);

  // Returns the CRC of the blob up to the end of what was read.
  uint32_t ReadChecked(uint64_t offset, std::span<char> into, bool directly = false);
  uint32_t CrcOver(uint64_t begin, uint64_t end, uint32_t crc);
  uint32_t CrcBeforePage(uint64_t page);
  std::vector<uint32_t> CrcsBeforePages(uint64_t first, uint64_t last);
  [[noreturn]] void Damaged();

  BlobStore* store_;
  std::string path_;
  uint32_t commits_;  // To its path, before the file was opened.
  uint64_t size_ = 0;
  uint32_t crc_ = 0;
  uint64_t page_bytes_ = kPageBytes;
  std::unique_ptr<File> file_;
  std::optional<WeaveReader> weave_;
};

class BlobStore {
 public:
  // Drops the drafts that a crash left behind. A full or failing disk does not stop it, so that
  // what can be read is still served.
  explicit BlobStore(Disk& disk);

  // Removes the drafts that could not be discarded, as on a disk that was read-only then, and
  // forgets the failures of files that are not there.
  void Tidy();

  std::vector<OwnerId> Owners();

  // Without files that no blob could be named like. One at a time, since a dataset may have more
  // blocks here than a worker can hold names. The result throws kCorrupt if the folder cannot be
  // read, which then takes no blob until it can.
  Disk::NameSource WalkNames(OwnerId owner);
  void RemoveOwner(OwnerId owner);
  void Remove(OwnerId owner, const std::string& name);  // The blob may be missing.

  // Reads a whole blob to find damage, and returns its size. Throws as BlobReader does.
  uint64_t Scrub(OwnerId owner, const std::string& name);

  // Makes sure that a whole, synced copy is here. Throws as BlobReader does.
  void Confirm(const pb::Blob& blob);

  // The size and CRC of a stored blob. One that was set aside must first be read whole. Throws as
  // BlobReader does.
  pb::Blob Describe(OwnerId owner, const std::string& name);

  // Changes whenever a blob of the owner comes, goes or is set aside. 0 if it has none.
  uint64_t NameSum(OwnerId owner);
  static constexpr uint64_t kUnreadableSum = 1;  // Of a folder that cannot be read.

  // Makes sure that the owner's blobs, even one still being committed, survive a power loss.
  void SyncNames(OwnerId owner);

  // Committing or confirming a blob revokes the permit for its owner.
  DeletionPermits& permits() { return permits_; }

  [[nodiscard]] uint64_t blobs_damaged() const { return blobs_damaged_; }

  // Why a blob was last set aside. Empty if none still is.
  std::string ReadFailure();

 private:
  friend BlobWriter;
  friend BlobReader;

  std::string BeginDraft();
  void EndDraft(const std::string& path);

  // It counts those to some other paths too.
  std::atomic<uint32_t>& CommitsTo(const std::string& path);

  // By its commits that are under way, or have failed. It counts those of some other owners too.
  std::atomic<uint32_t>& NamesUnsynced(OwnerId owner);

  // Spares the file if a good copy may have taken the path since it had that many commits.
  [[noreturn]] void DropDamaged(const std::string& path, uint32_t commits);

  [[noreturn]] void SetAside(const std::string& path, uint32_t commits, const Error& cause);
  bool IsSetAside(const std::string& path);
  void RequireSoundFolder(OwnerId owner);
  void ForgetFailures(const std::string& path);  // With all below it.

  Disk* disk_;
  bool synced_at_start_ = false;
  DeletionPermits permits_;
  std::mutex replacing_;  // Held to commit a blob, or to drop a damaged one.
  std::array<std::atomic<uint32_t>, 512> commits_{};
  std::array<std::atomic<uint32_t>, 512> names_unsynced_{};
  std::mutex notes_mutex_;       // For the next four. Never held while the disk is called.
  std::set<std::string> aside_;  // Their paths.
  std::string last_failure_;
  std::set<std::string> drafts_;  // Of the writers that there are.
  uint64_t drafts_made_ = 0;
  std::atomic<uint64_t> blobs_damaged_ = 0;
};

}  // namespace eshuf
