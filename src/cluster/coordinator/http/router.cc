#include "cluster/coordinator/http/router.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <nlohmann/json.hpp>
#include <optional>
#include <tuple>

#include "cluster/coordinator/catalog/tokens.h"
#include "runtime/base/bytes.h"
#include "runtime/io/address.h"
#include "runtime/io/rank.h"
#include "runtime/net/handshake.h"

namespace eshuf {
namespace {

constexpr int kJsonDepthMax = 16;

// In every queue, a request stands as if it had come this much later for each of its team's that is
// open. So one team's burst does not delay another team's request.
constexpr FixedDuration kDelayForEachOpenRequest = 20ms;

constexpr const char* kUnknownToken =
    "the token is missing, expired, wrong or revoked, or its team is closed after a restore";

constexpr Metric kRequests{"eshuf_requests_total", "rate", "API requests with a valid token."};

std::vector<std::string> Segments(std::string_view path) {
  std::vector<std::string> segments;
  boost::split(segments, path, [](char c) { return c == '/'; });
  return segments;
}

std::optional<std::vector<std::string>> Match(const std::vector<std::string>& pattern,
                                              const std::vector<std::string>& path) {
  if (pattern.size() != path.size()) return std::nullopt;
  std::vector<std::string> arguments;
  for (size_t i = 0; i < path.size(); ++i) {
    if (pattern[i] == "{}") {
      arguments.push_back(PercentDecode(path[i]));
    } else if (pattern[i] != path[i]) {
      return std::nullopt;
    }
  }
  return arguments;
}

std::string BearerToken(const HttpRequest& request) {
  constexpr std::string_view kScheme = "bearer ";
  const std::string_view header = HeaderOf(request.headers, "authorization");
  if (!boost::istarts_with(header, kScheme)) return "";
  return boost::trim_copy(std::string(header.substr(kScheme.size())));
}

HttpResponse Refusal(int status, std::string_view why, std::string header, std::string value) {
  HttpResponse response = JsonResponse({{"error", why}});
  response.status = status;
  response.headers[std::move(header)] = std::move(value);
  return response;
}

// The other routes serve an operator who has lost the metadata. A team's token is lost with it.
bool IsOfCatalog(const std::vector<std::string>& pattern) {
  constexpr std::array kCatalog{"datasets", "uploads", "jobs", "teams"};
  return pattern.size() > 2 && std::ranges::count(kCatalog, pattern[2]) > 0;
}

// If such a request finds its record, the metadata is there, and no further read must show that.
bool NeedsRecord(std::string_view method, const std::vector<std::string>& pattern) {
  return pattern.size() > 3 || (method == "POST" && pattern.back() == "jobs");
}

HttpResponse TooFast(const pb::TeamRecord& team) {
  const std::string rate = std::to_string(RequestsPerSecondMax(team));
  HttpResponse response =
      Refusal(429, fmt::format("team {} is past its {} requests a second", team.name(), rate),
              "ratelimit-limit", rate);
  response.headers["retry-after"] = "1";
  return response;
}

}  // namespace

Actor ApiCall::actor() const {
  return {.team = caller.team.name(),
          .token_id = TokenIdOf(caller),
          .address = request.peer.empty() ? "" : SplitAddress(request.peer).host,
          .fence = caller.fence};
}

nlohmann::json ApiCall::Json() const {
  if (request.body.empty()) return nlohmann::json::object();
  // Copying and printing a value recurse, so its depth must not be the caller's to choose. This
  // pass keeps nothing, since with a callback the time to build an array is quadratic.
  const auto check_depth = [](int depth, auto /*event*/, const nlohmann::json& /*value*/) {
    if (depth > kJsonDepthMax) throw Error(ErrorKind::kInvalid, "the body is nested too deeply");
    return false;
  };
  std::ignore = nlohmann::json::parse(request.body, check_depth, false);
  nlohmann::json body = nlohmann::json::parse(request.body, nullptr, false);
  if (!body.is_object()) throw Error(ErrorKind::kInvalid, "the body is not a JSON object");
  return body;
}

uint64_t ApiCall::QueryNumber(std::string_view name, uint64_t otherwise) const {
  const auto found = request.query.find(name);
  if (found == request.query.end()) return otherwise;
  if (const std::optional<uint64_t> number = ParseWholeNumber(found->second)) return *number;
  throw Error(ErrorKind::kInvalid, "{} must be a whole number from 0", name);
}

Router::Router(Host& host, Gatekeeper& gatekeeper, Metrics& counters, size_t requests_max)
    : host_(&host), gatekeeper_(&gatekeeper), counters_(&counters), open_requests_(requests_max) {
  Add("GET", "/v1", Access::kRead, *this, &Router::ListRoutes);
}

Task<HttpResponse> Router::ListRoutes(const ApiCall& /*call*/) {
  nlohmann::json listed = nlohmann::json::array();
  for (const Route& route : routes_) {
    listed.push_back({{"method", route.method}, {"path", boost::join(route.pattern, "/")}});
  }
  co_return JsonResponse({{"routes", listed}});
}

void Router::Add(std::string method, std::string_view pattern, Access access, Handler handler) {
  routes_.push_back({std::move(method), Segments(pattern), access, std::move(handler)});
}

Task<HttpResponse> Router::Answer(const HttpRequest& request, Place& place) {
  try {
    HttpResponse response = co_await Find(request, place);
    // Such an answer is for eshuf's own commands, which go on to call workers.
    if (HeaderOf(response.headers, "content-type") == kProtobufType) {
      RequireSameVersion(request.headers, "this command");
    }
    co_return response;
  } catch (const Error& error) {
    co_return ErrorResponse(error);
  } catch (const nlohmann::json::exception& error) {
    co_return ErrorResponse(Error(ErrorKind::kInvalid, "bad JSON request: {}", error.what()));
  }
}

Task<HttpResponse> Router::Find(const HttpRequest& request, Place& place) {
  const std::vector<std::string> path = Segments(request.path);
  std::vector<std::string> allowed;
  for (const Route& route : routes_) {
    std::optional<std::vector<std::string>> arguments = Match(route.pattern, path);
    if (!arguments) continue;
    if (route.method == request.method || (route.method == "GET" && request.method == "HEAD")) {
      co_return co_await FollowOrRefuse(
          route, {.request = request, .arguments = std::move(*arguments)}, place);
    }
    allowed.push_back(route.method);
  }
  if (allowed.empty()) throw Error(ErrorKind::kNotFound, "no such path: {}", request.path);
  co_return Refusal(405, "this path does not take that method", "allow",
                    boost::join(allowed, ", "));
}

Task<HttpResponse> Router::FollowOrRefuse(const Route& route, ApiCall call, Place& place) {
  Result<HttpResponse> response = co_await Try(Follow(route, call, place));
  const bool unknown = response.ok() && response.value().status == 401;
  if (on_refusal_ && (unknown || response.Is(ErrorKind::kDenied))) {
    Actor by = call.actor();
    // The id of a token that was once valid tells whose it was. Anything else may be a password.
    const std::string token = BearerToken(call.request);
    if (unknown && gatekeeper_->Issued(token)) by.token_id = TokenId(HashOfToken(token));
    // The pattern, since the path of a signed address is a secret.
    on_refusal_(std::move(by), route.method + ' ' + boost::join(route.pattern, "/"),
                unknown ? kUnknownToken : response.error().what());
  }
  co_return std::move(response.value());
}

Task<HttpResponse> Router::Follow(const Route& route, ApiCall& call, Place& place) {
  if (route.access == Access::kOpen) co_return co_await route.handler(call);
  if (route.access == Access::kSigned) {
    call.caller = co_await check_signature_(call);
    if (!Admit(call.caller, route.access)) co_return TooFast(call.caller.team);
  } else {
    std::optional<Principal> caller = co_await gatekeeper_->Identify(BearerToken(call.request));
    if (!caller) {
      co_return Refusal(401, kUnknownToken, "www-authenticate", "Bearer");
    }
    call.caller = *caller;
    if (!Admit(*caller, route.access)) co_return TooFast(caller->team);
    if (route.access == Access::kAdmin && !caller->admin) {
      throw Error(ErrorKind::kDenied, "this needs an administrator's token");
    }
    if (route.access == Access::kWrite && caller->read_only) {
      throw Error(ErrorKind::kDenied, "this token is read-only");
    }
  }
  place = open_requests_.TryTake(call.caller.team.name());
  if (!place) {
    throw Error(ErrorKind::kUnavailable,
                "this team has too many requests open at this coordinator");
  }
  TaskTraits traits = host_->traits();
  traits.rank = RankAt(host_->Now() + (place->held() * kDelayForEachOpenRequest));
  co_return co_await WithTraits(*host_, traits, Handle(route, call));
}

bool Router::Admit(const Principal& caller, Access access) {
  const bool admitted = gatekeeper_->Admit(caller, access == Access::kSigned);
  counters_->NoteTeam(caller.team.name(), caller.team.id());
  counters_->Add(kRequests, caller.team.name(), admitted ? "within" : "exceeded", 1);
  return admitted;
}

Task<HttpResponse> Router::Handle(const Route& route, ApiCall& call) {
  const bool is_in_doubt = call.caller.admin && IsOfCatalog(route.pattern);
  const bool shows_it = NeedsRecord(route.method, route.pattern);
  if (is_in_doubt && !shows_it) co_await gatekeeper_->RequireMetadata();
  if (before_change_ && route.method != "GET") co_await before_change_(call);
  Result<HttpResponse> response = co_await Try(route.handler(call));
  if (is_in_doubt && response.Is(ErrorKind::kNotFound)) co_await gatekeeper_->CheckMetadata();
  co_return std::move(response.value());
}

}  // namespace eshuf
