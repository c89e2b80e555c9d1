// A worker has Parquet read by a process of its own, which lasts for one unit. So Apache Arrow
// costs nothing until it is needed, and a file that crashes it or wants too much memory harms no
// worker.
#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "records/input/input.h"

namespace eshuf {

inline constexpr const char* kRowsHelperCommand = "read-rows";

// The most memory that the helper may take.
uint64_t RowsHelperBytes(const ReadLimits& limits);

// As UnitReader::Open. Destroying the reader blocks too.
std::unique_ptr<UnitReader> StartRowsHelper(const pb::Format& format, const pb::InputUnit& unit,
                                            const ReadLimits& limits, std::span<char> buffer);

// The helper's own side.
void RunRowsHelper();

}  // namespace eshuf
