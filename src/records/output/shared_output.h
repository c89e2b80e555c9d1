// A folder of output that many machines write, in any number of attempts. Shards appear one by
// one, each whole, and the manifest last. All progress is in the folder, so any step may be
// repeated, by anyone, also while a stale attempt at it is still running.
//
// A folder that is finished stays so, also while it is repaired.
//
// Attempts may compress a shard into different bytes. So each notes its own before it commits, the
// first to commit wins, and the note that fits the file counts.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "records/files/storage.h"
#include "records/format/format.pb.h"

namespace eshuf {

// Claims `folder`, and returns each shard's stamp (see shard_check.h), or 0 if it is still to be
// written. So is one that has the wrong size, which is removed. `manifest_json` is the epoch's.
// Throws kConflict if the folder holds anything but this same output, finished or not.
std::vector<uint64_t> BeginSharedOutput(const std::string& folder, const pb::OutputPlan& plan,
                                        std::string_view manifest_json);

// Whether an attempt has finished the folder. That removes the notes and the unfinished files of
// any other attempt, whose steps may then fail.
bool IsSharedOutputFinished(const std::string& folder);

// Whether an attempt has written and noted the shard.
bool HasSharedShard(const std::string& folder, const pb::OutputPlan& plan, uint64_t shard);

// Notes what ShardWriter::End returned, and commits its file. False if another attempt was first.
bool CommitSharedShard(const std::string& folder, const pb::WrittenShard& shard, FileWriter& file);

// Writes the index and the manifest, and removes the notes. Throws kNotFound if a shard is missing.
void FinishSharedOutput(const std::string& folder, const pb::OutputPlan& plan,
                        std::string_view manifest_json);

}  // namespace eshuf
