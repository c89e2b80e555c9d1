// Keeps the program's own size out of its resident memory.
#pragma once

namespace eshuf {

// Linking, parsing flags and setting up OpenSSL touch megabytes of code and tables that are never
// needed again. This gives all such pages back. Those that are needed return from the page cache.
void UnmapCode();

}  // namespace eshuf
