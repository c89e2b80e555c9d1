// eshuf's own output, where it is among the inputs. Calls block.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "records/input/input.h"

namespace eshuf {

bool IsOwnManifest(const pb::InputFile& file);
bool HasOwnManifest(std::string_view folder);

// An output that lies among other data was most likely made from it, and would double it. `files`
// are what the input `path` expands to.
void CheckOutputsBelow(const std::string& path, std::span<const pb::InputFile> files,
                       Inputs& inputs);

// As CheckOutputsBelow, for what a shell makes of a glob: all of one folder, or single files among
// which are all of an output's shards.
void CheckOutputsInShellGlob(std::span<const std::string> paths,
                             std::span<const pb::InputFile> files);

// Where the data is itself an output, a glob takes in the epochs that are written beside it. This
// refuses an output that was made of others, if a glob may have found them in a folder that
// `gets_output` at any depth. Where their counts of records allow that, it reads them within
// `limits`. Beside other inputs, whose records are not counted yet, it refuses any two.
void RefuseEpochsOfOneOutput(std::span<const std::string> paths, const Inputs& inputs,
                             const ReadLimits& limits,
                             const std::function<bool(std::string_view)>& gets_output);

// For each file that is a shard as the manifest beside it lists it, its format. Empty for others.
// Throws kInvalid if its output is unfinished, or lacks a shard, or has one too many. What
// the shards hold is left to CheckShardsAmong.
std::vector<std::string> ShardFormats(std::span<const pb::InputFile> files);

}  // namespace eshuf
