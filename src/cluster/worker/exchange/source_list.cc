#include "cluster/worker/exchange/source_list.h"

#include <algorithm>
#include <tuple>

#include "cluster/protocol/waves.h"
#include "runtime/base/error.h"

namespace eshuf {

SourceList::SourceList(const pb::RunSources& message, const pb::ExchangeJob& job)
    : version_(message.version()) {
  const uint32_t stripe = job.has_waves() ? job.waves().stripe_slots() : UINT32_MAX;
  std::vector<std::tuple<uint32_t, uint32_t, SlotRange>> by_wave;
  sources_.reserve(message.sources_size() + 1);
  for (const pb::RunSources::Source& source : message.sources()) {
    for (const pb::SlotRange& run : source.runs()) {
      if (run.begin() >= run.end() || run.end() > job.slots() ||
          run.begin() / stripe != (run.end() - 1) / stripe) {
        throw Error(ErrorKind::kInvalid, "a run does not fit the job's {} slots", job.slots());
      }
      by_wave.emplace_back(WaveOf(job.waves(), run.begin()), sources_.size(), SlotsOf(run));
    }
    addresses_ += source.peer().address();
    sources_.push_back({.id = WorkerId(source.peer().id()),
                        .address_end = static_cast<uint32_t>(addresses_.size())});
  }
  addresses_.shrink_to_fit();
  std::ranges::sort(by_wave);
  runs_.reserve(by_wave.size());
  for (const auto& [wave, source, run] : by_wave) {
    if (wave + 2 > wave_ends_.size() || source != lots_.back().source) {
      wave_ends_.resize(wave + 2, lots_.size() - 1);
      wave_ends_.back() = lots_.size();
      lots_.push_back({.source = source});
    }
    runs_.push_back(run);
    lots_.back().runs_end = runs_.size();
  }
  lots_.shrink_to_fit();
}

LotRange SourceList::LotsOf(uint32_t wave) const {
  if (wave >= wave_ends_.size() - 1) return {};
  return {.begin = wave_ends_[wave], .end = wave_ends_[wave + 1]};
}

pb::Peer SourceList::peer(uint32_t lot) const {
  const uint32_t source = lots_[lot + 1].source;
  const uint32_t begin = sources_[source - 1].address_end;
  pb::Peer peer;
  peer.set_id(id(lot));
  peer.set_address(addresses_.substr(begin, sources_[source].address_end - begin));
  return peer;
}

std::span<const SlotRange> SourceList::runs(uint32_t lot) const {
  return std::span(runs_).first(lots_[lot + 1].runs_end).subspan(lots_[lot].runs_end);
}

}  // namespace eshuf
