// Decides which of a reader's waiting reads goes next, and to which holder.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/protocol/ids.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"
#include "runtime/net/rpc.pb.h"
#include "runtime/net/transfer_window.h"

namespace eshuf {

struct Holder {
  pb::Peer peer;
  bool silent = false;  // To the coordinator.
};

// A holder on the reader's machine comes first, since it costs no link anything. Other reads wait
// for room in a window, and each place goes to the machine with the fewest reads under way. So
// reads far ahead keep idle links busy, and a link that others crowd gets only what it alone has.
// Among equals, a holder rests in proportion to how long its last read took, so a slow one is
// asked seldom, but often enough to notice that it has recovered.
class HolderChooser {
 public:
  // One read's wait for a holder, and then its place until it is destroyed.
  class Turn : public UnlinkingHook {
   public:
    // Only a `large` read waits. `holders` must not be empty, and must outlast this.
    Turn(HolderChooser& chooser, std::span<const Holder> holders, bool large);
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn();

    // Which of the holders to ask.
    Task<const Holder*> Await();

    // After a failure the holder comes last for a minute.
    void Settle(bool succeeded);

   private:
    friend HolderChooser;

    struct Way {
      const Holder* holder;
      bool near;
      size_t* reads;  // Under way on that link, or at that worker if it is near.
      Instant* rested_at;
    };

    HolderChooser* chooser_;
    std::vector<Way> ways_;
    bool large_;
    const Way* chosen_ = nullptr;
    Instant began_;
    Signal started_;
  };

  // `worker` is the reader's own id, if it is one. `own_hosts` are as in holders' addresses.
  HolderChooser(Host& host, WorkerId worker, std::set<std::string> own_hosts);

  // For how long a connection may stand still before a new one is the better hope.
  [[nodiscard]] Duration late_after() const { return call_times_.limit(); }

 private:
  [[nodiscard]] const Turn::Way& BestWay(const Turn& turn) const;
  [[nodiscard]] bool Fits(const Turn::Way& way) const;
  void Start(Turn& turn, const Turn::Way& way);
  void StartWhatFits();

  Host* host_;
  WorkerId worker_;
  std::set<std::string> own_hosts_;
  WindowSize window_;
  CallTimes call_times_;
  size_t in_window_ = 0;
  std::map<std::string, size_t> reads_;
  std::map<WorkerId, Instant> failed_at_;
  std::map<WorkerId, Instant> rested_at_;
  UnlinkingList<Turn> waiting_;  // Oldest first.
};

}  // namespace eshuf
