#include "records/order/number_set.h"

#include <gmock/gmock.h>

#include <random>
#include <set>
#include <vector>

#include "runtime/base/crypto.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

using Numbers = std::vector<uint64_t>;

Numbers Between(const NumberSet& set, uint64_t begin, uint64_t end) {
  Numbers numbers;
  set.ForEach(begin, end, [&](uint64_t number) { numbers.push_back(number); });
  return numbers;
}

class NumberSetOfRange : public testing::TestWithParam<uint64_t> {};

TEST_P(NumberSetOfRange, AgreesWithAPlainSet) {
  std::mt19937_64 random(GetParam());
  const auto draw = [&] { return random() % GetParam(); };
  std::set<uint64_t> model;
  std::vector<NumberSet> parts;
  for (const size_t size : {0, 1, 3000, 5000}) {
    Numbers numbers(size);
    std::ranges::generate(numbers, draw);
    model.insert(numbers.begin(), numbers.end());
    parts.push_back(NumberSet::Of(numbers));
  }
  const NumberSet set = UnpackSets(PackSets({{"a", NumberSet::Union(parts)}})).at("a");
  EXPECT_EQ(set.size(), model.size());
  EXPECT_EQ(set.highest(), *model.rbegin());
  for (int round = 0; round < 200; ++round) {
    const auto [begin, end] = std::minmax({draw(), draw() + 1});
    const Numbers expected(model.lower_bound(begin), model.lower_bound(end));
    EXPECT_EQ(Between(set, begin, end), expected);
    EXPECT_EQ(set.From(begin, expected.size()), expected);
    EXPECT_EQ(Between(NumberSet::Unpack(set.PackedAround(begin, end)), begin, end), expected);
  }
}

INSTANTIATE_TEST_SUITE_P(, NumberSetOfRange,
                         testing::Values(1, 20, 10'000, 1 << 24, NumberSet::kEnd));

TEST(NumberSet, ItsHashIsThatOfItsSortedLines) {
  EXPECT_EQ(NumberSet::Of({170, 3, 170, 0}).Sha256(), Sha256("0\n3\n170\n"));
}

TEST(NumberSet, DamagedBytesAreRefused) {
  using std::string_literals::operator""s;
  for (const std::string& packed : {"\1"s, "\1\0"s, "\x81\1"s, std::string(12, '\xff') + "\1\1"}) {
    EXPECT_THROW(NumberSet::Unpack(packed), Error);
  }
}

}  // namespace
}  // namespace eshuf
