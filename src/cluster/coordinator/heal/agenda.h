// What the healer knows of each dataset, upload and epoch, and which of them to look at next.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "cluster/coordinator/heal/balance.h"
#include "cluster/coordinator/heal/plan.h"
#include "cluster/coordinator/heal/rereplicate.h"
#include "cluster/coordinator/replicas/copier.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace eshuf {

// Each has looks of its own under way, so that a long repair holds up only its like.
enum class HealingLane : uint8_t { kSmall, kLargeDataset, kLargeEpoch, kTidying };
inline constexpr size_t kLanes = 4;

// A holding as the metadata store lists it.
struct Listed {
  int64_t version = 0;  // Changes whenever its record or its parts do.
  HealingLane lane = HealingLane::kSmall;
  uint32_t gave_way = 0;  // Each time, the segments that a job has made become leftovers.
  bool is_in_place = false;
};

// When to try something again. The pause doubles each time.
struct Retry {
  std::optional<Instant> at;
  Duration pause{};

  void Postpone(Instant now, Duration pause_max) {
    pause = std::clamp<Duration>(2 * pause, 3 * kSlowPoll, pause_max);
    at = now + pause;
  }
  [[nodiscard]] bool IsDue(Instant now) const { return at && now >= *at; }
};

// Which of a holding's holders have changed their state.
struct HolderNews {
  std::set<WorkerId> changed;
  bool is_pressing = false;  // One of them drains, or losses pile up.
};

class Finding {
 public:
  [[nodiscard]] bool is_busy() const { return busy_; }
  [[nodiscard]] bool is_dropped() const { return dropped_; }
  [[nodiscard]] bool is_idle() const {
    return !busy_ && !due_ && !tidying_due_ && (!tidy.at || tidy.pause > 0s);
  }
  [[nodiscard]] bool is_tidy() const {
    return tidy_fingerprint == fingerprint && tidy_gave_way == listed.gave_way;
  }
  [[nodiscard]] bool is_due() const { return due_.has_value(); }
  [[nodiscard]] bool awaits_a_look() const { return due_ || answering_; }  // Or the end of one.
  [[nodiscard]] bool holders_have_changed() const { return !news_.changed.empty(); }
  // From when a blob is lost until all have been found. To a new healer, lost ones are only away.
  [[nodiscard]] bool IsDamaged(bool was_so) const {
    return (left.blobs_lost > 0 && (!source_will_do || source_is_gone)) ||
           (was_so && (!checked || failing || left.bytes_lost > 0));
  }

  Listed listed;
  bool source_will_do = false;  // It has one, and the last look has not failed.

  // Of the last look that has ended. One that is under way keeps `left` up to date.
  bool checked = false;
  Shortfall left;
  uint64_t fingerprint = 0;               // See BlobSummary.
  uint32_t copies_possible = UINT32_MAX;  // Of its document, with the machines that there were.
  size_t racks = SIZE_MAX;                // That its document could be in.
  std::vector<uint64_t> full_racks;
  Instant begun = Instant::min();
  uint64_t begun_in = 0;               // The change of the workers.
  Instant seen_from = Instant::min();  // When the last look that got to see the blobs began.
  size_t blobs = 0;
  size_t fewest_copies = 0;  // See HealingPlan.
  bool is_cache = false;
  bool is_irreplaceable = false;       // See CopyCounts.
  std::optional<Instant> short_since;  // Each look since then has found copies missing.
  bool holds_up_a_drain = false;
  int looks_that_only_listed = 0;   // In a row.
  std::optional<int64_t> revision;  // Of the record that it read.
  bool failing = false;
  std::vector<std::pair<WorkerId, uint64_t>> stored_bytes;
  std::shared_ptr<const Exposure> exposure;  // Null until a look has seen its documents.
  std::vector<OwnerId> sources;              // The datasets of an epoch that has lost segments.

