#include "app/cli/mix_options.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "app/cli/option_checks.h"
#include "app/cli/table.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

// CLI11's own lists would drop an empty value, and give the next one to the wrong source.
void AddList(CLI::App& command, const std::string& name, std::vector<std::string>& values,
             const std::string& about) {
  const auto split = [&values](const std::string& list) {
    values = {""};
    for (const char c : list) {
      c == ',' ? static_cast<void>(values.emplace_back()) : values.back().push_back(c);
    }
  };
  command.add_option_function<std::string>(name, split, about)->type_name("N,N,...");
}

}  // namespace

void AddMixOptions(CLI::App& command, MixRequest& request) {
  AddList(command, "--repeat", request.repeats,
          "For each source, how often its records appear on average, such as 0.5,2");
  AddList(command, "--weights", request.weights,
          "For each source, its share of the epoch, such as 70,20,10");
  command.add_option_function<std::string>(
      "--size", [&request](const std::string& size) { ParseEpochSize(size, request); },
      "With --weights: the epoch's size, such as 2TB or 10B-tokens; by default that of all "
      "sources");
  command
      .add_option("--records", request.records,
                  "With --weights: the epoch's count of records, which the weights then share")
      ->transform(WholeNumber(1, UINT64_MAX));
  command.add_option("--max-repeat", request.repeat_max,
                     "With --weights: how often they may repeat a source; by default 10");
  command.add_option("--holdout", request.holdout,
                     "Leave out this fraction of each source, the same for every seed and epoch");
  command
      .add_option("--holdout-by", request.holdout_by,
                  "With --holdout: by a column, a record keeps its side while it keeps its key; by "
                  "content, while it stays the same; by position, aligned files stay aligned")
      ->type_name("column:NAME|content|position");
  command.add_flag("--only-holdout", request.only_holdout, "Take only the held-out records");
  AddList(command, "--consumed", request.consumed,
          "For each source, the sum of its repeats in earlier epochs, to go on from there");
}

nlohmann::json MixFields(const MixRequest& request) {
  nlohmann::json fields = nlohmann::json::object();
  if (!request.repeats.empty()) fields["repeat"] = request.repeats;
  if (!request.weights.empty()) fields["weights"] = request.weights;
  if (request.size_bytes) fields["size"] = *request.size_bytes;
  if (request.size_tokens) fields["size"] = fmt::format("{} tokens", *request.size_tokens);
  if (request.records) fields["records"] = *request.records;
  if (request.repeat_max) fields["max_repeat"] = *request.repeat_max;
  if (request.holdout) fields["holdout"] = *request.holdout;
  if (request.holdout_by) fields["holdout_by"] = *request.holdout_by;
  if (!request.consumed.empty()) fields["consumed"] = request.consumed;
  if (request.only_holdout) fields["only_holdout"] = true;
  return fields;
}

void PrintSources(const nlohmann::json& report, std::FILE* to) {
  const std::string about = report.value("estimated", false) ? "about " : "";
  std::vector<std::vector<std::string>> rows = {{"SOURCE", "REPEAT", "RECORDS", "SIZE", "SHARE"}};
  if (report.contains("tokens")) rows.back().emplace_back("TOKENS");
  const bool excludes = std::ranges::any_of(
      report.at("sources"), [](const nlohmann::json& each) { return each.contains("excluded"); });
  if (excludes) rows.back().emplace_back("EXCLUDED");
  for (const nlohmann::json& source : report.at("sources")) {
    rows.push_back({source.at("name"), fmt::to_string(source.at("repeat").get<double>()),
                    about + source.at("records").dump(), about + FormatSize(source.at("bytes")),
                    fmt::format("{:.3g}%", 100 * source.at("share").get<double>())});
    if (source.contains("tokens")) rows.back().push_back(about + source.at("tokens").dump());
    if (excludes) rows.back().push_back(std::to_string(source.value("excluded", uint64_t{0})));
  }
  PrintTable(rows, to);
  if (!report.contains("holdout")) return;
  fmt::print(to, "{} the held-out {:.9g}% of each source, by {}.\n",
             report.at("only_holdout") == true ? "It takes only" : "It leaves out",
             100 * report.at("holdout").get<double>(), report.value("holdout_by", "position"));
  WarnOfUnevenHoldout(report);
}

void WarnOfUnevenHoldout(const nlohmann::json& report) {
  for (const nlohmann::json& source : report.at("sources")) {
    if (!source.contains("records_expected")) continue;
    fmt::print(stderr,
               "eshuf: the holdout is far from its share: {:?} gave {} records, and about {} were "
               "expected. Many may have one key, such as an empty one, and so fall on one side\n",
               source.at("name").get<std::string>(), source.at("records").dump(),
               source.at("records_expected").dump());
  }
}

}  // namespace eshuf
