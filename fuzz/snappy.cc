// Our decoder of Snappy against the library's. The input is taken as encoded bytes, and also as
// plain ones, which the library encodes and whose first three then say how to damage that.
#include "records/codec/snappy.h"

#include <snappy.h>

#include <string>
#include <vector>

#include "fuzz/harness.h"
#include "runtime/base/bytes.h"

namespace eshuf::fuzz {
namespace {

// Debian's library takes the length of this literal, which is 2^32, for 0.
constexpr std::string_view kLongestLiteral = "\xfc\xff\xff\xff\xff";

void Compare(std::string_view encoded) {
  size_t size = 0;
  if (!snappy::GetUncompressedLength(encoded.data(), encoded.size(), &size) || size > kMiB) return;
  const std::vector<char> tight(encoded.begin(), encoded.end());
  std::vector<char> ours(size);
  std::vector<char> theirs(size);
  const bool sound = snappy::RawUncompress(encoded.data(), encoded.size(), theirs.data());
  if (SnappyDecode({tight.data(), tight.size()}, ours)) {
    CHECK(sound && ours == theirs);
  } else {
    CHECK(!sound || encoded.find(kLongestLiteral) != std::string_view::npos);
  }
}

}  // namespace

void Fuzz(std::string_view input) {
  Compare(input);
  std::string encoded;
  snappy::Compress(input.data(), input.size(), &encoded);
  Compare(encoded);
  if (input.size() < 3) return;
  encoded[LoadAs<uint16_t>(input.data()) % encoded.size()] = input[2];
  Compare(encoded);
}

}  // namespace eshuf::fuzz
