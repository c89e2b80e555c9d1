#include "runtime/net/http_server.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <exception>
#include <optional>
#include <utility>

#include "runtime/base/bytes.h"
#include "runtime/io/stream_io.h"
#include "runtime/net/connection_limiter.h"
#include "runtime/net/http_wire.h"
#include "runtime/net/tls_stream.h"
#include "runtime/net/url.h"

namespace eshuf {
namespace {

// Closing with input unread resets the connection, which could destroy our last answer.
constexpr FixedDuration kLinger = 2s;

// While so many TLS handshakes wait for a core, further connections wait in the kernel. There they
// take no memory of ours, and do not come to count as idle.
constexpr size_t kHandshakesQueuedMax = 32;

HttpResponse FailureResponse(int status, std::string_view message) {
  HttpResponse response = ErrorResponse(Error(ErrorKind::kInvalid, "{}", message));
  response.status = status;
  return response;
}

HttpRequest RequestOf(HttpMessage message) {
  // The form with a host is what a proxy sends; any host does for the usual one.
  Url url =
      SplitUrl(message.target.starts_with('/') ? "http://host" + message.target : message.target);
  return {.method = std::move(message.method),
          .path = std::move(url.path),
          .query = std::move(url.query),
          .headers = std::move(message.headers),
          .body = std::move(message.body)};
}

class Reply final : public HttpReply {
 public:
  struct Terms {
    Duration timeout;
    bool to_head = false;
    bool keep_alive = false;
  };

  Reply(Host& host, Stream& stream, Terms terms) : host_(&host), stream_(&stream), terms_(terms) {}

  Task<> Send(HttpResponse response) override {
    uint64_t body_bytes = response.body.size() + response.shared_body.size();
    if (terms_.to_head) {
      const std::string_view declared = HeaderOf(response.headers, "content-length");
      std::from_chars(declared.begin(), declared.end(), body_bytes);
    }
    co_await Write(response.status, std::move(response.headers), body_bytes,
                   {response.body, response.shared_body});
  }

  Task<> SendHead(int status, HttpHeaders headers, uint64_t body_bytes) override {
    return Write(status, std::move(headers), body_bytes, {});
  }

  Stream& stream() override { return *stream_; }
  [[nodiscard]] bool begun() const { return begun_; }

  std::string TakeHead(int status, HttpHeaders headers, uint64_t body_bytes) override {
    if (begun_) throw Error(ErrorKind::kConflict, "the request has been answered already");
    headers["date"] =
        fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(host_->UnixSeconds()));
    headers["connection"] = terms_.keep_alive ? "keep-alive" : "close";
    std::string head = FormatResponseHead(
        status, headers, IsBodiless(status) ? std::nullopt : std::optional(body_bytes));
    begun_ = true;
    return head;
  }

 private:
  static bool IsBodiless(int status) { return status == 204 || status == 304; }

  Task<> Write(int status, HttpHeaders headers, uint64_t body_bytes,
               std::array<std::string_view, 2> body) {
    const std::string head = TakeHead(status, std::move(headers), body_bytes);
    if (IsBodiless(status) || terms_.to_head) body = {};
    std::array<std::string_view, 3> pieces{head, body[0], body[1]};
    co_await WriteAll(*host_, *stream_, pieces, terms_.timeout);
  }

  Host* host_;
  Stream* stream_;
  Terms terms_;
  bool begun_ = false;
};

class Server {
 public:
  Server(Host& host, HttpHandler handler, HttpServerLimits limits)
      : host_(&host),
        handler_(std::move(handler)),
        limits_(limits),
        limiter_(host, std::min(limits.connections_max, HttpSlotsMax(host.network()))),
        connections_(host) {}

  Task<> Serve(Listener& listener) {
    while (true) {
      std::unique_ptr<Stream> stream = co_await listener.Accept();
      ConnectionLimiter::Slot slot = co_await limiter_.Enter();
      Newcomer newcomer;
      if (limits_.newcomers_count_twice) newcomer.second_slot = co_await limiter_.Enter();
      newcomer.first_step = co_await first_steps_.Acquire();
      connections_.Spawn(ServeConnection(std::move(stream), std::move(slot), std::move(newcomer)));
    }
  }

 private:
  struct Newcomer {
    ConnectionLimiter::Slot second_slot;  // Until its first request is whole.
    Semaphore::Permit first_step;
  };

