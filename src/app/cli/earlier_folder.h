// What --after learns from a folder of output.
#pragma once

#include <string>
#include <string_view>

#include "records/order/earlier_epoch.h"

namespace eshuf {

// A mixture's folder lists its sources. A plain epoch's folder is the same however its input was
// divided, so this reads all its records, unless its seed is not `seed`. Throws kInvalid, saying
// how else to go on, if the folder cannot tell.
EarlierEpoch ReadEarlierEpoch(const std::string& folder, std::string_view seed);

}  // namespace eshuf
