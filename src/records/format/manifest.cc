#include "records/format/manifest.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

#include "records/format/megatron_index.h"
#include "records/format/record_format.h"
#include "records/order/job_key.h"
#include "records/order/mix_json.h"
#include "records/order/mixture.h"

namespace eshuf {
namespace {

constexpr uint64_t kManifestVersion = 1;
constexpr std::string_view kStartsMark = "# eshuf mix: ";

std::string Quoted(const std::string& text) { return nlohmann::json(text).dump(); }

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
      manifest.records,
      ChangesAnything(manifest.mix) ? "  \"mix\": " + MixJson(manifest.mix) + ",\n" : "");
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

std::string StartsComment(const Manifest& manifest) {
  if (ChangesAnything(manifest.mix) || (manifest.epoch == 0 && !HasStarts(manifest.mix))) return "";
  std::string mix = HasStarts(manifest.mix) ? MixJson(manifest.mix) : "null";
  std::erase_if(mix, [](char c) { return c == ' ' || c == '\n'; });
  return fmt::format("{}{}\n", kStartsMark, mix);
}

std::optional<pb::Mixture> MixWithStarts(const Manifest& manifest,
                                         const std::optional<std::string>& card) {
  if (!manifest.mix.sources().empty()) return manifest.mix;
  if (!card) return std::nullopt;
  const size_t mark = card->rfind(kStartsMark);
  if (mark == std::string::npos) {
    return manifest.epoch == 0 ? std::optional(manifest.mix) : std::nullopt;
  }
  try {
    const size_t begin = mark + kStartsMark.size();
    const auto mix = nlohmann::json::parse(card->substr(begin, card->find('\n', begin) - begin));
    return mix.is_null() ? manifest.mix : ParseMix(mix);
  } catch (const nlohmann::json::exception& error) {
    throw Error(ErrorKind::kInvalid, "{} is damaged: {}", kDatasetCardName, error.what());
  }
}

std::optional<std::string> SourcesText(const pb::Mixture& mix) {
  if (!ChangesAnything(mix)) return std::nullopt;
  std::string text = R"({"eshuf_sources": 1, "sources": [)";
  for (std::string_view separator; const pb::Mixture::Source& source : mix.sources()) {
    if (source.fingerprint() == 0) return std::nullopt;
    text += fmt::format("{}\n  {{\"digest\": \"{:016x}\"}}", separator, source.fingerprint());
    separator = ",";
  }
  return text + "\n]}\n";
}

std::map<std::string_view, std::string> OptionalFiles(const pb::OutputPlan& plan) {
  std::map<std::string_view, std::string> files;
  if (auto text = SourcesText(plan.mix())) files[kSourcesName] = *std::move(text);
  if (plan.format().extension() == "jsonl" || plan.format().name() == "lines") {
    files[kDuckDbRefusalName] =
        "This is not JSON, so that DuckDB's read_json('DIR') fails rather than take the manifest\n"
        "for the records. Use read_json('DIR/shard-*').\n";
  }
  return files;
}

void ReadSourcesText(std::string_view text, pb::Mixture& mix) {
  try {
    const auto root = nlohmann::json::parse(text);
    if (CountAt(root, "eshuf_sources") != 1) {
      throw Error(ErrorKind::kInvalid, "its version needs a newer eshuf");
    }
    if (std::ssize(root.at("sources")) != mix.sources_size()) {
      throw Error(ErrorKind::kInvalid, "it lists other sources than the manifest");
    }
    for (int index = 0; const nlohmann::json& source : root.at("sources")) {
      mix.mutable_sources(index++)->set_fingerprint(DigestIn(source));
    }
  } catch (const std::exception& error) {
    throw Error(ErrorKind::kInvalid, "{} cannot be read: {}", kSourcesName, error.what());
  }
}

}  // namespace eshuf
