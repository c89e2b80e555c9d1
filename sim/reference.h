// Made-up records, and their shuffle worked out from its definition with none of the engine's code.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sim/scenario.h"

namespace eshuf::sim {

// Lines of text, each unlike any other.
struct Records {
  explicit Records(const DatasetPlan& plan);

  [[nodiscard]] size_t size() const { return sizes.size(); }
  [[nodiscard]] std::string_view Slice(size_t begin, size_t end) const {
    return std::string_view(bytes).substr(offsets[begin], offsets[end] - offsets[begin]);
  }

  bool json;
  std::string bytes;
  std::vector<uint32_t> sizes;
  std::vector<size_t> offsets{0};
};

bool IsExcluded(const JobPlan& job, uint64_t record);

struct ExpectedEpoch {
  ExpectedEpoch(std::span<const Records> datasets, const JobPlan& job);

  // The sequel of a job that has given so many records.
  ExpectedEpoch(std::span<const Records> datasets, const JobPlan& job, uint64_t position);

  // The bytes at positions [begin, end), and those of shards [begin, end).
  [[nodiscard]] std::string_view Slice(size_t begin, size_t end) const {
    return std::string_view(bytes).substr(offsets[begin], offsets[end] - offsets[begin]);
  }
  [[nodiscard]] std::string_view Shards(uint64_t begin, uint64_t end) const {
    return Slice(begin * numbers.size() / shards, end * numbers.size() / shards);
  }

  uint64_t shards;
  bool json;
  std::vector<uint64_t> numbers;  // By position.
  std::string bytes;
  std::vector<size_t> offsets{0};
};

}  // namespace eshuf::sim
