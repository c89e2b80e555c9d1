#include "records/s3/connection.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <exception>
#include <iostream>
#include <mutex>
#include <vector>

#include "records/s3/key_cache.h"
#include "records/s3/read_monitor.h"
#include "records/s3/signature.h"
#include "records/s3/signing_clock.h"
#include "records/s3/temporary_keys.h"
#include "records/s3/trouble.h"
#include "records/s3/xml.h"
#include "runtime/base/crypto.h"
#include "runtime/io/backoff.h"
#include "runtime/net/url.h"

namespace eshuf {
namespace {

constexpr Duration kTimeoutAtTheEnd = 5s;
constexpr Duration kPauseFirst = 50ms;
constexpr Duration kPauseMax = 10s;

constexpr uint32_t kAttemptsDefault = 12;
constexpr Duration kOutageMax = 1min;

// A service that has never answered is more likely misnamed than busy.
constexpr uint32_t kAttemptsBeforeAnyAnswer = 5;
constexpr int kRedirectsMax = 3;

// S3 takes minutes to spread a busy prefix over more servers.
constexpr Duration kThrottlingMax = 15min;
constexpr Duration kThrottlingWorthTelling = 10s;

// S3 completes no upload that has once had this answer, so that one is as good as gone.
constexpr std::string_view kMetAnotherWriter = "ConditionalRequestConflict";

struct ProfileKeys {
  KeyCache cache{IssueKeys};
  KeyRotation rotation;
};

struct Shared {
  std::mutex mutex;
  std::vector<std::unique_ptr<S3Connection>> idle;
  std::atomic<bool> ever_answered = false;
  std::atomic<bool> told_of_throttling = false;
  std::map<std::optional<std::string>, ProfileKeys> keys;  // By S3Settings::profile_of_root.
  std::atomic<int64_t> clock_lag_seconds = 0;

