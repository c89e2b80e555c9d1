#include "cluster/coordinator/heal/agenda.h"

namespace eshuf {

Finding* Agenda::Find(Holding holding) {
  const auto found = findings_.find(holding);
  return found == findings_.end() ? nullptr : &found->second;
}

bool Agenda::AnyOf(std::span<const OwnerId> datasets, bool (*ails)(const Finding&)) {
  return std::ranges::any_of(datasets, [&](OwnerId id) {
    const Finding* const dataset = Find({Holding::kDataset, id});
    return dataset == nullptr || !dataset->checked || ails(*dataset);
  });
}

void Agenda::Note(Holding holding, Listed listed) {
  const auto [entry, is_new] = findings_.try_emplace(holding);
  Finding& finding = entry->second;
  const bool was_dropped = std::exchange(finding.dropped_, false);
  const bool is_seen =
      finding.listed.version == listed.version || finding.revision == listed.version;
  finding.listed = listed;
  if (!is_new && !was_dropped && is_seen) return;
  if (holding.kind == Holding::kUpload) finding.tidy_fingerprint.reset();
  AskForLook(holding);
}

void Agenda::Drop(Holding holding) {
  Finding* const finding = Find(holding);
  if (finding == nullptr) return;
  finding->dropped_ = true;
  if (finding->busy_) return;
  if (finding->due_) unanswered_.erase(*finding->due_);
  if (finding->tidying_due_) --tidyings_due_;
  findings_.erase(holding);
  answered_.NotifyAll();
}

// Until its next look, each holder that has changed is taken to have cost the holding's weakest
// blob a copy. New holdings are not urgent, or a stream of them would put off the others for good.
Urgency Agenda::UrgencyOf(Holding holding) const {
  const Finding& finding = findings_.at(holding);
  const bool is_epoch = holding.kind == Holding::kEpoch;
  Urgency urgency = finding.put_off.value_or(is_epoch ? Urgency::kLargeEpoch : Urgency::kDataset);
  // A look that has put off a less urgent copy found no place for those that the drain waits for.
  if (finding.holds_up_a_drain && !finding.put_off) urgency = Urgency::kDrain;
  if (!finding.holders_have_changed()) return urgency;
  Urgency worst = is_epoch ? Urgency::kSegment : Urgency::kDataset;
  if (finding.news_.is_pressing) worst = Urgency::kDrain;
  const size_t changed = finding.news_.changed.size();
  if (finding.fewest_copies <= changed) {
    worst = is_epoch ? Urgency::kLeavingSegment : Urgency::kLeavingBlock;
    if (finding.is_cache) worst = Urgency::kLeavingCache;
  } else if (finding.fewest_copies == changed + 1 && (!is_epoch || finding.is_irreplaceable)) {
    worst = is_epoch ? Urgency::kLastSegment : Urgency::kLastCopy;
  }
  return std::min(urgency, worst);
}

void Agenda::Enqueue(Holding holding, HealingLane lane) {
  const std::pair turn(UrgencyOf(holding), findings_.at(holding).due_.value_or(0));
  lines_[static_cast<size_t>(lane)].emplace(turn, holding);
  enqueued_[static_cast<size_t>(lane)].NotifyAll();
}

void Agenda::AskForLook(Holding holding) {
  Finding& finding = findings_.at(holding);
  finding.look.at.reset();
  if (finding.due_) return;
  finding.due_ = ++requests_;
  unanswered_.insert(requests_);
  if (!finding.busy_) Enqueue(holding, finding.listed.lane);
}

void Agenda::AskForTidying(Holding holding) {
  Finding& finding = findings_.at(holding);
  finding.tidy.at.reset();
  if (std::exchange(finding.tidying_due_, true)) return;
  ++tidyings_due_;
  if (!finding.busy_) Enqueue(holding, HealingLane::kTidying);
}

void Agenda::Compare(const BlobSummary& blob_summary) {
  for (auto& [holding, finding] : findings_) {
    const bool differs = finding.fingerprint != blob_summary.Of(holding.owner).fingerprint;
    if (differs && finding.begun < blob_summary.begun()) AskForLook(holding);
  }
}

void Agenda::Reconsider(const std::function<HolderNews(Holding, const Finding&)>& news_of) {
  for (const HealingLane lane :
       {HealingLane::kSmall, HealingLane::kLargeDataset, HealingLane::kLargeEpoch}) {
    lines_[static_cast<size_t>(lane)].clear();
  }
  for (auto& [holding, finding] : findings_) {
    const HolderNews news = news_of(holding, finding);
    finding.news_.changed.insert(news.changed.begin(), news.changed.end());
    finding.news_.is_pressing |= news.is_pressing && !news.changed.empty();
    if (finding.due_ && !finding.busy_) Enqueue(holding, finding.listed.lane);
    if (!news.changed.empty()) AskForLook(holding);
  }
}

bool Agenda::WaitsBefore(HealingLane lane, Urgency urgency) const {
  const auto& line = lines_[static_cast<size_t>(lane)];
  return !line.empty() && line.begin()->first.first < urgency;
}

bool Agenda::MustMakeWay(Holding holding, Urgency urgency) const {
  const auto found = findings_.find(holding);
  return found == findings_.end() || found->second.dropped_ ||
         WaitsBefore(found->second.listed.lane, urgency);
}

// A line may still name a holding that has been served meanwhile.
bool Agenda::TryToBegin(Finding& finding, HealingLane lane) {
  if (finding.busy_) return false;
  if (lane == HealingLane::kTidying) {
    finding.busy_ = !finding.due_ && std::exchange(finding.tidying_due_, false);
  } else {
    finding.answering_ = std::exchange(finding.due_, std::nullopt);
    finding.busy_ = finding.answering_.has_value();
    if (finding.busy_) finding.news_ = {};
  }
  return finding.busy_;
}

Task<Holding> Agenda::Begin(HealingLane lane) {
  auto& line = lines_[static_cast<size_t>(lane)];
  while (true) {
    while (line.empty()) co_await enqueued_[static_cast<size_t>(lane)].Wait();
    const Holding holding = line.extract(line.begin()).mapped();
    Finding* const finding = Find(holding);
    if (finding != nullptr && TryToBegin(*finding, lane)) co_return holding;
  }
}

void Agenda::End(Holding holding) {
  Finding& finding = findings_.at(holding);
  finding.busy_ = false;
  if (const std::optional<uint64_t> request = std::exchange(finding.answering_, std::nullopt)) {
    unanswered_.erase(*request);
    answered_.NotifyAll();
  } else {
    --tidyings_due_;
  }
  if (finding.dropped_) {
    Drop(holding);
  } else if (finding.due_ || finding.tidying_due_) {
    Enqueue(holding, finding.due_ ? finding.listed.lane : HealingLane::kTidying);
  }
}

Task<> Agenda::CatchUp() {
  const uint64_t last = awaited_ = requests_;
  while (!unanswered_.empty() && *unanswered_.begin() <= last) co_await answered_.Wait();
}

}  // namespace eshuf
