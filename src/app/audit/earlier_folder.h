// A folder of output as the epoch that another comes after.
#pragma once

#include <cstddef>

#include "records/format/manifest.h"
#include "records/input/input.h"
#include "records/order/after.h"

namespace eshuf {

// Picks the folder's sources among `inputs`, which are from ListSources, by their counts of
// records. It proves the choice by any fingerprints in the manifest's mixture, and as an audit
// would. It fills in the mixture and the last number of `earlier`, whose job is the folder. Throws
// kInvalid if no choice fits.
void TraceFolder(const Manifest& manifest, const Inputs& inputs, uint64_t memory_bytes,
                 EarlierEpoch& earlier);

// An audit sees only the records that a folder took. Throws kInvalid if the folder has no
// fingerprints, and a change among the other records would go unseen.
void RequireProvableSources(const Manifest& manifest, std::string_view folder);

}  // namespace eshuf
