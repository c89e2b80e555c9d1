#include "records/input/hole_finder.h"

#include <algorithm>

namespace eshuf {

// Every hole covers a multiple of its least size, so only those bytes are looked at.
void HoleFinder::Add(std::string_view bytes, uint64_t offset) {
  for (size_t at = 0; !hole_ && at < bytes.size(); at += hole_bytes_) {
    if (bytes[at] != '\0') continue;
    const size_t begin = bytes.find_last_not_of('\0', at) + 1;
    const size_t end = std::min(bytes.size(), bytes.find_first_not_of('\0', at));
    const size_t earlier = begin == 0 ? last_zeros_ : 0;
    if (earlier + end - begin >= hole_bytes_) hole_ = offset + begin - earlier;
  }
  const size_t zeros = bytes.size() - (bytes.find_last_not_of('\0') + 1);
  last_zeros_ = zeros + (zeros == bytes.size() ? last_zeros_ : 0);
  end_ = offset + bytes.size();
}

std::optional<uint64_t> HoleFinder::hole(bool short_at_end) const {
  constexpr size_t kFewZeros = 4;  // A program may end its text with one, as C does.
  return !hole_ && short_at_end && last_zeros_ >= kFewZeros ? end_ - last_zeros_ : hole_;
}

}  // namespace eshuf
