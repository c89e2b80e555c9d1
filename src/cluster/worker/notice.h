// How a node has its workers drained before it stops.
//
// It gives up early only if the whole cluster has been told to stop: the last word of most metadata
// hosts was a farewell, and every other host and worker has had notice or is long silent. A lack
// of workers alone is no reason, since a successor may be about to join.
#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/protocol/notice.pb.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/net/rpc.h"

namespace eshuf {

struct LeavingNode {
  std::vector<std::string> coordinators;  // The RPC addresses of all.
  std::optional<size_t> own_coordinator;  // Among those, if it is a metadata host.
  std::vector<std::string> workers;
  std::function<Task<bool>()> holds_data;
};

class NoticeGiver {
 public:
  NoticeGiver(RpcClient& rpc, LeavingNode node);

  // Until cancelled, while the node runs.
  Task<> FollowHosts();

  // Returns once the node can be stopped, or after `limit`.
  Task<> Give(Duration limit);

  // In place of both, for a metadata host that does not drain, since other nodes may.
  Task<> SayFarewell();

 private:
  struct MetadataHost {
    pb::NoticeReply last_word;
    Instant asked;  // For that.
    Instant heard;
    Instant maintained_until = Instant::min();  // By that, unless a later word ends it sooner.
    Instant new_until = Instant::min();         // It has restarted, and may not have heard all.
    std::optional<bool> answers;                // No value before it has been given the notice.

    [[nodiscard]] bool left() const { return last_word.farewell(); }
  };

  Task<> Follow(size_t index);
  void Note(MetadataHost& from, Instant asked, pb::NoticeReply word);
  Task<> TellOwnWorkers();
  Task<> WatchForPauses();
  Task<> WatchForAStop();
  Task<bool> AnyStays();
  Task<> AskUnlessOneStays(pb::Peer worker, bool& one_stays);
  Task<std::string> WhatIsAwaited();
  Task<> Drain();
  Task<bool> MustDrainAgain();
  Task<> StayForOthers();
  Task<> DrainAndStay();
  Task<> UntilTimeIsUp();
  Task<> TakeLeaveOf(size_t index);

  // A host whose last word is too old, as after a pause of this node, does not.
  [[nodiscard]] bool Answers(const MetadataHost& one) const;
  [[nodiscard]] bool MostHosts(const std::function<bool(const MetadataHost&)>& are_so) const;
  [[nodiscard]] bool MayStay(const pb::Peer& worker, const MetadataHost& named_by) const;
  [[nodiscard]] bool HasListened() const;
  [[nodiscard]] bool HostsStop() const;
  [[nodiscard]] bool WasSignalledWithTheHosts() const;

  RpcClient* rpc_;
  Host* host_;
  LeavingNode node_;
  uint64_t id_ = host_->Random();
  std::vector<MetadataHost> hosts_;
  std::map<uint64_t, Instant> stopped_from_;  // By worker, while none says that it stays.
  std::optional<Instant> given_at_;
  Instant ends_;  // Only a farewell without a drain can be prolonged.
  std::optional<Instant> all_stop_since_;
  std::optional<Instant> ran_at_;
  Instant has_listened_at_ = Instant::min();  // Long enough, after its last pause.
  bool drains_ = true;
  bool drain_is_over_ = false;
  bool gave_up_ = false;  // Its last drain, since the whole cluster stops.
  Signal news_;
};

}  // namespace eshuf
