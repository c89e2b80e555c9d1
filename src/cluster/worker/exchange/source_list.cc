#include "cluster/worker/exchange/source_list.h"

#include <algorithm>
#include <utility>

#include "cluster/protocol/waves.h"
#include "runtime/base/error.h"

namespace eshuf {

bool SourceList::Follow(const pb::FollowTasks& call, const pb::ExchangeJob& job) {
  const uint64_t changes_before = changes_;
  if (call.open_waves().serial() > waves_.serial()) {
    waves_ = call.open_waves();
    FindListed();
  }
  if (!call.sources().empty() && sources_version_ != waves_.sources_version()) {
    Take(UnpackSources(call.sources()));
  }
  for (const std::string& packed : call.run_lists()) Take(UnpackRuns(packed), job);
  return changes_ != changes_before;
}

void SourceList::Take(const pb::Sources& sources) {
  sources_version_ = sources.version();
  sources_.resize(1);
  sources_.reserve(sources.peers_size() + 1);
  addresses_.clear();
  for (const pb::Peer& peer : sources.peers()) {
    addresses_ += peer.address();
    sources_.push_back(
        {.id = WorkerId(peer.id()), .address_end = static_cast<uint32_t>(addresses_.size())});
  }
  addresses_.shrink_to_fit();
  FindListed();
}

void SourceList::Take(RunList list, const pb::ExchangeJob& job) {
  const auto ready = std::ranges::find(waves_.ready(), list.version, &pb::ReadyWave::list_version);
  if (ready == waves_.ready().end()) return;
  std::ranges::sort(list.runs);
  Wave wave{.version = list.version};
  wave.runs.reserve(list.runs.size());
  for (const auto& [source, slots] : list.runs) {
    if (!IsInOneStripe(job.waves(), job.slots(), slots) ||
        WaveOf(job.waves(), slots.begin) != ready->wave()) {
      throw Error(ErrorKind::kInvalid, "a run does not fit the job's {} slots", job.slots());
    }
    if (wave.runs.empty() || source != wave.shares.back().source) {
      wave.shares.push_back({.source = source});
    }
    wave.runs.push_back(slots);
    wave.shares.back().runs_end = wave.runs.size();
  }
  wave.shares.shrink_to_fit();
  sources_max_ = std::max(sources_max_, wave.shares.size() - 1);
  lists_[ready->wave()] = std::move(wave);
  FindListed();
}

// Also forgets the lists that no longer hold.
void SourceList::FindListed() {
  ++changes_;
  listed_.clear();
  std::map<uint32_t, Wave> earlier = std::exchange(lists_, {});
  for (const pb::ReadyWave& ready : waves_.ready()) {
    auto list = earlier.extract(ready.wave());
    if (list.empty() || list.mapped().version != ready.list_version()) continue;
    if (sources_version_ == waves_.sources_version() &&
        list.mapped().shares.back().source < sources_.size() - 1) {
      listed_.push_back(ready.wave());
    }
    lists_.insert(std::move(list));
  }
}

std::optional<uint64_t> SourceList::Opened(uint32_t wave) const {
  const auto index =
      static_cast<int>(std::ranges::find(waves_.open(), wave) - waves_.open().begin());
  if (index == waves_.open_size()) return std::nullopt;
  return index < waves_.opened_size() ? waves_.opened(index) : 0;
}

uint64_t SourceList::VersionOf(uint32_t wave) const {
  return std::ranges::count(listed_, wave) > 0 ? lists_.at(wave).version : 0;
}

std::vector<uint32_t> SourceList::SourcesOf(uint32_t wave) const {
  std::vector<uint32_t> sources;
  for (const Share& share : std::span(lists_.at(wave).shares).subspan(1))
    sources.push_back(share.source);
  return sources;
}

std::span<const SlotRange> SourceList::RunsOf(uint32_t wave, uint32_t source) const {
  const auto& [version, shares, runs] = lists_.at(wave);
  const auto share =
      std::ranges::lower_bound(shares.begin() + 1, shares.end(), source, {}, &Share::source);
  if (share == shares.end() || share->source != source) return {};
  return std::span(runs).first(share->runs_end).subspan(std::prev(share)->runs_end);
}

pb::Peer SourceList::peer(uint32_t source) const {
  const uint32_t begin = sources_[source].address_end;
  pb::Peer peer;
  peer.set_id(id(source));
  peer.set_address(addresses_.substr(begin, sources_[source + 1].address_end - begin));
  return peer;
}

}  // namespace eshuf
