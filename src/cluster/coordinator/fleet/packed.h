// Datasets and epochs as a coordinator holds them: the bytes that are stored, and where each block
// or segment begins. Parsed whole, they would take three to four times as much memory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <ranges>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/protocol/stored.pb.h"
#include "records/order/digest.h"

namespace eshuf {

// A `Document` whose repeated field number `kField` holds `Item`s, each parsed when it is asked
// for. It never changes, so any thread may read it.
template <typename Document, typename Item, int kField>
class Packed {
 public:
  using Sink = std::function<void(const Item&)>;

  // Throws kCorrupt for bytes that are no such message. So does `item`, for the bytes of its own.
  explicit Packed(std::string bytes);
  explicit Packed(const Document& document) : Packed(document.SerializeAsString()) {}

  // `rest` with these dictionaries, and with the items that `produce` gives to its sink. It is
  // called twice, to measure and to write, and must give the same items both times.
  Packed(const Document& rest, std::span<const std::string_view> dictionaries,
         const std::function<void(const Sink&)>& produce);

  [[nodiscard]] const std::string& bytes() const { return bytes_; }
  [[nodiscard]] const Document& rest() const { return rest_; }  // All but items and dictionaries.
  [[nodiscard]] std::vector<std::string_view> dictionaries() const;      // Within `bytes`.
  [[nodiscard]] uint64_t memory_bytes() const { return memory_bytes_; }  // About.
  [[nodiscard]] size_t size() const { return starts_.size(); }
  [[nodiscard]] Item item(size_t index) const;
  [[nodiscard]] auto items() const {
    return std::views::iota(size_t{0}, size()) |
           std::views::transform([this](size_t index) { return item(index); });
  }

 private:
  void Index();

  std::string bytes_;
  std::vector<uint32_t> starts_;
  std::vector<uint32_t> dictionary_starts_;
  Document rest_;
  uint64_t memory_bytes_ = 0;
};

using PackedDataset = Packed<pb::Dataset, pb::Block, pb::Dataset::kBlocksFieldNumber>;
using PackedEpoch = Packed<pb::Epoch, pb::Segment, pb::Epoch::kSegmentsFieldNumber>;

// Of all its records as they were in the input, numbered from 0.
Digest DigestOf(const PackedDataset& dataset);

// What stands before the value of a field that holds a message.
std::string FieldHead(int number, size_t value_bytes);

// Adds a field that holds the serialized message `value` to the serialized `message`.
void AppendField(std::string& message, int number, std::string_view value);

}  // namespace eshuf
