#include "records/order/number_set.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <algorithm>
#include <utility>

#include "records/order/mixture.pb.h"
#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr uint64_t kGroupsBetweenMarks = 256;

Error Damaged() { return {ErrorKind::kCorrupt, "a list of excluded records is damaged"}; }

}  // namespace

struct NumberSet::Data {
  std::string packed;
  std::vector<Cursor> marks;  // The first is at the first group.
  uint64_t size = 0;
  uint64_t highest = 0;
};

// Takes groups in ascending order, and joins equal ones.
class NumberSet::Packer {
 public:
  explicit Packer(size_t bytes_likely = 0) { packed_.reserve(bytes_likely); }

  void Add(const Cursor& group) {
    if (group.groups == groups_) {
      packed_.back() = static_cast<char>(packed_.back() | group.bits);
      return;
    }
    uint64_t gap = group.groups - std::exchange(groups_, group.groups) - 1;
    for (; gap >= 0x80; gap >>= 7) packed_ += static_cast<char>(gap | 0x80);
    packed_ += static_cast<char>(gap);
    packed_ += static_cast<char>(group.bits);
  }

  std::string Finish() { return std::move(packed_); }

 private:
  std::string packed_;
  uint64_t groups_ = 0;
};

void NumberSet::Cursor::Advance() {
  bits = 0;
  if (rest.empty()) return;
  for (unsigned shift = 0, byte = 0x80; byte >= 0x80; shift += 7) {
    if (rest.size() < 2 || shift > 42) throw Damaged();
    byte = static_cast<uint8_t>(rest.front());
    groups += uint64_t{byte & 0x7f} << shift;
    rest.remove_prefix(1);
  }
  bits = static_cast<uint8_t>(rest.front());
  rest.remove_prefix(1);
  if (bits == 0 || ++groups > kEnd / 8) throw Damaged();
}

NumberSet NumberSet::Of(std::vector<uint64_t> numbers) {
  if (!std::ranges::is_sorted(numbers)) std::ranges::sort(numbers);
  CHECK(numbers.empty() || numbers.back() < kEnd);
  Packer packer;
  for (const uint64_t number : numbers) {
    packer.Add({.groups = (number / 8) + 1, .bits = static_cast<uint8_t>(1U << (number % 8))});
  }
  return Unpack(packer.Finish());
}

NumberSet NumberSet::Union(std::span<const NumberSet> sets) {
  std::vector<Cursor> heap;
  size_t bytes = 0;
  for (const NumberSet& set : sets) {
    if (!set.empty()) heap.push_back(set.Seek(0));
    bytes += set.packed().size();
  }
  if (heap.size() == 1) return *std::ranges::find_if_not(sets, &NumberSet::empty);
  std::ranges::make_heap(heap, std::greater(), &Cursor::groups);
  Packer packer(bytes);
  while (!heap.empty()) {
    std::ranges::pop_heap(heap, std::greater(), &Cursor::groups);
    Cursor& lowest = heap.back();
    for (; lowest.bits != 0 && lowest.groups <= heap.front().groups; lowest.Advance()) {
      packer.Add(lowest);
    }
    if (lowest.bits == 0) {
      heap.pop_back();
    } else {
      std::ranges::push_heap(heap, std::greater(), &Cursor::groups);
    }
  }
  return Unpack(packer.Finish());
}

std::string_view NumberSet::packed() const { return empty() ? std::string_view() : data_->packed; }

NumberSet NumberSet::Unpack(std::string packed) {
  if (packed.empty()) return {};
  const auto data = std::make_shared<Data>();
  data->packed = std::move(packed);
  Cursor at{.rest = data->packed};
  for (uint64_t passed = 0; !at.rest.empty(); ++passed) {
    at.Advance();
    if (passed % kGroupsBetweenMarks == 0) data->marks.push_back(at);
    data->size += std::popcount(at.bits);
  }
  data->highest = at.first() + std::bit_width(at.bits) - 1;
  NumberSet set;
  set.data_ = data;
  return set;
}

std::string NumberSet::PackedAround(uint64_t begin, uint64_t end) const {
  Packer packer;
  for (Cursor at = Seek(begin); at.bits != 0 && at.first() < end; at.Advance()) packer.Add(at);
  return packer.Finish();
}

uint64_t NumberSet::size() const { return empty() ? 0 : data_->size; }

uint64_t NumberSet::highest() const { return empty() ? 0 : data_->highest; }

std::string NumberSet::Sha256() const {
  const std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> hash(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  CHECK(EVP_DigestInit(hash.get(), EVP_sha256()) == 1);
  std::string text;
  const auto flush = [&] {
    CHECK(EVP_DigestUpdate(hash.get(), text.data(), text.size()) == 1);
    text.clear();
  };
  ForEach(0, kEnd, [&](uint64_t number) {
    const fmt::format_int digits(number);
    text.append(digits.data(), digits.size()) += '\n';
    if (text.size() > 64 * kKiB) flush();
  });
  flush();
  text.resize(SHA256_DIGEST_LENGTH);
  CHECK(EVP_DigestFinal(hash.get(), reinterpret_cast<unsigned char*>(text.data()), nullptr) == 1);
  return text;
}

std::vector<uint64_t> NumberSet::From(uint64_t begin, size_t count) const {
  std::vector<uint64_t> numbers;
  for (Cursor at = Seek(begin); at.bits != 0 && numbers.size() < count; at.Advance()) {
    at.ForEach([&](uint64_t number) {
      if (number >= begin && numbers.size() < count) numbers.push_back(number);
    });
  }
  return numbers;
}

NumberSet::Cursor NumberSet::Seek(uint64_t number) const {
  if (empty()) return {};
  const auto later = std::span(data_->marks).subspan(1);
  Cursor at =
      data_->marks[std::ranges::upper_bound(later, number, {}, &Cursor::first) - later.begin()];
  while (at.bits != 0 && 8 * at.groups <= number) at.Advance();
  return at;
}

std::string PackSets(const NumberSets& sets) {
  pb::PackedSets message;
  for (const auto& [key, set] : sets) {
    pb::PackedSets::Set& packed = *message.add_sets();
    packed.set_key(key);
    packed.set_packed(std::string(set.packed()));
  }
  return message.SerializeAsString();
}

NumberSets UnpackSets(const std::string& packed) {
  pb::PackedSets message;
  if (!message.ParseFromString(packed)) throw Damaged();
  NumberSets sets;
  for (pb::PackedSets::Set& set : *message.mutable_sets()) {
    sets[set.key()] = NumberSet::Unpack(std::move(*set.mutable_packed()));
  }
  return sets;
}

}  // namespace eshuf
