// eshuf's own output, where it is among the inputs. Calls block.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "records/input/input.h"

namespace eshuf {

bool IsOwnManifest(const pb::InputFile& file);

// An output that lies among other data was most likely made from it, and would double it. `files`
// are what the input `path` expands to.
void CheckOutputsBelow(const std::string& path, std::span<const pb::InputFile> files,
                       Inputs& inputs);

// The same for `paths` that are all that one folder shows, as a shell makes them of `FOLDER/*`.
void CheckOutputsInShellGlob(std::span<const std::string> paths,
                             std::span<const pb::InputFile> files);

// For each file that is a shard as the manifest beside it lists it, its format. Empty for others.
// Throws kInvalid if its output is unfinished or lacks a shard, which nothing else would show.
std::vector<std::string> ShardFormats(std::span<const pb::InputFile> files);

}  // namespace eshuf
