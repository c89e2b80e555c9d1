// Reading a folder of output back. Calls block.
#pragma once

#include <functional>
#include <string>

#include "records/format/manifest.h"
#include "records/input/input.h"

namespace eshuf {

// Throws kNotFound if the folder has none, and so is no finished output.
Manifest ReadManifest(const std::string& folder);

// The plan that would have written this folder. Throws kCorrupt if there is none.
pb::OutputPlan PlanOfFolder(const std::string& folder, const Manifest& manifest);

// Checks every shard's size, CRC, record count and part of the index, on all cores, and that the
// folder holds no other data. Throws kCorrupt, naming the first file at fault.
Manifest VerifyFolder(const std::string& folder);

// Hands over all the folder's records, in order. Throws kCorrupt after a shard that differs from
// the manifest.
void ReadFolderRecords(const std::string& folder,
                       const std::function<void(const RecordBatch&)>& take);

// The same for one shard of the folder's plan.
void ReadShardRecords(const std::string& folder, const pb::OutputPlan& plan,
                      const ShardEntry& shard, const std::function<void(const RecordBatch&)>& take);

// Gives `take` what each shard's writer returned, as the index tells it, without looking at the
// shards. It gives nothing if the index is missing or has the wrong header or size.
void RecallShards(const std::string& folder, const pb::OutputPlan& plan, const Manifest& manifest,
                  const std::function<void(const pb::WrittenShard&)>& take);

}  // namespace eshuf
