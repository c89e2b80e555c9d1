#include "cluster/coordinator/driver/job_blocks.h"

#include <algorithm>
#include <set>
#include <utility>

#include "cluster/coordinator/documents/steps.h"
#include "cluster/coordinator/replicas/seek_each.h"
#include "cluster/protocol/coding.h"
#include "cluster/protocol/digests.h"
#include "cluster/protocol/task_memory.h"
#include "cluster/store/remote_blobs.h"
#include "records/order/contents.h"
#include "records/order/exclusions.h"
#include "records/order/mixture.h"

namespace eshuf {
namespace {

// Each slot reads its block anew. With so many of a full block, it has a third of a worker's
// memory.
constexpr uint64_t kSlotAppearancesMin = 16;

// A block in place may be a thousand files to open. This is a tenth of the smallest disk.
constexpr double kInPlaceSlotBytes = 32e6;

}  // namespace

Task<JobBlocks> JobBlocks::Of(Host& host,
                              std::vector<std::shared_ptr<const PackedDataset>> datasets,
                              pb::Mixture mix, const NumberSets& long_lists, uint32_t cells) {
  CHECK(datasets.size() <= UINT16_MAX);
  JobBlocks blocks(std::move(datasets), std::move(mix));
  blocks.excluded_ = ExcludedOf(blocks.mix_, long_lists);
  blocks.SizeCells(cells);
  const HomePlaces places = co_await blocks.FindHomes(host);
  for (uint32_t dataset = 0; dataset < blocks.datasets_.size(); ++dataset) {
    co_await blocks.AddDataset(host, dataset, places);
  }
  BlockSizes& sizes = blocks.sizes_;
  sizes.partition_bytes_mean = DivideUp(blocks.partition_bytes_, std::max(blocks.size(), 1U));
  sizes.bytes_mean = blocks.input_.bytes() / std::max(blocks.size(), 1U);
  sizes.records = blocks.likely_output_.records();
  sizes.homes = places.size();
  sizes.all_stored = std::ranges::none_of(blocks.datasets_, &PackedDataset::any_in_place);
  co_return blocks;
}

// Recoding changes these sizes, but a job then gives way and drops all its runs.
void JobBlocks::SizeCells(uint32_t cells) {
  for (size_t dataset = 0; dataset < datasets_.size(); ++dataset) {
    cell_bytes_ += MeanAppearances(mix_, NetRepeatOf(mix_, dataset)) *
                   static_cast<double>(datasets_[dataset]->stored_digest().bytes) / cells;
  }
}

// A slot may be as large as a cell.
uint64_t JobBlocks::AppearancesInASlot(uint32_t dataset, uint32_t index) const {
  const uint64_t appearances = AppearancesMax(RepeatOf(mix_, dataset));
  if (appearances <= kSlotAppearancesMin) return kSlotAppearancesMin;
  const BlockFigures block = datasets_[dataset]->facts(index);
  const double bytes =
      MeanAppearances(mix_, NetRepeatOf(mix_, dataset)) * static_cast<double>(block.stored.bytes);
  const double most = block.in_place ? std::max(cell_bytes_, kInPlaceSlotBytes) : cell_bytes_;
  return std::max(DivideUp(appearances, 1 + static_cast<uint64_t>(bytes / most)),
                  kSlotAppearancesMin);
}

uint64_t JobBlocks::SlotsOfBlock(uint32_t dataset, uint32_t index) const {
  const uint64_t appearances = std::max<uint64_t>(AppearancesMax(RepeatOf(mix_, dataset)), 1);
  return DivideUp(appearances, AppearancesInASlot(dataset, index));
}

uint32_t JobBlocks::FirstOfItsBlock(uint32_t slot) const {
  const uint32_t source = dataset(slot);
  const uint64_t numbers =
      AppearancesInASlot(source, index(slot)) * datasets_[source]->stored_digest().records;
  return slot -
         ((slots_[slot].first_number - first_numbers_[source]) / std::max<uint64_t>(numbers, 1));
}

uint64_t JobBlocks::AppearancesBefore(uint32_t slot) const {
  return (slot - FirstOfItsBlock(slot)) * AppearancesInASlot(dataset(slot), index(slot));
}

uint64_t JobBlocks::RepeatAfter(uint32_t dataset, uint32_t index, uint64_t appearances) const {
  return std::min(RepeatOf(mix_, dataset) - (appearances * kBillion),
                  AppearancesInASlot(dataset, index) * kBillion);
}

uint64_t JobBlocks::first_number(uint32_t slot) const {
  const uint64_t records = datasets_[dataset(slot)]->stored_digest().records;
  return slots_[slot].first_number - (AppearancesBefore(slot) * records);
}

// Makes room for the slots. Those of each home are empty as yet.
Task<JobBlocks::HomePlaces> JobBlocks::FindHomes(Host& host) {
  boost::unordered_flat_map<uint64_t, uint32_t> counts;
  for (uint32_t place = 0; const auto& dataset : datasets_) {
    const uint32_t source = place++;
    co_await OffloadInSteps(host, dataset->size(), [&](size_t begin, size_t end) {
      for (size_t index = begin; index < end; ++index)
        counts[dataset->home(index)] += SlotsOfBlock(source, index);
    });
  }
  HomePlaces places;
  uint32_t slots = 0;
  for (const auto [home, count] : std::map(counts.begin(), counts.end())) {
    places[home] = homes_.size();
    homes_.push_back({.worker = WorkerId(home), .slots = {.begin = slots, .end = slots}});
    slots += count;
  }
  slots_.reserve(slots);
  co_await OffloadInSteps(host, slots,
                          [this](size_t /*begin*/, size_t end) { slots_.resize(end); });
  co_return places;
}

Task<> JobBlocks::AddDataset(Host& host, uint32_t dataset, const HomePlaces& places) {
  const PackedDataset& blocks = *datasets_[dataset];
  const uint64_t repeat = RepeatOf(mix_, dataset);
  const double appearances = MeanAppearances(mix_, NetRepeatOf(mix_, dataset));
  const auto estimate = [](uint64_t bytes) {
    return static_cast<uint32_t>(std::clamp<uint64_t>(bytes, 1, UINT32_MAX));
  };
  slot_counts_.push_back(0);
  format_bytes_.push_back(blocks.rest().format().ByteSizeLong());
  if (!mix_.holdout_column().empty()) {
    for (const std::string_view each : blocks.dictionaries())
      dictionaries_[DictionaryId(each)] = each;
  }
  uint64_t number = first_numbers_.back();
  const Digest& digest = blocks.stored_digest();
  const auto slot_of = [&](uint32_t index, const BlockFigures& block, uint64_t before) {
    const uint64_t own_repeat = RepeatAfter(dataset, index, before);
    const double times = own_repeat == repeat ? appearances
                                              : appearances * static_cast<double>(own_repeat) /
                                                    static_cast<double>(repeat);
    const uint64_t records = block.stored.records;
    const uint64_t partition_bytes = block.in_place
                                         ? PartitionBytesFor(blocks.item(index))
                                         : PartitionBytesFor(records, block.stored.bytes);
    return Slot{
        .first_number = number + (before * digest.records),
        .bytes = estimate(static_cast<uint64_t>(times * static_cast<double>(block.blob_bytes))),
        .partition_bytes = estimate(partition_bytes + PartitionBytesForRepeat(records, own_repeat)),
        .index = index,
        .dataset = static_cast<uint16_t>(dataset),
        .in_place = block.in_place};
  };
  co_await OffloadInSteps(host, blocks.size(), [&](size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index) {
      const BlockPlace place = blocks.place(index);
      const BlockFigures block = blocks.facts(index);
      for (uint64_t part = 0; part < SlotsOfBlock(dataset, index); ++part) {
        AddSlot(slot_of(index, block, part * AppearancesInASlot(dataset, index)), place.holders,
                homes_[places.at(place.home)]);
      }
      number += block.stored.records;
    }
  });
  first_numbers_.push_back(first_numbers_.back() + (AppearancesMax(repeat) * digest.records));
  expected_.AddSource(mix_, digest, blocks.decoded_digest().bytes);
  const pb::Amount likely = LikelyAmount(mix_, dataset, AmountOf(digest.records, digest.bytes));
  AddTo(input_, digest.records, digest.bytes);
  AddTo(likely_output_, likely.records(), likely.bytes());
}

