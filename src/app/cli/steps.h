// The three steps from files to shards on a cluster: the load, the job and the export. Each has a
// command of its own, and `shuffle --cluster` takes them in a row.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "app/cli/connection.h"
#include "app/cli/part.h"
#include "app/cli/progress_bar.h"
#include "cluster/client/load/upload.h"
#include "cluster/client/read/job.h"

namespace eshuf {

ByteCounter ShowOn(ProgressBar& bar, std::string_view label, uint64_t total_bytes);

uint64_t FileBytes(const Inputs& inputs);

// Throws if the inputs are of no use to a cluster. It blocks, and may read them all.
void CheckBeforeLoad(const Inputs& inputs);

// As AddFiles, for inputs as they were listed and checked.
Task<AddResult> LoadFiles(ApiClient& api, AddOptions options, Inputs inputs, bool in_place);

// Jobs are as the HTTP API describes them.
bool HasEnded(const nlohmann::json& job);
void CheckNotAborted(const nlohmann::json& job);  // Throws kConflict with the cause.
// It says what the job waits for, also where there is no terminal.
Task<nlohmann::json> WaitForJob(ApiClient& api, std::string id, bool all_copies, ProgressBar& bar);

// What the workers call a folder or URL that was given here.
std::string ExportPath(const std::string& folder);

struct ExportOptions {
  std::string job;
  std::string format;  // As in the job's manifest.
  std::string path;    // From ExportPath.
  bool zstd = false;
  std::optional<Part> part{};
};

// Returns whether the folder is finished, which it is unless other parts are still to come.
bool ExportJob(Connection& cluster, const ExportOptions& options, ProgressBar& bar);

}  // namespace eshuf
