// A client's way to the HTTP API, which any coordinator serves.
#pragma once

#include <cstddef>
#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/reader/patience.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"
#include "runtime/net/http.h"
#include "runtime/net/http_client.h"

namespace eshuf {

struct ApiOptions {
  std::vector<std::string> urls;  // "http://HOST:PORT" or "https://HOST:PORT". At least one.
  std::string token;
  Network* secure = nullptr;  // As for HttpClient.

  // For how long a request is repeated while the cluster says that it is unavailable.
  Duration retry_for = kRestartMax;

  // Told why, once for each request that has been repeated for some seconds.
  std::function<void(std::string_view)> on_delay;
};

// Many tasks may use one client at once. It also tries the coordinators that answers tell it of.
class ApiClient {
 public:
  ApiClient(Host& host, ApiOptions options);

  // Sends the request with the token. After a 503 or a silence of `timeout` it tries the next
  // coordinator, so a request must be safe to repeat. A refusal for rate is waited out. Returns
  // any status below 400, redirects too, and throws the others as ErrorOf does.
  Task<HttpResponse> Send(HttpRequest request, Duration timeout = kTransferTimeout);

  // As Send, for a read that has a patience of its own: it asks each coordinator only once, and
  // tells `patience` if one says that the epoch is being rebuilt.
  Task<HttpResponse> SendOnce(HttpRequest request, Patience& patience);

  // Whether the cluster has ever answered, or been silent. If not, it is down or misnamed.
  [[nodiscard]] bool reached() const { return reached_; }

  // For all later requests.
  void set_header(const std::string& name, const std::string& value) { headers_[name] = value; }

  // See ApiOptions::on_delay.
  void TellOfDelay(std::string_view why) const {
    if (options_.on_delay) options_.on_delay(why);
  }

  // JSON each way. `path` is percent-encoded and has no query.
  Task<nlohmann::json> Get(std::string path);
  Task<nlohmann::json> Post(std::string path, const nlohmann::json& body);
  Task<nlohmann::json> Delete(std::string path);
  Task<nlohmann::json> SendForJson(HttpRequest request, Duration timeout = kTransferTimeout);

  [[nodiscard]] Host& host() const { return *host_; }
  [[nodiscard]] const std::string& url() const { return options_.urls[favourite_]; }  // In use.
  HttpClient& http() { return http_; }

 private:
  Task<HttpResponse> Repeat(HttpRequest request, Duration timeout, Patience* reader);
  bool Accept(const HttpResponse& response, size_t asked, Patience* reader);
  void LearnCoordinators(std::string_view addresses);
  Task<> FavourOneThatAnswers();
  Task<> Greet(size_t index, Signal& ended);

  Host* host_;
  ApiOptions options_;
  HttpClient http_;
  HttpHeaders headers_;
  size_t favourite_;
  bool reached_ = false;
  std::optional<Instant> favourite_heard_;
};

}  // namespace eshuf
