// Checks one finished epoch against its input, in memory that does not grow with the data.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "app/audit/audit_digest.h"
#include "app/audit/expected_order.h"
#include "app/audit/order_statistics.h"

namespace eshuf {

struct AuditReport {
  uint64_t input_records = 0;
  uint64_t output_records = 0;
  bool each_once = false;  // The output has the input's records, and no others.
  bool in_order = false;   // And each stands where the seed and the epoch put it.

  // Only if in_order, since only then is it known where each record came from.
  std::vector<TestOutcome> findings;
};

// Gives each record of the output the number that belongs at its position. The digests of input
// and output then agree only if the records are the same and so are their numbers.
class Audit {
 public:
  // `records` is the count that the manifest gives. `mixed` is for a manifest with a mixture.
  Audit(std::string_view job_key, uint64_t records, const MixedEpoch* mixed = nullptr);

  // The next record of the output.
  void Add(std::string_view record);

  [[nodiscard]] AuditReport Compare(const AuditDigest& input) const;
  [[nodiscard]] const CountTable& bands() const { return statistics_.bands(); }

 private:
  uint64_t records_;
  ExpectedOrder order_;
  OrderStatistics statistics_;
  AuditDigest output_;
};

}  // namespace eshuf
