// The copies that one holding lacks, in the order in which each source sends them. A source takes
// its next blob only when it has room for one, so no link idles while it has anything to send.
//
// The queue comes from a survey, and can outlast the look that made it. It then follows the losses
// by itself, and copying goes on while the healer saves the document, surveys and plans anew.
#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string_view>
#include <unordered_set>
#include <vector>

#include "cluster/coordinator/heal/plan.h"
#include "cluster/coordinator/heal/send_order.h"
#include "cluster/coordinator/holdings/changes.h"
#include "cluster/coordinator/replicas/copier.h"
#include "runtime/base/task.h"

namespace eshuf {

class RepairQueue {
 public:
  // `urgency` is that of a copy that is not one of the last. If there are `drains`, the queue takes
  // on only the blobs of those workers, and last copies.
  RepairQueue(Fleet fleet, Copier& copier, std::shared_ptr<const Sight> sight, Urgency urgency,
              std::set<WorkerId> drains, std::shared_ptr<CopySpeeds> speeds);

  // Adds the blobs that lack copies or are wrongly listed, but for those whose others are only
  // away.
  Task<> TakeOn();

  // Copies until nothing is left, or the batch is called off. It asks `may_begin` before the first
  // copy at each level, and takes the copies that it makes off `left`.
  Task<> Work(CopyBatch& batch, std::function<bool(size_t level)> may_begin, Shortfall& left);

  // Works on after its look has ended, until nothing is left, it `must_make_way`, or Retire is
  // called. The next queue takes over the copies that it makes. Call nothing else from then on.
  Task<> Stand(std::function<bool(Urgency)> must_make_way);
  void Retire();

  // What lists the copies that have been found or made.
  Task<HolderChanges> Changes();

  // The lowest that some blob has yet to be raised from. kLevels if there is none. See LevelOf.
  [[nodiscard]] size_t level() const;

  [[nodiscard]] Urgency UrgencyAt(size_t level) const;
  [[nodiscard]] size_t blobs_surveyed() const { return sight_->inventory.blobs.size(); }
  [[nodiscard]] bool has_rescued() const { return has_rescued_; }  // From draining workers.
  [[nodiscard]] const std::set<WorkerId>& receivers() const { return receivers_; }
  [[nodiscard]] uint64_t copies_made() const { return copies_made_; }
  [[nodiscard]] std::string_view event() const;

 private:
  // Blobs that list the same holders, and are on the same workers.
  struct Bundle {
    std::span<const size_t> numbers;
    boost::container::small_vector<WorkerId, 2> made{};
    bool is_begun = false;  // Its list of holders is to change.
    bool has_failed = false;
  };
  class Shift;

  [[nodiscard]] Copies WithoutLosses(Copies copies) const;
  [[nodiscard]] Copies CopiesOf(const Bundle& bundle, const pb::Blob& first) const;
  [[nodiscard]] bool IsDue(const pb::Blob& blob, const Copies& surveyed) const;
  [[nodiscard]] std::span<const size_t> FirstAlike(std::span<const size_t> numbers) const;
  [[nodiscard]] std::set<WorkerId> LostSinceTheSurvey() const;
  [[nodiscard]] bool round_is_full() const;
  [[nodiscard]] std::vector<pb::Blob> BlobsOf(const Bundle& bundle) const;
  bool TakesOverACopy(const Bundle& bundle, const Copies& copies);
  void Begin(Bundle& bundle);
  std::vector<WorkerId> File(size_t index);
  Task<std::vector<WorkerId>> Raise(SendOrder::Item item, WorkerId source, CopyBatch& batch,
                                    Shortfall& left);

  Fleet fleet_;
  Copier* copier_;
  std::shared_ptr<const Sight> sight_;
  Urgency urgency_;
  std::set<WorkerId> drains_;
  std::unordered_set<size_t> groups_;        // Of the survey, that have been taken on.
  std::deque<std::vector<size_t>> numbers_;  // Of the blobs, for the bundles to point into.
  std::deque<Bundle> bundles_;
  std::shared_ptr<CopySpeeds> speeds_;
  SendOrder order_;
  std::multimap<uint64_t, WorkerId> handed_on_;  // See Copier::HandedOn.
  std::vector<SendOrder::Item> to_take_over_;    // They need no turn at a source.
  std::array<size_t, kLevels> open_{};  // How many bundles wait or are being copied at each level.
  std::set<WorkerId> lost_;             // Since the survey. Only a standing queue knows of any.
  bool losses_pile_up_ = sight_->survey.losses_pile_up();
  std::optional<CopyBatch> standing_batch_;
  bool is_retired_ = false;
  std::set<WorkerId> receivers_;
  bool has_rescued_ = false;
  uint64_t blobs_begun_ = 0;
  uint64_t copies_made_ = 0;
  bool only_spares_ = sight_->holding.kind == Holding::kEpoch;  // No listed copy was lost.
};

// Of the next copy of one of the holding's blobs that has so many good ones.
Urgency UrgencyOf(const Sight& sight, size_t good, Urgency ordinary);

}  // namespace eshuf
