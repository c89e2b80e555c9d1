// From the input to runs. A record's key follows from its number, and so from the count of all
// records before it. There are two ways to learn that.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "local/budget.h"
#include "local/mapped_input.h"
#include "local/mixer.h"
#include "local/progress.h"
#include "local/runs.h"
#include "local/shared_input.h"
#include "records/input/input.h"
#include "records/order/digest.h"
#include "runtime/io/disk.h"

namespace eshuf {

inline constexpr uint64_t kLoadUnitBytes = 8 * kMiB;

struct FirstPass {
  const Inputs& inputs;
  const std::string& job_key;
  const Budget& budget;
  const std::string& scratch_folder;
  Disk& scratch;
  const ProgressSink& progress;
  Mixer* mixer;  // Or null.
};

struct Partitioned {
  std::unique_ptr<Runs> runs;
  std::unique_ptr<Stash> blocks;        // What the runs refer to, unless their own stash has it.
  std::unique_ptr<MappedInput> mapped;  // Likewise.
  Digest digest;                        // The digest that the output must have.
  Skipped skipped;
};

// No value unless threads can read the input in short units, and its size bounds its records'.
std::optional<Budget::PlainInput> MeasurePlainInput(const Inputs& inputs);

// For a mixture of plain input, before the next: reads the sources that its mixer must count, or
// else `all` of them, and settles the mixture.
void CountSources(const FirstPass& pass, bool all = false);

// For plain input. Threads take units in order and so count them in step, and each partitions
// what it has read while that is still in its cache.
Partitioned PartitionWhileReading(const FirstPass& pass, const Budget::PlainInput& plain);

// For any input. All of it is decoded, counted and stashed first.
Partitioned LoadThenPartition(const FirstPass& pass);

}  // namespace eshuf
