#include "runtime/net/frame_packer.h"

#include <gtest/gtest.h>

#include <random>
#include <string>

#include "runtime/net/channel.h"

namespace eshuf {
namespace {

// A packer with one lane asks its host nothing but how idle it is.
class IdleHost final : public Host {
 public:
  explicit IdleHost(double idle_share) : idle_share_(idle_share) {}

  double IdleShare() override { return idle_share_; }
  Instant Now() override { return {}; }
  int64_t UnixSeconds() override { return 0; }
  Task<> Sleep(Duration /*duration*/) override { co_return; }
  uint64_t Random() override { return 0; }
  Task<> RunOnThread(std::function<void()> /*work*/) override { std::abort(); }
  unsigned cores() override { return 1; }
  Network& network() override { std::abort(); }
  void WriteLog(std::string_view /*event*/, std::string_view /*detail*/) override {}

 private:
  double idle_share_;
};

Task<> RoundTrip(FramePacker& packer, std::string& frame, size_t& packed_size) {
  packed_size = frame.size();
  if (packer.FramesToSkip(frame.size()) == 0) {
    co_await packer.Pack(frame, [] {}, [&](size_t size) { packed_size = size; });
  } else {
    packer.Skipped(1);
  }
  if (packed_size < frame.size()) frame.resize(co_await packer.Unpack(frame, packed_size));
}

// The share of a frame that goes on the wire. Its lines repeat, and have 16 different letters.
double ShareSent(double idle_share) {
  std::minstd_rand random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::string line(kFrameBytes / 64, '\0');
  for (char& letter : line) letter = static_cast<char>('a' + (random() % 16));
  std::string text;
  while (text.size() < kFrameBytes) text += line;

  IdleHost host(idle_share);
  FramePacker packer(host, 1);
  std::string frame = text;
  size_t packed_size = 0;
  TaskGroup tasks(host);
  tasks.Spawn(RoundTrip(packer, frame, packed_size));
  while (host.RunOne()) {
  }
  EXPECT_TRUE(frame == text);
  return static_cast<double>(packed_size) / kFrameBytes;
}

TEST(FramePacker, CompressesOnlyOnAMachineWithTimeToSpare) {
  EXPECT_EQ(ShareSent(0), 1);
  EXPECT_EQ(ShareSent(0.05), 1);
  EXPECT_NEAR(ShareSent(0.1), 0.02, 0.015);
  EXPECT_NEAR(ShareSent(0.9), 0.02, 0.015);
}

// The share of a minute that is spent without packing, at these rates in bytes a second.
double ShareWithoutPacking(double packed_rate, double plain_rate) {
  constexpr int kSteps = 60'000;
  PackingTrials trials;
  int plain = 0;
  for (int step = 0; step < kSteps; ++step) {
    plain += trials.plain_is_faster() ? 1 : 0;
    const double rate = trials.plain_is_faster() ? plain_rate : packed_rate;
    trials.Count(static_cast<uint64_t>(rate / 1000), Instant() + (step * 1ms));
  }
  return static_cast<double>(plain) / kSteps;
}

TEST(PackingTrials, PackOnlyWhereTheLinkBinds) {
  EXPECT_GT(ShareWithoutPacking(1e9, 3e9), 0.99);
  EXPECT_LT(ShareWithoutPacking(1e9, 0.4e9), 0.03);
  EXPECT_EQ(ShareWithoutPacking(50e6, 20e6), 0);
}

}  // namespace
}  // namespace eshuf
