#include "records/format/npy_header.h"

#include <algorithm>
#include <charconv>

#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

Error Malformed() { return {ErrorKind::kInvalid, "its NumPy header cannot be read"}; }

// What follows `'key':` in the dictionary.
std::string_view ValueOf(std::string_view dictionary, std::string_view key) {
  const size_t colon = dictionary.find(':', dictionary.find(key));
  if (colon == std::string::npos) throw Malformed();
  const size_t begin = dictionary.find_first_not_of(' ', colon + 1);
  if (begin == std::string::npos) throw Malformed();
  return dictionary.substr(begin);
}

std::vector<uint64_t> NumbersIn(std::string_view text) {
  std::vector<uint64_t> numbers;
  while (true) {
    text.remove_prefix(std::min(text.find_first_of("0123456789"), text.size()));
    if (text.empty()) return numbers;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), numbers.emplace_back());
    if (error != std::errc()) throw Malformed();
    text.remove_prefix(end - text.data());
  }
}

uint64_t ItemBytes(std::string_view type) {
  const std::vector<uint64_t> numbers = NumbersIn(type);
  if (type.size() < 3 || numbers.empty() || numbers[0] >= kGiB ||
      std::string_view("biufcmMSUV").find(type[1]) == std::string::npos) {
    throw Error(ErrorKind::kInvalid,
                "its array holds objects or named fields. Save it as an array of numbers");
  }
  return numbers[0] * (type[1] == 'U' ? 4 : 1);
}

std::optional<std::string_view> DictionaryIn(std::string_view head) {
  if (head.size() < kNpyVersionEnd + 4) return std::nullopt;
  const int version = static_cast<unsigned char>(head[kNpyMagic.size()]);
  if (version < 1 || version > 3) {
    throw Error(ErrorKind::kInvalid, "version {} of NumPy's format is unknown", version);
  }
  const size_t begin = kNpyVersionEnd + (version == 1 ? 2 : 4);
  const size_t size = version == 1 ? LoadAs<uint16_t>(&head[kNpyVersionEnd])
                                   : LoadAs<uint32_t>(&head[kNpyVersionEnd]);
  if (head.size() < begin + size) return std::nullopt;
  return head.substr(begin, size);
}

}  // namespace

std::optional<NpyHeader> NpyHeader::Read(std::string_view head, bool at_end) {
  const std::optional<std::string_view> dictionary = DictionaryIn(head);
  if (!dictionary && at_end) {
    throw Error(ErrorKind::kInvalid, "the file is cut short within its NumPy header");
  }
  if (!dictionary) return std::nullopt;
  NpyHeader header = FromDictionary(*dictionary);
  header.bytes = dictionary->end() - head.begin();
  return header;
}

NpyHeader NpyHeader::FromDictionary(std::string_view dictionary) {
  const std::string_view descr = ValueOf(dictionary, "descr");
  const bool quoted = descr[0] == '\'' || descr[0] == '"';
  NpyHeader header{.type = std::string(quoted ? descr.substr(1, descr.find(descr[0], 1) - 1) : "")};
  header.item_bytes = ItemBytes(header.type);
  const std::string_view tuple = ValueOf(dictionary, "shape");
  header.shape = NumbersIn(tuple.substr(0, tuple.find(')')));
  header.fortran_order = !ValueOf(dictionary, "fortran_order").starts_with("False");
  return header;
}

}  // namespace eshuf
