// Signed requests to S3, repeated until they succeed or cannot.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "records/s3/location.h"
#include "records/s3/settings.h"
#include "records/s3/transport.h"
#include "runtime/base/task.h"
#include "runtime/io/real_host.h"
#include "runtime/net/http_client.h"

namespace eshuf {

struct S3Request {
  std::string method;
  S3Location location;
  HttpQuery query;
  HttpHeaders headers;
  std::string body;

  // For an object with Content-Encoding: gzip, which Google's store would otherwise decode. It is
  // not the default, since other stores would then compress plain objects.
  bool accepts_gzip = false;

  // In place of `body`, with its SHA-256.
  HttpUpload upload;
  std::string upload_sha256;
};

// An event loop of its own, so that blocking callers on any thread can each borrow one.
//
// Errors name the object and give the service's reason. Their kinds: kNotFound for a missing key or
// upload, kDenied, kConflict for a failed precondition, kUnavailable once the attempts are used
// up, and otherwise kInvalid.
class S3Connection {
 public:
  struct GiveBack {
    void operator()(S3Connection* connection) const;
  };
  using Lease = std::unique_ptr<S3Connection, GiveBack>;

  static Lease Borrow();

  // For a process that is about to end: from now on a request that would write waits for ever.
  // False if one that was under way has got no answer in a few seconds, and so may yet take effect.
  static bool EndWrites();

  template <typename T>
  T Run(Task<T> task) {
    return host_->Run(std::move(task));
  }

  // A whole successful answer. The request must be safe to repeat.
  Task<HttpResponse> Send(S3Request request);

  // One attempt, up to the head of a successful answer. It follows the bucket to its region, and
  // goes by the store's clock if the store refuses ours.
  Task<HttpDownload> Open(const S3Request& request);

  // Repeats `attempt` while it throws kUnavailable, with growing and randomised pauses. Throttling
  // uses up no attempts, unless their number is set, but has a limit of time. See also ReadMonitor.
  Task<> Persist(const S3Location& location, std::function<Task<>()> attempt);

  [[nodiscard]] Host& host() const { return *host_; }

 private:
  S3Connection();

  Task<> Repeat(const S3Location& location, std::function<Task<>()> attempt, bool& any_failed);
  Task<> WriteOnce(const S3Request& request, HttpResponse& response);
  Task<> SendOnce(const S3Request& request, HttpResponse& response);
  // Null `credentials` leave the request unsigned.
  Task<HttpDownload> Ask(const S3Request& request, const S3Settings& settings,
                         const std::string& region, const S3Credentials* credentials, int64_t now);

  std::unique_ptr<RealHost> host_;
  S3Transport transport_;
  bool answered_ = false;                       // The latest write.
  std::map<std::string, std::string> regions_;  // Of the buckets that are not in the set one.
};

}  // namespace eshuf
