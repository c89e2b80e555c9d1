#include "records/format/manifest.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

#include "records/format/megatron_index.h"
#include "records/format/record_format.h"
#include "records/order/job_key.h"
#include "records/order/mix_request.h"
#include "records/order/mixture.h"

namespace eshuf {
namespace {

constexpr uint64_t kManifestVersion = 1;

std::string Quoted(const std::string& text) { return nlohmann::json(text).dump(); }

uint64_t CountAt(const nlohmann::json& object, const char* field) {
  if (object.at(field).is_number_unsigned()) return object.at(field);
  throw Error(ErrorKind::kInvalid, "not a manifest: `{}` is not a count", field);
}

ShardEntry ParseShard(const nlohmann::json& json) {
  ShardEntry shard{.name = json.at("name"),
                   .records = CountAt(json, "records"),
                   .bytes = CountAt(json, "bytes")};
  if (!shard.name.starts_with("shard-") || shard.name.find('/') != std::string::npos) {
    throw Error(ErrorKind::kInvalid, "not a manifest: {} is no shard's name", Quoted(shard.name));
  }
  const std::string crc = json.at("crc32");
  const char* const end = crc.data() + crc.size();
  if (crc.size() != 8 || std::from_chars(crc.data(), end, shard.crc32, 16).ptr != end) {
    throw Error(ErrorKind::kInvalid, "not a manifest: {} is no CRC", Quoted(crc));
  }
  return shard;
}

// What eshuf 0.2.0 could make keeps its manifest, so later fields appear only where they are used.
std::string MixJson(const pb::Mixture& mix) {
  if (!ChangesAnything(mix)) return "";
  std::string json = fmt::format(
      R"(  "mix": {{"name": "{}", "holdout": {}, {}"only_holdout": {}, "sources": [)", kMixName,
      BillionthsText(mix.holdout()), mix.holdout_by_content() ? R"("holdout_by": "content", )" : "",
      mix.only_holdout());
  std::string_view separator;
  for (const pb::Mixture::Source& source : mix.sources()) {
    json += fmt::format("{}\n    {{\"records\": {}, \"repeat\": {}", std::exchange(separator, ","),
                        source.records(), BillionthsText(source.repeat()));
    if (source.has_start()) json += ", \"consumed\": " + BillionthsText(source.start());
    json += '}';
  }
  return json + "\n  ]},\n";
}

pb::Mixture ParseMix(const nlohmann::json& json) {
  if (json.at("name") != kMixName) {
    throw Error(ErrorKind::kInvalid, "a manifest with the mixture {} needs a newer eshuf",
                json.at("name").dump());
  }
  // A double keeps the 15 digits that these may have.
  const auto billionths = [](const nlohmann::json& number, std::string_view what) {
    return ParseBillionths(fmt::to_string(number.get<double>()), what);
  };
  pb::Mixture mix;
  mix.set_holdout(billionths(json.at("holdout"), "a manifest's holdout"));
  mix.set_only_holdout(json.at("only_holdout"));
  mix.set_holdout_by_content(json.value("holdout_by", "") == "content");
  for (const nlohmann::json& listed : json.at("sources")) {
    pb::Mixture::Source& source = *mix.add_sources();
    source.set_records(CountAt(listed, "records"));
    source.set_repeat(billionths(listed.at("repeat"), "a manifest's repeat"));
    if (json.at("sources").front().contains("consumed")) {
      source.set_start(billionths(listed.at("consumed"), "a manifest's consumed"));
    }
  }
  CheckMixture(mix);
  return mix;
}

}  // namespace

std::string ShardHeader(const pb::Format& format, uint64_t records) {
  return MakeRecordFormat(format)->ShardHeader(records);
}

std::string ShardTrailer(const pb::Format& format) {
  return MakeRecordFormat(format)->ShardTrailer();
}

void FitShardNames(pb::Format& format, uint64_t shards) { format.set_six_digits(shards > 100'000); }

bool HasSixDigits(std::string_view first_shard_name) {
  return first_shard_name.starts_with("shard-000000.");
}

std::string ShardName(const pb::Format& format, uint64_t shard) {
  return fmt::format("shard-{:0{}}.{}", shard, format.six_digits() ? 6 : 5, format.extension());
}

std::vector<std::string> ShardFileNames(const Manifest& manifest) {
  std::vector<std::string> names;
  for (const ShardEntry& shard : manifest.shards) {
    if (IsMegatron(manifest.format)) names.push_back(MegatronIndexPath(shard.name));
    names.push_back(shard.name);
  }
  std::ranges::sort(names);
  return names;
}

bool BelongsToShards(std::span<const std::string> file_names, const std::string& name) {
  return std::ranges::binary_search(file_names, name) ||
         std::ranges::binary_search(file_names, name + ".idx");
}

// Laid out here, so that its bytes do not depend on a library's version.
std::string ManifestJson(const Manifest& manifest) {
  std::string json = fmt::format(
      "{{\n  \"version\": {},\n  \"order\": \"{}\",\n  \"seed\": {},\n  \"epoch\": {},\n"
      "  \"format\": {},\n  \"records\": {},\n{}  \"shards\": [",
      kManifestVersion, kOrderName, Quoted(manifest.seed), manifest.epoch, Quoted(manifest.format),
      manifest.records, MixJson(manifest.mix));
  constexpr size_t kLineBytesAmple = 128;
  json.reserve(json.size() + (manifest.shards.size() * kLineBytesAmple));
  std::string_view separator;
  for (const ShardEntry& shard : manifest.shards) {
    json += fmt::format(
        "{}\n    {{\"name\": {}, \"records\": {}, \"bytes\": {}, \"crc32\": \"{:08x}\"}}",
        std::exchange(separator, ","), Quoted(shard.name), shard.records, shard.bytes, shard.crc32);
  }
  json += "\n  ]\n}\n";
  return json;
}

Manifest ParseManifest(std::string_view json) {
  try {
    const auto root = nlohmann::json::parse(json);
    if (root.at("version") != kManifestVersion || root.at("order") != kOrderName) {
      throw Error(ErrorKind::kInvalid, "a manifest of version {} and order {} needs a newer eshuf",
                  root.at("version").dump(), root.at("order").dump());
    }
    Manifest manifest{.seed = root.at("seed"),
                      .epoch = CountAt(root, "epoch"),
                      .format = root.at("format"),
                      .records = CountAt(root, "records")};
    if (root.contains("mix")) manifest.mix = ParseMix(root.at("mix"));
    for (const auto& shard : root.at("shards")) manifest.shards.push_back(ParseShard(shard));
    if (manifest.shards.empty()) throw Error(ErrorKind::kInvalid, "not a manifest: no shards");
    return manifest;
  } catch (const nlohmann::json::exception& error) {
    throw Error(ErrorKind::kInvalid, "not a manifest: {}", error.what());
  }
}

}  // namespace eshuf
