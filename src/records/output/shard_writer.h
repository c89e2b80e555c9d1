// From ordered records to the files of a folder of output. Calls block.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "records/files/storage.h"
#include "records/format/format.pb.h"
#include "runtime/base/bytes.h"

namespace eshuf {

// Writes one shard. Writers of different shards share nothing, so they may run on any threads or
// machines. The file appears at Finish; a writer destroyed before that leaves nothing.
class ShardWriter {
 public:
  // The heap that a compressing writer takes for each of its threads. Others take next to none.
  static constexpr uint64_t kCompressorBytes = 4 * kMiB;

  // The same for any format, or 0 if nothing is compressed.
  static uint64_t CompressorBytes(const pb::Format& format, bool zstd);

  // `threads` is how many compress at once. It changes no byte.
  ShardWriter(const std::string& folder, const pb::OutputPlan& plan, uint64_t shard,
              unsigned threads = 1);
  ShardWriter(const ShardWriter&) = delete;
  ShardWriter& operator=(const ShardWriter&) = delete;
  ~ShardWriter();

  // The next records. Each call is a write, so a few hundred KiB a call is best.
  // The two are separate streams: sizes may run ahead of their bytes, so a record may come in
  // pieces, and either argument may be empty.
  void Append(std::string_view bytes, std::span<const uint32_t> sizes);

  // All of the shard's records must have been appended.
  pb::WrittenShard Finish();

  // The same without making the file appear, which is left to a commit of `file`.
  pb::WrittenShard End();
  FileWriter& file();

 private:
  class State;
  std::unique_ptr<State> state_;
};

// Gives what Finish returned for a shard. It is asked for each shard once, in order.
using WrittenShardSource = std::function<pb::WrittenShard(uint64_t)>;

// The files that are written after the index, in this order.
struct Descriptions {
  std::string card;
  std::string manifest;
};

// Fills the index of `folder`.
Descriptions WriteIndex(FileWriter& index, const std::string& folder, const pb::OutputPlan& plan,
                        const WrittenShardSource& written);

}  // namespace eshuf
