#include "cluster/coordinator/api/load/checks.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>
#include <vector>

#include "cluster/coordinator/documents/steps.h"
#include "cluster/coordinator/replicas/held_blobs.h"
#include "cluster/coordinator/replicas/survey.h"
#include "cluster/protocol/load_blocks.h"
#include "cluster/protocol/worker_state.h"
#include "records/input/input.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr int kHomeRounds = 8;

bool IsLost(const Copies& found, const Membership& membership) {
  const auto is_replaced = [&](WorkerId id) { return membership.IsReplaced(id); };
  return !found.readable() && found.away.empty() && std::ranges::all_of(found.gone, is_replaced);
}

// Each round makes the shares more even. It starts from the first copies, which nearly are.
class HomeChoice {
 public:
  explicit HomeChoice(const PackedDataset& dataset) : dataset_(&dataset), ranks_(dataset.size()) {}

  void Count(size_t index) {
    const BlockPlace place = dataset_->place(index);
    if (!place.holders.empty()) at_home_[place.holders[0]] += dataset_->facts(index).blob_bytes;
  }

  // Returns whether the block has another home.
  bool Improve(size_t index) {
    const BlockPlace place = dataset_->place(index);
    if (place.holders.empty()) return false;
    const uint64_t bytes = dataset_->facts(index).blob_bytes;
    uint8_t best = ranks_[index];
    uint64_t least = at_home_[place.holders[best]] -= bytes;
    for (size_t rank = 0; rank < std::min<size_t>(place.holders.size(), UINT8_MAX); ++rank) {
      const uint64_t has = at_home_[place.holders[rank]];
      if (has >= least) continue;
      least = has;
      best = rank;
    }
    at_home_[place.holders[best]] += bytes;
    return std::exchange(ranks_[index], best) != best;
  }

  [[nodiscard]] BlockPlace PlaceOf(size_t index) const {
    BlockPlace place = dataset_->place(index);
    if (!place.holders.empty()) place.home = place.holders[ranks_[index]];
    return place;
  }

 private:
  const PackedDataset* dataset_;
  std::vector<uint8_t> ranks_;  // Of each block's home among its holders.
  boost::unordered_flat_map<uint64_t, uint64_t> at_home_;  // Bytes, by worker.
};

// A slow holder is waited for if no other machine could take its place.
Duration TimeoutFor(const Membership& membership, uint32_t copies) {
  constexpr Duration kIfIrreplaceable = 2 * kRestartMax / 3;
  return membership.MachinesWritable() == copies ? kIfIrreplaceable : 0s;
}

}  // namespace

std::optional<uint32_t> PartOf(std::string_view name) {
  constexpr std::string_view kKeys = "keys-";
  if (!name.starts_with(kBlockNamePrefix)) return std::nullopt;
  name.remove_prefix(std::string_view(kBlockNamePrefix).size());
  if (name.starts_with(kKeys)) name.remove_prefix(kKeys.size());
  return ParseWholeNumber<uint32_t>(name.substr(0, name.find('-')));
}

void PartJoiner::Add(const pb::PartRecord& part, const PackedDataset& piece) {
  const auto note = [&](uint64_t identity, std::string_view what) {
    const uint32_t first = first_part_.emplace(identity, part.index()).first->second;
    if (identity == 0 || first == part.index()) return;
    throw Error(ErrorKind::kInvalid, "parts {} and {} both have {}. {}, after `eshuf dataset rm`",
                first, part.index(), what, kOwnFiles);
  };
  const pb::Dataset& rest = piece.rest();
  for (const pb::DatasetFile& file : rest.files()) note(file.identity(), file.path());
  if (part.contents().records() > 0) note(part.contents().fingerprint(), "the same records");

  if (!rest_.has_format()) *rest_.mutable_format() = rest.format();
  *rest_.mutable_format() = JoinFormats(rest_.format(), rest.format());
  rest_.mutable_files()->MergeFrom(rest.files());
  rest_.mutable_keys()->MergeFrom(rest.keys());
  for (const std::string_view dictionary : piece.dictionaries()) {
    if (std::ranges::count(dictionaries_, dictionary) == 0) dictionaries_.emplace_back(dictionary);
  }
  pb::Block block;
  for (size_t index = 0; index < piece.size(); ++index) {
    piece.Read(index, block);
    blocks_.Add(block);
  }
}

PackedDataset PartJoiner::Finish() {
  const std::vector<std::string_view> dictionaries(dictionaries_.begin(), dictionaries_.end());
  return {std::move(rest_), dictionaries, blocks_.Finish()};
}

Task<> NoteShortBlobs(Fleet fleet, BlobList blobs, ReceiptStates states, uint32_t copies,
                      pb::SealReply& reply) {
  std::vector<WorkerId> holders;
  holders.reserve(states.size());
  for (const auto& [holder, state] : states) holders.push_back(holder);
  std::ranges::sort(holders);
  co_await TestDisks(fleet, std::move(holders));
  const auto has_shown = [&](const Member& member) {
    const auto found = states.find(member.id());
    return found == states.end() || found->second == StateOf(member.heartbeat);
  };
  const Survey survey =
      co_await Survey::Recall(fleet, blobs, has_shown, TimeoutFor(fleet.membership, copies));
  const auto is_short = [copies](const BlobGroup& group, const Copies& found) {
    return CountListed(group.blob, found.good) < copies;
  };
  const std::vector<size_t> numbers = co_await survey.BlobsWhere(fleet.host, is_short);
  for (size_t noted = 0; const size_t number : numbers) {
    if (++noted % kBlobsInAStep == 0) co_await fleet.host.Sleep(1ms);
    const pb::Blob blob = survey.BlobAt(number);
    const Copies found = survey.Of(blob);
    const std::vector<WorkerId> readable = found.Readable();
    if (IsLost(found, fleet.membership)) reply.add_lost(blob.name());
    pb::Blob& doubted = *reply.add_doubted();
    doubted.set_name(blob.name());
    for (const WorkerId holder : HoldersOf(blob)) {
      if (std::ranges::count(readable, holder) == 0 || survey.IsOnlyASource(holder))
        doubted.add_holders(holder);
    }
  }
}

