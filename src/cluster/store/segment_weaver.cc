#include "cluster/store/segment_weaver.h"

#include <utility>
#include <vector>

#include "cluster/store/weave.h"
#include "runtime/base/checksum.h"

namespace eshuf {

SegmentWeaver::SegmentWeaver(BlobWriter& blob, File& notes, const pb::ExchangeJob& job,
                             const ExchangePlan& plan, CellRange range)
    : blob_(&blob),
      job_(&job),
      plan_(&plan),
      range_(range),
      notes_(notes, plan, job.has_coding()),
      follower_(job.coding()) {}

void SegmentWeaver::Add(std::string_view chunk, std::span<const RecordRow> rows) {
  blob_->AppendToStrands(chunk);
  written_ += chunk.size();
  // Locals stay in registers. Members would be stored in parts and loaded whole, which stalls.
  uint32_t size = take_size_;
  uint32_t crc = take_crc_;
  const auto part = [&](const RecordRow& row, std::string_view bytes, bool /*coded*/) {
    for (; bytes.size() > kTakeBytesMax - size; size = crc = 0) {
      crc = Crc32(bytes.substr(0, kTakeBytesMax - size), crc);
      bytes.remove_prefix(kTakeBytesMax - size);
      notes_.Add({.number = row.number, .size = kTakeBytesMax, .goes_on = true, .sums = {crc}});
    }
    size += bytes.size();
    crc = Crc32(bytes, crc);
  };
  const auto ended = [&](const RecordRow& row, const CodedHead& head) {
    notes_.Add(
        {.number = row.number,
         .size = std::exchange(size, 0),
         .sums = {
             .crc = std::exchange(crc, 0), .decoded_size = head.size, .decoded_crc = head.crc}});
    shape_.Widen(row, head.size);
  };
  follower_.Add(chunk, rows, part, ended);
  take_size_ = size;
  take_crc_ = crc;
}

void SegmentWeaver::EndPart(const Ordered& part) {
  if (part.rows.empty()) return;
  Add({}, part.rows);  // The last records may be empty.
  follower_ = RecordFollower(job_->coding());
  notes_.EndStrand(shape_.digest.bytes);
  shape_.digest.Merge(part.digest);
  CHECK(shape_.digest.bytes == written_);
}

pb::Segment SegmentWeaver::Finish(std::span<char> memory) {
  // The table is the last strand, so its takes wait for those of the records.
  std::vector<std::pair<uint32_t, uint32_t>> table_takes;
  const auto write_table = [&](std::string_view bytes) {
    blob_->AppendToStrands(bytes);
    for (size_t done = 0; done < bytes.size(); done += kTakeBytesMax) {
      const std::string_view take = bytes.substr(done, kTakeBytesMax);
      table_takes.emplace_back(take.size(), Crc32(take));
    }
  };
  const bool coded = job_->has_coding();
  SegmentTable table(coded);
  const uint64_t blob_bytes = written_ + table.BeginRows(shape_, write_table);
  WeaveWriter weave(blob_->file(), blob_bytes);

  NoteMerger merger(notes_, *plan_, memory);
  for (uint32_t strand = 0; strand < merger.strands(); ++strand) {
    weave.AddStrand(merger.position(strand));
  }
  uint64_t size = 0;  // Of the record so far. So is the next.
  uint32_t crc = 0;
  merger.ForEach([&](uint32_t strand, const Note& note) {
    weave.Take(strand, note.size, note.sums.crc);
    crc = size == 0 ? note.sums.crc : CombineCrc32(crc, note.sums.crc, note.size);
    size += note.size;
    if (note.goes_on) return;
    const uint32_t decoded_size = coded ? note.sums.decoded_size : 0;
    table.Count(size, decoded_size, decoded_size != 0 ? note.sums.decoded_crc : crc);
    table.AddRow({.number = note.number, .size = std::exchange(size, 0)}, decoded_size);
  });
  table.Finish(weave.crc());

  const uint32_t last_strand = weave.AddStrand(shape_.digest.bytes);
  for (const auto& [take_size, take_crc] : table_takes)
    weave.Take(last_strand, take_size, take_crc);
  blob_->SetWoven(weave.Finish(), blob_bytes, weave.crc());
  return table.Describe(blob_->blob(), range_);
}

}  // namespace eshuf
