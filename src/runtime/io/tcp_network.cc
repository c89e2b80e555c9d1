#include "runtime/io/tcp_network.h"

#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <boost/asio/ip/tcp.hpp>
#include <cerrno>
#include <system_error>
#include <vector>

#include "runtime/io/address.h"
#include "runtime/io/socket_stream.h"
#include "runtime/io/thread_pool.h"

namespace eshuf {
namespace {

namespace asio = boost::asio;
using Endpoint = asio::ip::tcp::endpoint;

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr int kBacklog = 65535;  // The kernel lowers it to net.core.somaxconn.
constexpr size_t kLookupThreadsMax = 4;
constexpr Duration kAcceptPause = kPauseBeforeRetry / 2;

// The kernel repeats a lost handshake only after a second, and a job waits for its last worker.
constexpr FixedDuration kRedialPause = 200ms;
constexpr int kRedialsMax = 3;
constexpr FixedDuration kAddressHeadStart = 250ms;

// A pull whose last packet is lost stands still until the kernel repeats it, by default for 200 ms
// or more. On full links that cost a job a tenth of its time; see journal/cost-of-a-byte.md.
constexpr int kResendAfterMicroseconds = 40'000;
constexpr int kResendAfterOption = 45;  // TCP_RTO_MIN_US, which Linux has had since 6.15.

// An idle connection to a machine that vanished breaks after three minutes.
constexpr int kKeepAliveIdleSeconds = 120;
constexpr int kKeepAliveGapSeconds = 10;
constexpr int kKeepAliveProbes = 6;

void SetOption(const Descriptor& socket, int level, int name, int value) {
  if (setsockopt(socket.get(), level, name, &value, sizeof value) != 0) {
    throw SystemError(errno, "setting a socket option");
  }
}

// Accepted sockets inherit these options from their listener.
Descriptor OpenSocket(const Endpoint& endpoint) {
  Descriptor result(socket(endpoint.protocol().family(), SOCK_STREAM | kSocketFlags, 0),
                    "opening a socket");
  // On outgoing sockets too: one that was lent a restarting server's port must not keep it out.
  SetOption(result, SOL_SOCKET, SO_REUSEADDR, 1);
  SetOption(result, IPPROTO_TCP, TCP_NODELAY, 1);
  SetOption(result, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetOption(result, IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdleSeconds);
  SetOption(result, IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveGapSeconds);
  SetOption(result, IPPROTO_TCP, TCP_KEEPCNT, kKeepAliveProbes);
  setsockopt(result.get(), IPPROTO_TCP, kResendAfterOption, &kResendAfterMicroseconds, sizeof(int));
  return result;
}

Endpoint LocalEndpoint(int socket) {
  Endpoint endpoint;
  auto size = static_cast<socklen_t>(endpoint.capacity());
  if (getsockname(socket, endpoint.data(), &size) != 0) throw SystemError(errno, "getsockname");
  return endpoint;
}

// Blocks, and returns at least one endpoint.
std::vector<Endpoint> LookUp(const HostAndPort& address) {
  asio::io_context unused;
  boost::system::error_code failure;
  const auto found =
      asio::ip::tcp::resolver(unused).resolve(address.host, std::to_string(address.port),
                                              asio::ip::tcp::resolver::numeric_service, failure);
  if (failure) throw Error(ErrorKind::kUnavailable, "{}: {}", address.host, failure.message());
  return {found.begin(), found.end()};
}

class TcpListener final : public Listener {
 public:
  TcpListener(Host& host, Poller& poller, Descriptor socket, std::string address)
      : host_(&host),
        poller_(&poller),
        address_(std::move(address)),
        socket_(std::move(socket)),
        watch_(poller, socket_.get()) {}

  Task<std::unique_ptr<Stream>> Accept() override {
    while (true) {
      try {
        if (std::unique_ptr<Stream> stream = TryAccept()) co_return stream;
        co_await watch_.Wait(watch_.reading);
        continue;
      } catch (const Error& error) {
        // Mostly a lack of descriptors or memory. The caller stays in the backlog until it passes.
        if (!std::exchange(failing_, true)) host_->Log("accept_failed", "{}", error.what());
      }
      co_await host_->Sleep(kAcceptPause);
    }
  }

  [[nodiscard]] std::string address() const override { return address_; }

 private:
  std::unique_ptr<Stream> TryAccept() {
    Endpoint peer;
    auto size = static_cast<socklen_t>(peer.capacity());
    const int accepted = accept4(socket_.get(), peer.data(), &size, kSocketFlags);
    watch_.reading.ready = accepted >= 0 || errno != EAGAIN;
    if (accepted < 0 && (errno == EAGAIN || errno == ECONNABORTED)) return nullptr;
    Descriptor socket(accepted, address_);
    failing_ = false;
    return std::make_unique<SocketStream>(
        *poller_, std::move(socket),
        JoinAddress({.host = peer.address().to_string(), .port = peer.port()}));
  }

  Host* host_;
  Poller* poller_;
  std::string address_;
  Descriptor socket_;
  Poller::Watch watch_;
  bool failing_ = false;
};

class TcpNetwork final : public Network {
 public:
  TcpNetwork(Host& host, Poller& poller)
      : host_(&host),
        poller_(&poller),
        lookups_(poller, kLookupThreadsMax, ThreadPool::OnCancel::kAbandon) {}

  std::unique_ptr<Listener> Listen(const std::string& address) override {
    HostAndPort local = SplitAddress(address);
    const std::string what = "cannot listen on " + address;
    const Endpoint endpoint = LookUp(local).front();
    Descriptor socket = OpenSocket(endpoint);
    if (bind(socket.get(), endpoint.data(), endpoint.size()) != 0 ||
        listen(socket.get(), kBacklog) != 0) {
      throw SystemError(errno, what);
    }
    local.port = LocalEndpoint(socket.get()).port();
    return std::make_unique<TcpListener>(*host_, *poller_, std::move(socket), JoinAddress(local));
  }

  [[nodiscard]] size_t descriptors_max() const override { return sysconf(_SC_OPEN_MAX); }

  Task<std::unique_ptr<Stream>> Connect(std::string address) override {
    try {
      co_return co_await ConnectToAny(co_await Resolve(SplitAddress(address)), address);
    } catch (const Error& error) {
      throw Error(ErrorKind::kUnavailable, "cannot connect: {}", error.what());
    }
  }

 private:
  Task<std::vector<Endpoint>> Resolve(HostAndPort address) {
    boost::system::error_code is_name;
    const asio::ip::address numeric = asio::ip::make_address(address.host, is_name);
    if (!is_name) co_return std::vector{Endpoint(numeric, address.port)};
    const auto found = std::make_shared<std::vector<Endpoint>>();
    co_await lookups_.Run([found, address] { *found = LookUp(address); });
    co_return std::move(*found);
  }

  struct Dialling {
    std::unique_ptr<Stream> stream;
    std::optional<Error> failure;
    size_t ended = 0;
    Signal news;
  };

  // A silent address must not hide the others, so each gets only a head start (RFC 8305).
  Task<std::unique_ptr<Stream>> ConnectToAny(std::vector<Endpoint> endpoints,
                                             const std::string& address) {
    if (endpoints.size() == 1) co_return co_await ConnectTo(endpoints.front(), address);
    Dialling dialling;
    TaskGroup attempts(*host_);
    for (size_t next = 0; !dialling.stream && dialling.ended < endpoints.size();) {
      if (next < endpoints.size())
        attempts.Spawn(TryEndpoint(endpoints[next++], address, dialling));
      co_await WaitAtMost(*host_, dialling.news, kAddressHeadStart);
    }
    if (dialling.failure && !dialling.stream) throw Error(*dialling.failure);
    co_return std::move(dialling.stream);
  }

  Task<> TryEndpoint(const Endpoint& endpoint, const std::string& address, Dialling& dialling) {
    Result<std::unique_ptr<Stream>> stream = co_await Try(ConnectTo(endpoint, address));
    if (stream.ok()) {
      dialling.stream = std::move(stream.value());
    } else {
      dialling.failure = stream.error();
    }
    ++dialling.ended;
    dialling.news.NotifyAll();
  }

  Task<std::unique_ptr<Stream>> ConnectTo(const Endpoint& endpoint, const std::string& address) {
    std::unique_ptr<Stream> stream;
    co_await Race(*host_, Dial(endpoint, address, stream), DialAgain(endpoint, address, stream));
    co_return stream;
  }

  // Each takes the place of the last, so a call never has more than two sockets.
  Task<> DialAgain(const Endpoint& endpoint, const std::string& address,
                   std::unique_ptr<Stream>& stream) {
    co_await host_->Sleep(kRedialPause);
    for (int redial = 1; redial < kRedialsMax && !stream; ++redial) {
      co_await Race(*host_, Dial(endpoint, address, stream), host_->Sleep(kRedialPause));
    }
    if (!stream) co_await Dial(endpoint, address, stream);
  }

  Task<> Dial(const Endpoint& endpoint, const std::string& address,
              std::unique_ptr<Stream>& stream) {
    Descriptor socket = OpenSocket(endpoint);
    if (connect(socket.get(), endpoint.data(), endpoint.size()) != 0 && errno != EINPROGRESS) {
      throw SystemError(errno, address);
    }
    auto pending = std::make_unique<SocketStream>(*poller_, std::move(socket), address);
    co_await pending->Writable();
    int code = 0;
    socklen_t size = sizeof code;
    getsockopt(pending->descriptor(), SOL_SOCKET, SO_ERROR, &code, &size);
    // Dialling a free port of this machine can be lent that very port, and reach itself.
    if (code == 0 && LocalEndpoint(pending->descriptor()) == endpoint) code = ECONNREFUSED;
    if (code != 0) throw SystemError(code, address);
    stream = std::move(pending);
  }

  Host* host_;
  Poller* poller_;
  ThreadPool lookups_;
};

}  // namespace

std::unique_ptr<Network> MakeTcpNetwork(Host& host, Poller& poller) {
  return std::make_unique<TcpNetwork>(host, poller);
}

}  // namespace eshuf