  std::condition_variable writes_changed;
  size_t writes_under_way = 0;
  std::atomic<bool> writes_ended = false;
  bool write_in_doubt = false;  // Since they ended.
};

// Never destroyed, since other threads may be using it when the process ends.
Shared& TheShared() {
  static auto* const shared = new Shared;
  return *shared;
}

ProfileKeys& KeysOf(const S3Settings& settings) {
  const std::scoped_lock lock(TheShared().mutex);
  return TheShared().keys[settings.profile_of_root];
}

// A listing belongs to the root of its prefix.
S3Settings SettingsFor(const S3Request& request) {
  const auto prefix = request.query.find("prefix");
  return ReadS3Settings(request.location.Url() +
                        (prefix == request.query.end() ? "" : prefix->second));
}

// The refusal of a HEAD has no body, and so no code.
std::string CodeOf(const HttpResponse& response) {
  return TextAt(XmlAnswer::Parse(response.body).root, "Code");
}

S3Trouble TroubleIn(const HttpResponse& response) {
  return TroubleOf(response.status, CodeOf(response));
}

ErrorKind KindOf(int status, std::string_view code) {
  const S3Trouble trouble = TroubleOf(status, code);
  if (trouble == S3Trouble::kThrottled || trouble == S3Trouble::kPassing)
    return ErrorKind::kUnavailable;
  if (trouble != S3Trouble::kFinal || status == 403 || status == 407) return ErrorKind::kDenied;
  if (status == 404 && code != "NoSuchBucket") return ErrorKind::kNotFound;
  return status == 412 ? ErrorKind::kConflict : ErrorKind::kInvalid;
}

Error FailureOf(const HttpResponse& response, std::string_view hint) {
  const Xml xml = XmlAnswer::Parse(response.body).root;
  const std::string code = TextAt(xml, "Code");
  const std::string reason = code.empty()
                                 ? fmt::format("HTTP status {}", response.status)
                                 : fmt::format("{:.60}: {:.300}", code, TextAt(xml, "Message"));
  const ErrorKind kind = KindOf(response.status, code);
  return {kind, "{}{}", reason, kind == ErrorKind::kDenied ? hint : ""};
}

// A POST can fail after the status 200 has been sent. The body then has an error of any code, or,
// if the request completes an upload, nothing.
void CheckPosted(const S3Request& request, const HttpResponse& response) {
  const XmlAnswer answer = XmlAnswer::Parse(response.body);
  if (answer.is_error() && TroubleIn(response) == S3Trouble::kThrottled) {
    throw PassingRefusal(S3Trouble::kThrottled, FailureOf(response, "").what());
  }
  if (!request.query.contains("uploadId")) {
    if (answer.is_error()) throw FailureOf(response, "");
    return;
  }
  if (answer.root_name.starts_with("Complete") ||
      (!answer.is_error() && answer.root.count("ETag") > 0)) {
    return;
  }
  const std::string code = TextAt(answer.root, "Code");
  ErrorKind kind = ErrorKind::kUnavailable;
  if (code == "PreconditionFailed") kind = ErrorKind::kConflict;
  if (code == "NoSuchUpload" || code == kMetAnotherWriter) kind = ErrorKind::kNotFound;
  throw Error(kind, "the upload was not completed: {:.60} {:.300}", code,
              TextAt(answer.root, "Message"));
}

bool MayMeanExpiredKeys(const HttpResponse& response) {
  return TroubleIn(response) == S3Trouble::kKeys ||
         (CodeOf(response).empty() && response.status == 400);
}

bool MayMeanWrongTime(const HttpResponse& response) {
  return TroubleIn(response) == S3Trouble::kClock ||
         (CodeOf(response).empty() && (response.status == 400 || response.status == 403));
}

// Where the service says that the bucket is, or "".
std::string RegionIn(const HttpResponse& response) {
  const std::string header(HeaderOf(response.headers, "x-amz-bucket-region"));
  return header.empty() ? TextAt(XmlAnswer::Parse(response.body).root, "Region") : header;
}

[[noreturn]] void ThrowRefusal(const S3Request& request, const HttpResponse& refusal,
                               const S3Settings& settings, const S3Credentials& credentials,
                               int64_t now) {
  auto& [keys, rotation] = KeysOf(settings);
  const bool keys_in_doubt =
      refusal.status == 400 || refusal.status == 401 || refusal.status == 403;
  const Error passing(ErrorKind::kUnavailable, "{}", FailureOf(refusal, "").what());
  if (TroubleIn(refusal) == S3Trouble::kThrottled) {
    throw PassingRefusal(S3Trouble::kThrottled, passing.what());
  }
  if (keys_in_doubt && settings.keys.issuers.empty() && rotation.MayBeUnderWay(credentials, now)) {
    throw Error(passing);
  }
  if (request.method == "POST" && request.query.contains("uploadId") &&
      CodeOf(refusal) == kMetAnotherWriter) {
    throw Error(ErrorKind::kNotFound, "{}", FailureOf(refusal, "").what());
  }
  if (MayMeanExpiredKeys(refusal)) {
    keys.NoteRefused(credentials);
    if (keys.KeysFor(SettingsFor(request), now) != credentials) {
      throw Error(passing);
    }
  }
  throw FailureOf(refusal, settings.signs() ? ""
                                            : " (no AWS credentials are set; an instance's role "
                                              "needs AWS_EC2_METADATA_DISABLED=false)");
}

// Throws once that has lasted too long.
void EndureThrottling(const S3Location& location, const Error& error, Duration lasted) {
  if (lasted > kThrottlingMax) {
    throw Error(error.kind(), "{}: {}, for {:.0f} s now", location.Url(), error.what(),
                Seconds(lasted));
  }
  if (lasted < kThrottlingWorthTelling || TheShared().told_of_throttling.exchange(true)) return;
  std::cerr << fmt::format("eshuf: the store is busy, so requests wait for up to {:.0f} s: {:?}\n",
                           Seconds(kThrottlingMax),
                           fmt::format("{}: {}", location.Url(), error.what()));
}

// If the attempts are not set. A process that was interrupted waits for no outage to end.
bool HasTriedEnough(uint32_t failures, Duration lasted) {
  return failures >= kAttemptsDefault && (lasted > kOutageMax || TheShared().writes_ended);
}

// A store that is only far away does not count as holding a read up.
Task<> KeepTellingMonitor(Host& host, const bool& any_failed) {
  constexpr Duration kSilenceMax = 10s;
  for (const Instant begun = host.Now();;) {
    co_await host.Sleep(200ms);
    const Duration lasted = host.Now() - begun;
    ReadMonitor::Tell(any_failed || lasted > kSilenceMax ? lasted : Duration());
  }
}

}  // namespace

void S3Connection::GiveBack::operator()(S3Connection* connection) const {
  const std::scoped_lock lock(TheShared().mutex);
  TheShared().idle.emplace_back(connection);
}

S3Connection::Lease S3Connection::Borrow() {
  const std::scoped_lock lock(TheShared().mutex);
  auto& idle = TheShared().idle;
  if (idle.empty()) return Lease(new S3Connection);
  Lease lease(idle.back().release());
  idle.pop_back();
  return lease;
}

bool S3Connection::EndWrites() {
  Shared& shared = TheShared();
  std::unique_lock lock(shared.mutex);
  shared.writes_ended = true;
  return shared.writes_changed.wait_for(lock, kTimeoutAtTheEnd, [&] {
    return shared.writes_under_way == 0;
  }) && !shared.write_in_doubt;
}

S3Connection::S3Connection() : host_(RealHost::Make({.cores = 1})), transport_(*host_) {}

Task<HttpResponse> S3Connection::Send(S3Request request) {
  HttpResponse response;
  const bool writes = request.method == "PUT" || request.method == "POST";
  co_await Persist(request.location, [&] {
    return writes ? WriteOnce(request, response) : SendOnce(request, response);
  });
  co_return response;
}

Task<> S3Connection::WriteOnce(const S3Request& request, HttpResponse& response) {
  Shared& shared = TheShared();
  {
    std::unique_lock lock(shared.mutex);
    shared.writes_changed.wait(lock, [&] { return !shared.writes_ended.load(); });
    ++shared.writes_under_way;
  }
  answered_ = false;
  std::exception_ptr failure;
  try {
    co_await SendOnce(request, response);
  } catch (const Error&) {
    failure = std::current_exception();
  }
  {
    const std::scoped_lock lock(shared.mutex);
    --shared.writes_under_way;
    shared.write_in_doubt |= shared.writes_ended && !answered_;
  }
  shared.writes_changed.notify_all();
  if (failure) std::rethrow_exception(failure);
}

Task<> S3Connection::SendOnce(const S3Request& request, HttpResponse& response) {
  HttpDownload download = co_await Open(request);
  response = co_await download.ReadRest();
  if (request.method == "POST") CheckPosted(request, response);
}

Task<HttpDownload> S3Connection::Open(const S3Request& request) {
  Shared& shared = TheShared();
  SigningClock clock(*host_, shared.clock_lag_seconds);
  for (int redirects = 0;;) {
    // Read afresh, so that a long-running worker follows a credentials file that is rotated.
    const S3Settings settings = SettingsFor(request);
    ProfileKeys& keys = KeysOf(settings);
    const auto moved = regions_.find(request.location.bucket);
    const std::string region = moved == regions_.end() ? settings.region : moved->second;
    const int64_t now = clock.Now();
    if (keys.cache.HaveExpired(settings, now)) {  // Or our clock is ahead. Any answer has a Date.
      const S3Request probe{.method = "HEAD", .location = request.location};
      const HttpDownload answer = co_await Ask(probe, settings, region, nullptr, now);
      if (clock.CorrectBy(answer.head(), now)) continue;
    }
    const S3Credentials credentials = keys.cache.KeysFor(settings, now);
    answered_ = false;
    HttpDownload download =
        co_await Ask(request, settings, region, settings.signs() ? &credentials : nullptr, now);
    shared.ever_answered = answered_ = true;
    const int status = download.head().status;
    if (status < 300 || status == 404) {
      keys.rotation.NoteAccepted(credentials);
      clock.NoteAccepted();
    }
    if (status < 300) co_return download;

    const HttpResponse refusal = co_await download.ReadRest();
    if (const std::string told = RegionIn(refusal); !told.empty() && told != region) {
      regions_[request.location.bucket] = told;
      if (redirects++ < kRedirectsMax) continue;
      throw Error(ErrorKind::kUnavailable, "the bucket is in the region {}", told);
    }
    if (settings.signs() && MayMeanWrongTime(refusal) && clock.CorrectBy(refusal, now)) continue;
    ThrowRefusal(request, refusal, settings, credentials, clock.Now());
  }
}

Task<HttpDownload> S3Connection::Ask(const S3Request& request, const S3Settings& settings,
                                     const std::string& region, const S3Credentials* credentials,
                                     int64_t now) {
  const S3Address address = AddressOf(request.location, settings.endpoint, region);
  const bool directory = !request.location.Zone().empty();
  HttpRequest http{.method = request.method,
                   .path = address.path,
                   .query = request.query,
                   .headers = request.headers,
                   .body = request.body};
  const Url target = SplitUrl(address.origin);
  http.headers["host"] = target.authority;
  if (settings.requester_pays) http.headers["x-amz-request-payer"] = "requester";
  if (directory) http.headers.erase("content-md5");
  if (credentials != nullptr) {
    SignRequest(http, request.upload.piece ? request.upload_sha256 : Sha256(request.body),
                *credentials, region, now, directory ? "s3express" : "s3");
  }
  // Google's servers change this header before they check the signature.
  if (request.accepts_gzip) http.headers["accept-encoding"] = "gzip";
  return transport_.Open(target, std::move(http), request.upload, settings, kS3Timeout);
}

Task<> S3Connection::Persist(const S3Location& location, std::function<Task<>()> attempt) {
  bool any_failed = false;
  Task<> repeat = Repeat(location, std::move(attempt), any_failed);
  if (!ReadMonitor::IsListening()) co_return co_await std::move(repeat);
  co_await Race(*host_, std::move(repeat), KeepTellingMonitor(*host_, any_failed));
}

Task<> S3Connection::Repeat(const S3Location& location, std::function<Task<>()> attempt,
                            bool& any_failed) {
  Backoff pauses(kPauseFirst, kPauseMax);
  const Instant begun = host_->Now();
  Instant failing_since = begun;
  for (uint32_t failures = 0;;) {
    const Instant asked = host_->Now();
    try {
      co_return co_await attempt();
    } catch (const Error& error) {
      any_failed = true;
      const std::optional<uint32_t> set = ReadS3Settings(location.Url()).attempts_max;
      const auto* const refusal = dynamic_cast<const PassingRefusal*>(&error);
      const bool is_throttled = refusal != nullptr && refusal->trouble() == S3Trouble::kThrottled;
      const bool waits = is_throttled && !set && !TheShared().writes_ended;
      if (waits) EndureThrottling(location, error, host_->Now() - begun);
      if (!waits && ++failures == 1) failing_since = host_->Now();
      const bool used_up = set ? failures >= *set : HasTriedEnough(failures, asked - failing_since);
      if (error.kind() != ErrorKind::kUnavailable || used_up ||
          (failures >= kAttemptsBeforeAnyAnswer && refusal == nullptr &&
           !TheShared().ever_answered)) {
        throw Error(error.kind(), "{}: {}{}", location.Url(), error.what(),
                    set && failures >= *set && error.kind() == ErrorKind::kUnavailable
                        ? " (AWS_MAX_ATTEMPTS allows no more)"
                        : "");
      }
    }
    const Duration pause = pauses.Next();
    co_await host_->Sleep(pause / 2 + Duration(host_->Random() % (pause / 2).count()));
  }
}

}  // namespace eshuf
