#include "runtime/net/http_wire.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/error.hpp>
#include <boost/beast/http/status.hpp>
#include <utility>

#include "runtime/base/bytes.h"
#include "runtime/io/stream_io.h"
#include "runtime/net/url.h"

namespace eshuf {

// Beast has one parser type for requests and one for responses; this is either.
class HttpReader::Parser {
 public:
  virtual ~Parser() = default;

  // Moves the head, or some of the body, from `bytes` to `message`. False if it needs more bytes.
  virtual bool Take(std::string& bytes, HttpMessage& message) = 0;

  // Throws unless the end of the stream is a proper end of the message.
  virtual void TakeEnd() = 0;

  [[nodiscard]] virtual bool head_done() const = 0;
  [[nodiscard]] virtual bool done() const = 0;
};

namespace {

namespace http = boost::beast::http;
using boost::beast::error_code;
using Text = boost::beast::string_view;

constexpr uint32_t kHeadBytesMax = 32 * kKiB;
constexpr size_t kReadBytes = 16 * kKiB;
constexpr uint64_t kWholeBodyBytesMax = kGiB;
constexpr std::string_view kEmptyChunkedBody = "0\r\n\r\n";

Error CutShort() {
  return {ErrorKind::kUnavailable, "the connection closed before the message ended"};
}

HttpSyntaxError BodyTooLarge(uint64_t bytes_max) {
  return {413, "the body is larger than " + FormatSize(bytes_max)};
}

size_t MoveFront(std::string& from, std::span<char> into) {
  const size_t count = from.copy(into.data(), into.size());
  from.erase(0, count);
  return count;
}

template <bool kIsRequest>
class BeastParser final : public HttpReader::Parser, private http::basic_parser<kIsRequest> {
 public:
  BeastParser(uint64_t body_bytes_max, bool no_body) : body_bytes_max_(body_bytes_max) {
    this->header_limit(kHeadBytesMax);
    this->body_limit(body_bytes_max);
    this->skip(no_body);
  }

  bool Take(std::string& bytes, HttpMessage& message) override {
    // Beast 1.81 aborts if it is given a part of the shortest chunked body twice.
    const bool before_chunks = head_done() && this->chunked() && !saw_chunk_;
    if (bytes.size() < (before_chunks ? kEmptyChunkedBody.size() : 1)) return false;
    message_ = &message;
    error_code failure;
    bytes.erase(0, this->put(boost::asio::const_buffer(bytes.data(), bytes.size()), failure));
    const bool hungry = failure == http::error::need_more;
    // Beast limits neither chunk headers nor trailers.
    if (failure == http::error::header_limit || (hungry && bytes.size() > kHeadBytesMax)) {
      throw HttpSyntaxError(431, "the headers are larger than " + FormatSize(kHeadBytesMax));
    }
    if (failure == http::error::body_limit) throw BodyTooLarge(body_bytes_max_);
    if (failure && !hungry) throw HttpSyntaxError(400, failure.message());
    return !hungry;
  }

  void TakeEnd() override {
    if (!this->need_eof()) throw CutShort();
    error_code never;
    this->put_eof(never);
  }

  [[nodiscard]] bool head_done() const override { return this->is_header_done(); }
  [[nodiscard]] bool done() const override { return this->is_done(); }

 private:
  void on_request_impl(http::verb /*verb*/, Text method, Text target, int /*version*/,
                       error_code& /*failure*/) override {
    message_->method = method;
    message_->target = target;
  }

  void on_response_impl(int status, Text /*reason*/, int /*version*/,
                        error_code& /*failure*/) override {
    message_->status = status;
  }

  void on_field_impl(http::field /*field*/, Text name, Text value,
                     error_code& /*failure*/) override {
    if (head_done()) return;  // A trailer must not pass for a header.
    std::string& values = message_->headers[boost::to_lower_copy(std::string(name))];
    if (!values.empty()) values += ", ";
    values += value;
  }

  void on_header_impl(error_code& failure) override {
    // Guessing where such a body ends could take the rest of it for another message.
    if (message_->headers.contains("transfer-encoding") && !this->chunked()) {
      failure = http::error::bad_transfer_encoding;
    }
    message_->keep_alive = this->keep_alive();
    if (const auto length = this->content_length()) message_->content_length = *length;
  }

  size_t on_body_impl(Text bytes, error_code& /*failure*/) override {
    message_->body += bytes;
    return bytes.size();
  }

  size_t on_chunk_body_impl(uint64_t /*left*/, Text bytes, error_code& failure) override {
    return on_body_impl(bytes, failure);
  }

  void on_body_init_impl(const boost::optional<uint64_t>& /*length*/,
                         error_code& /*failure*/) override {}
  void on_chunk_header_impl(uint64_t /*size*/, Text /*extensions*/,
                            error_code& /*failure*/) override {
    saw_chunk_ = true;
  }
  void on_finish_impl(error_code& /*failure*/) override {}

  uint64_t body_bytes_max_;
  HttpMessage* message_ = nullptr;
  bool saw_chunk_ = false;
};

bool IsWord(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](unsigned char c) { return c > ' '; });
}

