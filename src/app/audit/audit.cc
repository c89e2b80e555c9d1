#include "app/audit/audit.h"

#include "runtime/base/error.h"

namespace eshuf {

Audit::Audit(std::string_view job_key, uint64_t records, const MixedEpoch* mixed)
    : records_(records),
      order_(job_key, mixed == nullptr ? records : mixed->numbers(), mixed),
      statistics_(records) {
  if (order_.records() != records) {
    throw Error(ErrorKind::kCorrupt,
                "the audit failed: the mixture has {} records, and the manifest {}",
                order_.records(), records);
  }
}

void Audit::Add(std::string_view record) {
  if (output_.sums.records == records_) {
    throw Error(ErrorKind::kCorrupt, "the shards hold more than the manifest's {} records",
                records_);
  }
  const auto [number, rank] = order_.Next();
  statistics_.Add(rank);
  output_.Add(number, record);
}

AuditReport Audit::Compare(const AuditDigest& input) const {
  const Digest& in = input.sums;
  const Digest& out = output_.sums;
  AuditReport report{.input_records = in.records, .output_records = out.records};
  report.each_once = out.records == in.records && out.bytes == in.bytes && out.sum == in.sum;
  report.in_order =
      out == in && out.records == records_ && (!input.placed || input.placed == output_.placed);
  if (report.in_order) report.findings = statistics_.Findings();
  return report;
}

}  // namespace eshuf
