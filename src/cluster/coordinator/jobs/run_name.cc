#include "cluster/coordinator/jobs/run_name.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <vector>

#include "cluster/coordinator/catalog/jobs.h"
#include "cluster/coordinator/http/fields.h"
#include "cluster/protocol/ids.h"
#include "records/order/mix_json.h"
#include "records/order/mixture.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

constexpr size_t kRunBytesMax = 200;
constexpr size_t kContinuedMax = 1000;

// A recipe that takes each source once stands for a request without repeats.
std::vector<std::string> RepeatsIn(const Recipe& recipe) {
  std::vector<std::string> repeats(recipe.mix.sources_size());
  for (size_t index = 0; std::string & repeat : repeats) {
    repeat = BillionthsText(NetRepeatOf(recipe.mix, index++));
  }
  if (std::ranges::count(repeats, "1") == std::ssize(repeats)) repeats.clear();
  return repeats;
}

}  // namespace

std::optional<std::string> RunField(const nlohmann::json& body) {
  const nlohmann::json run = body.value("run", nlohmann::json());
  if (run.is_null()) return std::nullopt;
  std::string name = run.is_string() ? run : "";
  const auto is_control = [](unsigned char c) { return c < ' ' || c == 0x7f; };
  if (name.empty() || name.size() > kRunBytesMax || std::ranges::any_of(name, is_control)) {
    throw Error(ErrorKind::kInvalid, "a run's name is one line of text, of 1 to {} bytes",
                kRunBytesMax);
  }
  return name;
}

std::vector<uint64_t> ContinuesField(const nlohmann::json& body) {
  std::vector<uint64_t> inputs;
  for (const std::string& text :
       TextsField(body, "continues").value_or(std::vector<std::string>())) {
    inputs.push_back(ParseId(text).value_or(0));
    if (inputs.back() == 0 || inputs.size() > kContinuedMax) {
      throw Error(ErrorKind::kInvalid, "continues must list the `input` of up to {} jobs",
                  kContinuedMax);
    }
  }
  return inputs;
}

uint64_t InputOf(std::span<const uint64_t> digests, const pb::Mixture& mix) {
  std::string text;
  for (int index = 0; const uint64_t digest : digests) {
    text += fmt::format("{}-{}\n", IdText(digest), Hex(mix.sources(index++).excluded().sha256()));
  }
  return LoadAs<uint64_t>(Sha256(text).data()) | 1;
}

uint64_t InputOfOneEpoch(uint64_t input, const pb::Mixture& mix, uint64_t epoch) {
  std::string text = fmt::format("{}-{}\n", IdText(input), epoch);
  for (int index = 0; index < mix.sources_size(); ++index) {
    text += fmt::format("{}+{}\n", StartOf(mix, index, epoch), mix.sources(index).repeat());
  }
  return LoadAs<uint64_t>(Sha256(text).data()) | 1;
}

std::string SourcesAsWritten(std::span<const std::string> names, const MixRequest& request) {
  const auto repeats = request.recipe ? RepeatsIn(*request.recipe) : request.repeats;
  return fmt::format("{}\n{}\n{}\n{},{},{}", fmt::join(names, ","), fmt::join(repeats, ","),
                     fmt::join(request.weights, ","), request.size_bytes.value_or(0),
                     request.size_tokens.value_or(0), request.records.value_or(0));
}

std::string DefaultRunName(std::string_view seed, std::string_view sources_as_written,
                           pb::Mixture mix) {
  mix.clear_sources();
  mix.clear_resting();
  const std::string text = fmt::format("{}\n{}\n{}", sources_as_written, MixJson(mix), seed);
  return std::string(kDefaultRunPrefix) + Hex(Sha256(text).substr(0, 8));
}

}  // namespace eshuf
