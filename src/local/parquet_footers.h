// The memory that Parquet footers take once they are parsed, told without parsing them.
#pragma once

#include <cstdint>
#include <span>

#include "records/format/format.pb.h"

namespace eshuf {

// A bound for the largest, which may be far too high if it is at most `negligible_bytes`. A damaged
// footer counts as far as it can be read; its reader will refuse it. Blocks.
uint64_t LargestFooter(std::span<const pb::InputFile> files, uint64_t negligible_bytes);

}  // namespace eshuf
