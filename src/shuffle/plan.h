// All that partitioning and ordering need to know of a job.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "records/order/mixture.pb.h"
#include "shuffle/cell_filter.h"
#include "shuffle/deal.h"

namespace eshuf {

struct ExchangePlan {
  std::string job_key;
  uint64_t records = 0;  // A bound will do.
  uint32_t cells = 1;
  CellFilter wanted{};
  Deal deal{};
  std::shared_ptr<const pb::MixRules> mix{};  // Or null, if every record appears once.

  // Every record's number is less than this.
  [[nodiscard]] uint64_t numbers() const { return mix ? mix->numbers() : records; }
  [[nodiscard]] uint32_t CellsWanted() const { return wanted.CountBefore(cells); }
};

}  // namespace eshuf
