// Where a job's runs are, as a worker keeps it. A worker has one for each job that it works on, of
// up to thousands of sources, so it is flat: a message of that size takes five times the memory.
//
// The runs that one source has of one wave are a lot. Lots are numbered wave by wave.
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

using LotRange = Range<struct LotUnit>;

class SourceList {
 public:
  SourceList() = default;

  // Throws kInvalid unless every run lies within the job's slots, and within one of its waves.
  SourceList(const pb::RunSources& message, const pb::ExchangeJob& job);

  [[nodiscard]] uint64_t version() const { return version_; }
  [[nodiscard]] size_t sources() const { return sources_.size() - 1; }
  [[nodiscard]] LotRange lots() const { return {.begin = 0, .end = wave_ends_.back()}; }
  [[nodiscard]] LotRange LotsOf(uint32_t wave) const;

  [[nodiscard]] WorkerId id(uint32_t lot) const { return sources_[lots_[lot + 1].source].id; }
  [[nodiscard]] pb::Peer peer(uint32_t lot) const;
  [[nodiscard]] std::span<const SlotRange> runs(uint32_t lot) const;

 private:
  struct Source {
    WorkerId id;
    uint32_t address_end = 0;
  };
  struct Lot {
    uint32_t source = 0;
    uint32_t runs_end = 0;
  };

  uint64_t version_ = 0;
  std::vector<Source> sources_{
      Source{}};  // The first only marks the beginning. So in the next two.
  std::vector<Lot> lots_{Lot{}};
  std::vector<uint32_t> wave_ends_{0};
  std::string addresses_;
  std::vector<SlotRange> runs_;
};

}  // namespace eshuf
