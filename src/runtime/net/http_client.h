// An HTTP/1.1 client that keeps connections for reuse.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "runtime/base/task.h"
#include "runtime/io/host.h"
#include "runtime/io/network.h"
#include "runtime/net/http.h"

namespace eshuf {

// A request body that is not in memory.
struct HttpUpload {
  uint64_t size = 0;

  // Returns at least one of the bytes from `offset` on. The view must last until the next call.
  std::function<std::string_view(uint64_t offset)> piece;
};

class HttpExchange;
class IdleHttpConnections;

// A response whose body is still to be read. Reading all of it frees the connection for reuse, and
// destroying it sooner closes the connection. Must not outlive its client. Calls throw as Send
// does.
class HttpDownload {
 public:
  explicit HttpDownload(std::unique_ptr<HttpExchange> exchange);
  HttpDownload(HttpDownload&& other) noexcept;
  HttpDownload& operator=(HttpDownload&& other) noexcept;
  ~HttpDownload();

  [[nodiscard]] const HttpResponse& head() const;  // With an empty body.

  // Reads at least one byte, or returns 0 at the end of the body.
  Task<size_t> Read(std::span<char> into);

  // The head with what is left of the body, which may be up to 1 GiB.
  Task<HttpResponse> ReadRest();

 private:
  std::unique_ptr<HttpExchange> exchange_;
};

// Many tasks may use one client at once.
class HttpClient {
 public:
  // `secure` carries https:// addresses (see runtime/net/tls.h); without it they are refused.
  explicit HttpClient(Host& host, Network* secure = nullptr);
  HttpClient(const HttpClient&) = delete;
  HttpClient& operator=(const HttpClient&) = delete;
  ~HttpClient();

  // `origin` is "http://HOST[:PORT]" or "https://HOST[:PORT]", perhaps with a path that the
  // request's then follows. Any status is returned as it came, redirects too. Throws kUnavailable
  // if the connection fails, the body is cut short, or no byte moves for `timeout`. Only GET and
  // HEAD are ever sent twice.
  Task<HttpResponse> Send(std::string origin, HttpRequest request, Duration timeout);

  // As Send, for bodies too large to hold. An upload with a `piece` replaces the request's body.
  Task<HttpDownload> Open(std::string origin, HttpRequest request, Duration timeout,
                          HttpUpload upload = {});

 private:
  Task<std::unique_ptr<Stream>> Connect(bool secure, std::string address, Duration timeout);

  Host* host_;
  Network* secure_;
  std::unique_ptr<IdleHttpConnections> idle_;
};

}  // namespace eshuf
