// A woven file in memory, for tests.
#pragma once

#include <algorithm>
#include <cstdint>
#include <random>
#include <span>
#include <string>
#include <vector>

#include "cluster/store/weave.h"
#include "runtime/base/checksum.h"
#include "runtime/base/error.h"
#include "runtime/io/no_wait.h"

namespace eshuf {

class TestWeave final : public File {
 public:
  struct Take {
    uint32_t strand;
    uint32_t size;
  };

  explicit TestWeave(std::span<const Take> takes) {
    std::minstd_rand random(takes.size());
    std::vector<std::string> strands;
    for (const Take take : takes) {
      strands.resize(std::max<size_t>(strands.size(), take.strand + 1));
      for (uint32_t i = 0; i < take.size; ++i) blob += static_cast<char>(random());
      strands[take.strand] += View(blob).substr(blob.size() - take.size);
    }
    WeaveWriter writer(*this, blob.size());
    for (const std::string& strand : strands) {
      writer.AddStrand(stored.size());
      stored += strand;
    }
    for (size_t offset = 0; const Take take : takes) {
      writer.Take(take.strand, take.size, Crc32(View(blob).substr(offset, take.size)));
      offset += take.size;
    }
    const uint64_t end = writer.Finish();
    CHECK(end == stored.size());
  }

  WeaveReader Open() { return {*this, stored.size(), blob.size(), Crc32(blob)}; }

  void Read(uint64_t offset, std::span<char> into) override {
    if (cold && MustNotWait()) throw WouldWait();
    CHECK(offset <= stored.size() && into.size() <= stored.size() - offset);
    stored.copy(into.data(), into.size(), offset);
    ++reads;
  }
  void Write(uint64_t offset, std::string_view bytes) override {
    stored.resize(std::max(stored.size(), offset + bytes.size()));
    stored.replace(offset, bytes.size(), bytes);
  }
  uint64_t Size() override { return stored.size(); }
  void Sync() override {}
  void Expect(uint64_t offset, uint64_t size) override {
    if (offset < blob.size()) announced.push_back(size);
  }

  std::string blob;  // What it must read as.
  std::string stored;
  bool cold = false;  // Every read would wait.
  size_t reads = 0;
  std::vector<uint64_t> announced;  // The sizes of ranges of strands.
};

}  // namespace eshuf
