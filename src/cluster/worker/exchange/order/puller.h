// Pulls one range of cells from every run of a job, each slot exactly once.
//
// The receiver asks, so it alone decides how much is on its way to it. When runs are made again
// elsewhere, in whatever parts, it asks only for the slots that it still lacks. A source that
// is not ready, or stalls, takes no room in the window, and so holds up no other.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <vector>

#include "cluster/worker/exchange/order/intake.h"
#include "cluster/worker/exchange/order/pull_queue.h"
#include "cluster/worker/exchange/task_context.h"
#include "runtime/base/task_group.h"

namespace eshuf {

class Puller {
 public:
  enum class End : uint8_t {
    kDone,       // The intake has had every slot, or has failed.
    kLetsGo,     // It stands still while others need its memory. Another puller can go on later.
    kStartsOver  // A new driver has made a run of which it has a part.
  };

  // Each pull asks for the places that the task has at that moment.
  Puller(TaskContext& task, PullQueue& queue, Intake& intake);

  // It tries again and again, and names the sources at fault in the task's status, for the driver
  // to replace.
  Task<End> Run();

 private:
  struct Source {
    explicit Source(Host& host) : pull(host) {}

    pb::Peer peer;
    uint32_t number = 0;  // By which lists name it.
    uint32_t wave = 0;
    uint64_t list_version = 0;
    std::vector<SlotRange> runs;    // Those still wanted.
    std::vector<SlotRange> asking;  // Those of the latest pull.
    Instant asked;
    Instant retry_at;
    bool awaits_answer = false;  // From another worker. A call that fails is none.
    bool answering = false;
    bool asked_again = false;
    bool failed = false;
    bool lacks_runs = false;
    bool awaits_runs = false;               // They are not made yet, so it asks for no data.
    std::function<double()> share_arrived;  // While its data comes.
    TaskGroup pull;

    [[nodiscard]] bool busy() const { return pull.running() > 0; }
  };

  bool FollowSources();
  void FollowWaves();
  size_t DropSources(const std::function<bool(Source&)>& unwanted);
  std::list<Source>::iterator Drop(std::list<Source>::iterator source);
  std::list<Source>::iterator TakeUpNext(size_t width);
  [[nodiscard]] bool MustLetGo() const;
  [[nodiscard]] uint64_t BytesExpected(uint64_t slots) const;
  [[nodiscard]] std::vector<SlotRange> NextPull(const Source& source) const;
  [[nodiscard]] uint64_t PieceBytes() const;  // In waves.
  [[nodiscard]] size_t Width() const;
  double StartPulls();
  void Report();
  void ReportBrokenLinks(Duration passed);
  void Ask(Source& source);
  [[nodiscard]] Duration UsualPullAtLeast(Instant now) const;
  [[nodiscard]] bool IsLate(const Source& source, Instant now) const;
  [[nodiscard]] bool IsInWindow(const Source& source, Instant now) const;
  [[nodiscard]] bool HasStalled(const Source& source, Instant now) const;
  void NoteAnswer(Source& source);
  Task<> PullFrom(Source& source);
  void NoteReceived(Source& source, uint64_t bytes);
  void NoteNoData(Source& source, pb::PullReply::Runs runs);
  Task<bool> CopyOwn(Source& source, pb::Pull request);
  Task<> Receive(Source& source);

  TaskContext* task_;
  Host* host_;
  const pb::ExchangeJob* job_;
  Intake* intake_;

  PullQueue* queue_;
  uint64_t changes_followed_ = 0;
  Instant begun_;
  Instant moved_;
  size_t sources_total_ = 1;
  size_t pulls_done_ = 0;  // From other workers. So are the next two.
  uint64_t slots_pulled_ = 0;
  Duration pull_time_{};
  Duration recent_pull_time_{};     // A mean in which the latest weigh most.
  Duration wasted_{};               // In pulls that were cut off because their runs moved.
  size_t runs_at_once_ = SIZE_MAX;  // In one pull.
  size_t asked_again_ = 0;
  Instant reported_;
  std::map<WorkerId, Duration> unanswered_for_;  // Also in pulls that have been given up.

  std::map<uint32_t, uint64_t> missed_;  // By wave, the list that names a run without its places.

  std::multimap<WorkerId, uint32_t> waves_taken_;  // By source, of the next.
  std::list<Source> sources_;                      // The lots that have been taken from the queue.
};

}  // namespace eshuf
