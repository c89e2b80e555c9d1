// HTTP/1.1 messages as bytes on a stream, for the server and the client.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "runtime/base/task.h"
#include "runtime/io/host.h"
#include "runtime/io/network.h"
#include "runtime/net/http.h"

namespace eshuf {

struct HttpMessage {
  std::string method;  // Of a request.
  std::string target;
  int status = 0;  // Of a response.

  HttpHeaders headers;  // A repeated header's values are joined by commas.
  std::optional<uint64_t> content_length;
  bool keep_alive = false;
  std::string body;
};

// Bytes that are not HTTP or pass a limit, and the status that tells a client so.
class HttpSyntaxError : public Error {
 public:
  HttpSyntaxError(int status, std::string_view cause)
      : Error(ErrorKind::kInvalid, "bad HTTP message: {}", cause), status_(status) {}

  [[nodiscard]] int status() const { return status_; }

 private:
  int status_;
};

// Reads one message after another: ReadHead, then its body. Calls throw HttpSyntaxError, or
// kUnavailable if the stream ends or no byte moves for the timeout. After that, or a cancelled
// call, the reader is of no more use. While it waits for a message it holds no buffer.
class HttpReader {
 public:
  enum class Expect : uint8_t { kRequest, kResponse, kResponseToHead };

  HttpReader(Host& host, Stream& stream, Duration timeout, uint64_t body_bytes_max);
  HttpReader(const HttpReader&) = delete;
  HttpReader& operator=(const HttpReader&) = delete;
  ~HttpReader();

  // Returns once the next message has begun to arrive.
  Task<> AwaitMessage();

  Task<HttpMessage> ReadHead(Expect expect);

  // Reads at least one byte of the body, or returns 0 at its end.
  Task<size_t> ReadSomeBody(std::span<char> into);

  // Reads what is left of the body, which may be up to 1 GiB.
  Task<std::string> ReadBody();

  [[nodiscard]] bool body_done() const;

  // Whether bytes beyond the last message have been taken from the stream.
  [[nodiscard]] bool has_surplus() const { return !unparsed_.empty(); }

  class Parser;

 private:
  Task<bool> Receive();
  std::optional<size_t> TryReceive();
  Task<> Parse();

  Host* host_;
  Stream* stream_;
  Duration timeout_;
  uint64_t body_bytes_max_;
  std::string unparsed_;
  std::unique_ptr<Parser> parser_;
  Expect expect_ = Expect::kRequest;
  HttpMessage parsed_;                    // What the parser has made and no call has returned yet.
  std::optional<uint64_t> counted_left_;  // A body with a length goes past the parser, uncopied.
};

// The bytes before a body. They alone decide how it is framed, so any Content-Length or
// Transfer-Encoding among `headers` is left out. Throws kInvalid for text that would break a line.
std::string FormatRequestHead(const HttpRequest& request, uint64_t body_bytes);
std::string FormatResponseHead(int status, const HttpHeaders& headers,
                               std::optional<uint64_t> body_bytes);

}  // namespace eshuf
