#include "records/order/mix_json.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <nlohmann/json.hpp>
#include <utility>
#include <vector>

#include "records/order/mix_request.h"
#include "records/order/mixture.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

using Json = nlohmann::json;

// A double keeps the 15 digits that these may have.
uint64_t BillionthsAt(const Json& object, const char* field) {
  if (!object.at(field).is_number())
    throw Error(ErrorKind::kInvalid, "`{}` is not a number", field);
  return ParseBillionths(fmt::to_string(object.at(field).get<double>()),
                         fmt::format("`{}`", field));
}

std::string StopJson(const pb::Stop& stop) {
  return fmt::format(R"({{"epoch": {}, "position": {}, "records": {}, "last_number": {}, )"
                     R"("first_number": {}, "consumed": {}, "span": {}}})",
                     stop.epoch(), stop.position(), stop.records(), stop.last_number(),
                     stop.first_number(), BillionthsText(stop.start()),
                     BillionthsText(stop.span()));
}

pb::Stop ParseStop(const Json& json) {
  pb::Stop stop;
  stop.set_epoch(CountAt(json, "epoch"));
  stop.set_position(CountAt(json, "position"));
  stop.set_records(CountAt(json, "records"));
  stop.set_last_number(CountAt(json, "last_number"));
  stop.set_first_number(CountAt(json, "first_number"));
  stop.set_start(BillionthsAt(json, "consumed"));
  stop.set_span(BillionthsAt(json, "span"));
  return stop;
}

std::string ExclusionJson(const pb::Exclusion& list) {
  if (!list.numbers().empty()) return fmt::format("[{}]", fmt::join(list.numbers(), ", "));
  return fmt::format(R"({{"records": {}, "sha256": "{}"}})", list.records(), Hex(list.sha256()));
}

pb::Exclusion ParseExclusion(const Json& json, uint64_t records) {
  pb::Exclusion list;
  if (json.is_object()) {
    list.set_records(CountAt(json, "records"));
    try {
      list.set_sha256(boost::algorithm::unhex(json.at("sha256").get<std::string>()));
    } catch (const boost::algorithm::hex_decode_error&) {
      throw Error(ErrorKind::kInvalid, "`sha256` is no hash");
    }
    return list;
  }
  const auto is_record = [&](const Json& number) {
    return number.is_number_unsigned() && number < std::min(records, NumberSet::kEnd);
  };
  if (json.empty() || !std::ranges::all_of(json, is_record)) {
    throw Error(ErrorKind::kInvalid, "`excluded` must list records of its source");
  }
  const NumberSet set = NumberSet::Of(json);
  list.set_records(set.size());
  list.set_sha256(set.Sha256());
  set.ForEach(0, records, [&](uint64_t number) { list.add_numbers(number); });
  return list;
}

pb::Mixture::Source ParseSource(const Json& json) {
  pb::Mixture::Source source;
  source.set_records(CountAt(json, "records"));
  source.set_repeat(BillionthsAt(json, "repeat"));
  if (json.contains("digest")) source.set_fingerprint(DigestIn(json));
  if (json.contains("consumed")) source.set_start(BillionthsAt(json, "consumed"));
  if (json.contains("excluded")) {
    *source.mutable_excluded() = ParseExclusion(json.at("excluded"), source.records());
  }
  for (const Json& stop : json.value("stops", Json::array())) *source.add_stops() = ParseStop(stop);
  if (source.stops().empty()) return source;
  source.set_given(BillionthsAt(json, "span") - source.repeat());
  source.set_repeat(BillionthsAt(json, "span"));
  return source;
}

std::string SourcesJson(const google::protobuf::RepeatedPtrField<pb::Mixture::Source>& sources) {
  std::string json = "[";
  for (std::string_view separator; const pb::Mixture::Source& source : sources) {
    json += fmt::format("{}\n    {}", std::exchange(separator, ","), SourceJson(source));
  }
  return json + "\n  ]";
}

}  // namespace

// What eshuf 0.2.0 could make keeps its manifest, so later fields appear only where they are used.
std::string MixJson(const pb::Mixture& mix) {
  const std::string by = fmt::format(R"("holdout_by": {}, )", Json(HoldoutByOf(mix)).dump());
  std::string json =
      fmt::format(R"({{"name": "{}", "holdout": {}, {}"only_holdout": {}, "sources": {})", kMixName,
                  BillionthsText(mix.holdout()), mix.holdout_by_content() ? by : "",
                  mix.only_holdout(), SourcesJson(mix.sources()));
  if (!mix.resting().empty()) json += ", \"resting\": " + SourcesJson(mix.resting());
  return json + '}';
}

std::string SourceJson(const pb::Mixture::Source& source) {
  std::string json = fmt::format(R"({{"records": {}, "repeat": {})", source.records(),
                                 BillionthsText(source.repeat() - source.given()));
  if (source.repeat() == 0) json += fmt::format(R"(, "digest": "{:016x}")", source.fingerprint());
  if (source.has_start()) json += ", \"consumed\": " + BillionthsText(source.start());
  if (source.has_excluded()) json += ", \"excluded\": " + ExclusionJson(source.excluded());
  if (source.stops().empty()) return json + '}';
  json += fmt::format(R"(, "span": {}, "stops": [)", BillionthsText(source.repeat()));
  std::string_view separator;
  for (const pb::Stop& stop : source.stops()) {
    json += fmt::format("{}\n      {}", std::exchange(separator, ","), StopJson(stop));
  }
  return json + "\n    ]}";
}

pb::Mixture ParseMix(const Json& json) {
  if (json.at("name") != kMixName) {
    throw Error(ErrorKind::kInvalid, "the mixture {} needs a newer eshuf", json.at("name").dump());
  }
  pb::Mixture mix;
  mix.set_holdout(BillionthsAt(json, "holdout"));
  mix.set_only_holdout(json.at("only_holdout"));
  if (const std::string by = json.value("holdout_by", "position"); !SetHoldoutBy(by, mix)) {
    throw Error(ErrorKind::kInvalid, "a holdout by {:.200} needs a newer eshuf", by);
  }
  for (const Json& listed : json.at("sources")) {
    const pb::Mixture::Source& source = *mix.add_sources() = ParseSource(listed);
    if (source.has_start() != HasStarts(mix)) {
      throw Error(ErrorKind::kInvalid, "either all sources have `consumed`, or none");
    }
  }
  for (const Json& listed : json.value("resting", Json::array()))
    *mix.add_resting() = ParseSource(listed);
  CheckMixture(mix);
  return mix;
}

uint64_t DigestIn(const Json& source) {
  const auto fingerprint = ParseWholeNumber(source.at("digest").get<std::string>(), 16);
  if (!fingerprint) throw Error(ErrorKind::kInvalid, "`digest` must be 16 hex digits");
  return *fingerprint;
}

uint64_t CountAt(const Json& object, const char* field) {
  if (object.at(field).is_number_unsigned()) return object.at(field);
  throw Error(ErrorKind::kInvalid, "`{}` is not a count", field);
}

}  // namespace eshuf
