// What `shuffle --cluster` finds in its output folder, before the export that has the last word.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "app/cli/connection.h"
#include "local/shuffle.h"

namespace eshuf {

// kBegun: an export has claimed it.
enum class FolderState : uint8_t { kEmpty, kBegun, kFinished };

Error OccupiedFolder(const std::string& folder, std::string_view by);

// A failed export tells only its message, and not the kind of its error.
bool IsOccupiedFolder(const Error& error);

// Refuses before the load what the export would refuse after it. Only the workers need the right to
// look. It first removes the draft of a killed local `shuffle`, as the next of those would.
FolderState LookAtOutput(const std::string& folder, const LocalShuffleOptions& options);

// Whether the folder has the claim of an export of this committed job, or in doubt.
bool MayHaveClaimed(Connection& cluster, const std::string& job, const std::string& folder);

// Tells the folder's own files, by whatever path they are reached.
std::function<bool(const pb::InputFile&)> FilesOfFolder(const std::string& folder);

// The same for all ways to write one path.
std::string OneSpelling(std::string_view path);

}  // namespace eshuf
