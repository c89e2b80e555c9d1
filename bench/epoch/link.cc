// Measures how fast a link one worker's event loop can serve. The process pulls pieces from itself
// over TCP, so it sends and receives as a worker does, and does nothing else.
//
// Usage: eshuf-bench-link PIECE_SIZE...
#include <algorithm>
#include <ctime>
#include <span>
#include <string>

#include "runtime/base/crypto.h"
#include "runtime/base/memory.h"
#include "runtime/io/real_host.h"
#include "runtime/net/rpc.h"

namespace eshuf {
namespace {

constexpr std::string_view kSecret = "a benchmark's secret";
constexpr Duration kTime = 2s;

// As on a large worker.
constexpr size_t kWindowBytes = 16 * kMiB;
constexpr size_t kPullsMin = 16;
constexpr size_t kPullsMax = 96;

double CpuSeconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return Seconds((time.tv_sec * 1s) + (time.tv_nsec * 1ns));
}

class Link {
 public:
  Link(Host& host, size_t piece_bytes) : host_(&host), piece_(SecureRandomBytes(piece_bytes)) {
    server_.Handle(*this, &Link::Serve);
    serving_.Spawn(server_.Serve(*listener_));
    peer_.set_address(listener_->address());
  }

  Task<> Measure() {
    const Instant start = host_->Now();
    const double loop_before = CpuSeconds(CLOCK_THREAD_CPUTIME_ID);
    const double all_before = CpuSeconds(CLOCK_PROCESS_CPUTIME_ID);
    TaskGroup pulls(*host_);
    while (pulls.running() < std::clamp(kWindowBytes / piece_.size(), kPullsMin, kPullsMax)) {
      pulls.Spawn(PullUntil(start + kTime));
    }
    co_await pulls.Join();
    const double gigabytes = static_cast<double>(bytes_) / 1e9;
    fmt::print("pieces of {}: {:.1f} GB/s each way; CPU-seconds a GB: loop {:.3f}, all {:.2f}\n",
               FormatSize(piece_.size()), gigabytes / Seconds(host_->Now() - start),
               (CpuSeconds(CLOCK_THREAD_CPUTIME_ID) - loop_before) / gigabytes,
               (CpuSeconds(CLOCK_PROCESS_CPUTIME_ID) - all_before) / gigabytes);
  }

 private:
  Task<> Serve(const pb::Empty& request, Caller caller) {
    std::string_view left = piece_;
    const auto fill = [&](std::span<char> frame) {
      left.remove_prefix(left.copy(frame.data(), frame.size()));
    };
    for (const Message* reply = &request; !left.empty(); reply = nullptr) {
      const MemoryPool::Grant frame = co_await frames_.Take(kFrameBytes);
      co_await caller.channel.SendFrames(frame.bytes(), left.size(), reply, fill);
    }
  }

  // Every frame is authenticated, and the last piece is also compared.
  Task<> PullUntil(Instant end) {
    std::string received(piece_.size(), '\0');
    for (pb::Empty message; host_->Now() < end; bytes_ += received.size()) {
      RpcClient::Call call = co_await client_.Open(peer_);
      co_await call->Send(message);
      co_await call->Receive(message);
      co_await call->ReceiveData(received);
      call.Finish();
    }
    CHECK(received == piece_);
  }

  Host* host_;
  std::string piece_;
  uint64_t bytes_ = 0;
  MemoryPool frames_{kPullsMax * kFrameBytes};
  std::unique_ptr<Listener> listener_ = host_->network().Listen("127.0.0.1:0");
  RpcServer server_{*host_, kSecret, 0, [] { return 0; }};
  RpcClient client_{*host_, MakeClusterPass(kSecret)};
  pb::Peer peer_;
  TaskGroup serving_{*host_};
};

}  // namespace
}  // namespace eshuf

int main(int argc, char** argv) {
  const auto host = eshuf::RealHost::Make();
  for (const char* size : std::span(argv, argc).subspan(1)) {
    eshuf::Link link(*host, eshuf::ParseSize(size));
    host->Run(link.Measure());
  }
}
