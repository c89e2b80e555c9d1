#include "app/cli/origins.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <nlohmann/json.hpp>

#include "app/cli/option_checks.h"
#include "cluster/client/read/job.h"
#include "records/format/manifest.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

bool FollowsAStop(const pb::Mixture& mix) {
  const auto has_stops = [](const pb::Mixture::Source& source) { return source.stops_size() > 0; };
  return std::ranges::any_of(mix.sources(), has_stops) ||
         std::ranges::any_of(mix.resting(), has_stops);
}

HttpQuery RangeQuery(uint64_t begin, uint64_t end, const RangeArguments& arguments) {
  std::optional<uint64_t> length = arguments.sequence_length;
  if (const uint64_t carry = arguments.carry.value_or(0); length && carry > 0) {
    for (uint64_t* bound : {&begin, &end}) {
      *bound = std::max(std::min(*bound, UINT64_MAX / *length) * *length, carry) - carry;
    }
    length = 1;
  }
  HttpQuery query{{"begin", std::to_string(begin)}, {"end", std::to_string(end)}};
  if (length) query["sequence_length"] = std::to_string(*length);
  return query;
}

}  // namespace

void AddRangeOptions(CLI::App& command, RangeArguments& arguments) {
  command
      .add_option("POSITION", arguments.position,
                  "Counted from 0, or BEGIN:END for those from BEGIN up to END")
      ->required();
  command
      .add_option("--sequence-length", arguments.sequence_length,
                  "POSITION counts sequences of so many tokens, and not records")
      ->transform(WholeNumber(1, UINT32_MAX));
  command.add_option("--carry", arguments.carry, "So many tokens came before the epoch's own")
      ->transform(WholeNumber(0, UINT32_MAX))
      ->needs("--sequence-length");
}

std::pair<uint64_t, uint64_t> ParseRange(std::string_view range) {
  const size_t colon = range.find(':');
  const std::optional<uint64_t> begin = ParseWholeNumber(range.substr(0, colon));
  const std::optional<uint64_t> end = colon == std::string::npos
                                          ? begin.value_or(0) + 1
                                          : ParseWholeNumber(range.substr(colon + 1));
  if (!begin || !end) {
    throw Error(ErrorKind::kInvalid, "'{}' is no range. Write 100:200 for 100 up to 199", range);
  }
  return {*begin, *end};
}

nlohmann::json FetchOrigins(Connection& cluster, std::string_view job,
                            const RangeArguments& arguments) {
  const auto [begin, end] = ParseRange(arguments.position);
  HttpQuery query = RangeQuery(begin, end, arguments);
  if (arguments.sequence_length && !arguments.carry &&
      FollowsAStop(ParseManifest(cluster.Fetch(JobPath(job, "manifest"))).mix)) {
    throw Error(ErrorKind::kInvalid,
                "this job goes on after a stop in mid-epoch, so a carry may have come before its "
                "tokens. Give the carry's length with --carry, or 0 if there was none");
  }
  nlohmann::json origins = nlohmann::json::array();
  for (nlohmann::json page = {{"next", 0}}; page.contains("next");) {
    query["from"] = page.at("next").dump();
    page = nlohmann::json::parse(cluster.Fetch(JobPath(job, "positions"), query));
    std::ranges::move(page.at("records"), std::back_inserter(origins));
  }
  return origins;
}

}  // namespace eshuf
