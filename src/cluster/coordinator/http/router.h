// Leads each HTTP request to its handler, once the caller is known and has the right.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/events.h"
#include "cluster/coordinator/catalog/records.h"
#include "cluster/coordinator/http/gatekeeper.h"
#include "cluster/coordinator/http/metrics.h"
#include "runtime/base/shares.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"
#include "runtime/net/http.h"

namespace eshuf {

enum class Access : uint8_t {
  kOpen,    // No token.
  kSigned,  // A signed address.
  kRead,    // Any token.
  kWrite,   // Any but a read-only token.
  kAdmin,
};

struct ApiCall {
  const HttpRequest& request;
  Principal caller;
  std::vector<std::string> arguments;  // What stood for each "{}" of the pattern, decoded.

  [[nodiscard]] Actor actor() const;

  // The body, which must be a JSON object; {} if it is empty. Throws kInvalid.
  [[nodiscard]] nlohmann::json Json() const;

  // A whole number from the query. Throws kInvalid.
  [[nodiscard]] uint64_t QueryNumber(std::string_view name, uint64_t otherwise) const;
};

class Router {
 public:
  // What a handler throws is answered with ErrorResponse, and a JSON exception as kInvalid.
  using Handler = std::function<Task<HttpResponse>(const ApiCall&)>;

  // The first route is GET /v1, which lists them all. Teams share `requests_max` open requests.
  Router(Host& host, Gatekeeper& gatekeeper, Metrics& counters, size_t requests_max);

  // `pattern` is a path such as "/v1/jobs/{}/manifest". A GET route answers HEAD too.
  void Add(std::string method, std::string_view pattern, Access access, Handler handler);

  // For a method of a service, or a function whose first parameter is a reference to `service`.
  template <typename Service, typename Function>
  void Add(std::string method, std::string_view pattern, Access access, Service& service,
           Function function) {
    Add(std::move(method), pattern, access,
        [&service, function](const ApiCall& call) { return std::invoke(function, service, call); });
  }

  // Is told of each request that is answered with 401 or 403.
  using RefusalHook = std::function<void(Actor by, std::string route, std::string cause)>;
  void set_on_refusal(RefusalHook hook) { on_refusal_ = std::move(hook); }

  // Runs before the handler of each route other than a GET, and may throw as that may.
  using ChangeHook = std::function<Task<>(ApiCall&)>;
  void set_before_change(ChangeHook hook) { before_change_ = std::move(hook); }

  // Runs first for each kSigned route. Returns whom the address was given to, or throws.
  using SignatureHook = std::function<Task<Principal>(const ApiCall&)>;
  void set_signature_check(SignatureHook hook) { check_signature_ = std::move(hook); }

  // Keep `place` until the answer has been sent.
  using Place = std::optional<Shares::Place>;
  Task<HttpResponse> Answer(const HttpRequest& request, Place& place);

 private:
  struct Route {
    std::string method;
    std::vector<std::string> pattern;
    Access access;
    Handler handler;
  };

  Task<HttpResponse> ListRoutes(const ApiCall& call);
  Task<HttpResponse> Find(const HttpRequest& request, Place& place);
  Task<HttpResponse> FollowOrRefuse(const Route& route, ApiCall call, Place& place);
  Task<HttpResponse> Follow(const Route& route, ApiCall& call, Place& place);
  bool Admit(const Principal& caller, Access access);
  Task<HttpResponse> Handle(const Route& route, ApiCall& call);

  Host* host_;
  Gatekeeper* gatekeeper_;
  Metrics* counters_;
  Shares open_requests_;
  std::list<Route> routes_;
  RefusalHook on_refusal_;
  ChangeHook before_change_;
  SignatureHook check_signature_;
};

}  // namespace eshuf
