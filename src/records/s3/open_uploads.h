// S3 keeps the parts of an unfinished upload, unseen, and charges for them until it is aborted.
// Calls block, try each request for a limited time and never throw: a failure here must not hold up
// or hide another.
#pragma once

#include <string>

#include "records/s3/location.h"

namespace eshuf {

// Whoever began them: a process that was killed, or a request whose answer was lost. False if
// they could not be listed.
bool AbortUploadsOf(const S3Location& location);

// An upload that this process has begun. The destructor aborts it, unless it was completed.
class OpenUpload {
 public:
  OpenUpload(S3Location location, std::string id);
  OpenUpload(const OpenUpload&) = delete;
  OpenUpload& operator=(const OpenUpload&) = delete;
  ~OpenUpload();

  [[nodiscard]] const std::string& id() const { return id_; }

  // Also aborts the other uploads of this object.
  void NoteCompleted();

  // For a process that is about to end. No upload begins or ends afterwards.
  static void AbortAll();

 private:
  S3Location location_;
  std::string id_;
  bool completed_ = false;
};

}  // namespace eshuf
