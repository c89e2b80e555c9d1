#include "records/order/earlier_epoch.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "records/order/mix_request.h"
#include "records/order/mixture.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr int kSourcesVersion = 1;

uint64_t CheckedEnd(const std::string& name, __uint128_t end) {
  if (end <= kRepeatMax) return static_cast<uint64_t>(end);
  throw Error(ErrorKind::kInvalid, "{} ends after more than {} passes, so nothing can follow it",
              name, kRepeatMax / kBillion);
}

}  // namespace

EarlierEpoch EarlierEpoch::Parse(std::string name, const nlohmann::json& report) {
  try {
    if (report.value("version", kSourcesVersion) != kSourcesVersion) {
      throw Error(ErrorKind::kInvalid, "going on after {} needs a newer eshuf", name);
    }
    if (const std::string state = report.value("state", "");
        state == "failed" || state == "cancelled") {
      throw Error(ErrorKind::kInvalid, "job {} is {}, so it has consumed nothing", name, state);
    }
    EarlierEpoch epoch{.name = name, .seed = report.at("seed")};
    for (const nlohmann::json& source : report.at("sources")) {
      const auto billionths = [&](const char* field) {
        return ParseBillionths(fmt::to_string(source.at(field).get<double>()),
                               fmt::format("a {} in {}", field, name));
      };
      const std::string fingerprint = source.at("fingerprint");
      epoch.sources.push_back(
          {.fingerprint = ParseWholeNumber(fingerprint, 16).value_or(0),
           .end = CheckedEnd(name, billionths("start") + billionths("repeat"))});
    }
    return epoch;
  } catch (const nlohmann::json::exception&) {
    throw Error(ErrorKind::kInvalid,
                "{} does not say what its sources held, as epochs of eshuf 0.2.0 do not. Use "
                "--consumed instead: for each source, its repeat times the epochs so far",
                name);
  }
}

EarlierEpoch EarlierEpoch::Plain(std::string name, std::string seed, uint64_t epoch) {
  const uint64_t end = CheckedEnd(name, (static_cast<__uint128_t>(epoch) + 1) * kBillion);
  return {.name = std::move(name), .seed = std::move(seed), .plain_end = end};
}

std::vector<uint64_t> StartsAfter(std::span<const EarlierEpoch> epochs,
                                  std::span<const MixSource> sources) {
  std::map<uint64_t, uint64_t> ends;
  const auto reach = [&](uint64_t fingerprint, uint64_t end) {
    ends[fingerprint] = std::max(ends[fingerprint], end);
  };
  for (const EarlierEpoch& epoch : epochs) {
    for (const auto [fingerprint, end] : epoch.sources) reach(fingerprint, end);
    if (!epoch.plain) continue;
    for (const MixSource& source : sources) {
      if (source.fingerprint != 0 && epoch.plain->Has(source)) {
        reach(source.fingerprint, epoch.plain_end);
      }
    }
  }
  std::vector<uint64_t> starts;
  starts.reserve(sources.size());
  for (const MixSource& source : sources) starts.push_back(ends[source.fingerprint]);
  return starts;
}

// Laid out here, so that its bytes do not depend on a library's version.
std::string SourcesJson(const pb::Mixture& mix, const std::string& seed, uint64_t epoch) {
  if (mix.sources().empty() || mix.sources(0).fingerprint() == 0) return "";
  std::string json = fmt::format(R"({{"version": {}, "seed": {}, "sources": [)", kSourcesVersion,
                                 nlohmann::json(seed).dump());
  for (size_t index = 0; const pb::Mixture::Source& source : mix.sources()) {
    json +=
        fmt::format("{}\n  {{\"fingerprint\": \"{:016x}\", \"start\": {}, \"repeat\": {}}}",
                    index == 0 ? "" : ",", source.fingerprint(),
                    BillionthsText(StartOf(mix, index, epoch)), BillionthsText(source.repeat()));
    ++index;
  }
  return json + "\n]}\n";
}

}  // namespace eshuf
