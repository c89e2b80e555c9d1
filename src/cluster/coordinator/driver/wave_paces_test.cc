#include "cluster/coordinator/driver/wave_paces.h"

#include <gtest/gtest.h>

#include <array>
#include <string_view>
#include <vector>

namespace eshuf {
namespace {

constexpr int kWaves = 100;
constexpr double kUsualWaveSeconds = 0.2;

class ThreeTasks {
 public:
  ThreeTasks() {
    for (Attempt& task : tasks_) {
      task.worker = WorkerId(under_way_.size() + 1);
      task.status.mutable_lacks_wave()->Resize(kWaves, true);
      under_way_.push_back(&task);
    }
  }

  struct Step {
    double seconds;
    int waves_of_first;
    int waves_of_others;
    double others_idle = 0;
  };

  bool IsFirstLateAfter(Step step) {
    now_ += std::chrono::duration_cast<Duration>(1s * step.seconds);
    for (Attempt& task : tasks_) {
      const bool is_first = &task == tasks_.data();
      const int waves = is_first ? step.waves_of_first : step.waves_of_others;
      task.heard = now_;
      task.waves_lacked = kWaves - waves;
      task.status.set_fraction(1.0 * waves / kWaves);
      task.status.set_seconds(task.status.seconds() + step.seconds);
      if (!is_first) task.status.set_seconds_idle(task.status.seconds_idle() + step.others_idle);
    }
    paces_.Follow(under_way_, now_, 2s);
    bool is_late = false;
    for (const auto& [worker, pace] : paces_.SlowerThan({.lap = paces_.UsualLap()})) {
      EXPECT_EQ(worker, tasks_.front().worker);
      is_late |= ConditionOf({.live = true}, {.pace = pace}).late == Late::kWaves;
    }
    return is_late;
  }

 private:
  WavePaces paces_;
  Instant now_;
  std::array<Attempt, 3> tasks_{};
  std::vector<const Attempt*> under_way_;
};

// The first task takes so many times as long for each wave from `first` on, and the others wait for
// it. Returns the wave at which it is late with them, or kWaves.
int WaveOfVerdict(double slowness, int first, double slowness_of_all = 1) {
  ThreeTasks tasks;
  for (int wave = 0; wave < kWaves; ++wave) {
    const double usual = kUsualWaveSeconds * (wave >= first ? slowness_of_all : 1);
    const double seconds = usual * (wave >= first ? slowness : 1);
    if (tasks.IsFirstLateAfter({seconds, wave, wave, seconds - usual})) return wave;
  }
  return kWaves;
}

TEST(WavePaces, ABunchOfPullsThatEndsSoonerOnOthersMakesNoTaskLate) {
  ThreeTasks tasks;
  for (int wave = 0; wave <= 30; ++wave) ASSERT_FALSE(tasks.IsFirstLateAfter({1, wave, wave}));
  EXPECT_FALSE(tasks.IsFirstLateAfter({0.1, 30, 31}));
}

TEST(WavePaces, ATaskThatWasIdleInItsSilenceAndHasGainedNothingHasALongLap) {
  WavePaces paces;
  Attempt task{};
  task.waves_lacked = 1;
  task.status.add_lacks_wave(true);
  const std::array<const Attempt*, 1> under_way{&task};
  paces.Follow(under_way, task.heard + 2s, 2s);
  task.heard += 3s;
  paces.Follow(under_way, task.heard, 2s);
  EXPECT_GT(paces.UsualLap(), 24h);
}

TEST(WavePaces, TheWavesGoOnWithoutATaskOnlyIfThatIsQuicker) {
  struct Case {
    std::string_view what;
    int verdict;
    int by_wave;
  };
  for (const Case& late : {Case{"much slower", WaveOfVerdict(10, 20), 21},
                           Case{"twice as slow from the start", WaveOfVerdict(2, 0), 10},
                           Case{"steadily slower", WaveOfVerdict(1.4, 0), 20},
                           Case{"all but stopped near the end", WaveOfVerdict(100, 95), 96}}) {
    EXPECT_LE(late.verdict, late.by_wave) << late.what;
  }
  EXPECT_EQ(WaveOfVerdict(1.12, 0), kWaves) << "a little slower";
  EXPECT_EQ(WaveOfVerdict(2, 70), kWaves) << "twice as slow once most waves have passed";
  EXPECT_EQ(WaveOfVerdict(1, 20, 10), kWaves) << "all are slower";
}

}  // namespace
}  // namespace eshuf
