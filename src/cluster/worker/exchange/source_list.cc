#include "cluster/worker/exchange/source_list.h"

#include <algorithm>

#include "runtime/base/error.h"

namespace eshuf {

SourceList::SourceList(const pb::RunSources& message, uint32_t slots)
    : version_(message.version()) {
  uint64_t listed = 0;
  entries_.reserve(message.sources_size() + 1);
  for (const pb::RunSources::Source& source : message.sources()) {
    addresses_ += source.peer().address();
    for (const pb::SlotRange& run : source.runs()) {
      if (run.begin() >= run.end() || run.end() > slots) {
        throw Error(ErrorKind::kInvalid, "a run lies outside the job's {} slots", slots);
      }
      runs_.push_back(SlotsOf(run));
      listed += runs_.back().size();
    }
    entries_.push_back({.id = WorkerId(source.peer().id()),
                        .address_end = static_cast<uint32_t>(addresses_.size()),
                        .runs_end = static_cast<uint32_t>(runs_.size())});
  }
  whole_ = listed >= slots;
  addresses_.shrink_to_fit();
  runs_.shrink_to_fit();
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
