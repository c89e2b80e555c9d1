// Makes up the blocks of a dataset named "full", and gives them to stand-in workers.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory_resource>
#include <vector>

#include "cluster/placement/topology.h"
#include "sim/cluster.h"
#include "sim/stand_in.h"

namespace eshuf::sim {

// It must live for as long as the workers are asked about the blocks.
class StandInLoad {
 public:
  StandInLoad(Cluster& cluster, ApiClient& api, StandInCommons& commons,
              std::deque<StandIn>& workers, uint64_t records, uint32_t parts);

  Task<> Run();    // As clients would, with grants, receipts and seals.
  Task<> Skip();   // Writes the dataset's document and record itself.
  Task<> Cache();  // The same for a cache, whose files the workers can read again.

  // Gives the workers up to a tenth more blocks, which nothing lists. Returns the number of copies.
  uint64_t LeaveStrays();

 private:
  Task<> AddPart(size_t part);
  void MakeBlocks(size_t part, const std::function<void(const pb::Block&)>& add);
  void Place(pb::Blob& blob, size_t copies);
  [[nodiscard]] uint64_t MarkOfPart(size_t part) const;

  Cluster* cluster_;
  ApiClient* api_;
  StandInCommons* commons_;
  std::deque<StandIn>* workers_;
  uint64_t part_records_;
  uint32_t parts_;
  OwnerId upload_;
  std::pmr::monotonic_buffer_resource descriptions_;
  Topology topology_;
  std::vector<int64_t> copies_;  // Of each worker.
  size_t next_home_ = 0;
  bool is_cache_ = false;
};

// Which is also the name of its machine.
inline std::string StandInAddress(size_t index) { return fmt::format("client:{}", 10'000 + index); }

}  // namespace eshuf::sim
