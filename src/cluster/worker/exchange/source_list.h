// Where a job's runs are, as a worker keeps it. A worker has one for each job that it works on, of
// up to a thousand sources, so it is flat: a message of that size takes five times the memory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/intervals.h"

namespace eshuf {

class SourceList {
 public:
  SourceList() = default;

  // Throws kInvalid unless every run lies within `slots`.
  SourceList(const pb::RunSources& message, uint32_t slots);

  [[nodiscard]] uint64_t version() const { return version_; }
  [[nodiscard]] bool whole() const { return whole_; }  // Its runs cover all slots.
  [[nodiscard]] size_t size() const { return entries_.size() - 1; }

  [[nodiscard]] WorkerId id(size_t source) const { return entries_[source + 1].id; }
  [[nodiscard]] pb::Peer peer(size_t source) const;
  [[nodiscard]] std::span<const SlotRange> runs(size_t source) const;

 private:
  struct Entry {
    WorkerId id;
    uint32_t address_end;
    uint32_t runs_end;
  };

  uint64_t version_ = 0;
  bool whole_ = false;
  std::vector<Entry> entries_{Entry{}};  // The first only marks the beginnings.
  std::string addresses_;
  std::vector<SlotRange> runs_;
};

}  // namespace eshuf