  UnlistedCopies unlisted;
  std::shared_ptr<CopySpeeds> speeds;  // Of the last look, if that has put off its copies.
  std::optional<Urgency> put_off;      // Of its next copy, if the last look made way for others.
  Retry look;                          // While something is amiss.
  Retry rebuild;
  bool rebuild_has_failed = false;
  bool input_is_gone = false;  // As the last rebuild proved. No room is kept for it then.
  Retry reread;                // From its source.
  bool reread_has_failed = false;
  bool source_is_gone = false;  // As the last pass proved. A lack of room or rights proves nothing.

  Retry tidy;
  std::vector<WorkerId> only_strays_on;      // If it has no other leftovers.
  std::set<JobId> jobs_using_copies;         // Of a cache. Its tidying waits for them.
  std::optional<uint64_t> tidy_fingerprint;  // At which there was nothing more to delete.
  uint32_t tidy_gave_way = 0;                // As listed when that tidying began.
  bool has_too_many_sets = false;
  std::optional<uint64_t> regrouped_in;  // The change of the workers after which no more could.
  bool vacates = false;                  // In its next tidying. So is the next.
  Moves moves = Moves::kNone;

 private:
  friend class Agenda;

  std::optional<uint64_t> due_;        // The number of the request that it is in line for.
  std::optional<uint64_t> answering_;  // The same for the look that is under way.
  HolderNews news_;                    // Since its last look began.
  bool tidying_due_ = false;
  bool busy_ = false;
  bool dropped_ = false;
};

class Agenda {
 public:
  using Map = std::map<Holding, Finding>;

  [[nodiscard]] Map& all() { return findings_; }
  [[nodiscard]] Finding* Find(Holding holding);

  // Whether one of the datasets is unchecked, or `ails`.
  [[nodiscard]] bool AnyOf(std::span<const OwnerId> datasets, bool (*ails)(const Finding&));

  // Asks for a look if the holding is new or has changed.
  void Note(Holding holding, Listed listed);

  // Forgets a holding, once any look at it has ended.
  void Drop(Holding holding);

  void AskForLook(Holding holding);
  void AskForTidying(Holding holding);

  // Asks for a look at each holding whose blobs are not what an earlier look found.
  void Compare(const BlobSummary& blob_summary);

  // Takes note that workers have changed.
  void Reconsider(const std::function<HolderNews(Holding, const Finding&)>& news_of);

  // That of the most urgent copy that the holding may need.
  [[nodiscard]] Urgency UrgencyOf(Holding holding) const;

  // Whether a holding that may need a more urgent copy waits in the lane.
  [[nodiscard]] bool WaitsBefore(HealingLane lane, Urgency urgency) const;

  // Whether the holding is gone, or one that WaitsBefore such a copy is in its lane.
  [[nodiscard]] bool MustMakeWay(Holding holding, Urgency urgency) const;

  // Whether a look that only rests in the lane would hold up a report, or an urgent copy.
  [[nodiscard]] bool IsPressed(HealingLane lane) const {
    return (!unanswered_.empty() && *unanswered_.begin() <= awaited_) ||
           WaitsBefore(lane, Urgency::kDataset);
  }

  // The lane's most urgent holding. No other look at it begins before End.
  Task<Holding> Begin(HealingLane lane);
  void End(Holding holding);

  // Returns once the looks that have been asked for so far have ended.
  Task<> CatchUp();

  [[nodiscard]] size_t looks_due() const { return unanswered_.size(); }
  [[nodiscard]] size_t tidyings_due() const { return tidyings_due_; }

 private:
  void Enqueue(Holding holding, HealingLane lane);
  bool TryToBegin(Finding& finding, HealingLane lane);

  Map findings_;
  // By urgency and then by the number of the request, so that no holding is passed over for good.
  std::array<std::multimap<std::pair<Urgency, uint64_t>, Holding>, kLanes> lines_;
  std::array<Signal, kLanes> enqueued_;
  uint64_t requests_ = 0;
  uint64_t awaited_ = 0;  // The last request that CatchUp has waited for.
  std::set<uint64_t> unanswered_;
  size_t tidyings_due_ = 0;  // With those under way.
  Signal answered_;
};

}  // namespace eshuf
