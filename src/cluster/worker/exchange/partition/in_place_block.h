// Reads a block again from the user's files in which it was left.
#pragma once

#include "cluster/protocol/exchange.pb.h"
#include "cluster/worker/exchange/partition/run_maker.h"

namespace eshuf {

// For the block that the maker has begun. Throws kUnavailable if it may be this worker's mount that
// fails, and otherwise kInvalid, since another worker would find the same.
Task<> AddInPlaceBlock(RunMaker& maker);

// Throws as AddInPlaceBlock does if one of the files gives no byte, unless that is an I/O error in
// a folder that gives others. Of very many files it tries the first.
Task<> TouchFiles(Host& host, const pb::InputUnit& extents);

}  // namespace eshuf
