#include "records/s3/open_uploads.h"

#include <mutex>
#include <set>
#include <utility>

#include "records/s3/connection.h"
#include "records/s3/xml.h"

namespace eshuf {
namespace {

constexpr Duration kTimeoutAfterFailure = 5s;
constexpr Duration kTimeoutAfterSuccess = 30s;

struct Register {
  std::mutex mutex;
  std::set<const OpenUpload*> uploads;
};

// Never destroyed, since other threads may be using it when the process ends.
Register& TheRegister() {
  static auto* const shared = new Register;
  return *shared;
}

// The answer's body, or "" after a failure.
std::string TryFor(Duration timeout, const S3Request& request) {
  const S3Connection::Lease s3 = S3Connection::Borrow();
  Result<HttpResponse> answer = s3->Run(Try(Within(s3->host(), timeout, "S3", s3->Send(request))));
  return answer.ok() ? answer.value().body : "";
}

void Abort(const S3Location& location, const std::string& id, Duration timeout) {
  TryFor(timeout, {.method = "DELETE", .location = location, .query = {{"uploadId", id}}});
}

}  // namespace

// MinIO lists uploads only by their whole key, so a folder cannot be swept at once.
bool AbortUploadsOf(const S3Location& location) {
  const S3Request list{.method = "GET",
                       .location = {.bucket = location.bucket},
                       .query = {{"uploads", ""}, {"prefix", location.ListablePrefix()}}};
  const XmlAnswer listing = XmlAnswer::Parse(TryFor(kTimeoutAfterSuccess, list));
  if (listing.root_name.empty() || listing.is_error()) return false;
  for (const auto& [name, upload] : listing.root) {
    if (name == "Upload" && TextAt(upload, "Key") == location.key) {
      Abort(location, TextAt(upload, "UploadId"), kTimeoutAfterSuccess);
    }
  }
  return true;
}

OpenUpload::OpenUpload(S3Location location, std::string id)
    : location_(std::move(location)), id_(std::move(id)) {
  const std::scoped_lock hold(TheRegister().mutex);
  TheRegister().uploads.insert(this);
}

OpenUpload::~OpenUpload() {
  if (!completed_) Abort(location_, id_, kTimeoutAfterFailure);
  const std::scoped_lock hold(TheRegister().mutex);
  TheRegister().uploads.erase(this);
}

void OpenUpload::NoteCompleted() {
  completed_ = true;
  AbortUploadsOf(location_);
}

void OpenUpload::AbortAll() {
  TheRegister().mutex.lock();  // For good.
  for (const OpenUpload* upload : TheRegister().uploads) {
    Abort(upload->location_, upload->id_, kTimeoutAfterFailure);
  }
}

}  // namespace eshuf
