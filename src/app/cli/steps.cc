#include "app/cli/steps.h"

#include <chrono>
#include <filesystem>
#include <memory>
#include <nlohmann/json.hpp>
#include <utility>

#include "app/cli/api_command.h"
#include "app/cli/table.h"
#include "app/launch/machine.h"
#include "cluster/client/load/sources.h"
#include "cluster/client/read/parquet.h"
#include "records/format/megatron_index.h"
#include "records/format/parquet_header.h"
#include "records/input/parquet_library.h"
#include "records/output/shards_as_input.h"
#include "records/s3/location.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/io/machine_limits.h"

namespace eshuf {
namespace {

using Json = nlohmann::json;

// A header must fit twice into one transaction of etcd.
constexpr size_t kHeaderBytesMax = 450'000;

// Each request waits a second at the coordinator, so one that is silent for this long is stuck.
constexpr Duration kWaitTimeout = kCallTimeout;

constexpr Duration kReminderPeriod = 5 * kDelayWorthTelling;

void RequireShortHeader(const Inputs& inputs) {
  if (inputs.format.header().size() <= kHeaderBytesMax) return;
  throw Error(ErrorKind::kInvalid,
              "{}: its {} {}, and a cluster keeps at most {}. `eshuf shuffle` has no such limit "
              "on one machine",
              inputs.files.front().path(),
              IsParquet(inputs.format) ? "schema and metadata take" : "header takes",
              FormatSize(inputs.format.header().size()), FormatSize(kHeaderBytesMax));
}

// For the workers.
void MakeAbsolute(Inputs& inputs) {
  for (pb::InputFile& file : inputs.files) {
    if (file.stream() || IsS3Url(file.path())) continue;
    file.set_path(LastingPath(file.path()));
    if (file.has_index()) file.mutable_index()->set_path(MegatronIndexPath(file.path()));
  }
}

bool LacksCopies(const Json& job) {
  return job["state"] == "committed" && !job.value("all_copies", true);
}

bool ExportFromHere(Connection& cluster, const ExportOptions& options, ProgressBar& bar) {
  const Part part = options.part.value_or(Part());
  const JobReaderOptions reading{.is_own_host = IsOwnHost};
  const std::unique_ptr<JobReader> job =
      cluster.Run(JobReader::Open(cluster.api(), options.job, reading));
  RequireArrow();
  const ParquetExport request{
      .folder = options.path, .zstd = options.zstd, .part = part.index, .parts = part.count};
  const uint64_t bytes = job->layout().record_bytes() / part.count;
  return cluster.Run(ExportParquet(*job, request, ShowOn(bar, "exporting", bytes)));
}

// Any coordinator takes an export up where it stands, so the same request is simply repeated.
void ExportByWorkers(Connection& cluster, const ExportOptions& options, ProgressBar& bar) {
  if (options.part) {
    throw Error(ErrorKind::kInvalid, "--part is for Parquet. The workers export other formats");
  }
  const Json request{{"path", options.path},
                     {"compress", options.zstd ? "zstd" : ""},
                     {"id", Hex(SecureRandomBytes(16))}};
  Json status;
  std::chrono::steady_clock::time_point next_word;
  while (status.is_null() || status.at("state") == "running") {
    status = cluster.Run(cluster.api().Post(JobPath(options.job, "export"), request));
    if (status.contains("waiting_for") && std::chrono::steady_clock::now() >= next_word) {
      bar.Say("Waiting for " + Printable(status.value("waiting_for", "")));
      next_word = std::chrono::steady_clock::now() + kReminderPeriod;
    }
    bar.ShowBytes("exporting", status.at("bytes_done"), status.at("bytes"));
  }
  if (status.at("state") != "done") {
    throw Error(ErrorKind::kUnavailable, "{}", TextAt(status, "error"));
  }
}

}  // namespace

ByteCounter ShowOn(ProgressBar& bar, std::string_view label, uint64_t total_bytes) {
  return [&bar, label, total_bytes, done = uint64_t{0}](uint64_t bytes) mutable {
    bar.ShowBytes(label, done += bytes, total_bytes);
  };
}

uint64_t FileBytes(const Inputs& inputs) {
  uint64_t bytes = 0;
  for (const pb::InputFile& file : inputs.files) bytes += file.size();
  return bytes;
}

void CheckBeforeLoad(const Inputs& inputs) {
  RequireShortHeader(inputs);
  CheckShardsAmong(inputs.files, MemoryAllowed(), CoresAllowed());
}

Task<AddResult> LoadFiles(ApiClient& api, AddOptions options, Inputs inputs, bool in_place) {
  if (in_place || options.cache) MakeAbsolute(inputs);
  return AddFiles(api, std::move(options), std::move(inputs), in_place);
}

bool HasEnded(const Json& job) { return job["state"] != "queued" && job["state"] != "running"; }

void CheckNotAborted(const Json& job) {
  if (TextAt(job, "state") == "failed") {
    throw Error(ErrorKind::kConflict, "job {} failed: {}", TextAt(job, "job"),
                TextAt(job, "error"));
  }
  if (TextAt(job, "state") == "cancelled") {
    throw Error(ErrorKind::kConflict, "job {} was cancelled", TextAt(job, "job"));
  }
}

Task<Json> WaitForJob(ApiClient& api, std::string id, bool all_copies, ProgressBar& bar) {
  const HttpRequest request{.method = "GET",
                            .path = "/v1/jobs/" + PercentEncode(id),
                            .query = {{"wait", "1"}, {"all_copies", all_copies ? "1" : "0"}}};
  for (Instant next_word = api.host().Now() + kDelayWorthTelling;;) {
    const Json job = co_await api.SendForJson(request, kWaitTimeout);
    if (HasEnded(job) && !(all_copies && LacksCopies(job))) co_return job;
    std::string label = TextAt(job, "phase");
    if (job.contains("waiting_for")) label = "waiting for " + TextAt(job, "waiting_for");
    if (job.contains("waiting_for") && !bar.is_shown() && api.host().Now() >= next_word) {
      bar.Say(fmt::format("Job {} is {}", id, Printable(label)));
      next_word = api.host().Now() + kReminderPeriod;
    }
    if (HasEnded(job)) label += ", waiting for spare copies";
    bar.ShowFraction(Printable(label), job.value("progress", 0.0));
  }
}

std::string ExportPath(const std::string& folder) {
  const bool is_url = folder.find("://") != std::string::npos;
  return is_url ? folder : std::filesystem::absolute(folder).string();
}

bool ExportJob(Connection& cluster, const ExportOptions& options, ProgressBar& bar) {
  if (options.format == kParquetName) return ExportFromHere(cluster, options, bar);
  ExportByWorkers(cluster, options, bar);
  return true;
}

}  // namespace eshuf
