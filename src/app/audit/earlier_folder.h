// A folder of output as the epoch that another comes after.
#pragma once

#include <cstddef>

#include "records/format/manifest.h"
#include "records/input/input.h"
#include "records/order/after.h"

namespace eshuf {

// Finds the folder's sources among `inputs`, which are from ListSources, and proves the choice as
// an audit would. It goes by the fingerprints in the manifest's mixture, or else by counts of
// records. It fills in the mixture and the last number of `earlier`, whose job is the folder.
// Throws kInvalid if no choice fits.
void TraceFolder(const Manifest& manifest, const Inputs& inputs, uint64_t memory_bytes,
                 EarlierEpoch& earlier);

}  // namespace eshuf
