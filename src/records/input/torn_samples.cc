#include "records/input/torn_samples.h"

#include <algorithm>
#include <string_view>

#include "runtime/base/checksum.h"

namespace eshuf {
namespace {

constexpr std::array kMedia = std::to_array<std::string_view>({
    " .jpg .jpeg .png .webp .gif .bmp .tif .tiff .avif .heic .jxl .ppm .pgm .pbm ",
    " .wav .flac .mp3 .ogg .opus .m4a .aac ",
    " .mp4 .webm .mkv .mov .avi ",
});

}  // namespace

TornSamples::Run TornSamples::Note(const pb::SampleKeys::Original& sample, uint32_t file) {
  Run run{.file = file};
  for (const std::string& suffix : sample.suffixes()) run.suffixes |= uint64_t{1} << BitOf(suffix);
  for (const std::string& suffix : sample.suffixes()) beside_.at(BitOf(suffix)) |= run.suffixes;
  suffixes_of_file_[file] |= run.suffixes;
  return run;
}

// Suffixes of one medium stand in for each other, as `.jpg` and `.png` may, if no sample has both
// and the files have one in common.
bool TornSamples::ArePieces(Run one, Run other) const {
  if ((one.suffixes & other.suffixes) != 0) return false;
  if ((suffixes_of_file_.at(one.file) & suffixes_of_file_.at(other.file)) == 0) return true;
  for (size_t bit = 0; bit < kBits; ++bit) {
    if ((one.suffixes >> bit & 1) != 0 && (beside_.at(bit) & other.suffixes) != 0) return true;
  }
  return std::ranges::none_of(media_, [&](uint64_t medium) {
    return (medium & one.suffixes) != 0 && (medium & other.suffixes) != 0;
  });
}

size_t TornSamples::BitOf(const std::string& suffix) {
  if (const auto known = bits_.find(suffix); known != bits_.end()) return known->second;
  const size_t bit = bits_.size();
  if (bit == kBits) return Crc32(suffix) % kBits;
  for (size_t medium = 0; medium < kMedia.size(); ++medium) {
    if (kMedia.at(medium).find(' ' + suffix + ' ') == std::string_view::npos) continue;
    media_.at(medium) |= uint64_t{1} << bit;
  }
  return bits_[suffix] = bit;
}

}  // namespace eshuf
