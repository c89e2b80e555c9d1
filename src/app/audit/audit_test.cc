#include "app/audit/audit.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>
#include <string>
#include <vector>

namespace eshuf {
namespace {

std::vector<uint64_t> PlainOrder(const std::string& job_key, uint64_t records) {
  KeyCipher cipher(job_key);
  std::vector<uint64_t> order(records);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](uint64_t number) { return cipher.KeyOf(number); });
  return order;
}

std::string Record(uint64_t number) { return std::to_string(number) + "\n"; }

// Audits an output that holds the records with these numbers.
AuditReport AuditOf(const std::vector<uint64_t>& output, uint64_t input_records) {
  AuditDigest input;
  for (uint64_t number = 0; number < input_records; ++number) input.Add(number, Record(number));
  Audit audit(MakeJobKey("42", 0), output.size());
  for (const uint64_t number : output) audit.Add(Record(number));
  return audit.Compare(input);
}

TEST(ExpectedOrder, IsTheSameForAnySizeOfRuns) {
  const std::string job_key = MakeJobKey("tidewater", 3);
  for (const uint64_t records : {0, 1, 2, 1000, 1001}) {
    for (const uint32_t run_records : {1, 7, 100, 1000, 5000}) {
      ExpectedOrder order(job_key, records, nullptr, run_records);
      std::vector<uint64_t> numbers(records);
      std::ranges::generate(numbers, [&] { return order.Next().number; });
      EXPECT_EQ(numbers, PlainOrder(job_key, records)) << records << " in runs of " << run_records;
    }
  }
}

TEST(Audit, PassesTheRightOrder) {
  const AuditReport report = AuditOf(PlainOrder(MakeJobKey("42", 0), 5000), 5000);
  EXPECT_TRUE(report.each_once && report.in_order);
  EXPECT_FALSE(report.findings.empty());
  EXPECT_TRUE(std::ranges::none_of(report.findings, &TestOutcome::rejected));
}

TEST(Audit, TellsAWrongOrderFromWrongRecords) {
  std::vector<uint64_t> output = PlainOrder(MakeJobKey("42", 0), 5000);
  std::swap(output[10], output[11]);
  const AuditReport swapped = AuditOf(output, 5000);
  EXPECT_TRUE(swapped.each_once);
  EXPECT_FALSE(swapped.in_order);
  output[10] = output[11];
  EXPECT_FALSE(AuditOf(output, 5000).each_once);
  EXPECT_FALSE(AuditOf(PlainOrder(MakeJobKey("42", 0), 4999), 5000).each_once);
}

// The values are those of printed tables.
TEST(Statistics, GiveTheKnownTails) {
  EXPECT_NEAR(ChiSquareAbove("", 18.307, 10).p_value, 0.05, 1e-5);
  EXPECT_NEAR(ChiSquareEitherSide("", 3.247, 10, 20).p_value, 0.05, 1e-4);
  EXPECT_NEAR(ChiSquareEitherSide("", 20.483, 10, 20).p_value, 0.05, 1e-4);
  EXPECT_NEAR(NormalEitherSide("", 1 - (2 * 1.96), 1, 4).p_value, 0.05, 1e-4);
  EXPECT_NEAR(PoissonAbove("", 3, 1).p_value, 0.0803, 1e-4);
  EXPECT_TRUE(ChiSquareEitherSide("", 0, 1e7, 2e7).rejected());
}

TEST(Statistics, BandTableMomentsAreThoseOfAllOrders) {
  std::vector<size_t> bands{0, 0, 0, 1, 1, 1, 2, 2, 2};
  double orders = 0;
  double sum = 0;
  double squares = 0;
  do {
    CountTable table(3);
    for (size_t position = 0; position < 9; ++position) table.Add(bands[position], position / 3);
    ++orders;
    sum += table.ChiSquare();
    squares += table.ChiSquare() * table.ChiSquare();
  } while (std::ranges::next_permutation(bands).found);
  const double mean = sum / orders;
  EXPECT_NEAR(BandTableMean(9, 3), mean, 1e-9);
  EXPECT_NEAR(BandTableVariance(9, 3), (squares / orders) - (mean * mean), 1e-9);
}

}  // namespace
}  // namespace eshuf
