// The one trainer in zstd's stable interface searches for its parameters, which takes ten times as
// long as training does. So the content is chosen here, by the method of Liao, Petri, Moffat and
// Wirth ("Effective Construction of Relative Lempel-Ziv Dictionaries", 2016): from each stretch of
// the sample, the passage whose grams are the most common among those not yet taken.
#include "records/codec/training.h"

#include <zdict.h>

#include <algorithm>
#include <vector>

#include "records/codec/dictionary.h"

namespace eshuf {
namespace {

constexpr size_t kGramBytes = 6;
constexpr size_t kPassageBytes = 200;
constexpr int kHashBits = 18;

class Grams {
 public:
  explicit Grams(std::string_view sample) {
    for (size_t at = 0; at + kGramBytes <= sample.size(); ++at) ++counts_[HashAt(sample, at)];
  }

  // Empty if the stretch has nothing new.
  std::string_view TakeBestPassage(std::string_view stretch) {
    constexpr size_t kWindow = kPassageBytes - kGramBytes + 1;
    const size_t grams = stretch.size() - kGramBytes + 1;
    uint64_t worth = 0;  // Of the window's grams, each counted once.
    uint64_t best_worth = 0;
    size_t best = 0;
    for (size_t next = 0; next < grams + kWindow; ++next) {
      if (next >= kWindow) {
        const size_t leaving = HashAt(stretch, next - kWindow);
        if (--in_window_[leaving] == 0) worth -= counts_[leaving];
      }
      if (next >= grams) continue;
      const size_t entering = HashAt(stretch, next);
      if (in_window_[entering]++ == 0) worth += counts_[entering];
      if (worth <= best_worth) continue;
      best_worth = worth;
      best = std::max(next + 1, kWindow) - kWindow;
    }
    const std::string_view passage = stretch.substr(best, best_worth == 0 ? 0 : kPassageBytes);
    for (size_t at = 0; at + kGramBytes <= passage.size(); ++at) counts_[HashAt(passage, at)] = 0;
    return passage;
  }

 private:
  static size_t HashAt(std::string_view bytes, size_t at) {
    const uint64_t gram =
        LoadAs<uint32_t>(&bytes[at]) | (uint64_t{LoadAs<uint16_t>(&bytes[at + 4])} << 32);
    return (gram * 0x9e3779b97f4a7c15) >> (64 - kHashBits);
  }

  std::vector<uint32_t> counts_ = std::vector<uint32_t>(size_t{1} << kHashBits);
  std::vector<uint8_t> in_window_ = std::vector<uint8_t>(size_t{1} << kHashBits);
  static_assert(kPassageBytes <= UINT8_MAX && kGramBytes == 6);
};

}  // namespace

std::string TrainDictionary(std::string_view sample, std::span<const uint32_t> sizes,
                            size_t bytes_max) {
  const size_t passages = std::min(bytes_max, sample.size()) / kPassageBytes;
  if (passages == 0) return "";
  Grams grams(sample);
  std::string content;
  const size_t stretch_bytes = sample.size() / passages;
  for (size_t index = 0; index < passages; ++index) {
    // The first are the most useful, and the end of a dictionary is the cheapest to refer to.
    content.insert(0, grams.TakeBestPassage(sample.substr(index * stretch_bytes, stretch_bytes)));
  }
  // zstd compresses pieces with the content, to make the dictionary's tables of codes.
  const std::vector<size_t> some(sizes.begin(), sizes.begin() + DivideUp(sizes.size(), 2));
  std::string dictionary(bytes_max, '\0');
  const size_t size = ZDICT_finalizeDictionary(
      dictionary.data(), dictionary.size(), content.data(), content.size(), sample.data(),
      some.data(), static_cast<unsigned>(some.size()), {.compressionLevel = kCompressionLevel});
  dictionary.resize(ZDICT_isError(size) != 0 ? 0 : size);
  return dictionary;
}

}  // namespace eshuf
