// A worker's way to the coordinators, any of which can answer any request.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "cluster/protocol/membership.pb.h"
#include "cluster/protocol/score.h"
#include "runtime/base/task.h"
#include "runtime/base/task_group.h"
#include "runtime/net/rpc.h"

namespace eshuf {

class CoordinatorLink {
 public:
  CoordinatorLink(RpcClient& rpc, const std::vector<std::string>& addresses);

  // Asks one coordinator after another until one gives an answer other than kUnavailable. It does
  // not wait for one that has stopped answering heartbeats, unless that is the last to ask.
  template <typename Reply = pb::Empty>
  Task<Reply> Ask(const Message& request) {
    for (size_t tries = 1;; ++tries) {
      const size_t asked = favourite_;
      const bool last = tries == peers_.size();
      Reply reply;
      const Result<> done = co_await Try(Race(rpc_->host(), AskOne(asked, request, reply),
                                              last ? Forever() : ThrowOnceSilent(asked)));
      if (done.ok()) co_return reply;
      if (!done.Is(ErrorKind::kUnavailable)) throw Error(done.error());
      favourite_ = (asked + 1) % peers_.size();
      if (last) throw Error(done.error());
    }
  }

  // Tells every coordinator what `describe` returns, until cancelled. Throws kConflict once all are
  // of another cluster.
  Task<> SendHeartbeats(std::function<pb::Heartbeat()> describe);

  // `learn` is given the cluster's id from each answer to a heartbeat.
  void set_on_cluster(std::function<void(uint64_t)> learn) { on_cluster_ = std::move(learn); }

  // Whether a coordinator takes another process for this worker, or is of another cluster. What it
  // says is then not about this folder.
  [[nodiscard]] bool IsRefused() const { return !refusing_.empty(); }

  // By the coordinators' clock, so that a worker with a wrong one still honours passes.
  [[nodiscard]] int64_t UnixSeconds() const;

  // Whether a coordinator says that small jobs are arriving among large ones.
  [[nodiscard]] bool MustMakeWay() const { return rpc_->host().Now() < make_way_until_; }

  // Has this worker keep nothing until a coordinator says otherwise.
  void KeepNoDiskBytes() { knows_disk_bytes_kept_ = true; }

  // Throws kUnavailable if no coordinator tells the figure soon.
  Task<> UntilDiskBytesKeptAreKnown();

  // See HeartbeatReply. Any thread may ask.
  [[nodiscard]] uint64_t disk_bytes_kept() const { return disk_bytes_kept_; }

 private:
  template <typename Reply>
  Task<> AskOne(size_t index, const Message& request, Reply& reply) {
    reply = co_await rpc_->Ask<Reply>(peers_[index], request, kCallTimeout);
  }

  Task<> ThrowOnceSilent(size_t index);
  void NoteForeign(size_t index, const Error& refusal);
  void NoteAccepted(size_t index, const pb::HeartbeatReply& reply);
  Task<> SendHeartbeatsTo(size_t index, const std::function<pb::Heartbeat()>& describe);

  RpcClient* rpc_;
  std::vector<pb::Peer> peers_;
  std::function<void(uint64_t)> on_cluster_ = [](uint64_t /*cluster*/) {};
  size_t favourite_;
  std::vector<Instant> heard_at_;
  std::set<size_t> refusing_;
  bool is_duplicate_ = false;
  Instant make_way_until_;
  Score score_;
  std::atomic<uint64_t> disk_bytes_kept_ = 0;
  bool knows_disk_bytes_kept_ = false;
  std::vector<Duration> clock_offsets_;  // Each coordinator's Unix time less our Now().
};

}  // namespace eshuf