  Task<> ServeConnection(std::unique_ptr<Stream> stream, ConnectionLimiter::Slot slot,
                         std::optional<Newcomer> newcomer) {
    try {
      HttpReader reader(*host_, *stream, kForever, limits_.body_bytes_max);
      while (co_await ServeRequest(*stream, reader, newcomer)) {
      }
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): clients may leave at any time.
    } catch (const std::exception& failure) {
      host_->Log("http_connection_failed", "{}", failure.what());
    }
    stream.reset();
    slot.reset();
    newcomer.reset();
  }

  // False if the connection must be closed.
  Task<bool> ServeRequest(Stream& stream, HttpReader& reader, std::optional<Newcomer>& newcomer) {
    std::optional<HttpMessage> message;
    // It counts as idle until its request is whole, so slow senders cannot fill the server.
    co_await Race(*host_, Receive(stream, reader, newcomer, message), limiter_.UntilEvicted());
    if (!message) co_return false;
    newcomer.reset();

    const Reply::Terms terms{.timeout = limits_.timeout,
                             .to_head = message->method == "HEAD",
                             .keep_alive = message->keep_alive && !limiter_.crowded()};
    Reply reply(*host_, stream, terms);
    co_return co_await Answer(std::move(*message), reply) && terms.keep_alive;
  }

  // A handshake computes for about a millisecond, and thousands of ranks may connect at once.
  Task<> Greet(Stream& stream, Newcomer& newcomer) {
    auto* const secure = dynamic_cast<TlsStream*>(&stream);
    for (bool done = secure == nullptr;; co_await stream.Readable()) {
      if (!done) co_await host_->Offload([&] { done = secure->TryHandshake(); });
      newcomer.first_step = {};
      if (done) co_return;
    }
  }

  Task<> Receive(Stream& stream, HttpReader& reader, std::optional<Newcomer>& newcomer,
                 std::optional<HttpMessage>& message) {
    if (newcomer) co_await Within(*host_, limits_.timeout, "new client", Greet(stream, *newcomer));
    co_await Within(*host_, limits_.timeout, "idle client", reader.AwaitMessage());
    message = co_await Within(*host_, limits_.timeout, "slow client", ReadRequest(stream, reader));
  }

  // Gives nothing for a request that it had to refuse.
  Task<std::optional<HttpMessage>> ReadRequest(Stream& stream, HttpReader& reader) {
    HttpResponse refusal;
    try {
      HttpMessage message = co_await reader.ReadHead(HttpReader::Expect::kRequest);
      if (boost::iequals(HeaderOf(message.headers, "expect"), "100-continue")) {
        std::array<std::string_view, 1> go_on{"HTTP/1.1 100 Continue\r\n\r\n"};
        co_await WriteAll(*host_, stream, go_on, kForever);
      }
      message.body = co_await reader.ReadBody();
      co_return message;
    } catch (const HttpSyntaxError& error) {
      refusal = FailureResponse(error.status(), error.what());
    }
    Reply reply(*host_, stream, {.timeout = kForever});
    co_await reply.Send(std::move(refusal));
    co_await Race(*host_, Discard(stream), host_->Sleep(kLinger));
    co_return std::nullopt;
  }

  Task<> Discard(Stream& stream) {
    std::string ignored(16 * kKiB, '\0');
    while (co_await ReadSome(*host_, stream, ignored, kForever) > 0) {
    }
  }

  // False if the answer was left unfinished.
  Task<bool> Answer(HttpMessage message, Reply& reply) {
    HttpResponse failure;
    try {
      HttpRequest request = RequestOf(std::move(message));
      request.peer = reply.stream().peer();
      co_await handler_(request, reply);
      if (reply.begun()) co_return true;
      failure = InternalError("the handler gave no answer");
    } catch (const Error& error) {
      failure = ErrorResponse(error);
    } catch (const std::exception& error) {
      failure = InternalError(error.what());
    }
    if (reply.begun()) co_return false;
    co_await reply.Send(std::move(failure));
    co_return true;
  }

  HttpResponse InternalError(std::string_view cause) {
    host_->Log("http_handler_failed", "{}", cause);
    return FailureResponse(500, "internal error; the server's log has the cause");
  }

  Host* host_;
  HttpHandler handler_;
  HttpServerLimits limits_;
  ConnectionLimiter limiter_;
  Semaphore first_steps_{kHandshakesQueuedMax};
  TaskGroup connections_;
};

}  // namespace

Task<> ServeHttp(Host& host, Listener& listener, HttpHandler handler, HttpServerLimits limits) {
  Server server(host, std::move(handler), limits);
  co_await server.Serve(listener);
}

}  // namespace eshuf
