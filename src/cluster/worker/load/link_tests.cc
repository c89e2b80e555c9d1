#include "cluster/worker/load/link_tests.h"

#include <algorithm>
#include <array>
#include <memory>
#include <string>
#include <vector>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_proofs.h"
#include "cluster/protocol/load_timing.h"
#include "runtime/base/crypto.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kFillerFrameBytes = 32 * kKiB;
constexpr uint32_t kFillerBytesMax = 16 * kMiB;
constexpr size_t kTestsAtOnce = 2;  // Their buffers are in no pool.

// Each peer has one request under way, which doubles until it meets a queue of this length. So a
// link is filled, and yet heartbeats get through.
constexpr Duration kQueueing = kLinkTestTime / 20;

// What has come from one peer.
struct Flow {
  uint64_t all_bytes = 0;
  uint64_t bytes = 0;  // This and the times leave out the warm-up.
  Instant first_arrival;
  Instant last_arrival;

  void Note(Instant now, uint64_t arrived) {
    if (first_arrival == Instant()) {
      first_arrival = now;
    } else {
      bytes += arrived;
    }
    last_arrival = now;
  }
};

class LinkTest {
 public:
  LinkTest(WorkerContext& worker, const pb::TestLinks& request)
      : host_(&worker.host),
        rpc_(&worker.rpc),
        request_(&request),
        warm_(host_->Now() + kLinkWarmUp),
        flows_(request.peers_size()) {}

  Task<pb::LinkSpeeds> Run() {
    const auto fetch = [this](size_t index) { return TryToFetch(index); };
    co_await WaitAtMost(*host_, ForEach(*host_, flows_.size(), flows_.size(), fetch),
                        kLinkTestTime);
    pb::LinkSpeeds speeds;
    const Duration took = std::max<Duration>(host_->Now() - (warm_ - kLinkWarmUp), 1ms);
    speeds.set_was_brief(took < 2 * kLinkWarmUp);
    for (const Flow& flow : flows_) {
      const Duration warm_time = std::max(flow.last_arrival - flow.first_arrival, kLinkWarmUp);
      speeds.add_bytes_a_second(speeds.was_brief()
                                    ? static_cast<double>(flow.all_bytes) / Seconds(took)
                                    : static_cast<double>(flow.bytes) / Seconds(warm_time));
    }
    co_return speeds;
  }

 private:
  Task<> TryToFetch(size_t index) {
    (void)co_await Try(Fetch(request_->peers(static_cast<int>(index)).peer(), flows_[index]));
  }

  Task<> Fetch(const pb::Peer& peer, Flow& flow) {
    std::string frame(kFillerFrameBytes, '\0');
    pb::SendFiller request;
    request.set_bytes(kFillerFrameBytes / 4);
    for (Duration quickest = kQueueing; received_ < request_->bytes_max();) {
      RpcClient::Call call = co_await rpc_->Open(peer);
      const Instant began = host_->Now();
      co_await call->Send(request);
      for (uint64_t left = request.bytes(); left > 0;) {
        const size_t arrived = (co_await call->ReceiveFrame(frame)).size();
        left -= std::min<uint64_t>(left, arrived);
        received_ += arrived;
        flow.all_bytes += arrived;
        if (host_->Now() >= warm_) flow.Note(host_->Now(), arrived);
      }
      call.Finish();
      const Duration took = host_->Now() - began;
      quickest = std::min(quickest, took);
      if (took < quickest + kQueueing)
        request.set_bytes(std::min(2 * request.bytes(), kFillerBytesMax));
    }
  }

  Host* host_;
  RpcClient* rpc_;
  const pb::TestLinks* request_;
  Instant warm_;
  uint64_t received_ = 0;
  std::vector<Flow> flows_;
};

}  // namespace

Task<> LinkTests::Test(const pb::TestLinks& request, Caller caller) {
  caller.Require(pb::Claims::WRITE, request.upload());
  if (request.peers().empty() || request.peers_size() > kLinkTestPeersMax) {
    throw Error(ErrorKind::kInvalid, "a test of links has 1 to {} peers", kLinkTestPeersMax);
  }
  const LoadProofs proofs(worker_->secret, OwnerId(request.upload()));
  for (const pb::SignedPeer& peer : request.peers()) {
    if (!SecretsEqual(peer.signature(), proofs.Address(peer.peer()))) {
      throw Error(ErrorKind::kDenied, "no coordinator gave out this address");
    }
  }
  if (running_ == kTestsAtOnce) throw Error(ErrorKind::kExhausted, "its links are being tested");
  ++running_;
  const std::shared_ptr<void> counted(this, [](LinkTests* tests) { --tests->running_; });
  LinkTest test(*worker_, request);
  const pb::LinkSpeeds speeds = co_await test.Run();
  co_await caller.channel.Send(speeds);
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): a handler is a member.
Task<> LinkTests::Fill(const pb::SendFiller& request, Caller caller) {
  caller.Require(pb::Claims::CLUSTER, 0);
  static const std::array<char, kFillerFrameBytes> kFiller{};
  for (uint64_t sent = 0; sent < request.bytes(); sent += kFiller.size()) {
    co_await caller.channel.SendData(View(kFiller).substr(0, request.bytes() - sent));
  }
}

}  // namespace eshuf
