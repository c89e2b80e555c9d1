#include "records.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <fstream>
#include <numbers>
#include <stdexcept>
#include <vector>

namespace bench {
namespace {

constexpr std::string_view kDigits =
    "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz-_";
constexpr size_t kNumberDigits = 7;
constexpr size_t kRecordBytesMin = kNumberDigits + 1;

// Far more than a compressor's usual window, so that it seldom sees the same cut twice.
constexpr size_t kProseBytes = 64 << 20;
constexpr size_t kCutBytesMax = 4096;

constexpr std::array<int8_t, 256> kDigitValues = [] {
  std::array<int8_t, 256> values{};
  values.fill(-1);
  for (size_t i = 0; i < kDigits.size(); ++i) values[kDigits[i]] = static_cast<int8_t>(i);
  return values;
}();

}  // namespace

// SplitMix64.
class Records::Random {
 public:
  Random(uint64_t seed, uint64_t stream) : state_(Mix(Mix(seed) + stream)) {}

  uint64_t Next() { return Mix(state_ += 0x9e3779b97f4a7c15); }
  double Fraction() { return static_cast<double>((Next() >> 11) + 1) * 0x1p-53; }  // In (0, 1].

 private:
  static uint64_t Mix(uint64_t value) {
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

  uint64_t state_;
};

Records::Records(const DataSpec& spec) : spec_(spec) {
  if (!spec.corpus.empty()) {
    std::ifstream file(spec.corpus);
    for (std::string line; std::getline(file, line);) corpus_lines_.push_back(' ' + line);
    if (corpus_lines_.empty()) throw std::runtime_error("cannot read lines from " + spec.corpus);
    return;
  }
  Random random(spec.data_seed, UINT64_MAX);
  if (spec.content == Content::kText && spec.sizes != Sizes::kTiny) prose_ = MakeProse(random);
}

// Phrases follow Zipf's law, and so do the words that they are made of.
std::string Records::MakeProse(Random& random) {
  constexpr std::string_view kLetters = "eeeeeetttttaaaaoooiiinnnssshhrrrddllcumwfgypbvk";
  const auto zipf = [&](const std::vector<std::string>& choices) -> const std::string& {
    const double rank = std::pow(static_cast<double>(choices.size()), random.Fraction());
    return choices[static_cast<size_t>(rank) - 1];
  };
  std::vector<std::string> words(20'000);
  for (std::string& word : words) {
    word.resize(2 + (random.Next() % 7));
    for (char& letter : word) letter = kLetters[random.Next() % kLetters.size()];
  }
  std::vector<std::string> phrases(200'000);
  for (std::string& phrase : phrases) {
    for (uint64_t left = 1 + (random.Next() % 3); left > 0; --left) phrase += zipf(words) + ' ';
  }
  std::string prose;
  prose.reserve(kProseBytes + (2 * kCutBytesMax));
  while (prose.size() < kProseBytes + kCutBytesMax) prose += zipf(phrases);
  return prose;
}

size_t Records::DrawSize(Random& random) const {
  constexpr double kMeanBytes = 300;
  constexpr double kSigma = 0.8;
  constexpr double kParetoBytesMin = 54.5;
  constexpr double kParetoShape = 1.2;
  double size = kRecordBytesMin;
  if (spec_.sizes == Sizes::kLogNormal) {
    const double radius = std::sqrt(-2 * std::log(random.Fraction()));
    const double normal = radius * std::cos(2 * std::numbers::pi * random.Fraction());
    size = kMeanBytes * std::exp((kSigma * normal) - (kSigma * kSigma / 2));
  } else if (spec_.sizes == Sizes::kHeavy) {
    size = kParetoBytesMin * std::pow(random.Fraction(), -1 / kParetoShape);
  }
  return std::max(kRecordBytesMin, std::min<size_t>(std::llround(size), spec_.record_bytes_max));
}

void Records::Append(uint64_t number, std::string& out) const {
  Random random(spec_.data_seed, number);
  const size_t end = out.size() + DrawSize(random) - 1;
  for (size_t digit = kNumberDigits; digit-- > 0;) out += kDigits[(number >> (6 * digit)) % 64];
  if (!corpus_lines_.empty()) {
    out += corpus_lines_[(spec_.data_seed + number) % corpus_lines_.size()];
  } else if (spec_.content == Content::kText) {
    while (out.size() < end) {
      out.append(prose_, random.Next() % kProseBytes, std::min(end - out.size(), kCutBytesMax));
    }
  } else {
    const size_t begin = out.size();
    out.resize(end + sizeof(uint64_t));
    for (size_t at = begin; at < end; at += sizeof(uint64_t)) {
      const uint64_t bits = random.Next();
      std::memcpy(&out[at], &bits, sizeof bits);
    }
    out.resize(end);
    // With NUL among them, random bytes are binary data, which needs `--format lines`.
    for (const char byte : {'\n', '\0'}) {
      for (size_t at = begin; (at = out.find(byte, at)) != std::string::npos;) out[at] = ' ';
    }
  }
  out += '\n';
}

std::optional<uint64_t> Records::NumberOf(std::string_view record) {
  if (record.size() < kRecordBytesMin) return std::nullopt;
  uint64_t number = 0;
  for (const unsigned char digit : record.substr(0, kNumberDigits)) {
    if (kDigitValues[digit] < 0) return std::nullopt;
    number = (number * 64) + kDigitValues[digit];
  }
  return number;
}

}  // namespace bench
