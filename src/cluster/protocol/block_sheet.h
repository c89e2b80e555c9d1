// Consecutive blocks of a dataset, as its document stores them: one table of what they are, and one
// of where they are. A block takes about 50 bytes, and is read without being parsed.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "cluster/protocol/columns.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/stored.pb.h"
#include "records/order/digest.h"

namespace eshuf {

inline constexpr size_t kSheetBlocks = 65'536;  // A dataset's last sheet may have fewer.

// The numbers of a pb::Block.
struct BlockFigures {
  Digest stored;
  Digest decoded;  // As DecodedDigestOf gives it.
  uint64_t blob_bytes = 0;
  uint64_t dictionary = 0;
  bool in_place = false;
};

struct BlockPlace {
  WorkerId home;
  boost::container::small_vector<WorkerId, 4> holders;
};

// A sheet never changes, and its copies share the bytes. Reading a malformed one throws kCorrupt.
class BlockSheet {
 public:
  BlockSheet(Columns blocks, Columns places);

  [[nodiscard]] const Columns& blocks() const { return blocks_; }
  [[nodiscard]] const Columns& places() const { return places_; }
  [[nodiscard]] size_t size() const { return blocks_.rows(); }

  [[nodiscard]] BlockFigures facts(size_t row) const;
  [[nodiscard]] BlockPlace place(size_t row) const;
  [[nodiscard]] WorkerId home(size_t row) const;

  // These overwrite the message. One that is used again saves the allocations.
  void Read(size_t row, pb::Block& block) const;
  void Read(size_t row, pb::Blob& blob) const;

  [[nodiscard]] BlockSheet WithPlaces(std::span<const BlockPlace> places) const;

 private:
  [[nodiscard]] WorkerId WorkerNumbered(uint64_t number) const;

  Columns blocks_;
  Columns places_;
};

// Keeps every field of a block, also one that it does not know.
class SheetWriter {
 public:
  SheetWriter();

  void Add(const pb::Block& block);
  std::vector<BlockSheet> Finish();

 private:
  void EndSheet();

  std::vector<BlockSheet> sheets_;
  std::vector<std::vector<uint64_t>> columns_;
  std::string messages_;
  std::vector<BlockPlace> places_;
  pb::Block read_back_;
};

// Of a document of any version that was parsed whole.
std::vector<pb::Block> BlocksOf(const pb::Dataset& dataset);

}  // namespace eshuf
