// `eshuf shuffle --cluster`: a load, a job and an export in a row, with the local command's bytes.
#pragma once

#include "app/cli/progress_bar.h"
#include "local/shuffle.h"

namespace eshuf {

// Removes what it has put on the cluster once the output is whole, or if the request is refused.
// After any other failure that stays, and the same call goes on from it. With `seed_is_drawn`, it
// then takes the earlier call's seed. Throws kConflict while another call writes the same folder.
LocalShuffleResult ShuffleOnCluster(const LocalShuffleOptions& options, bool seed_is_drawn,
                                    ProgressBar& bar);

// As PreviewLocally. The cluster counts the inputs by loading them.
LocalShuffleResult PreviewOnCluster(const LocalShuffleOptions& options, ProgressBar& bar);

}  // namespace eshuf
