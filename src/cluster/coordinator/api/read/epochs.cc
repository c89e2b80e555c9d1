#include "cluster/coordinator/api/read/epochs.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "cluster/reader/patience.h"
#include "runtime/base/base64.h"
#include "runtime/base/bytes.h"
#include "runtime/base/checksum.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

constexpr size_t kRecentManifests = 4;
constexpr size_t kRecentManifestBytesMax = 8 * kMiB;  // A longer one stays until the next.

std::shared_ptr<const pb::Epoch> WithCountsOnly(const PackedEpoch& epoch) {
  auto counted = std::make_shared<pb::Epoch>(epoch.rest());
  for (const pb::Segment& segment : epoch.items()) {
    pb::Segment& counts = *counted->add_segments();
    *counts.mutable_digest() = segment.digest();
    counts.set_decoded_bytes(segment.decoded_bytes());
  }
  return counted;
}

// That of the same records in a single shard.
Manifest UnshardedManifest(const EpochLayout& layout) {
  const auto epoch = std::make_shared<pb::Epoch>(layout.epoch());
  epoch->clear_shards();
  pb::Shard& all = *epoch->add_shards();
  all.set_bytes(layout.record_bytes());
  for (const pb::Shard& shard : layout.epoch().shards()) {
    all.set_crc(CombineCrc32(all.crc(), shard.crc(), shard.bytes()));
  }
  return EpochLayout(epoch).MakeManifest();
}

std::string Summary(const EpochLayout& layout) {
  const pb::Format& format = layout.epoch().format();
  const nlohmann::json summary = {{"digest", Hex(Sha256(ManifestJson(layout.MakeManifest())))},
                                  {"unsharded", ManifestJson(UnshardedManifest(layout))},
                                  {"header", Base64(ShardHeader(format, layout.ShardPosition(1)))}};
  return summary.dump();
}

}  // namespace

uint64_t RequireTokenBytes(const CommittedEpoch& epoch) {
  if (epoch.job.token_bytes() > 0) return epoch.job.token_bytes();
  throw Error(ErrorKind::kInvalid, "an epoch of the format {} has no documents of tokens",
              epoch.layout->epoch().format().name());
}

EpochOutline::EpochOutline(const PackedEpoch& epoch) : layout(WithCountsOnly(epoch)) {
  std::map<uint64_t, size_t> last_turns;
  for (const pb::Segment& segment : epoch.items()) {
    const auto& own = segment.blob().holders();
    holders.insert(own.begin(), own.end());
    const auto next =
        std::ranges::min_element(own, {}, [&](uint64_t id) { return last_turns[id]; });
    turns.push_back(static_cast<uint8_t>(next - own.begin()));
    if (next != own.end()) last_turns[*next] = turns.size();
  }
}

pb::Segment CommittedEpoch::SegmentForRanks(int index) const {
  pb::Segment segment = document->item(index);
  auto& holders = *segment.mutable_blob()->mutable_holders();
  std::rotate(holders.begin(), holders.begin() + outline->turns[index], holders.end());
  return segment;
}

Task<CommittedEpoch> CommittedEpochs::Find(const ApiCall& call) {
  return FindIn(jobs_of_callers_, call);
}

Task<CommittedEpoch> CommittedEpochs::FindForRank(const ApiCall& call) {
  return FindIn(jobs_of_ranks_, call);
}

Task<CommittedEpoch> CommittedEpochs::FindIn(JobsOfCallers& jobs, const ApiCall& call) {
  const std::string& id = call.arguments[0];
  const auto find = [&] { return coordinator_->catalog.jobs.FindCommitted(call.caller, id); };
  const std::pair key(call.caller.token_hash, id);
  StoredJob job = co_await jobs.Get(key, find);
  co_return co_await Open(std::move(job.record));
}

Task<CommittedEpoch> CommittedEpochs::Get(JobId job) {
  co_return co_await Open(co_await Record(job));
}

Task<pb::JobRecord> CommittedEpochs::Record(JobId job) {
  const auto read = [&] { return coordinator_->catalog.jobs.Get(job); };
  std::optional<StoredJob> found = co_await jobs_.Get(job, read);
  if (!found) {
    co_await coordinator_->gatekeeper.RequireMetadata();
    co_await RequireNoRestore(coordinator_->catalog.meta);
  }
  co_return RequireCommitted(job, std::move(found)).record;
}

Task<CommittedEpoch> CommittedEpochs::Open(pb::JobRecord job) {
  co_await coordinator_->fleet.membership.Settled();
  auto loaded = co_await Try(OrUnavailable(coordinator_->documents.Epoch(job.document())));
  if (!loaded.ok()) rebuilder_->UrgeDocument(JobId(job.id()));
  if (loaded.Is(ErrorKind::kUnavailable)) {
    throw NoCopyYet(loaded.error().what(), rebuilder_->FailureOf(JobId(job.id())));
  }
  const std::shared_ptr<const PackedEpoch> epoch = std::move(loaded.value());
  // An outline is kept for as long as something else keeps its document.
  if (!outlines_.contains(epoch)) {
    std::erase_if(outlines_, [](const auto& entry) { return entry.first.expired(); });
  }
  KeptOutline& kept = outlines_[epoch];
  const Semaphore::Permit turn = co_await kept.making.Acquire();
  if (!kept.outline) {
    co_await coordinator_->host.Offload(
        [&] { kept.outline = std::make_shared<const EpochOutline>(*epoch); });
  }
  co_return CommittedEpoch{.job = std::move(job),
                           .document = epoch,
                           .outline = kept.outline,
                           .layout = &kept.outline->layout};
}

Task<std::shared_ptr<const ManifestText>> CommittedEpochs::ManifestOf(const CommittedEpoch& epoch) {
  KeptOutline& kept = outlines_.at(epoch.document);
  const Semaphore::Permit turn = co_await kept.making.Acquire();
  if (std::shared_ptr<const ManifestText> made = kept.manifest.lock()) co_return made;
  const auto text = std::make_shared<ManifestText>();
  co_await coordinator_->host.Offload([&] {
    text->json = ManifestJson(epoch.layout->MakeManifest());
    text->crc = Crc32(text->json);
  });
  kept.manifest = text;
  std::erase_if(recent_manifests_,
                [](const auto& old) { return old->json.size() > kRecentManifestBytesMax; });
  if (recent_manifests_.size() == kRecentManifests) recent_manifests_.pop_front();
  recent_manifests_.push_back(text);
  co_return text;
}

Task<std::string> CommittedEpochs::SummaryOf(const CommittedEpoch& epoch) {
  KeptOutline& kept = outlines_.at(epoch.document);
  const Semaphore::Permit turn = co_await kept.making.Acquire();
  if (kept.summary.empty()) {
    co_await coordinator_->host.Offload([&] { kept.summary = Summary(*epoch.layout); });
  }
  co_return kept.summary;
}

Task<std::vector<std::shared_ptr<const PackedDataset>>> CommittedEpochs::Datasets(
    const pb::JobRecord& job) {
  std::vector<std::shared_ptr<const PackedDataset>> datasets;
  for (const pb::JobRecord::Input& input : job.datasets()) {
    const StoredDataset stored = co_await coordinator_->catalog.datasets.Get(OwnerId(input.id()));
    datasets.push_back(
        co_await OrUnavailable(coordinator_->documents.Dataset(stored->contents().document())));
  }
  co_return datasets;
}

}  // namespace eshuf
