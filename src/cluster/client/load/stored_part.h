// Reading back a part that has arrived before, to compare a repeated load with it.
#pragma once

#include <cstdint>

#include "cluster/client/load/session.h"

namespace eshuf {

// The SequenceHash of the part's records. `arrived` has a document. Throws if some cannot be had.
Task<uint64_t> ReadStoredSequence(UploadSession& session, const pb::SealReply& arrived);

}  // namespace eshuf
