// Finds WebDataset samples whose members lie apart. Under `rekey` a key may occur twice in a tar.
// That is another sample if it repeats one of the key's suffixes, and otherwise a torn one.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <string>

#include "records/format/format.pb.h"

namespace eshuf {

class TornSamples {
 public:
  struct Run {
    uint64_t suffixes = 0;  // A bit for each. Beyond the first 64, suffixes share bits.
    uint32_t file = 0;
  };

  Run Note(const pb::SampleKeys::Original& sample, uint32_t file);

  // For two runs of members with one key, after the last Note.
  [[nodiscard]] bool ArePieces(Run one, Run other) const;

 private:
  static constexpr size_t kBits = 64;

  size_t BitOf(const std::string& suffix);

  std::map<std::string, size_t> bits_;
  std::array<uint64_t, 3> media_{};       // The suffixes of pictures, of sounds and of videos.
  std::array<uint64_t, kBits> beside_{};  // For each suffix, those that a sample has along with it.
  std::map<uint32_t, uint64_t> suffixes_of_file_;
};

}  // namespace eshuf
