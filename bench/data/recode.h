#pragma once

#include <string>

namespace bench {

// The least that a load does with a folder of gzip files of lines: on all cores, it decodes each
// file, and compresses each line by itself with a dictionary. Keeps nothing, and returns the
// seconds.
double SecondsToRecode(const std::string& folder);

}  // namespace bench
