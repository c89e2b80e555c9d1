// Named fleets of unsteady machines, and the shortest time that each leaves for a job. They match
// those of bench/epoch/unsteady. Times are seconds after the submit. A speed of 1 is a usual
// link's.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/io/host.h"

namespace eshuf::sim {

inline constexpr double kNever = std::numeric_limits<double>::infinity();
inline constexpr double kUnlimited = kNever;

// What happens to one machine.
struct Life {
  [[nodiscard]] bool IsFrozenAt(double moment) const;
  [[nodiscard]] double LinkAt(double moment) const;  // Each way.

  // The speed of its slowest part, or 0 while the machine is frozen or absent.
  [[nodiscard]] double SpeedAt(double moment) const;

  // The first later moment at which any of those answers may change, or kNever.
  [[nodiscard]] double NextChange(double moment) const;

  // When the machine ends work that takes `seconds` at speed 1, or kNever.
  [[nodiscard]] double EndOfWork(double begin, double seconds) const;

  std::map<double, double> links{{-kNever, 1}};  // The link's speed from each moment on.
  std::map<double, bool> frozen{{-kNever, false}};
  double disk = kUnlimited;   // If it is slow, the speed of the link that it keeps up with.
  double cores = kUnlimited;  // Likewise.
  double joins = -kNever;     // A machine that joins after the submit comes empty.
  double notice = kNever;
  double destroyed = kNever;
};

struct FleetSetting {
  uint32_t machines = 0;
  double steady_seconds = 0;   // The ideal of the steady fleet.
  double horizon_seconds = 0;  // Nothing is planned for later.
  uint64_t seed = 1;
};

// `fleet` is NAME or NAME:N; anything else throws kInvalid. The machines that are there from the
// start come first, and the others follow in the order in which they join.
std::vector<Life> PlanFleet(std::string_view fleet, const FleetSetting& setting);

std::string WhyNoFleet(const std::string& fleet);  // Empty if PlanFleet takes it.
std::vector<std::string> FleetNames();
std::string DescribeFleets();  // For --help.

// The time in which the capacity that is there moves each byte once, and each lost byte once more.
// A destroyed machine loses all that it has received. If it was there from the start, it also loses
// a cache that takes `cache_seconds` at speed 1. The result is kNever if losses outrun the fleet.
double IdealSeconds(std::span<const Life> fleet, const FleetSetting& setting,
                    double cache_seconds = 0);

// Turns a fleet's moments into instants, and back.
struct FleetClock {
  [[nodiscard]] Instant At(double moment) const;  // Rounded up. For kNever, a very late instant.
  [[nodiscard]] double MomentOf(Instant instant) const { return Seconds(instant - submit); }

  Instant submit;
};

}  // namespace eshuf::sim
