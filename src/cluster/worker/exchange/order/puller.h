// Pulls one range of cells from every run of a job, each slot exactly once.
//
// The receiver asks, so it alone decides how much is on its way to it. When runs are made again
// elsewhere, in whatever parts, it asks only for the slots that it still lacks. A source that is
// not ready, or stalls, soon gives up its room in the window, and so holds up no other.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "cluster/worker/exchange/order/intake.h"
#include "cluster/worker/exchange/order/pull_queue.h"
#include "cluster/worker/exchange/order/pull_times.h"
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
  // On whose link a pull waits for the healer's copies.
  enum class Yield : uint8_t { kNo, kHere, kAtSource };

  // One request to a source. If it fails, it stays to be tried again.
  struct Pull {
    explicit Pull(Host& host) : call(host) {}

    pb::Peer peer;
    uint32_t source = 0;
    std::vector<SlotRange> runs;          // Those that it has yet to bring.
    std::vector<uint64_t> list_versions;  // That have named each of those.
    Instant asked;
    Instant retry_at;
    Yield yields = Yield::kNo;
    bool awaits_answer = false;  // From another worker. A call that fails is none.
    bool is_unpaid = false;  // It began before last copies filled the link, and ends if they do.
    bool answering = false;
    bool asked_again = false;
    bool failed = false;
    bool lacks_runs = false;
    bool lacks_room = false;  // Its data waits for this worker's disk, and not for the source.
    uint64_t bytes = 0;       // Of its data.
    std::function<double()> share_arrived;  // While its data comes.
    TaskGroup call;

    [[nodiscard]] bool busy() const { return call.running() > 0; }
  };

  // How much of the window is taken, in pieces.
  struct Window {
    size_t width = 0;
    size_t taken = 0;
    size_t slow = 0;        // Pulls that have left it, but whose bytes are arriving or held back.
    size_t unanswered = 0;  // Pulls whose bytes may begin to arrive at any moment.
    bool is_blocked = false;

    [[nodiscard]] bool is_open() const;
  };

  bool FollowSources();
  [[nodiscard]] bool IsStillListed(const Pull& pull) const;
  void PutBack(Pull& pull);
  size_t DropPulls(const std::function<bool(const Pull&)>& unwanted);
  [[nodiscard]] bool MustLetGo() const;
  [[nodiscard]] uint64_t BytesExpected(uint64_t slots) const;
  [[nodiscard]] uint64_t PieceBytes() const;  // In waves.
  [[nodiscard]] size_t PiecesIn(const std::vector<SlotRange>& runs) const;
  [[nodiscard]] bool IsThin(const std::vector<SlotRange>& runs) const;
  [[nodiscard]] size_t Width() const;
  [[nodiscard]] Window MeasureWindow() const;
  bool TakeTurn(uint32_t source, size_t width);
  [[nodiscard]] std::vector<SlotRange> RunsToAskFor(uint32_t source) const;
  bool Admit(const std::vector<SlotRange>& runs, Window& window);
  void AskAgain(const Window& window);
  double StartPulls();
  void NoteIdle(double unused, Duration waited);
  void Report();
  void ReportBrokenLinks(Duration passed);
  void Ask(Pull& pull, std::vector<SlotRange> runs);
  [[nodiscard]] Duration UsualPullAtLeast(Instant now) const;
  [[nodiscard]] Duration TimeInWindow() const;
  [[nodiscard]] bool IsLate(const Pull& pull, Instant now) const;
  [[nodiscard]] bool HasStalled(const Pull& pull, Instant now) const;
  void NoteAnswer(Pull& pull);
  void NoteReply(Pull& pull, const pb::PullReply& reply);
  void NoteReceived(Pull& pull, uint64_t bytes);
  Task<> Call(Pull& pull, std::unique_ptr<OpenPulls::Pull> open);
  Task<bool> CopyOwn(Pull& pull, const pb::Pull& request);
  Task<> YieldHere(Pull& pull, LinkShare::Transfer& transfer);
  void NoteYieldAtSource(Pull& pull);
  Task<> Receive(Pull& pull);

  TaskContext* task_;
  Host* host_;
  const pb::ExchangeJob* job_;
  Intake* intake_;

  PullQueue* queue_;
  uint64_t number_;  // Among the job's tasks on this worker.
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
  PullTimes times_;
  Instant reported_;
  std::map<WorkerId, Duration> unanswered_for_;  // Also in pulls that have been given up.

  double seconds_held_ = 0;  // By sources, for the whole window. They have yet to count as idle.

  std::list<Pull> pulls_;
};

}  // namespace eshuf
