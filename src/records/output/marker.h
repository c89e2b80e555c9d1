// The proof that two processes see the same folder. One writes a file with a random name, and the
// other finds it. Nothing else can tell: a machine that lacks a mount has a folder of its own at
// the same path, which may hold the very same shards. Calls block.
#pragma once

#include <string>

namespace eshuf {

// Returns its path. It counts as an unfinished file, so whoever finishes the folder removes it.
std::string PutMarker(const std::string& folder);

bool SeesMarker(const std::string& path);

}  // namespace eshuf
