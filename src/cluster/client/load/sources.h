// Which of a part's files workers may read again, should they lose blocks.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <unordered_map>

#include "cluster/client/load/units.h"
#include "cluster/protocol/load_messages.pb.h"
#include "records/input/input.h"

namespace eshuf {

// Throws kInvalid, with the cause, if some of the input can have no source.
void RequireCacheable(const Inputs& inputs);

// The absolute form of a local path. It does not lead through the working folder unless the file
// is in it.
std::string LastingPath(const std::string& path);

// By path. See pb::DatasetFile::identity.
using FileIdentities = std::unordered_map<std::string_view, uint64_t>;

// Follows the links on the way to each file, and fills in Inputs::real_paths. It blocks.
FileIdentities IdentifyFiles(Inputs& inputs);

// Gives the list of all units one entry for each input with records, also if it is given several
// times in a row, and notes the inputs without any.
void ListEachFile(const Inputs& inputs, pb::BlockList& whole);

// After ListEachFile. `whole` lists the blocks of all the `loaded` units, which were `planned` so.
// A file gets a source if workers have read it, or if it is a local one under the team's roots.
// That they see the same file there need not be known, since digests prove whatever is read again.
void NoteSources(const Inputs& inputs, std::span<const pb::InputUnit> planned,
                 std::span<const LoadedUnit> loaded, const pb::SignedRoots& roots,
                 pb::BlockList& whole);

}  // namespace eshuf
