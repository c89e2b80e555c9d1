#include "cluster/client/api_client.h"

#include <algorithm>
#include <boost/algorithm/string/join.hpp>
#include <boost/algorithm/string/split.hpp>
#include <nlohmann/json.hpp>
#include <utility>

#include "runtime/base/task_group.h"
#include "runtime/io/backoff.h"
#include "runtime/net/handshake.h"

namespace eshuf {
namespace {

// A cluster that has never answered, and refuses at once, is down or misnamed, and not busy.
constexpr Duration kFirstAnswerWithin = 3 * kPingTimeout;

// A machine without power refuses nothing, and would cost each command a request's whole timeout.
// So a coordinator that has not been heard lately is greeted first, and soon the next one too.
constexpr Duration kHeardLasts = 2 * kSlowPoll;
constexpr Duration kGreetingHeadStart = 3 * kPingTimeout / 10;

// Patience is not raised beyond this, since a coordinator that loses power costs all of it.
constexpr Duration kAmpleTimeout = kTransferTimeout;

bool IsWorthRepeating(const HttpResponse& response) {
  return response.status >= 500 ||
         (response.status == 429 && response.headers.contains("ratelimit-limit"));
}

// One coordinator's certificate says nothing about the others'. `distrusted` counts such in a row.
bool IsPassedOver(const Result<HttpResponse>& answer, size_t addresses, size_t& distrusted) {
  distrusted = answer.Is(ErrorKind::kDenied) ? distrusted + 1 : 0;
  return answer.Is(ErrorKind::kUnavailable) || (distrusted > 0 && distrusted < addresses);
}

// With these, a coordinator can tell that the request is meant for another cluster.
std::string UrlsFrom(std::vector<std::string> urls, size_t called) {
  std::swap(urls.front(), urls[called]);
  return boost::join(urls, ",");
}

}  // namespace

ApiClient::ApiClient(Host& host, ApiOptions options)
    : host_(&host),
      options_(std::move(options)),
      http_(host, options_.secure),
      favourite_(host.Random() % options_.urls.size()) {}

void ApiClient::LearnCoordinators(std::string_view addresses) {
  const std::string scheme = url().substr(0, url().find("//") + 2);
  std::vector<std::string> listed;
  boost::split(listed, addresses, [](char c) { return c == ','; });
  for (const std::string& address : listed) {
    if (!address.empty() && std::ranges::count(options_.urls, scheme + address) == 0) {
      options_.urls.push_back(scheme + address);
    }
  }
}

Task<> ApiClient::Greet(size_t index, Signal& ended) {
  const HttpRequest request{.method = "GET", .path = "/healthz"};
  if ((co_await Try(http_.Send(options_.urls[index], request, kFirstAnswerWithin))).ok()) {
    reached_ = true;
    favourite_ = index;
    favourite_heard_ = host_->Now();
  }
  ended.NotifyAll();
}

Task<> ApiClient::FavourOneThatAnswers() {
  const size_t first = favourite_;
  const size_t count = options_.urls.size();
  Signal ended;
  TaskGroup greetings(*host_);
  for (size_t step = 0; count > 1 && step < count; ++step) {
    if (favourite_heard_ && host_->Now() - *favourite_heard_ < kHeardLasts) break;
    greetings.Spawn(Greet((first + step) % count, ended));
    co_await WaitAtMost(*host_, ended, kGreetingHeadStart);
  }
}

Task<HttpResponse> ApiClient::Send(HttpRequest request, Duration timeout) {
  return Repeat(std::move(request), timeout, nullptr);
}

Task<HttpResponse> ApiClient::SendOnce(HttpRequest request, Patience& patience) {
  return Repeat(std::move(request), kAmpleTimeout, &patience);
}

// False if the request is worth repeating. Throws if it failed for good.
bool ApiClient::Accept(const HttpResponse& response, size_t asked, Patience* reader) {
  reached_ = true;
  if (reader != nullptr && response.headers.contains(kRebuildingHeader)) reader->NoteRebuilding();
  if (asked == favourite_) favourite_heard_ = host_->Now();
  LearnCoordinators(HeaderOf(response.headers, "eshuf-coordinators"));
  // An older coordinator would ignore what it does not know of a query, such as a filter.
  if (response.headers.contains("eshuf-coordinators")) {
    RequireSameVersion(response.headers, options_.urls[asked]);
  }
  if (response.status >= 400 && !IsWorthRepeating(response)) throw ErrorOf(response);
  return response.status < 400;
}

Task<HttpResponse> ApiClient::Repeat(HttpRequest request, Duration timeout, Patience* reader) {
  const Duration retry_for = reader != nullptr ? 0s : options_.retry_for;
  request.headers.insert(headers_.begin(), headers_.end());
  request.headers["authorization"] = "Bearer " + options_.token;
  request.headers[kProtocolHeader] = std::to_string(kProtocolVersion);
  const Instant began = host_->Now();
  Backoff pauses(kPauseBeforeRetry / 8, kSlowPoll);
  bool timed_out = false;
  size_t distrusted = 0;
  bool told = reader != nullptr || !options_.on_delay;
  const uint64_t id = request.method == "GET" ? 0 : host_->Random();
  for (size_t tries = 1;; ++tries) {
    // With this a coordinator makes the earlier attempts void, wherever they have got to.
    if (id != 0) request.headers["eshuf-attempt"] = fmt::format("{:016x}/{}", id, tries);
    co_await FavourOneThatAnswers();
    const size_t asked = favourite_;
    request.headers["eshuf-urls"] = UrlsFrom(options_.urls, asked);
    const Instant sent = host_->Now();
    Result<HttpResponse> answer = co_await Try(http_.Send(options_.urls[asked], request, timeout));
    const bool passed_over = IsPassedOver(answer, options_.urls.size(), distrusted);
    if (!passed_over && Accept(answer.value(), asked, reader)) co_return std::move(answer.value());
    const Error failure = answer.ok() ? ErrorOf(answer.value()) : answer.error();
    timed_out = timed_out || host_->Now() - sent >= timeout;
    reached_ = reached_ || timed_out;
    if (reached_ && host_->Now() - began >= kDelayWorthTelling && !std::exchange(told, true)) {
      options_.on_delay(failure.what());
    }
    favourite_ = (asked + 1) % options_.urls.size();
    favourite_heard_.reset();
    if (tries % options_.urls.size() != 0) continue;
    if (host_->Now() - began >= (reached_ ? retry_for : kFirstAnswerWithin)) throw Error(failure);
    // Asking a busy cluster again as impatiently would only keep it busy.
    if (std::exchange(timed_out, false) && timeout < kAmpleTimeout) timeout *= 2;
    co_await host_->Sleep(pauses.Next());
  }
}

Task<nlohmann::json> ApiClient::SendForJson(HttpRequest request, Duration timeout) {
  const HttpResponse response = co_await Send(std::move(request), timeout);
  nlohmann::json body = nlohmann::json::parse(response.body, nullptr, false);
  if (body.is_discarded()) {
    throw Error(ErrorKind::kInvalid, "{} does not answer as an eshuf coordinator does",
                options_.urls[favourite_]);
  }
  co_return body;
}

Task<nlohmann::json> ApiClient::Get(std::string path) {
  return SendForJson({.method = "GET", .path = std::move(path)});
}

Task<nlohmann::json> ApiClient::Post(std::string path, const nlohmann::json& body) {
  return SendForJson({.method = "POST",
                      .path = std::move(path),
                      .headers = {{"content-type", "application/json"}},
                      .body = body.dump()});
}

Task<nlohmann::json> ApiClient::Delete(std::string path) {
  return SendForJson({.method = "DELETE", .path = std::move(path)});
}

}  // namespace eshuf
