#include "runtime/net/http_client.h"

#include <algorithm>
#include <array>
#include <deque>
#include <iterator>
#include <limits>
#include <utility>

#include "runtime/io/stream_io.h"
#include "runtime/net/http_wire.h"
#include "runtime/net/url.h"

namespace eshuf {
namespace {

constexpr size_t kIdleConnectionsMax = 256;

// Less than servers allow, so that a request seldom crosses the server's close.
constexpr FixedDuration kIdleMax = 15s;

// For a write that failed: how long to look for the server's reason.
constexpr Duration kRefusalTimeout = kPingTimeout / 10;

bool IsQuiet(Stream& stream) {
  std::array<char, 1> byte{};
  try {
    return stream.TryRead(byte) == 0;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

class IdleHttpConnections {
 public:
  explicit IdleHttpConnections(Host& host) : host_(&host) {}

  void Keep(std::string origin, std::unique_ptr<Stream> stream) {
    idle_.push_back(
        {.origin = std::move(origin), .since = host_->Now(), .stream = std::move(stream)});
    if (idle_.size() > kIdleConnectionsMax) idle_.pop_front();
  }

  // The newest one that the server has not closed, if there is any.
  std::unique_ptr<Stream> Take(const std::string& origin) {
    while (!idle_.empty() && host_->Now() - idle_.front().since > kIdleMax) idle_.pop_front();
    while (true) {
      const auto newest = std::ranges::find(idle_.rbegin(), idle_.rend(), origin, &Idle::origin);
      if (newest == idle_.rend()) return nullptr;
      std::unique_ptr<Stream> stream = std::move(newest->stream);
      idle_.erase(std::next(newest).base());
      if (IsQuiet(*stream)) return stream;
    }
  }

 private:
  struct Idle {
    std::string origin;
    Instant since;
    std::unique_ptr<Stream> stream;
  };

  Host* host_;
  std::deque<Idle> idle_;  // Oldest first.
};

// One request and its response, on a connection that it has to itself meanwhile.
class HttpExchange {
 public:
  HttpExchange(Host& host, IdleHttpConnections& idle, std::string origin,
               std::unique_ptr<Stream> stream, Duration timeout)
      : host_(&host),
        idle_(&idle),
        origin_(std::move(origin)),
        stream_(std::move(stream)),
        timeout_(timeout),
        reader_(host, *stream_, timeout, std::numeric_limits<uint64_t>::max()) {}

  // Sends the request, and reads the response's head.
  Task<> Begin(const HttpRequest& request, const HttpUpload& upload) {
    const Result<> written = co_await Write(request, upload);
    if (written.ok()) {
      co_await Reading(ReadHead(request));
      co_return;
    }
    // A server may refuse a request, and close, before all of it was sent.
    const Result<> read = co_await Try(Within(*host_, kRefusalTimeout, "", ReadHead(request)));
    if (!read.ok() || head_.status < 300) throw Unavailable(written.error());
    reusable_ = false;
  }

  // Runs a task that uses the reader, and gives the connection back if the response is then over.
  template <typename T>
  Task<T> Reading(Task<T> task) {
    Result<T> result = co_await Try(std::move(task));
    if (!result.ok()) throw Unavailable(result.error());
    if (reusable_ && reader_.body_done() && !reader_.has_surplus()) {
      reusable_ = false;
      idle_->Keep(origin_, std::move(stream_));
    }
    co_return static_cast<T>(std::move(result.value()));
  }

  [[nodiscard]] const HttpResponse& head() const { return head_; }
  HttpReader& reader() { return reader_; }

 private:
  // Returns the connection's failure, but throws the request's or the upload's own.
  Task<Result<>> Write(const HttpRequest& request, const HttpUpload& upload) {
    const std::string head = FormatRequestHead(request, upload.size);
    std::array<std::string_view, 2> pieces{head};
    for (uint64_t offset = 0;;) {
      if (offset < upload.size) {
        pieces[1] = upload.piece(offset).substr(0, upload.size - offset);
        CHECK(!pieces[1].empty());
        offset += pieces[1].size();
      }
      Result<> written = co_await Try(WriteAll(*host_, *stream_, pieces, timeout_));
      if (!written.ok() || offset == upload.size) co_return written;
    }
  }

  Task<> ReadHead(const HttpRequest& request) {
    using Expect = HttpReader::Expect;
    const Expect expect = request.method == "HEAD" ? Expect::kResponseToHead : Expect::kResponse;
    HttpMessage message;
    while (message.status < 200) message = co_await reader_.ReadHead(expect);
    head_ = {.status = message.status, .headers = std::move(message.headers)};
    reusable_ = message.keep_alive;
  }

  [[nodiscard]] Error Unavailable(const Error& cause) const {
    return {ErrorKind::kUnavailable, "{}: {}", origin_, cause.what()};
  }

  Host* host_;
  IdleHttpConnections* idle_;
  std::string origin_;
  std::unique_ptr<Stream> stream_;
  Duration timeout_;
  HttpReader reader_;
  HttpResponse head_;
  bool reusable_ = false;
};

HttpDownload::HttpDownload(std::unique_ptr<HttpExchange> exchange)
    : exchange_(std::move(exchange)) {}
HttpDownload::HttpDownload(HttpDownload&& other) noexcept = default;
HttpDownload& HttpDownload::operator=(HttpDownload&& other) noexcept = default;
HttpDownload::~HttpDownload() = default;

const HttpResponse& HttpDownload::head() const { return exchange_->head(); }

Task<size_t> HttpDownload::Read(std::span<char> into) {
  return exchange_->Reading(exchange_->reader().ReadSomeBody(into));
}

Task<HttpResponse> HttpDownload::ReadRest() {
  HttpResponse response = head();
  response.body = co_await exchange_->Reading(exchange_->reader().ReadBody());
  co_return response;
}

HttpClient::HttpClient(Host& host, Network* secure)
    : host_(&host), secure_(secure), idle_(std::make_unique<IdleHttpConnections>(host)) {}

HttpClient::~HttpClient() = default;

Task<HttpResponse> HttpClient::Send(std::string origin, HttpRequest request, Duration timeout) {
  HttpDownload download = co_await Open(std::move(origin), std::move(request), timeout);
  co_return co_await download.ReadRest();
}

Task<HttpDownload> HttpClient::Open(std::string origin, HttpRequest request, Duration timeout,
                                    HttpUpload upload) {
  const Url url = SplitUrl(origin);
  request.headers.try_emplace("host", url.authority);
  request.path.insert(0, url.path.substr(0, url.path.find_last_not_of('/') + 1));
  if (!upload.piece) {
    const std::string_view body = request.body;
    upload = {.size = body.size(),
              .piece = [body](uint64_t offset) { return body.substr(offset); }};
  }

  // A kept connection may be closed by the server just as we use it. Only a request that changes
  // nothing is then repeated: a compare-and-swap that took effect would look as if it had failed.
  std::unique_ptr<Stream> stream = idle_->Take(url.origin);
  bool may_repeat = stream && (request.method == "GET" || request.method == "HEAD");
  for (const Instant start = host_->Now();; may_repeat = false) {
    if (!stream) stream = co_await Connect(url.secure, url.address, timeout);
    auto exchange = std::make_unique<HttpExchange>(*host_, *idle_, url.origin,
                                                   std::exchange(stream, nullptr), timeout);
    const Result<> begun = co_await Try(exchange->Begin(request, upload));
    if (begun.ok()) co_return HttpDownload(std::move(exchange));
    if (!may_repeat || host_->Now() - start >= timeout) throw Error(begun.error());
  }
}

Task<std::unique_ptr<Stream>> HttpClient::Connect(bool secure, std::string address,
                                                  Duration timeout) {
  if (secure && secure_ == nullptr) {
    throw Error(ErrorKind::kInvalid, "{}: https is not supported here", address);
  }
  Network& network = secure ? *secure_ : host_->network();
  co_return co_await Within(*host_, timeout, "connecting to " + address, network.Connect(address));
}

}  // namespace eshuf
