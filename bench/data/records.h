// Benchmark records. Each is a pure function of its number, and begins with that number, so an
// output can be checked anywhere without the input at hand.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace bench {

enum class Content : uint8_t {
  kText,    // Made-up words that compress about 3 to 1.
  kRandom,  // Any bytes but LF.
};

enum class Sizes : uint8_t {
  kLogNormal,  // A mean of 300 bytes.
  kHeavy,      // Pareto, with about the same mean.
  kTiny,       // 8 bytes.
};

struct DataSpec {
  uint64_t records = 0;
  uint64_t data_seed = 0;
  Content content = Content::kText;
  Sizes sizes = Sizes::kLogNormal;
  uint64_t record_bytes_max = 8'000'000;
  std::string corpus;  // If it names a file, the records are its lines, over and over.
};

// Any thread may call.
class Records {
 public:
  explicit Records(const DataSpec& spec);

  // Appends the record: 7 digits of its number in base 64, its content, and LF.
  void Append(uint64_t number, std::string& out) const;

  static std::optional<uint64_t> NumberOf(std::string_view record);

 private:
  class Random;

  [[nodiscard]] size_t DrawSize(Random& random) const;
  static std::string MakeProse(Random& random);

  DataSpec spec_;
  std::string prose_;  // Text records are cut from this.
  std::vector<std::string> corpus_lines_;
};

}  // namespace bench
