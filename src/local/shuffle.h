// A whole shuffle in this process: the cluster's two passes on threads, committed by a rename.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "local/progress.h"
#include "local/shared_input.h"
#include "records/format/format.pb.h"
#include "records/order/digest.h"
#include "records/order/mix_report.h"
#include "records/order/mix_request.h"

namespace eshuf {

struct LocalShuffleOptions {
  std::vector<std::string> inputs;
  std::string output;
  std::string seed;
  uint64_t epoch = 0;
  std::optional<uint64_t> shards;
  MixRequest mix;      // Each input is a source.
  std::string format;  // Empty to follow the file names.
  bool several_sets = false;
  std::vector<std::string> allowed;  // See RuleOptions.
  std::vector<std::string> columns;
  bool zstd = false;
  std::optional<uint64_t> memory_bytes;  // For the whole process; by default half of what it may.
  std::optional<unsigned> threads;       // By default one for each core.
  std::string scratch;                   // A folder; by default beside the output.
  ProgressSink progress;
  // Before this, the command may be begun again.
  std::function<void(const Inputs&)> on_listed = [](const Inputs&) {};
  std::function<bool(const pb::InputFile&)> is_output{};  // See ListingOptions.
};

struct LocalShuffleResult {
  pb::OutputPlan plan;
  std::vector<SourceAmount> sources;  // Only if a mixture was asked for.
  uint64_t files = 0;
  uint64_t files_left_out = 0;
  Skipped skipped;
  uint64_t bytes_spilled = 0;
  std::vector<std::string> header_notes{};  // See Inputs::notes.
  bool knows_skipped = true;  // False if an earlier run on a cluster has read the input.
};

// The inputs as ShuffleLocally lists and judges them, for a shuffle that runs elsewhere. With a
// mixture or `as_sources`, each file says which of SourceNames is its source.
Inputs ListForShuffle(const LocalShuffleOptions& options, bool as_sources);
std::vector<std::string> SourceNames(const LocalShuffleOptions& options);

// The output of so many records, but for its mixture. Throws kInvalid if they do not fit the
// shards.
pb::OutputPlan PlanOutput(const LocalShuffleOptions& options, const pb::Format& format,
                          const Digest& input);

// The output appears only if its keys ascend and its digest equals the input's. However the call
// ends, it leaves nothing else behind.
LocalShuffleResult ShuffleLocally(const LocalShuffleOptions& options);

// Only counts the inputs, and gives the plan and the sources that the shuffle would have on
// average.
LocalShuffleResult PreviewLocally(const LocalShuffleOptions& options);

}  // namespace eshuf
