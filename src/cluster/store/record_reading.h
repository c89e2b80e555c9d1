// From some rows of a segment to the bytes of their records, decoded where they are coded.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>

#include "cluster/store/codebook.h"
#include "cluster/store/segment.h"
#include "records/codec/coded_record.h"
#include "runtime/base/task.h"

namespace eshuf {

inline constexpr size_t kDecodingScratchBytesMin = kPieceBytesMax + kCodedHeadBytesMax;

// A segment that is not coded needs only the first.
struct SegmentSource {
  BlobRangeReader read;
  Decoding* decoding = nullptr;  // Either `compute` or the caller makes its further passes.
  // Runs work that blocks, bears repeating, and decodes so many bytes.
  std::function<Task<>(size_t, std::function<void()>)> compute;
  std::span<char> scratch;  // For stored bytes. With more of it, there are fewer reads.
};

// Fills `into` from the records of `rows`, taken end to end, after their first `skip` bytes. They
// must have that many. Throws kCorrupt, or what the source does.
Task<> ReadRecords(const SegmentSource& source, std::span<const SegmentRow> rows, uint64_t skip,
                   std::span<char> into);

}  // namespace eshuf