void JobBlocks::AddSlot(const Slot& slot, const Holders& holders, Home& home) {
  slots_[home.slots.end++] = slot;
  ++slot_counts_[slot.dataset];
  bytes_ += slot.bytes;
  partition_bytes_ += slot.partition_bytes;
  sizes_.partition_bytes_max = std::max<uint64_t>(sizes_.partition_bytes_max, slot.partition_bytes);
  home.holds_all &= !slot.in_place && std::ranges::count(holders, home.worker) > 0;
  if (slot.in_place) return;
  home.bytes += slot.bytes;
  stored_bytes_ += slot.bytes;
}

size_t JobBlocks::PlaceOfHome(uint32_t slot) const {
  const auto end_of = [](const Home& home) { return home.slots.end; };
  return std::ranges::upper_bound(homes_, slot, {}, end_of) - homes_.begin();
}

uint64_t JobBlocks::bytes(SlotRange range) const {
  uint64_t sum = 0;
  for (uint32_t slot = range.begin; slot < range.end; ++slot) sum += bytes(slot);
  return sum;
}

uint64_t JobBlocks::listing_bytes(uint32_t slot) const {
  constexpr uint64_t kParsedBlockBytes = 1536;
  const uint32_t source = dataset(slot);
  const uint64_t bytes = kParsedBlockBytes + (in_place(slot) ? format_bytes_[source] : 0);
  if (mix_.sources().empty()) return bytes;
  const uint64_t first = first_number(slot) - first_numbers_[source];
  const uint64_t records = datasets_[source]->facts(index(slot)).stored.records;
  const size_t exclusions = excluded_[source].PackedAround(first, first + records).size();
  const size_t stops = sizeof(pb::Stop) * mix_.sources(static_cast<int>(source)).stops_size();
  // A task has each dictionary once, so neighbours that share one pay for it once.
  const std::string_view dictionary = DictionaryToSend(slot);
  const bool shares = slot > 0 && DictionaryToSend(slot - 1).data() == dictionary.data();
  return bytes + (2 * (exclusions + stops + (shares ? 0 : dictionary.size())));
}

