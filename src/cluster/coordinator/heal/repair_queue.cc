#include "cluster/coordinator/heal/repair_queue.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <optional>
#include <utility>

#include "cluster/coordinator/documents/steps.h"
#include "cluster/coordinator/replicas/overdue.h"

namespace eshuf {
namespace {

// Once so many blobs have been begun they are listed, which bounds the memory that it takes.
constexpr size_t kBlobsInARound = 3'000'000;

// A call costs the coordinator ten times what one more blob in it does. Calls grow only while each
// worker is left with many, so that all links stay busy to the end.
constexpr size_t kBlobsInACallMax = 8;
constexpr size_t kCallsForEachWorkerMin = 128;
constexpr uint64_t kBytesInACallMax = 512 * kMiB;

std::vector<WorkerId> Joined(std::vector<WorkerId> workers, const std::vector<WorkerId>& more) {
  workers.insert(workers.end(), more.begin(), more.end());
  return workers;
}

// Whatever may still be of use stays listed until there are enough copies without it.
std::vector<WorkerId> ToList(const pb::Blob& blob, const Copies& copies, CopyCounts counts) {
  std::vector<WorkerId> holders;
  for (const WorkerId worker : copies.good) {
    if (holders.size() < counts.wanted || Lists(blob, worker)) holders.push_back(worker);
  }
  if (holders.size() >= counts.wanted) return holders;
  if (holders.size() < std::max(counts.possible, counts.owed) || !copies.away.empty()) {
    holders = Joined(holders, OthersReliedOn(blob, copies, counts));
  }
  return Joined(Joined(holders, copies.away), copies.gone);
}

bool IsWronglyListed(const pb::Blob& blob, const Copies& copies, CopyCounts counts) {
  return !std::ranges::is_permutation(ToList(blob, copies, counts), HoldersOf(blob));
}

}  // namespace

Urgency UrgencyOf(const Sight& sight, size_t good, Urgency ordinary) {
  if (ordinary == Urgency::kLeavingCache) return ordinary;
  if (sight.holding.kind == Holding::kEpoch) {
    if (good == 0) return Urgency::kLeavingSegment;
    return good == 1 && sight.counts.irreplaceable ? Urgency::kLastSegment : ordinary;
  }
  if (good == 0) return Urgency::kLeavingBlock;
  return good == 1 ? Urgency::kLastCopy : ordinary;
}

// One run of Work: it keeps each source busy with as many copies as its link takes.
class RepairQueue::Shift {
 public:
  Shift(RepairQueue& queue, CopyBatch& batch, std::function<bool(size_t)> may_begin,
        Shortfall& left)
      : queue_(&queue), batch_(&batch), may_begin_(std::move(may_begin)), left_(&left) {}

  Task<> Run() {
    for (const WorkerId source : queue_->order_.Sources()) Wake(source);
    for (TakeOver(); !awake_.empty() || under_way_ > 0; TakeOver()) {
      if (awake_.empty() || under_way_ >= kCopiesAskedMax) {
        co_await copy_ended_.Wait();
        continue;
      }
      co_await queue_->copier_->Pace();
      const WorkerId source = awake_.front();
      awake_.pop_front();
      sources_[source].is_awake = false;
      if (BeginNext(source)) Wake(source);
    }
    co_await copies_.Join();
  }

 private:
  struct Source {
    std::array<uint64_t, kLevels> sending{};
    bool is_awake = false;
  };

  // Sources take turns, so that all get some copies if the coordinator cannot ask for enough.
  void Wake(WorkerId source) {
    if (!std::exchange(sources_[source].is_awake, true)) awake_.push_back(source);
  }

  // A copy does not wait for those of higher levels.
  bool BeginNext(WorkerId source) {
    const std::optional<size_t> level = queue_->order_.NextLevel(source);
    if (!level || batch_->called_off() || queue_->round_is_full()) return false;
    const std::array<uint64_t, kLevels>& sending = sources_[source].sending;
    const Member& worker = *queue_->fleet_.membership.Find(source);
    if (std::reduce(sending.begin(), sending.begin() + *level + 1) >=
        SendsAtOnce(worker, queue_->UrgencyAt(*level), batch_->scatters())) {
      return false;
    }
    if (!has_begun_[*level] && !may_begin_(*level)) return false;
    has_begun_[*level] = true;
    Begin(queue_->order_.Take(source), source);
    return true;
  }

