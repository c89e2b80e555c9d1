#include "cluster/coordinator/driver/job_blocks.h"

#include <algorithm>
#include <utility>

#include "cluster/coordinator/fleet/survey.h"
#include "cluster/protocol/coding.h"
#include "cluster/protocol/digests.h"
#include "cluster/protocol/task_memory.h"
#include "records/order/exclusions.h"
#include "records/order/mixture.h"

namespace eshuf {

JobBlocks::JobBlocks(std::vector<std::shared_ptr<const PackedDataset>> datasets, pb::Mixture mix,
                     const NumberSets& long_lists)
    : datasets_(std::move(datasets)),
      mix_(std::move(mix)),
      excluded_(ExcludedOf(mix_, long_lists)) {
  size_t blocks = 0;
  for (const auto& dataset : datasets_) blocks += dataset->size();
  slots_.reserve(blocks);
  for (uint32_t dataset = 0; dataset < datasets_.size(); ++dataset) AddDataset(dataset);
  std::ranges::sort(slots_, {},
                    [](const Slot& slot) { return std::pair(slot.home, slot.first_number); });
  Measure();
}

void JobBlocks::AddDataset(uint32_t dataset) {
  const uint64_t repeat = RepeatOf(mix_, dataset);
  format_bytes_.push_back(datasets_[dataset]->rest().format().ByteSizeLong());
  Digest digest;
  uint64_t decoded_bytes = 0;
  uint32_t index = 0;
  for (const pb::Block& block : datasets_[dataset]->items()) {
    const double bytes = MeanAppearances(mix_, NetRepeatOf(mix_, dataset)) *
                         static_cast<double>(block.blob().size());
    slots_.push_back(
        {.home = WorkerId(block.home()),
         .first_number = first_numbers_.back() + digest.records,
         .bytes = std::max<uint64_t>(static_cast<uint64_t>(bytes), 1),
         .partition_bytes =
             PartitionBytesFor(block) + PartitionBytesForRepeat(block.digest().records(), repeat),
         .omission_bytes = OmissionBytes(dataset, digest.records, block.digest().records()),
         .index = index++,
         .dataset = dataset,
         .in_place = block.has_in_place()});
    digest.Append(FromMessage(block.digest()));
    decoded_bytes += DecodedDigestOf(block).bytes();
  }
  first_numbers_.push_back(first_numbers_.back() + (AppearancesMax(repeat) * digest.records));
  expected_.AddSource(mix_, digest, decoded_bytes);
  const pb::Amount likely = LikelyAmount(mix_, dataset, AmountOf(digest.records, digest.bytes));
  AddTo(input_, digest.records, digest.bytes);
  AddTo(likely_output_, likely.records(), likely.bytes());
}

uint32_t JobBlocks::OmissionBytes(uint32_t dataset, uint64_t first_index, uint64_t records) const {
  if (mix_.sources().empty()) return 0;
  const size_t packed = excluded_[dataset].PackedAround(first_index, first_index + records).size();
  return static_cast<uint32_t>(
      2 * (packed + (sizeof(pb::Stop) * mix_.sources(static_cast<int>(dataset)).stops_size())));
}

uint64_t JobBlocks::listing_bytes(uint32_t slot) const {
  constexpr uint64_t kParsedBlockBytes = 1536;
  return kParsedBlockBytes + slots_[slot].omission_bytes +
         (in_place(slot) ? format_bytes_[slots_[slot].dataset] : 0);
}

void JobBlocks::Measure() {
  uint64_t partition_bytes = 0;
  for (uint32_t index = 0; index < size(); ++index) {
    const Slot& slot = slots_[index];
    partition_bytes += slot.partition_bytes;
    sizes_.partition_bytes_max = std::max(sizes_.partition_bytes_max, slot.partition_bytes);
    sizes_.all_stored &= slot.in_place == 0;
    if (index == 0 || slot.home != home(index - 1)) ++sizes_.homes;
  }
  sizes_.partition_bytes_mean = DivideUp(partition_bytes, std::max(size(), 1U));
  sizes_.records = likely_output_.records();
}

void JobBlocks::AskForWitnesses() {
  for (Slot& slot : slots_) {
    slot.witnessed = IsTakenWhole(mix_, slot.dataset) ? 0 : 1;
    reports_missing_ += slot.witnessed;
  }
}

void JobBlocks::NoteAppearances(SlotRange range, const pb::TaskStatus& status) {
  int next = 0;
  for (Slot& slot : std::span(slots_).subspan(range.begin, range.size())) {
    if (slot.witnessed == 0) continue;
    if (next == status.appearances_size()) {
      throw Error(ErrorKind::kInvalid, "a worker's eshuf is too old for mixtures");
    }
    const pb::Appearances& appearances = status.appearances(next++);
    if (slot.reported != 0) continue;
    slot.reported = 1;
    --reports_missing_;
    expected_.AddBlock(slot.dataset, appearances);
  }
}

pb::Block JobBlocks::BlockOf(uint32_t slot) const {
  pb::Block block = datasets_[slots_[slot].dataset]->item(slots_[slot].index);
  if (const auto found = rediscovered_.find(slot); found != rediscovered_.end()) {
    block.mutable_blob()->mutable_holders()->Assign(found->second.begin(), found->second.end());
  }
  return block;
}

std::vector<WorkerId> JobBlocks::holders(uint32_t slot) const {
  const pb::Block block = BlockOf(slot);
  return {block.blob().holders().begin(), block.blob().holders().end()};
}

std::string JobBlocks::FileOf(uint32_t slot) const {
  uint64_t end = first_numbers_[dataset(slot)];
  for (const pb::DatasetFile& file : datasets_[dataset(slot)]->rest().files()) {
    end += file.records();
    if (first_number(slot) < end) return file.path();
  }
  return "";
}

pb::AwaitedInput JobBlocks::Awaited(uint32_t slot, const std::string& what) const {
  pb::AwaitedInput awaited;
  awaited.set_dataset(slots_[slot].dataset);
  awaited.set_block(slots_[slot].index);
  awaited.set_what(what);
  return awaited;
}

void JobBlocks::Describe(const Roster& roster, SlotRange range, WorkerId reader,
                         pb::RunTask& request) const {
  for (uint32_t slot = range.begin; slot < range.end; ++slot) {
    pb::BlockSource& source = *request.add_blocks();
    *source.mutable_block() = BlockOf(slot);
    source.set_first_number(first_number(slot));
    if (!mix_.sources().empty()) {
      const uint32_t dataset = slots_[slot].dataset;
      pb::MixedBlock& mixed = *source.mutable_mixed();
      mixed.set_repeat(RepeatOf(mix_, dataset));
      mixed.set_source_records(mix_.sources(static_cast<int>(dataset)).records());
      mixed.set_first_index(first_number(slot) - first_numbers_[dataset]);
      if (HasStarts(mix_)) mixed.set_start(mix_.sources(static_cast<int>(dataset)).start());
      mixed.set_excluded(excluded_[dataset].PackedAround(
          mixed.first_index(), mixed.first_index() + source.block().digest().records()));
      *mixed.mutable_stops() = mix_.sources(static_cast<int>(dataset)).stops();
      mixed.set_witnessed(slots_[slot].witnessed != 0);
    }
    if (in_place(slot)) *source.mutable_format() = datasets_[slots_[slot].dataset]->rest().format();
    pb::Blob& blob = *source.mutable_block()->mutable_blob();
    const std::vector<pb::Peer> holders = roster.Holders(blob);
    for (const bool near : {true, false}) {
      for (const pb::Peer& peer : holders) {
        const bool is_near =
            roster.Find(WorkerId(peer.id()))->host() == roster.Find(reader)->host();
        if (peer.id() != reader && is_near == near) *source.add_holders() = peer;
      }
    }
    blob.clear_holders();
  }
}

Task<std::vector<uint32_t>> JobBlocks::Rediscover(Fleet fleet, std::vector<uint32_t> slots) {
  std::vector<uint32_t> readable;
  std::map<uint64_t, std::map<uint32_t, pb::Blob>> by_owner;
  for (const uint32_t slot : slots) {
    if (in_place(slot)) {
      readable.push_back(slot);
      continue;
    }
    const pb::Blob blob = BlockOf(slot).blob();
    by_owner[blob.owner()][slot] = blob;
  }
  for (const auto& [owner, by_slot] : by_owner) {
    BlobList blobs;
    for (const auto& [slot, blob] : by_slot) blobs.Append(BlobList(blob));
    SurveyScope scope{.everyone = true};
    const Survey survey = co_await Survey::Take(fleet, std::move(blobs), std::move(scope));
    for (const auto& [slot, blob] : by_slot) {
      const Copies copies = survey.Of(blob);
      std::vector<WorkerId>& known = rediscovered_[slot] = copies.Readable();
      known.insert(known.end(), copies.away.begin(), copies.away.end());
      known.insert(known.end(), copies.gone.begin(), copies.gone.end());
      if (copies.readable()) readable.push_back(slot);
    }
  }
  co_return readable;
}

}  // namespace eshuf