std::string_view JobBlocks::DictionaryToSend(uint32_t slot) const {
  if (dictionaries_.empty()) return {};
  const auto found = dictionaries_.find(datasets_[dataset(slot)]->facts(index(slot)).dictionary);
  return found == dictionaries_.end() ? std::string_view() : found->second;
}

void JobBlocks::AskForAudits(std::vector<std::string> names) {
  if (mix_.sources().empty()) return;
  names_ = std::move(names);
  for (size_t dataset = 0; dataset < datasets_.size(); ++dataset) {
    audited_[dataset] = !IsTakenWhole(mix_, dataset);
    if (audited_[dataset]) reports_missing_ += slot_counts_[dataset];
  }
}

bool JobBlocks::LacksReports(SlotRange range) const {
  const auto lacks = [&](const Slot& slot) { return audited_[slot.dataset] && !slot.reported; };
  return !audited() &&
         std::ranges::any_of(std::span(slots_).subspan(range.begin, range.size()), lacks);
}

bool JobBlocks::NoteAppearances(SlotRange range, const pb::TaskStatus& status) {
  if (!LacksReports(range)) return true;
  if (status.appearances().empty()) return false;
  int next = 0;
  for (uint32_t place = range.begin; place < range.end; ++place) {
    Slot& slot = slots_[place];
    if (!audited_[slot.dataset]) continue;
    if (next == status.appearances_size()) {
      throw Error(ErrorKind::kInvalid, "a worker's eshuf is too old for mixtures");
    }
    const pb::Appearances& appearances = status.appearances(next++);
    if (appearances.has_keyless()) {
      const pb::KeylessRecord& record = appearances.keyless();
      RefuseKeyless(record, names_.at(slot.dataset), FileOf(slot.dataset, record.index()));
    }
    if (slot.reported) continue;
    slot.reported = true;
    --reports_missing_;
    expected_.AddSlot(slot.dataset, appearances, slot.first_number - first_number(place));
  }
  return true;
}

JobBlocks::Holders JobBlocks::holders(uint32_t slot) const {
  if (const auto found = rediscovered_.find(FirstOfItsBlock(slot)); found != rediscovered_.end()) {
    return found->second;
  }
  return datasets_[dataset(slot)]->place(index(slot)).holders;
}

std::string JobBlocks::FileOf(uint32_t slot) const {
  return FileOf(dataset(slot), first_number(slot) - first_numbers_[dataset(slot)]);
}

