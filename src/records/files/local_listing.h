// Expands local folders and globs.
#pragma once

#include <string>

#include "records/files/storage.h"

namespace eshuf {

// As Storage::List. A path that exists is never taken for a glob. In a glob, the component `**`
// stands for any number of folders.
Listing ListLocal(const std::string& path, uint64_t bytes_max);

}  // namespace eshuf
