// What a worker has been told of a job's waves: which are open, and where the runs of the ready
// ones are. It has one for each job that it works on, of up to thousands of sources, so this is
// flat: the messages would take five times the memory.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/intervals.h"
#include "cluster/protocol/run_sources.h"

namespace eshuf {

class SourceList {
 public:
  // Takes what is new from a driver's call, and says whether anything was. Calls may come in any
  // order. Throws kInvalid unless every run lies within the job's slots, and within its wave.
  bool Follow(const pb::FollowTasks& call, const pb::ExchangeJob& job);

  // Rises whenever something was new.
  [[nodiscard]] uint64_t changes() const { return changes_; }

  // See OpenWaves.opened. There is no value unless the wave is open.
  [[nodiscard]] std::optional<uint64_t> Opened(uint32_t wave) const;

  // Of the latest news of the waves.
  [[nodiscard]] uint64_t serial() const { return waves_.serial(); }

  // The ready waves whose lists have come, the oldest first.
  [[nodiscard]] const std::vector<uint32_t>& listed() const { return listed_; }
  [[nodiscard]] bool has_all() const { return std::ssize(listed_) == waves_.ready_size(); }

  // Of the wave's list, or 0 if it is not among those.
  [[nodiscard]] uint64_t VersionOf(uint32_t wave) const;

  // These are for listed waves. A source is named by its number.
  [[nodiscard]] std::vector<uint32_t> SourcesOf(uint32_t wave) const;
  [[nodiscard]] std::span<const SlotRange> RunsOf(uint32_t wave) const {
    return lists_.at(wave).runs;
  }
  [[nodiscard]] std::span<const SlotRange> RunsOf(uint32_t wave, uint32_t source) const;

  [[nodiscard]] size_t sources() const { return sources_.size() - 1; }
  [[nodiscard]] WorkerId id(uint32_t source) const { return sources_[source + 1].id; }
  [[nodiscard]] pb::Peer peer(uint32_t source) const;

  // The most sources that any wave has had, and at least 1.
  [[nodiscard]] size_t sources_max() const { return sources_max_; }

 private:
  // In each vector of these two, the first only marks the beginning.
  struct Source {
    WorkerId id;
    uint32_t address_end = 0;
  };
  struct Share {
    uint32_t source = 0;
    uint32_t runs_end = 0;
  };

  struct Wave {
    uint64_t version = 0;
    std::vector<Share> shares{Share{}};
    std::vector<SlotRange> runs;
  };

  void Take(const pb::Sources& sources);
  void Take(RunList list, const pb::ExchangeJob& job);
  void FindListed();

  pb::OpenWaves waves_;
  uint64_t sources_version_ = 0;
  std::vector<Source> sources_{Source{}};
  std::string addresses_;
  std::map<uint32_t, Wave> lists_;
  std::vector<uint32_t> listed_;
  size_t sources_max_ = 1;
  uint64_t changes_ = 0;
};

}  // namespace eshuf
