// A folder of output in S3, where nothing can be renamed. Shards are written under their final
// names, and it is the manifest, written last, that makes them an output.
#pragma once

#include <mutex>
#include <string>

#include "records/files/interrupt_guard.h"

namespace eshuf {

// A hidden object keeps other writers out. It is made without conditional writes, which some
// servers lack or ignore. Unless the draft is published, the destructor or a signal removes it and
// the shards. After a crash, once the keys have expired, or if an upload outlasts the signal by
// seconds, they stay. The next draft then removes them if it can tell that their writer has ended,
// which only the same machine can.
class S3Draft {
 public:
  // Throws kConflict if the folder is not empty or another process is writing it.
  explicit S3Draft(std::string folder);
  S3Draft(const S3Draft&) = delete;
  S3Draft& operator=(const S3Draft&) = delete;
  ~S3Draft();

  [[nodiscard]] const std::string& folder() const { return folder_; }

  // Throws kConflict if the hidden object was removed, and so may have let another writer in.
  void CheckClaim() const;

  // Call it once the manifest is written.
  void Publish();

 private:
  void Claim();
  void RemoveShards() const;
  [[nodiscard]] bool IsOnlyBid(const std::string& bid) const;
  [[nodiscard]] bool HoldsClaim() const;
  void CheckEmpty() const;
  void Release(bool with_shards) noexcept;

  std::string folder_;
  std::string token_;
  std::string signature_;   // What the hidden object holds while it is ours.
  bool inherited_ = false;  // The folder was a draft of a writer that has ended.
  std::mutex mutex_;
  bool claimed_ = false;
  InterruptGuard guard_;
};

}  // namespace eshuf