std::string JobBlocks::FileOf(uint32_t dataset, uint64_t index) const {
  uint64_t end = 0;
  for (const pb::DatasetFile& file : datasets_[dataset]->rest().files()) {
    end += file.records();
    if (index < end) return file.path();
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

// To a worker, the later appearances of a block are those of an epoch that starts so much later.
void JobBlocks::DescribeMixed(uint32_t slot, pb::BlockSource& source) const {
  const uint32_t dataset = slots_[slot].dataset;
  pb::MixedBlock& mixed = *source.mutable_mixed();
  const uint64_t before = AppearancesBefore(slot);
  mixed.set_repeat(RepeatAfter(dataset, index(slot), before));
  mixed.set_source_records(mix_.sources(static_cast<int>(dataset)).records());
  mixed.set_first_index(first_number(slot) - first_numbers_[dataset]);
  if (HasStarts(mix_))
    mixed.set_start(mix_.sources(static_cast<int>(dataset)).start() + (before * kBillion));
  mixed.set_excluded(excluded_[dataset].PackedAround(
      mixed.first_index(), mixed.first_index() + source.block().digest().records()));
  *mixed.mutable_stops() = mix_.sources(static_cast<int>(dataset)).stops();
}

std::string JobBlocks::Describe(const Membership& membership, SlotRange range, WorkerId reader) {
  constexpr size_t kUsualBlockBytes = 256;
  std::string request;
  request.reserve(range.size() * kUsualBlockBytes);
  std::string block;
  std::set<const char*> dictionaries_sent;
  // An auditor reads all of a block, so a run that is made again has none.
  const bool lacks_reports = LacksReports(range);
  for (uint32_t slot = range.begin; slot < range.end; ++slot) {
    datasets_[dataset(slot)]->Prefetch(index(slot));
  }
  for (uint32_t slot = range.begin; slot < range.end; ++slot) {
    const PackedDataset& blocks = *datasets_[dataset(slot)];
    blocks.Read(index(slot), *described_.mutable_block());
    described_.mutable_block()->mutable_blob()->clear_holders();
    described_.set_first_number(slots_[slot].first_number);
    if (!mix_.sources().empty()) {
      DescribeMixed(slot, described_);
      described_.mutable_mixed()->set_audited(lacks_reports && audited_[dataset(slot)]);
    }
    described_.clear_format();
    if (in_place(slot)) *described_.mutable_format() = blocks.rest().format();
    described_.SerializeToString(&block);
    holder_names_.Append(membership, holders(slot), reader, block);
    AppendField(request, pb::RunTask::kBlocksFieldNumber, block);
    const std::string_view dictionary = DictionaryToSend(slot);
    if (!dictionary.empty() && dictionaries_sent.insert(dictionary.data()).second) {
      AppendField(request, pb::RunTask::kDictionariesFieldNumber, dictionary);
    }
  }
  return request;
}

pb::Blob JobBlocks::BlobOf(uint32_t slot) const {
  pb::Blob blob;
  datasets_[dataset(slot)]->Read(index(slot), blob);
  const Holders known = holders(slot);
  blob.mutable_holders()->Assign(known.begin(), known.end());
  return blob;
}

Task<std::vector<uint32_t>> JobBlocks::Rediscover(Fleet fleet, const std::vector<uint32_t>& slots) {
  std::map<uint32_t, std::vector<uint32_t>> by_dataset;
  std::vector<bool> is_missing(size());
  for (const uint32_t slot : slots) {
    const uint32_t first = FirstOfItsBlock(slot);
    if (in_place(first) || is_missing[first]) continue;
    is_missing[first] = true;
    by_dataset[dataset(first)].push_back(first);
  }
  std::vector<std::pair<uint32_t, Holders>> moved;
  for (const auto& [dataset, sought] : by_dataset) {
    const auto note = [&](size_t number, const Copies& copies) {
      const uint32_t slot = sought[number];
      Holders known;
      for (const auto* some : {&copies.good, &copies.other, &copies.away, &copies.gone}) {
        known.insert(known.end(), some->begin(), some->end());
      }
      if (known != holders(slot)) moved.emplace_back(slot, std::move(known));
      is_missing[slot] = !copies.readable();
    };
    const auto blob_at = [&](size_t number) { return BlobOf(sought[number]); };
    // While machines keep vanishing, there is nearly always one that has yet to be missed. Reading
    // from a source again costs less than waiting for it.
    const auto& files = datasets_[dataset]->rest().files();
    SurveyScope scope{.everyone = true,
                      .omits_overdue = std::ranges::any_of(files, &pb::DatasetFile::has_source)};
    co_await SeekEach(fleet, sought.size(), blob_at, note, std::move(scope));
  }
  for (auto& [slot, known] : moved) {
    Home& home = homes_[PlaceOfHome(slot)];
    home.holds_all &= std::ranges::count(known, home.worker) > 0;
    rediscovered_[slot] = std::move(known);
  }
  std::vector<uint32_t> readable = slots;
  std::erase_if(readable, [&](uint32_t slot) -> bool { return is_missing[FirstOfItsBlock(slot)]; });
  co_return readable;
}

void JobBlocks::AddSilentHolders(const Membership& membership, uint32_t slot,
                                 const PackedDataset& later) {
  if (index(slot) >= later.size()) return;
  pb::Blob listed;
  later.Read(index(slot), listed);
  if (MarkOf(listed) != MarkOf(BlobOf(slot))) return;
  Holders known = holders(slot);
  for (const WorkerId id : HoldersOf(listed)) {
    const Member* const member = membership.Find(id);
    const bool answers =
        member != nullptr && member->reach == Reach::kAnswers && !member->disk_fails();
    if (!answers && std::ranges::count(known, id) == 0) known.push_back(id);
  }
  if (known != holders(slot)) rediscovered_[FirstOfItsBlock(slot)] = std::move(known);
}

}  // namespace eshuf