std::string FormatHeaders(const HttpHeaders& headers, std::optional<uint64_t> body_bytes) {
  std::string text;
  for (const auto& [name, value] : headers) {
    const bool one_line =
        std::ranges::all_of(value, [](unsigned char c) { return c >= ' ' || c == '\t'; });
    if (!IsWord(name) || name.find(':') != std::string::npos || !one_line) {
      throw Error(ErrorKind::kInvalid, "the header {} has a character that HTTP cannot carry",
                  PercentEncode(name));
    }
    const http::field field = http::string_to_field(name);
    if (field == http::field::content_length || field == http::field::transfer_encoding) continue;
    text += fmt::format("{}: {}\r\n", name, value);
  }
  if (body_bytes) text += fmt::format("content-length: {}\r\n", *body_bytes);
  return text + "\r\n";
}

}  // namespace

HttpReader::HttpReader(Host& host, Stream& stream, Duration timeout, uint64_t body_bytes_max)
    : host_(&host), stream_(&stream), timeout_(timeout), body_bytes_max_(body_bytes_max) {}

HttpReader::~HttpReader() = default;

Task<> HttpReader::AwaitMessage() {
  parser_.reset();
  parsed_.body.shrink_to_fit();
  if (has_surplus()) co_return;
  unparsed_.shrink_to_fit();
  if (!co_await Receive()) throw Error(ErrorKind::kUnavailable, "the connection was closed");
}

Task<HttpMessage> HttpReader::ReadHead(Expect expect) {
  co_await AwaitMessage();
  if (expect == Expect::kRequest) {
    parser_ = std::make_unique<BeastParser<true>>(body_bytes_max_, false);
  } else {
    parser_ =
        std::make_unique<BeastParser<false>>(body_bytes_max_, expect == Expect::kResponseToHead);
  }
  expect_ = expect;
  while (!parser_->head_done()) co_await Parse();
  counted_left_ = parser_->done() ? 0 : parsed_.content_length;
  co_return std::exchange(parsed_, {});
}

bool HttpReader::body_done() const {
  return counted_left_ ? counted_left_ == 0 : parser_->done() && parsed_.body.empty();
}

Task<size_t> HttpReader::ReadSomeBody(std::span<char> into) {
  if (body_done() || into.empty()) co_return 0;
  if (!counted_left_) {
    while (parsed_.body.empty() && !parser_->done()) co_await Parse();
    co_return MoveFront(parsed_.body, into);
  }
  into = into.first(std::min(into.size(), *counted_left_));
  size_t count = MoveFront(unparsed_, into);
  if (count == 0) count = co_await ReadSome(*host_, *stream_, into, timeout_);
  if (count == 0) throw CutShort();
  *counted_left_ -= count;
  co_return count;
}

Task<std::string> HttpReader::ReadBody() {
  std::string body;
  if (counted_left_ > kWholeBodyBytesMax) throw BodyTooLarge(kWholeBodyBytesMax);
  // Anyone may send a request, so its body gets memory only as fast as bytes really come.
  if (expect_ != Expect::kRequest) body.reserve(counted_left_.value_or(0));
  size_t filled = 0;
  while (!body_done()) {
    if (filled > kWholeBodyBytesMax) throw BodyTooLarge(kWholeBodyBytesMax);
    if (filled == body.size()) {
      body.resize(filled +
                  std::min(counted_left_.value_or(kMiB), std::clamp(filled, kReadBytes, kMiB)));
    }
    filled += co_await ReadSomeBody(std::span(body).subspan(filled));
  }
  body.resize(filled);
  co_return body;
}

Task<> HttpReader::Parse() {
  if (parser_->Take(unparsed_, parsed_)) co_return;
  if (!co_await Receive()) parser_->TakeEnd();
}

// Adds at least one byte to the unparsed ones, or returns false if the peer has closed.
Task<bool> HttpReader::Receive() {
  while (true) {
    const std::optional<size_t> count = TryReceive();
    if (count != 0) co_return count.has_value();
    co_await WithTimeout(*host_, timeout_, stream_->Readable());
  }
}

// Not a coroutine, so that the buffer is on the stack and costs a waiting connection nothing.
std::optional<size_t> HttpReader::TryReceive() {
  std::array<char, kReadBytes> buffer;
  const std::optional<size_t> count = stream_->TryRead(buffer);
  unparsed_.append(buffer.data(), count.value_or(0));
  return count;
}

std::string FormatRequestHead(const HttpRequest& request, uint64_t body_bytes) {
  std::string target = request.path.empty() ? "/" : request.path;
  if (!request.query.empty()) target += '?' + FormatQuery(request.query);
  if (!IsWord(request.method) || !IsWord(target)) {
    throw Error(ErrorKind::kInvalid, "a request's method or path is empty or not percent-encoded");
  }
  const bool bodiless = body_bytes == 0 && (request.method == "GET" || request.method == "HEAD");
  return fmt::format(
      "{} {} HTTP/1.1\r\n{}", request.method, target,
      FormatHeaders(request.headers, bodiless ? std::nullopt : std::optional(body_bytes)));
}

std::string FormatResponseHead(int status, const HttpHeaders& headers,
                               std::optional<uint64_t> body_bytes) {
  const std::string_view reason = http::obsolete_reason(static_cast<http::status>(status));
  return fmt::format("HTTP/1.1 {} {}\r\n{}", status, reason, FormatHeaders(headers, body_bytes));
}

}  // namespace eshuf
