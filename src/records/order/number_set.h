// Sets of record numbers, which may have many millions of members.
#pragma once

#include <bit>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace eshuf {

// It never changes, and copies share their memory. That is about three bytes a member, and at most
// two bits for each number in its range.
class NumberSet {
 public:
  static constexpr uint64_t kEnd = uint64_t{1} << 48;  // Members are less.

  NumberSet() = default;
  static NumberSet Of(std::vector<uint64_t> numbers);  // In any order, also with repeats.
  static NumberSet Union(std::span<const NumberSet> sets);

  // For each group of eight numbers that has a member: how many groups lie between it and the last
  // such group, as a LEB128, and a byte with a bit for each. Unpack throws kCorrupt.
  [[nodiscard]] std::string_view packed() const;
  static NumberSet Unpack(std::string packed);

  // The packed form of a set that has the same members from `begin` up to `end`, and few others.
  [[nodiscard]] std::string PackedAround(uint64_t begin, uint64_t end) const;

  [[nodiscard]] bool empty() const { return data_ == nullptr; }
  [[nodiscard]] uint64_t size() const;
  [[nodiscard]] uint64_t highest() const;

  // Of the members in ascending order, each in decimal and followed by a line feed.
  [[nodiscard]] std::string Sha256() const;

  // The first `count` members from `begin` on, or all of those.
  [[nodiscard]] std::vector<uint64_t> From(uint64_t begin, size_t count) const;

  // The members from `begin` up to `end`, in ascending order.
  void ForEach(uint64_t begin, uint64_t end, const auto& visit) const {
    for (Cursor at = Seek(begin); at.bits != 0 && at.first() < end; at.Advance()) {
      at.ForEach([&](uint64_t number) {
        if (begin <= number && number < end) visit(number);
      });
    }
  }

 private:
  struct Data;
  class Packer;

  // At one group.
  struct Cursor {
    std::string_view rest;
    uint64_t groups = 0;  // Up to and including this one.
    uint8_t bits = 0;     // 0 past the last.

    [[nodiscard]] uint64_t first() const { return 8 * (groups - 1); }
    void Advance();
    void ForEach(const auto& visit) const {
      for (unsigned left = bits; left != 0; left &= left - 1)
        visit(first() + std::countr_zero(left));
    }
  };

  [[nodiscard]] Cursor Seek(uint64_t number) const;  // The first group that does not end before it.

  std::shared_ptr<const Data> data_;
};

// By a source's name, or by their Sha256.
using NumberSets = std::map<std::string, NumberSet, std::less<>>;

// As a pb::PackedSets. Unpacking throws kCorrupt.
std::string PackSets(const NumberSets& sets);
NumberSets UnpackSets(const std::string& packed);

}  // namespace eshuf
