#include "cluster/coordinator/jobs/mix_fields.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "cluster/coordinator/http/fields.h"
#include "records/order/exclusions.h"
#include "records/order/mix_report.h"
#include "records/order/mixture.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

using Json = nlohmann::json;

// A JSON number stands for the shortest decimal that reads as the same double.
std::string DecimalOf(const Json& value, std::string_view name) {
  if (value.is_string()) return value;
  if (value.is_number_float()) return fmt::to_string(value.get<double>());
  if (value.is_number()) return value.dump();
  throw Error(ErrorKind::kInvalid, "{} takes numbers, or strings of their digits", name);
}

std::optional<std::string> DecimalField(const Json& body, const char* name) {
  const Json value = body.value(name, Json());
  return value.is_null() ? std::nullopt : std::optional(DecimalOf(value, name));
}

std::vector<std::string> DecimalsField(const Json& body, const char* name) {
  const Json list = body.value(name, Json());
  if (!list.is_null() && (!list.is_array() || list.empty())) {
    throw Error(ErrorKind::kInvalid, "{} must be a list with a number for each source", name);
  }
  std::vector<std::string> decimals;
  for (const Json& value : list) decimals.push_back(DecimalOf(value, name));
  return decimals;
}

}  // namespace

std::optional<Consumed> ConsumedByDigest(const Json& body) {
  const auto field = body.find("consumed");
  if (field == body.end() || !field->is_object()) return std::nullopt;
  return Consumed(*field);
}

MixRequest ReadMixFields(const Json& body) {
  const Json size = body.value("size", Json());
  const Json by = body.value("holdout_by", Json());
  MixRequest request{
      .repeats = DecimalsField(body, "repeat"),
      .weights = DecimalsField(body, "weights"),
      .size_bytes = size.is_string() ? std::nullopt : NumberField(body, "size", 0, UINT64_MAX),
      .records = NumberField(body, "records", 0, UINT64_MAX),
      .holdout = DecimalField(body, "holdout"),
      .holdout_by =
          by.is_null() ? std::nullopt : std::optional<std::string>(by.is_string() ? by : ""),
      .only_holdout = FlagField(body, "only_holdout").value_or(false),
      .repeat_max = DecimalField(body, "max_repeat"),
      .consumed =
          ConsumedByDigest(body) ? std::vector<std::string>() : DecimalsField(body, "consumed")};
  if (size.is_string()) ParseEpochSize(size.get<std::string>(), request);
  if (NumberSets excluded = ReadExcluded(body); !excluded.empty()) {
    request.exclude = std::make_shared<NumberSets>(std::move(excluded));
  }
  if (const auto recipe = body.find("recipe"); recipe != body.end() && !recipe->is_null()) {
    request.recipe = std::make_shared<Recipe>(ParseRecipe(*recipe));
  }
  return request;
}

NumberSets ReadExcluded(const Json& body) {
  const auto list = body.find("exclude");
  if (list == body.end() || list->is_null()) return {};
  const auto require = [](bool holds) {
    if (holds) return;
    throw Error(ErrorKind::kInvalid,
                R"(exclude must be like ["web:3", "web:17"] or {{"web": [3, 17]}})");
  };
  require(list->is_structured());
  ExclusionReader reader;
  for (const auto& [source, value] : list->items()) {
    require(list->is_array() ? value.is_string() : value.is_array());
    if (value.is_string()) {
      reader.AddLine(value.get_ref<const std::string&>());
      continue;
    }
    for (const Json& number : value) {
      require(number.is_number_unsigned());
      reader.Add(source, number);
    }
  }
  return reader.Finish();
}

Json DescribeSources(const pb::JobRecord& job) {
  if (!job.datasets(0).has_amount()) return Json::object();
  std::vector<SourceAmount> sources;
  for (const pb::JobRecord::Input& input : job.datasets()) {
    sources.push_back({input.name(), input.amount()});
  }
  Json json = ReportSources(job.mix(), job.epoch(), sources, job.token_bytes());
  json["estimated"] = job.state() != pb::JobRecord::COMMITTED && DrawsAny(job.mix());
  return json;
}

}  // namespace eshuf
