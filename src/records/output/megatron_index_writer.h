// Writes the .idx file that Megatron needs beside a shard. Each record is a document of one
// sequence. Calls block.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "records/files/storage.h"
#include "records/format/megatron_index.h"
#include "runtime/io/disk.h"

namespace eshuf {

// The index lists all lengths and then all offsets, so the lengths are needed twice. Those of a
// large shard wait in the temporary folder.
class MegatronIndexWriter {
 public:
  MegatronIndexWriter(const std::string& path, MegatronType type, uint64_t records);

  void Add(std::span<const uint32_t> sizes);

  // All records must have been added. Returns a writer whose commit makes the index appear and
  // then `shard`, so that no shard is ever there without it.
  std::unique_ptr<FileWriter> EndBeside(std::unique_ptr<FileWriter> shard);

 private:
  void Spill();
  void AppendOffsets(std::span<const uint32_t> lengths);

  MegatronType type_;
  uint64_t records_;
  std::unique_ptr<FileWriter> file_;
  std::vector<uint32_t> lengths_;  // Those after the spilled ones.
  std::unique_ptr<File> spill_;
  uint64_t offset_ = 0;
};

}  // namespace eshuf
