// eshuf's own output, where it is among the inputs. Calls block.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "records/format/format.pb.h"

namespace eshuf {

// The file that has a manifest's name in the folder, the present name or else the old one.
std::optional<pb::InputFile> FindManifest(std::string_view folder);

// The path of that file, or if there is none, the path that a new manifest gets.
std::string ManifestPath(std::string_view folder);

bool IsOwnManifest(const pb::InputFile& file);
bool HasOwnManifest(std::string_view folder);

// The memory that reading the folder's manifest takes. 0 if it has none of eshuf's.
uint64_t BytesToReadManifest(std::string_view folder);

// For each file that is a shard as the manifest beside it lists it, its format. Empty for others.
// Throws kInvalid if its output is unfinished, or lacks a shard, or has one too many. What
// the shards hold is left to CheckShardsAmong. Before it reads a manifest, it tells `admit` how
// much memory it will then have taken.
std::vector<std::string> ShardFormats(std::span<const pb::InputFile> files,
                                      const std::function<void(uint64_t)>& admit);

}  // namespace eshuf
