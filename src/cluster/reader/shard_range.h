// A shard's file as HTTP sees it. Coordinators and workers must answer alike.
#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include "cluster/protocol/read_requests.pb.h"
#include "runtime/net/http_range.h"

namespace eshuf {

// The ETag follows from the bytes, so it is the same on every holder and after a rebuild.
std::string ETagOf(uint32_t crc32, uint64_t bytes);

HttpRange ChooseShardRange(const HttpRequest& request, const pb::ShardPlace& shard);

// Which of the epoch's record bytes lie in that range of the file. There may be none.
std::pair<uint64_t, uint64_t> RecordBytesIn(const pb::ShardPlace& shard, const HttpRange& range);

}  // namespace eshuf
