// Reading back a part that has arrived before, to compare a repeated load with it.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "cluster/client/load/session.h"

namespace eshuf {

// The SequenceHash of the part's records. `document` has the bytes of the one that `arrived` names.
// It reads all blocks but those whose hashes are `known` by name, and throws if one cannot be had.
Task<uint64_t> ReadStoredSequence(UploadSession& session, const pb::SealReply& arrived,
                                  const std::string& document,
                                  const std::map<std::string, uint64_t>& known);

}  // namespace eshuf