Task<> RequireCopies(Fleet fleet, BlobList blobs, std::string dataset) {
  const Survey survey = co_await Survey::Take(fleet, blobs);
  std::optional<pb::Blob> lacking;
  co_await survey.ForEachGroup(fleet.host, [&](const BlobGroup& group, const Copies& found) {
    if (!found.readable() && !lacking) lacking = group.blob;
  });
  if (!lacking) co_return;
  const bool lost = IsLost(survey.Of(*lacking), fleet.membership);
  throw Error(lost ? ErrorKind::kConflict : ErrorKind::kUnavailable,
              "dataset {0} was added before, but some of it {1}. {2}", dataset,
              lost ? "has been lost" : "is only on workers that cannot give it",
              IsDocumentName(lacking->name())
                  ? "To load it anew, first run `eshuf dataset rm " + dataset + "`"
                  : "Repeat its parts to repair it");
}

std::vector<WorkerId> WorkersWhere(const Membership& membership, bool drained) {
  std::vector<WorkerId> workers;
  for (const auto& [id, member] : membership.members()) {
    if (member.live && (member.duty == Duty::kDrained) == drained) workers.push_back(id);
  }
  return workers;
}

Task<> RequireAllCopies(Fleet fleet, BlobList blobs, WorkerTest has_shown, uint32_t copies,
                        std::string dataset, std::optional<uint32_t> part) {
  if (std::vector drained = WorkersWhere(fleet.membership, /*drained=*/true); !drained.empty()) {
    const ShownCopies shown = co_await ShownCopies::Of(fleet.host, blobs);
    std::erase_if(drained, [&](WorkerId worker) { return !shown.listed().contains(worker); });
    co_await TestDisks(fleet, std::move(drained));
  }
  // The healer replaces no copy whose holder answers it in time, so no less time is given here.
  const Duration timeout = TimeoutFor(fleet.membership, copies) + (has_shown ? 0s : kCallTimeout);
  const Survey survey = co_await Survey::Recall(fleet, blobs, std::move(has_shown), timeout);
  const auto is_short = [copies](const BlobGroup& /*group*/, const Copies& found) {
    return found.good.size() < copies;
  };
  const std::vector<size_t> numbers = co_await survey.BlobsWhere(fleet.host, is_short);
  size_t fewest = copies;
  std::optional<pb::Blob> unreadable;
  co_await OffloadInSteps(fleet.host, numbers.size(), [&](size_t begin, size_t end) {
    for (; begin < end; ++begin) {
      const pb::Blob blob = survey.BlobAt(numbers[begin]);
      if (part && PartOf(blob.name()).value_or(*part) != part) continue;
      const Copies found = survey.Of(blob);
      fewest = std::min(fewest, found.good.size());
      if (!found.readable()) unreadable = blob;
    }
  });
  if (fewest == copies) co_return;
  if (const std::string wait = fleet.membership.WaitFor(copies); !wait.empty()) {
    throw Error(ErrorKind::kUnavailable, "the load needs {}", wait);
  }
  if (unreadable) co_await RequireCopies(fleet, BlobList(*unreadable), dataset);
  throw Error(ErrorKind::kUnavailable,
              "some of dataset {} has lost copies since it arrived, and has {} of {}. Once healing "
              "has made them again, repeating any one part completes the dataset",
              dataset, fewest, copies);
}

Task<std::shared_ptr<const PackedDataset>> WithHomes(Host& host, const PackedDataset& dataset) {
  HomeChoice choice(dataset);
  co_await OffloadInSteps(host, dataset.size(), [&](size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index) choice.Count(index);
  });
  bool moved = true;
  for (int round = 0; round < kHomeRounds && std::exchange(moved, false); ++round) {
    co_await OffloadInSteps(host, dataset.size(), [&](size_t begin, size_t end) {
      for (size_t index = begin; index < end; ++index) moved |= choice.Improve(index);
    });
  }
  std::vector<BlockSheet> sheets = dataset.sheets();
  for (size_t index = 0; BlockSheet & sheet : sheets) {
    co_await MoveBytes(host, dataset.stored_bytes(), [&] {
      std::vector<BlockPlace> places(sheet.size());
      for (BlockPlace& place : places) place = choice.PlaceOf(index++);
      sheet = sheet.WithPlaces(places);
    });
  }
  std::shared_ptr<const PackedDataset> homed;
  co_await MoveBytes(host, dataset.stored_bytes(), [&] {
    homed = std::make_shared<PackedDataset>(dataset.Moved(dataset.rest(), std::move(sheets)));
  });
  co_return homed;
}

}  // namespace eshuf
