// An HTTP/1.1 server with keep-alive and limits on what a client may send.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>

#include "runtime/base/task.h"
#include "runtime/io/host.h"
#include "runtime/io/network.h"
#include "runtime/net/http.h"

namespace eshuf {

// The answer to one request: either Send, or SendHead and then the body.
class HttpReply {
 public:
  virtual ~HttpReply() = default;

  // To HEAD it sends the headers alone, and keeps a content-length that is among them.
  virtual Task<> Send(HttpResponse response) = 0;

  // Unless the request is HEAD, the handler then writes exactly `body_bytes` to stream() or
  // throws, which closes the connection so that the client sees a body cut short.
  virtual Task<> SendHead(int status, HttpHeaders headers, uint64_t body_bytes) = 0;
  virtual Stream& stream() = 0;

  // As SendHead, but the handler writes the result itself, so that it can go out with the body.
  virtual std::string TakeHead(int status, HttpHeaders headers, uint64_t body_bytes) = 0;
};

// An Error thrown before anything was sent is answered with ErrorResponse, and any other
// exception with 500.
using HttpHandler = std::function<Task<>(const HttpRequest&, HttpReply&)>;

struct HttpServerLimits {
  size_t body_bytes_max = 1 << 20;  // More is answered with 413.
  size_t connections_max = 4096;    // See connection_limiter.h, which may allow fewer.

  // Until its first request is whole. A TLS handshake takes the memory of two connections.
  bool newcomers_count_twice = false;

  // For a request to begin, again for all of it to arrive, and for a client to take any bytes.
  Duration timeout = 4 * kTransferTimeout;
};

// Serves until cancelled. An idle connection keeps no buffer.
Task<> ServeHttp(Host& host, Listener& listener, HttpHandler handler, HttpServerLimits limits);

}  // namespace eshuf
