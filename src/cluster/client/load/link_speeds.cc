#include "cluster/client/load/link_speeds.h"

#include <unistd.h>

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "cluster/protocol/load_link_requests.pb.h"
#include "cluster/protocol/load_timing.h"
#include "runtime/base/task_group.h"
#include "runtime/io/address.h"

namespace eshuf {
namespace {

// The filler is at most this part of what each epoch will send.
constexpr uint64_t kLoadBytesPerFillerByte = 10;
constexpr uint64_t kFillerBytesMin = 3 * kMiB;

// Between two hosts, the slower link would hide the quicker.
constexpr size_t kHostsMin = 3;

class Measurement {
 public:
  Measurement(UploadSession& session, uint64_t load_bytes) : session_(&session) {
    for (const pb::UploadGrant::Worker& worker : session.grant().workers()) {
      workers_.push_back({.address = worker.address(),
                          .host = SplitAddress(worker.address().peer().address()).host});
    }
    filler_bytes_ = load_bytes / kLoadBytesPerFillerByte / std::max<size_t>(workers_.size(), 1);
  }

  Task<LinkSpeeds> Run() {
    std::set<std::string_view> hosts;
    for (const Worker& worker : workers_) hosts.insert(worker.host);
    const auto calls_max = static_cast<size_t>(sysconf(_SC_OPEN_MAX)) / 2;
    if (hosts.size() < kHostsMin || filler_bytes_ < kFillerBytesMin || workers_.size() > calls_max)
      co_return LinkSpeeds();
    Host& host = session_->host();
    TaskGroup tests(host);
    for (size_t index = 0; index < workers_.size(); ++index) tests.Spawn(Test(index));
    const Instant deadline = host.Now() + (2 * kLinkTestTime);
    while (answered_ < workers_.size() && !IsMostlyUnknown() && host.Now() < deadline) {
      co_await WaitAtMost(host, answer_, deadline - host.Now());
    }
    LinkSpeeds speeds;
    for (const Worker& worker : workers_) {
      // Either way, slow peers may have kept a link from showing its speed.
      if (worker.received > 0)
        speeds[WorkerId(worker.address.peer().id())] = std::max(worker.sent, worker.received);
    }
    co_return !IsMostlyUnknown() && 2 * speeds.size() > workers_.size() ? speeds : LinkSpeeds();
  }

 private:
  struct Worker {
    pb::SignedPeer address;
    std::string host;
    double sent = 0;  // In bytes a second.
    double received = 0;
  };

  // All workers take the same steps round the list, so each is the peer of as many as it has.
  [[nodiscard]] std::vector<size_t> PeersOf(size_t index) const {
    std::vector<size_t> peers;
    for (size_t step = 1; step < workers_.size() && peers.size() < kLinkTestPeersMax; ++step) {
      const size_t peer = (index + step) % workers_.size();
      if (workers_[peer].host != workers_[index].host) peers.push_back(peer);
    }
    return peers;
  }

  Task<> Test(size_t index) {
    const std::vector<size_t> peers = PeersOf(index);
    pb::TestLinks request;
    request.set_upload(session_->request().upload());
    request.set_bytes_max(filler_bytes_);
    for (const size_t peer : peers) *request.add_peers() = workers_[peer].address;
    Result<pb::LinkSpeeds> answer =
        co_await Try(session_->rpc().Ask<pb::LinkSpeeds>(workers_[index].address.peer(), request));
    if (answer.ok() && answer.value().bytes_a_second_size() == request.peers_size()) {
      for (size_t next = 0; const double speed : answer.value().bytes_a_second()) {
        workers_[peers[next++]].sent += speed;
        workers_[index].received += speed;
      }
    }
    if (!answer.ok() || answer.value().was_brief()) ++unknown_;
    ++answered_;
    answer_.NotifyAll();
  }

  [[nodiscard]] bool IsMostlyUnknown() const { return 2 * unknown_ >= workers_.size(); }

  UploadSession* session_;
  std::vector<Worker> workers_;
  uint64_t filler_bytes_;
  size_t answered_ = 0;
  size_t unknown_ = 0;  // Answers that are failures, or only rough.
  Signal answer_;
};

}  // namespace

Task<LinkSpeeds> MeasureLinks(UploadSession& session, uint64_t load_bytes) {
  Measurement measurement(session, load_bytes);
  co_return co_await measurement.Run();
}

}  // namespace eshuf
