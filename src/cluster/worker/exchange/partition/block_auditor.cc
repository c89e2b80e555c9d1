#include "cluster/worker/exchange/partition/block_auditor.h"

#include "cluster/protocol/digests.h"
#include "records/codec/coded_record.h"

namespace eshuf {

// Each read takes a whole page. A record is read before its content can hold it out.
bool BlockAuditor::ExpectsFew() const {
  const pb::Digest& block = source_->block().digest();
  const uint64_t repeat = source_->mixed().repeat();
  const double share = rules_->holdout_by_content() ? static_cast<double>(repeat) / kBillion
                                                    : MeanAppearances(*rules_, repeat);
  const double reads = 2 * share * static_cast<double>(block.records());
  return reads * kPageBytes < static_cast<double>(block.bytes());
}

void BlockAuditor::SeeAll(SourceBlock& records) {
  AppearanceCounter counter(*rules_, records.place);
  Digest seen = seen_;
  counter.VisitNext(
      records.records.sizes, records.records.bytes.data(), [&](const CountedRecord& record) {
        const std::string_view bytes(records.records.bytes.data() + record.offset, record.size);
        const uint64_t hash = XXH3_64bits(bytes.data(), bytes.size());
        seen.AddHashed(seen.records, record.size, hash);
        Add(counter, record, bytes, hash);
      });
  seen_ = seen;
  if (!keyless_) keyless_ = counter.keyless();
  CountExcluded(records);
  records.held_out = counter.TakeHeldOut();
}

void BlockAuditor::SeeNext(SourceBlock& rest, std::string_view bytes) {
  std::span<const uint32_t>& sizes = rest.records.sizes;
  size_t count = 0;
  for (uint64_t sum = 0; sum < bytes.size();) sum += sizes[count++];
  SourceBlock next{.records = {.bytes = bytes, .sizes = sizes.first(count)}, .place = rest.place};
  SeeAll(next);
  sizes = sizes.subspan(count);
  rest.place.first_index += count;
}

void BlockAuditor::ReadAppearing(const SourceBlock& records, BlobReader& blob, uint64_t offset,
                                 std::span<char> room) {
  blob.ExpectScatteredReads();
  AppearanceCounter counter(*rules_, records.place);
  counter.VisitNext(records.records.sizes, nullptr, [&](const CountedRecord& record) {
    if (record.count == 0) return;
    const std::span<char> bytes = room.first(record.size);
    blob.Read(offset + record.offset, bytes);
    if (!counter.Admits(record.index, View(bytes))) return;
    Add(counter, record, View(bytes), XXH3_64bits(bytes.data(), bytes.size()));
  });
  if (!keyless_) keyless_ = counter.keyless();
  records_passed_ += records.records.sizes.size();
  CountExcluded(records);
}

void BlockAuditor::CountExcluded(const SourceBlock& records) {
  const uint64_t first = records.place.first_index;
  records.place.excluded.ForEach(first, first + records.records.sizes.size(),
                                 [&](uint64_t /*index*/) { ++excluded_; });
}

// Whether a record appears is a toss of a coin, so nothing here branches on it.
void BlockAuditor::Add(const AppearanceCounter& counter, const CountedRecord& record,
                       std::string_view bytes, uint64_t hash) {
  counter.AddTo(appearances_, record, hash);
  const bool coded = source_->block().dictionary() != 0;
  decoded_bytes_ += record.count * (coded ? ReadCodedHead(bytes).size : record.size);
}

pb::Appearances BlockAuditor::Finish() const {
  const Digest loaded = FromMessage(source_->block().digest());
  if (records_passed_ != loaded.records && seen_ != loaded) {
    throw Error(ErrorKind::kInvalid,
                "the records from number {} on are not those that were loaded, so nothing was "
                "committed",
                source_->first_number());
  }
  pb::Appearances appearances;
  *appearances.mutable_digest() = ToMessage(appearances_);
  appearances.set_decoded_bytes(decoded_bytes_);
  appearances.set_excluded(excluded_);
  if (keyless_) *appearances.mutable_keyless() = *keyless_;
  return appearances;
}

}  // namespace eshuf