  void TakeOver() {
    for (const SendOrder::Item item : std::exchange(queue_->to_take_over_, {})) Begin(item, {});
  }

  void Begin(SendOrder::Item item, WorkerId source) {
    ++sources_[source].sending[item.level];
    ++under_way_;
    copies_.Spawn(Send(item, source));
  }

  Task<> Send(SendOrder::Item item, WorkerId source) {
    auto holders = co_await Try(queue_->Raise(item, source, *batch_, *left_));
    --sources_[source].sending[item.level];
    --under_way_;
    copy_ended_.NotifyAll();
    Wake(source);
    for (const WorkerId holder : holders.value()) Wake(holder);
  }

  RepairQueue* queue_;
  CopyBatch* batch_;
  std::function<bool(size_t)> may_begin_;
  Shortfall* left_;
  std::array<bool, kLevels> has_begun_{};
  std::map<WorkerId, Source> sources_;
  std::deque<WorkerId> awake_;  // The sources that may have room for a copy.
  size_t under_way_ = 0;
  Signal copy_ended_;
  TaskGroup copies_{queue_->fleet_.host};
};

RepairQueue::RepairQueue(Fleet fleet, Copier& copier, std::shared_ptr<const Sight> sight,
                         Urgency urgency, std::set<WorkerId> drains,
                         std::shared_ptr<CopySpeeds> speeds)
    : fleet_(fleet),
      copier_(&copier),
      sight_(std::move(sight)),
      urgency_(urgency),
      drains_(std::move(drains)),
      speeds_(std::move(speeds)) {}

// A first loss may be a restart, for which only last copies are made.
Copies RepairQueue::WithoutLosses(Copies copies) const {
  const bool has_grace = !losses_pile_up_ || !sight_->counts.irreplaceable;
  for (std::vector<WorkerId>* const holders : {&copies.good, &copies.other}) {
    std::erase_if(*holders, [&](WorkerId holder) {
      if (lost_.contains(holder)) (has_grace ? copies.away : copies.gone).push_back(holder);
      return lost_.contains(holder);
    });
  }
  return copies;
}

Copies RepairQueue::CopiesOf(const Bundle& bundle, const pb::Blob& first) const {
  Copies copies = sight_->survey.Of(first);
  copies.good.insert(copies.good.end(), bundle.made.begin(), bundle.made.end());
  return WithoutLosses(std::move(copies));
}

bool RepairQueue::IsDue(const pb::Blob& blob, const Copies& surveyed) const {
  const Copies copies = WithoutLosses(surveyed);
  const CopyCounts counts = sight_->counts;
  if (!LevelOf(blob, copies, counts)) return false;
  if (counts.Missing(copies) == 0 && !IsWronglyListed(blob, copies, counts)) return false;
  if (drains_.empty() || UrgencyOf(*sight_, copies.good.size(), urgency_) < Urgency::kDrain)
    return true;
  const auto drains = [this](WorkerId worker) { return drains_.contains(worker); };
  return std::ranges::any_of(HoldersOf(blob), drains) || std::ranges::any_of(copies.other, drains);
}

std::span<const size_t> RepairQueue::FirstAlike(std::span<const size_t> numbers) const {
  const Survey& survey = sight_->survey;
  const pb::Blob first = survey.BlobAt(numbers.front());
  const std::vector<WorkerId> readable = survey.Of(first).Readable();
  const auto is_alike = [&](size_t number) {
    const pb::Blob blob = survey.BlobAt(number);
    return std::ranges::is_permutation(blob.holders(), first.holders()) &&
           std::ranges::is_permutation(survey.Of(blob).Readable(), readable);
  };
  if (first.size() * numbers.size() > kBytesInACallMax) return numbers.first(1);
  return {numbers.begin(), std::ranges::find_if_not(numbers.subspan(1), is_alike)};
}

// It files all bundles anew, since a loss changes their levels and their sources.
Task<> RepairQueue::TakeOn() {
  const auto is_new = [&](const BlobGroup& group, const Copies& copies) {
    return IsDue(group.blob, copies) && groups_.insert(group.number).second;
  };
  std::vector<size_t> found = co_await sight_->survey.BlobsWhere(fleet_.host, is_new);
  const std::span<const size_t> due = numbers_.emplace_back(std::move(found));
  const size_t calls =
      kCallsForEachWorkerMin * std::max<size_t>(fleet_.membership.members().size(), 1);
  const size_t most = std::clamp<size_t>(due.size() / calls, 1, kBlobsInACallMax);
  co_await OffloadInSteps(fleet_.host, due.size(), [&](size_t begin, size_t end) {
    while (begin < end) {
      bundles_.push_back({FirstAlike(due.subspan(begin, std::min(most, end - begin)))});
      begin += bundles_.back().numbers.size();
    }
  });
  order_ = {};
  open_ = {};
  to_take_over_.clear();
  handed_on_ = copier_->HandedOn(sight_->holding.owner);
  co_await OffloadInSteps(fleet_.host, bundles_.size(), [&](size_t begin, size_t end) {
    for (; begin < end; ++begin) File(begin);
  });
}

bool RepairQueue::round_is_full() const { return blobs_begun_ >= kBlobsInARound; }

void RepairQueue::Begin(Bundle& bundle) {
  if (std::exchange(bundle.is_begun, true)) return;
  blobs_begun_ += bundle.numbers.size();
  const pb::Blob first = sight_->survey.BlobAt(bundle.numbers.front());
  only_spares_ &= std::ranges::equal(sight_->survey.Of(first).good, first.holders());
}

std::vector<pb::Blob> RepairQueue::BlobsOf(const Bundle& bundle) const {
  std::vector<pb::Blob> blobs;
  blobs.reserve(bundle.numbers.size());
  for (const size_t number : bundle.numbers) blobs.push_back(sight_->survey.BlobAt(number));
  return blobs;
}

bool RepairQueue::TakesOverACopy(const Bundle& bundle, const Copies& copies) {
  if (handed_on_.empty()) return false;
  const std::vector<pb::Blob> blobs = BlobsOf(bundle);
  const auto [first, last] = handed_on_.equal_range(Cargo(blobs).Mark());
  const auto copy = std::find_if(first, last, [&](const auto& one) {
    return !lost_.contains(one.second) && std::ranges::count(copies.good, one.second) == 0;
  });
  if (copy == last) return false;
  handed_on_.erase(copy);
  return true;
}

// Returns the workers that may send the bundle, if it lacks a copy.
std::vector<WorkerId> RepairQueue::File(size_t index) {
  Bundle& bundle = bundles_[index];
  const pb::Blob first = sight_->survey.BlobAt(bundle.numbers.front());
  const Copies copies = CopiesOf(bundle, first);
  if (!round_is_full() && IsWronglyListed(first, copies, sight_->counts)) Begin(bundle);
  if (bundle.has_failed || !copies.readable() || sight_->counts.Missing(copies) == 0) return {};
  const size_t level = std::min(copies.good.size(), kLevels - 1);
  ++open_[level];
  if (TakesOverACopy(bundle, copies)) {
    to_take_over_.push_back({.index = index, .level = level});
    return {};
  }
  std::vector<WorkerId> sources = copies.Readable();
  order_.Add({.index = index, .level = level}, sources);
  return sources;
}

// Gives the bundle one more copy, and returns what File then does.
Task<std::vector<WorkerId>> RepairQueue::Raise(SendOrder::Item item, WorkerId source,
                                               CopyBatch& batch, Shortfall& left) {
  Bundle& bundle = bundles_[item.index];
  const std::vector<pb::Blob> blobs = BlobsOf(bundle);
  const Cargo cargo(blobs);
  const Copies copies = CopiesOf(bundle, blobs.front());
  std::vector<WorkerId> sources = copies.Readable();
  std::ranges::partition(sources, [source](WorkerId one) { return one == source; });
  const std::optional<WorkerId> worker =
      co_await copier_->Copy(cargo, std::move(sources), Joined(copies.good, copies.away),
                             UrgencyAt(item.level), sight_->set_size(), &batch);
  if (!worker && batch.called_off()) co_return {};
  --open_[item.level];
  bundle.has_failed = !worker;
  if (!worker) co_return {};
  Begin(bundle);
  bundle.made.push_back(*worker);
  receivers_.insert(*worker);
  copies_made_ += blobs.size();
  has_rescued_ |= item.level == 0;
  // The last one counts as missing until the next survey has found it listed.
  if (left.copies_missing > blobs.size()) left.copies_missing -= blobs.size();
  left.bytes_missing -= std::min(left.bytes_missing, cargo.bytes);
  co_return File(item.index);
}

Task<> RepairQueue::Work(CopyBatch& batch, std::function<bool(size_t level)> may_begin,
                         Shortfall& left) {
  batch.set_speeds(speeds_);
  Shift shift(*this, batch, std::move(may_begin), left);
  co_await Race(fleet_.host, shift.Run(), batch.Watch());
}

std::set<WorkerId> RepairQueue::LostSinceTheSurvey() const {
  std::set<WorkerId> lost;
  const auto note = [&](WorkerId id) {
    const Member& worker = *fleet_.membership.Find(id);
    if (!worker.live || IsProbablyGone(fleet_.membership, worker)) lost.insert(id);
  };
  std::ranges::for_each(sight_->survey.holders(), note);
  std::ranges::for_each(receivers_, note);
  return lost;
}

Task<> RepairQueue::Stand(std::function<bool(Urgency)> must_make_way) {
  const auto may_begin = [&](size_t level) {
    is_retired_ |= must_make_way(UrgencyAt(level));
    return !is_retired_;
  };
  const auto is_outdated = [&] { return !may_begin(level()) || LostSinceTheSurvey() != lost_; };
  Shortfall unreported;
  while (may_begin(level())) {
    lost_ = LostSinceTheSurvey();
    losses_pile_up_ = LossesPileUp(fleet_.membership);
    co_await TakeOn();
    if (is_retired_) break;
    CopyBatch& batch = standing_batch_.emplace(fleet_.host, is_outdated, CopyBatch::Rest::kNoted);
    if (sight_->set_size() > 1 && LossesNeedAllLinks(fleet_.membership, {})) batch.Scatter();
    co_await Work(batch, may_begin, unreported);
    if (!batch.called_off()) break;
  }
}

void RepairQueue::Retire() {
  is_retired_ = true;
  if (standing_batch_) standing_batch_->CallOff();
}

Task<HolderChanges> RepairQueue::Changes() {
  HolderChanges changes;
  co_await OffloadInSteps(fleet_.host, bundles_.size(), [&](size_t begin, size_t end) {
    for (; begin < end; ++begin) {
      const Bundle& bundle = bundles_[begin];
      if (!bundle.is_begun) continue;
      const pb::Blob first = sight_->survey.BlobAt(bundle.numbers.front());
      NoteChange(first, ToList(first, CopiesOf(bundle, first), sight_->counts), changes);
      for (const size_t number : bundle.numbers.subspan(1)) {
        changes.Share(sight_->survey.BlobAt(number).name(), first.name());
      }
    }
  });
  co_return changes;
}

size_t RepairQueue::level() const {
  return std::ranges::find_if(open_, [](size_t count) { return count > 0; }) - open_.begin();
}

Urgency RepairQueue::UrgencyAt(size_t level) const {
  const Urgency urgency = UrgencyOf(*sight_, level, urgency_);
  const bool hurries = !drains_.empty() || (losses_pile_up_ && urgency == Urgency::kDataset);
  return hurries ? std::min(urgency, Urgency::kDrain) : urgency;
}

std::string_view RepairQueue::event() const {
  if (copies_made_ == 0) return "holders_listed";
  return only_spares_ ? "spares_made" : "repaired";
}

}  // namespace eshuf
