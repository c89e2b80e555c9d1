#include "cluster/worker/exchange/source_list.h"

#include <algorithm>

#include "runtime/base/error.h"

namespace eshuf {

SourceList::SourceList(const pb::RunSources& message, const pb::ExchangeJob& job)
    : version_(message.version()), first_wave_(message.first_wave()) {
  entries_.reserve(message.sources_size() + 1);
  for (const pb::RunSources::Source& source : message.sources()) {
    for (const pb::SlotRange& run : source.runs()) {
      if (run.begin() >= run.end() || run.end() > job.slots()) {
        throw Error(ErrorKind::kInvalid, "a run lies outside the job's {} slots", job.slots());
      }
      runs_.push_back(SlotsOf(run));
      if (job.has_waves()) EndSource(source.peer());
    }
    if (runs_.size() > entries_.back().runs_end) EndSource(source.peer());
  }
  addresses_.shrink_to_fit();
  runs_.shrink_to_fit();
}

void SourceList::EndSource(const pb::Peer& peer) {
  addresses_ += peer.address();
  entries_.push_back({.id = WorkerId(peer.id()),
                      .address_end = static_cast<uint32_t>(addresses_.size()),
                      .runs_end = static_cast<uint32_t>(runs_.size())});
}

pb::Peer SourceList::peer(size_t source) const {
  const uint32_t begin = entries_[source].address_end;
  pb::Peer peer;
  peer.set_id(id(source));
  peer.set_address(addresses_.substr(begin, entries_[source + 1].address_end - begin));
  return peer;
}

std::span<const SlotRange> SourceList::runs(size_t source) const {
  return std::span(runs_).first(entries_[source + 1].runs_end).subspan(entries_[source].runs_end);
}

}  // namespace eshuf
