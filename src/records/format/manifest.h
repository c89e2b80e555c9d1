// What a finished epoch says about itself. It is the same wherever the epoch was shuffled.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "records/format/format.pb.h"

namespace eshuf {

// Spark, Hive and pyarrow take no file for data whose name begins with `_`.
inline constexpr std::string_view kManifestName = "_manifest.json";
inline constexpr std::string_view kOldManifestName = "manifest.json";  // Written up to 0.5.0.
inline constexpr std::string_view kIndexName = "_index";
inline constexpr std::string_view kSourcesName = "_sources";
inline constexpr std::string_view kDatasetCardName = ".huggingface.yaml";
// Given a folder, DuckDB's `read_json` reads its `*.json`, hidden or not, and so would take the
// manifest for the records. It fails on this file, and shows its name. Nothing else reads it.
inline constexpr std::string_view kDuckDbRefusalName =
    ".give-duckdb-the-shards-not-the-folder.json";
// Only some folders have these.
inline constexpr std::array kOptionalNames = {kSourcesName, kDuckDbRefusalName};

// What an unfinished output holds: that of one process, and that of an export.
inline constexpr std::string_view kDraftName = ".eshuf-draft";
inline constexpr std::string_view kNotesName = ".eshuf-export-1";

// A shard is its header, its records and its trailer. For most formats both are empty.
std::string ShardHeader(const pb::Format& format, uint64_t records);
std::string ShardTrailer(const pb::Format& format);

// So that names sort as their numbers do, an output of over 100,000 shards has six digits in all.
void FitShardNames(pb::Format& format, uint64_t shards);
bool HasSixDigits(std::string_view first_shard_name);

// "shard-00007.txt".
std::string ShardName(const pb::Format& format, uint64_t shard);

struct ShardEntry {
  std::string name;
  uint64_t records = 0;
  uint64_t bytes = 0;  // Of the decoded file, header and trailer included. So is the CRC.
  uint32_t crc32 = 0;
};

struct Manifest {
  std::string seed;
  uint64_t epoch = 0;
  std::string format;
  uint64_t records = 0;
  pb::Mixture mix;  // Without sources, unless it changes anything.
  std::vector<ShardEntry> shards;
};

// The shards, and their .idx files if they have any. Sorted.
std::vector<std::string> ShardFileNames(const Manifest& manifest);

// Whether the name is among those, or that of the folder in which Megatron keeps a shard's cache.
bool BelongsToShards(std::span<const std::string> file_names, const std::string& name);

std::string ManifestJson(const Manifest& manifest);
Manifest ParseManifest(std::string_view json);  // Throws kInvalid, also for a later version.

// A manifest omits a mixture that changes no record, but the next epoch needs its starts. So the
// dataset card ends with this comment. It is empty where the manifest says all, or for epoch 0
// without starts.
std::string StartsComment(const Manifest& manifest);

// The mixture with its starts, or no value if the folder does not tell them. Throws kInvalid.
std::optional<pb::Mixture> MixWithStarts(const Manifest& manifest,
                                         const std::optional<std::string>& card);

// A mixture may leave records out, so its folder cannot show what its sources were. This is the
// text of the file kSourcesName, with their fingerprints. No value if the manifest has no mixture,
// or a fingerprint is unknown, as for an epoch of 0.5.0.
std::optional<std::string> SourcesText(const pb::Mixture& mix);

// The texts of those of kOptionalNames that this plan's folder has, by their names.
std::map<std::string_view, std::string> OptionalFiles(const pb::OutputPlan& plan);

// Gives the sources of `mix` the fingerprints in that text. Throws kInvalid.
void ReadSourcesText(std::string_view text, pb::Mixture& mix);

}  // namespace eshuf
