// Datasets and epochs as a coordinator holds them: in the bytes that are stored. Parsed whole, they
// would take many times as much memory. They never change, so any thread may read them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <ranges>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/protocol/block_sheet.h"
#include "cluster/protocol/stored.pb.h"
#include "records/order/digest.h"

namespace eshuf {

// Of a pb::Epoch. Version 1 has no coded records.
inline constexpr uint32_t kDocumentVersion = 3;

struct KeptSets;

class PackedDataset {
 public:
  using Sink = std::function<void(const pb::Block&)>;

  // Earlier ones have a message for each block. They are read, but never written.
  static constexpr uint32_t kVersion = 4;

  // Throws kInvalid for a later version, and kCorrupt for bytes that are no pb::Dataset. So does
  // reading a block, for the bytes of its own.
  explicit PackedDataset(std::string_view bytes);
  explicit PackedDataset(pb::Dataset dataset);  // With its blocks as messages.

  PackedDataset(pb::Dataset rest, std::span<const std::string_view> dictionaries,
                std::vector<BlockSheet> sheets);

  // With the blocks that `produce` gives to its sink.
  PackedDataset(pb::Dataset rest, std::span<const std::string_view> dictionaries,
                const std::function<void(const Sink&)>& produce);

  // The same dataset, with sheets that BlockSheet::WithPlaces has made of its own.
  [[nodiscard]] PackedDataset Moved(pb::Dataset rest, std::vector<BlockSheet> sheets) const;

  [[nodiscard]] std::vector<std::string_view> pieces() const;  // What is stored, end to end.
  [[nodiscard]] uint64_t stored_bytes() const;
  [[nodiscard]] uint64_t memory_bytes() const;                     // About.
  [[nodiscard]] const pb::Dataset& rest() const { return rest_; }  // No blocks or dictionaries.
  [[nodiscard]] std::vector<std::string_view> dictionaries() const;
  [[nodiscard]] const std::vector<BlockSheet>& sheets() const { return sheets_; }

  // Of all its records, numbered from 0: as they are stored, and as they were in the input.
  [[nodiscard]] const Digest& stored_digest() const { return stored_digest_; }
  [[nodiscard]] const Digest& decoded_digest() const { return decoded_digest_; }
  [[nodiscard]] bool any_in_place() const { return any_in_place_; }

  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] pb::Block item(size_t index) const;
  [[nodiscard]] auto items() const {
    return std::views::iota(size_t{0}, size()) |
           std::views::transform([this](size_t index) { return item(index); });
  }

  // These take a tenth of the time of `item`, and Read a third, if its message is used again.
  [[nodiscard]] BlockFigures facts(size_t index) const {
    return SheetOf(index).facts(index % kSheetBlocks);
  }
  [[nodiscard]] BlockPlace place(size_t index) const {
    return SheetOf(index).place(index % kSheetBlocks);
  }
  [[nodiscard]] WorkerId home(size_t index) const {
    return SheetOf(index).home(index % kSheetBlocks);
  }
  void Read(size_t index, auto& block_or_blob) const {
    SheetOf(index).Read(index % kSheetBlocks, block_or_blob);
  }

  // For a block that is soon to be read. Its numbers lie far apart in memory.
  void Prefetch(size_t index) const {
    SheetOf(index).blocks().Prefetch(index % kSheetBlocks);
    SheetOf(index).places().Prefetch(index % kSheetBlocks);
  }

  [[nodiscard]] KeptSets& kept_sets() const { return *kept_sets_; }

 private:
  [[nodiscard]] const BlockSheet& SheetOf(size_t index) const;
  void AddUp();
  void WriteHeads();

  pb::Dataset rest_;
  std::vector<SharedBytes> dictionaries_;
  std::vector<BlockSheet> sheets_;
  std::vector<std::string> heads_;  // The serialized rest, and what stands before each other field.
  size_t size_ = 0;
  Digest stored_digest_;
  Digest decoded_digest_;
  bool any_in_place_ = false;
  std::shared_ptr<KeptSets> kept_sets_;
};

// Makes a dataset of its stored bytes as they arrive. Throws as PackedDataset does.
class DatasetReader {
 public:
  // The tables that are the same as those of `earlier`, which may be null, share its memory. A
  // change of holders leaves five sixths of a document so.
  explicit DatasetReader(std::shared_ptr<const PackedDataset> earlier = nullptr)
      : earlier_(std::move(earlier)) {}

  DatasetReader& Add(std::string_view bytes);
  PackedDataset Finish();

 private:
  void AddField(uint32_t tag, std::string_view field);
  [[nodiscard]] SharedBytes TableOfBlocks(std::string_view bytes) const;

  std::shared_ptr<const PackedDataset> earlier_;
  std::string unread_;  // The beginning of a field.
  std::string rest_;
  std::vector<std::string> dictionaries_;
  SheetWriter messages_;
  std::vector<SharedBytes> blocks_;  // Null where the earlier table is the same.
  std::vector<SharedBytes> places_;
};

inline Digest DigestOf(const PackedDataset& dataset) { return dataset.decoded_digest(); }

// Each segment is parsed when it is asked for.
class PackedEpoch {
 public:
  using Sink = std::function<void(const pb::Segment&)>;

  // Throws as PackedDataset does.
  explicit PackedEpoch(std::string bytes);
  explicit PackedEpoch(const pb::Epoch& epoch);

  // `rest` with these dictionaries, and with the segments that `produce` gives to its sink. It is
  // called twice, to measure and to write, and must give the same ones both times.
  PackedEpoch(const pb::Epoch& rest, std::span<const std::string_view> dictionaries,
              const std::function<void(const Sink&)>& produce);

  [[nodiscard]] const std::string& bytes() const { return bytes_; }
  [[nodiscard]] std::vector<std::string_view> pieces() const { return {bytes_}; }
  [[nodiscard]] const pb::Epoch& rest() const { return rest_; }      // No segments or dictionaries.
  [[nodiscard]] std::vector<std::string_view> dictionaries() const;  // Within `bytes`.
  [[nodiscard]] uint64_t memory_bytes() const { return memory_bytes_; }  // About.
  [[nodiscard]] size_t size() const { return starts_.size(); }
  [[nodiscard]] pb::Segment item(size_t index) const;
  [[nodiscard]] auto items() const {
    return std::views::iota(size_t{0}, size()) |
           std::views::transform([this](size_t index) { return item(index); });
  }

 private:
  void Index();

  std::string bytes_;
  std::vector<size_t> starts_;
  std::vector<size_t> dictionary_starts_;
  pb::Epoch rest_;
  uint64_t memory_bytes_ = 0;
};

// The first whole fields of a serialized message that have at least so many bytes. All of it, if it
// is shorter or malformed.
std::string_view FirstFields(std::string_view message, size_t bytes_min);

// What stands before the value of a field that holds a message.
std::string FieldHead(int number, size_t value_bytes);

// Adds a field that holds the serialized message `value` to the serialized `message`.
void AppendField(std::string& message, int number, std::string_view value);

}  // namespace eshuf
