// Bytes for tests of compression.
#pragma once

#include <cstddef>
#include <cstdint>
#include <random>
#include <string>
#include <vector>

#include "records/codec/dictionary.h"
#include "records/codec/training.h"

namespace eshuf {

// Each seed has words of its own.
class TestText {
 public:
  explicit TestText(uint64_t seed) : random_(seed) {
    while (words_.size() < 100) words_.push_back(Hex(Noise(2 + (random_() % 5))) + " ");
  }

  std::string Noise(size_t size) {
    std::string noise(size, '\0');
    for (char& byte : noise) byte = static_cast<char>(random_());
    return noise;
  }

  std::string Words(size_t size) {
    std::string text;
    while (text.size() < size) text += words_[random_() % words_.size()];
    return text.substr(0, size);
  }

  Dictionary Train() {
    return Dictionary(TrainDictionary(Words(100'000), std::vector<uint32_t>(500, 200), 4 * kKiB));
  }

 private:
  std::mt19937_64 random_;
  std::vector<std::string> words_;
};

}  // namespace eshuf
