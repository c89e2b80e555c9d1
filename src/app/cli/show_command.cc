// `eshuf show`, which prints a few records of an epoch for people.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "app/cli/api_command.h"
#include "app/cli/commands.h"
#include "app/cli/connection.h"
#include "app/cli/origins.h"
#include "app/cli/table.h"
#include "app/launch/machine.h"
#include "cluster/client/read/job.h"
#include "records/format/parquet_header.h"
#include "records/input/parquet_library.h"
#include "records/output/output_reader.h"
#include "records/output/record_text.h"

namespace eshuf {
namespace {

// They are held until all have been checked.
constexpr uint64_t kShownMax = 10'000;

struct ShowArguments {
  std::string epoch;
  RangeArguments range;
  bool json = false;
};

nlohmann::json Shown(const pb::Format& format, nlohmann::json records) {
  return {{"header", HeaderAsText(format)}, {"records", std::move(records)}};
}

nlohmann::json ReadFromJob(const ShowArguments& arguments) {
  Connection cluster;
  const std::unique_ptr<JobReader> job =
      cluster.Run(JobReader::Open(cluster.api(), arguments.epoch, {.is_own_host = IsOwnHost}));
  const pb::Format& format = job->layout().epoch().format();
  if (IsParquet(format)) RequireArrow();
  nlohmann::json records = FetchOrigins(cluster, arguments.epoch, arguments.range);
  if (records.empty()) return Shown(format, records);

  std::string pending;
  std::vector<uint32_t> sizes;
  size_t done = 0;
  const auto take = [&](const Portion& portion) {
    sizes.insert(sizes.end(), portion.sizes.begin(), portion.sizes.end());
    pending += portion.bytes;
    std::string_view rest = pending;
    for (; done < sizes.size() && sizes[done] <= rest.size(); rest.remove_prefix(sizes[done++])) {
      records.at(done)["text"] = RecordAsText(format, rest.substr(0, sizes[done]));
    }
    pending.erase(0, pending.size() - rest.size());
  };
  const PortionSink sink = [&](const Portion& portion) {
    return cluster.host().Offload([&take, portion] { take(portion); });
  };
  const auto begin = records.front().at("position").get<uint64_t>();
  const auto end = records.back().at("position").get<uint64_t>() + 1;
  CHECK(end - begin == records.size());
  cluster.Run(job->ReadRecords(begin, end, sink, Rows::kUnwanted));
  return Shown(format, std::move(records));
}

nlohmann::json ReadFromFolder(const ShowArguments& arguments) {
  if (arguments.range.sequence_length) {
    throw Error(ErrorKind::kInvalid, "--sequence-length needs a job, not a folder");
  }
  const std::pair<uint64_t, uint64_t> range = ParseRange(arguments.range.position);
  const Manifest manifest = ReadManifest(arguments.epoch);
  if (range.first > range.second || range.second > manifest.records) {
    throw Error(ErrorKind::kInvalid, "{} is no range among {} records", arguments.range.position,
                manifest.records);
  }
  const pb::OutputPlan plan = PlanOfFolder(arguments.epoch, manifest);
  nlohmann::json records = nlohmann::json::array();
  uint64_t first = 0;
  for (const ShardEntry& shard : manifest.shards) {
    uint64_t position = first;
    const auto take = [&](const RecordBatch& batch) {
      std::string_view rest = batch.bytes;
      for (const uint32_t size : batch.sizes) {
        if (range.first <= position && position < range.second) {
          records.push_back({{"position", position},
                             {"shard", shard.name},
                             {"record_in_shard", position - first},
                             {"bytes", size},
                             {"text", RecordAsText(plan.format(), rest.substr(0, size))}});
        }
        rest.remove_prefix(size);
        ++position;
      }
    };
    if (std::max(first, range.first) < std::min(first + shard.records, range.second)) {
      ReadShardRecords(arguments.epoch, plan, shard, take);
    }
    first += shard.records;
  }
  return Shown(plan.format(), std::move(records));
}

std::string OriginOf(const nlohmann::json& record) {
  if (!record.contains("file")) {
    return fmt::format("record {} of {}", TextAt(record, "record_in_shard"),
                       TextAt(record, "shard"));
  }
  return fmt::format("record {} of {}, which is {}", TextAt(record, "record_in_file"),
                     TextAt(record, "file"), TextAt(record, "exclusion"));
}

void Show(const ShowArguments& arguments) {
  const auto [begin, end] = ParseRange(arguments.range.position);
  if (end > begin && end - begin > kShownMax) {
    throw Error(ErrorKind::kInvalid, "show takes a range of at most {}. For more, use cat",
                kShownMax);
  }
  const nlohmann::json shown =
      NamesJob(arguments.epoch) ? ReadFromJob(arguments) : ReadFromFolder(arguments);
  if (arguments.json) return PrintJson(shown);
  if (const std::string header = TextAt(shown, "header"); !header.empty()) {
    fmt::print("== header\n{}\n", Printable(header, "\t\n"));
  }
  for (const nlohmann::json& record : shown.at("records")) {
    fmt::print("== {}: {}\n{}\n", TextAt(record, "position"), Printable(OriginOf(record)),
               Printable(TextAt(record, "text"), "\t\n"));
  }
}

}  // namespace

void AddShowCommand(CLI::App& app) {
  const auto arguments = std::make_shared<ShowArguments>();
  CLI::App& command =
      *app.add_subcommand("show", "Print some records readably, with where they came from");
  command.add_option("DIR_OR_JOB", arguments->epoch)->required();
  AddRangeOptions(command, arguments->range);
  command.add_flag("--json", arguments->json, "Print one JSON value");
  command.callback([arguments] { Show(*arguments); });
}

}  // namespace eshuf
