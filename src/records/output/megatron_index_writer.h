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

  // Makes the file appear. All records must have been added.
  void Commit();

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
