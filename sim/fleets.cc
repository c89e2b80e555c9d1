#include "sim/fleets.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <functional>
#include <numeric>
#include <queue>
#include <utility>

#include "sim/dice.h"

namespace eshuf::sim {
namespace {

using Fleet = std::vector<Life>;

constexpr double kStallSecondsMin = 0.3;
constexpr double kStallSecondsMax = 2;
constexpr double kSlowLink = 0.6;
constexpr double kBorrowedStallShare = 0.06;
constexpr double kNoticeSeconds = 30;

// Stalls begin this early, so that the submit is no special moment.
constexpr double kFirstMoment = -100;

// Each purpose has its own dice, so that fleets which share a fault have the same one.
enum class Purpose : uint8_t { kStalls, kSlowness, kLosses };

Dice DiceFor(const FleetSetting& setting, Purpose purpose, uint64_t machine = 0) {
  return Dice(Scramble(Scramble(setting.seed) + static_cast<uint64_t>(purpose)) + machine);
}

double Fraction(Dice& dice) { return std::ldexp(static_cast<double>(dice.Next() >> 11), -53); }

// Draws `count` different machines of those that are there at that moment.
std::vector<size_t> Choose(const Fleet& fleet, size_t count, Dice& dice, double moment = 0) {
  std::vector<size_t> left;
  for (size_t index = 0; index < fleet.size(); ++index) {
    if (fleet[index].joins <= moment && fleet[index].destroyed == kNever) left.push_back(index);
  }
  count = std::min(count, left.size());
  for (size_t next = 0; next < count; ++next) {
    std::swap(left[next], left[dice.Between(next, left.size() - 1)]);
  }
  left.resize(count);
  return left;
}

Fleet Steady(const FleetSetting& setting, double /*unused*/ = 0) { return Fleet(setting.machines); }

Fleet WithStalls(Fleet fleet, const FleetSetting& setting, double share) {
  if (share >= 1) throw Error(ErrorKind::kInvalid, "the share of stalls must be below 1");
  const double mean_gap = (kStallSecondsMin + kStallSecondsMax) / 2 * (1 - share) / share;
  for (size_t index = 0; Life & life : fleet) {
    Dice dice = DiceFor(setting, Purpose::kStalls, index++);
    for (double moment = kFirstMoment; moment < setting.horizon_seconds;) {
      moment -= mean_gap * std::log(1 - Fraction(dice));
      life.frozen[moment] = true;
      moment += std::lerp(kStallSecondsMin, kStallSecondsMax, Fraction(dice));
      life.frozen[moment] = false;
    }
  }
  return fleet;
}

Fleet WithAQuarter(const FleetSetting& setting, const std::function<void(Life&)>& slow_down) {
  Fleet fleet = Steady(setting);
  Dice dice = DiceFor(setting, Purpose::kSlowness);
  for (const size_t index : Choose(fleet, fleet.size() / 4, dice)) slow_down(fleet[index]);
  return fleet;
}

Fleet Stalls(const FleetSetting& setting, double share) {
  return WithStalls(Steady(setting), setting, share);
}

Fleet Unequal(const FleetSetting& setting, double speed) {
  return WithAQuarter(setting, [&](Life& life) { life.links[-kNever] = speed; });
}

Fleet Both(const FleetSetting& setting, double share) {
  return WithStalls(Unequal(setting, kSlowLink), setting, share);
}

Fleet Disks(const FleetSetting& setting, double speed) {
  return WithAQuarter(setting, [&](Life& life) { life.disk = speed; });
}

Fleet Cores(const FleetSetting& setting, double speed) {
  return WithAQuarter(setting, [&](Life& life) { life.cores = speed; });
}

Fleet Mixed(const FleetSetting& setting, double step) {
  Fleet fleet = Steady(setting);
  Dice dice = DiceFor(setting, Purpose::kSlowness);
  std::vector<double> weights(fleet.size());
  for (size_t turn = 0; turn < fleet.size(); ++turn) weights[turn] = std::pow(step, turn % 3);
  const double mean = std::reduce(weights.begin(), weights.end()) / setting.machines;
  for (size_t turn = 0; const size_t index : Choose(fleet, fleet.size(), dice)) {
    fleet[index].links[-kNever] = weights[turn++] / mean;
  }
  return fleet;
}

Fleet Borrowed(const FleetSetting& setting, double seconds) {
  Fleet fleet = Steady(setting);
  Dice dice = DiceFor(setting, Purpose::kSlowness);
  for (int turn = 0; turn * seconds < setting.horizon_seconds; ++turn) {
    for (const size_t index : Choose(fleet, fleet.size() / 4, dice)) {
      fleet[index].links[turn * seconds] = 1.0 / 3;
      fleet[index].links[(turn + 1) * seconds] = 1;
    }
  }
  return WithStalls(std::move(fleet), setting, kBorrowedStallShare);
}

Fleet Lost(const FleetSetting& setting, double moment) {
  Fleet fleet = Steady(setting);
  Dice dice = DiceFor(setting, Purpose::kLosses);
  fleet[Choose(fleet, 1, dice).front()].destroyed = moment * setting.steady_seconds;
  return fleet;
}

Fleet Spot(const FleetSetting& setting, double gap) {
  Fleet fleet = Steady(setting);
  Dice dice = DiceFor(setting, Purpose::kLosses);
  for (const int wave : {1, 2, 3}) {
    const double moment = wave * gap * setting.steady_seconds;
    for (const size_t index : Choose(fleet, setting.machines / 8, dice, moment)) {
      fleet[index].destroyed = moment;
      fleet.push_back({.joins = moment + (setting.steady_seconds / 10)});
    }
  }
  return fleet;
}

template <bool kWithNotice>
Fleet Replaced(const FleetSetting& setting, double seconds) {
  Fleet fleet = Steady(setting);
  Dice dice = DiceFor(setting, Purpose::kLosses);
  for (int turn = 1; turn * seconds < setting.horizon_seconds; ++turn) {
    const double moment = turn * seconds;
    Life& leaving = fleet[Choose(fleet, 1, dice, moment).front()];
    leaving.notice = kWithNotice ? moment : kNever;
    leaving.destroyed = kWithNotice ? moment + kNoticeSeconds : moment;
    fleet.push_back({.joins = moment});
  }
  return fleet;
}

Fleet Doubling(const FleetSetting& setting, double moment) {
  Fleet fleet = Steady(setting);
  fleet.resize(2 * fleet.size(), {.joins = moment * setting.steady_seconds});
  return fleet;
}

struct NamedFleet {
  std::string_view name;
  Fleet (*plan)(const FleetSetting&, double number);
  double number;  // Unless another is given. 0 if the fleet takes none.
  std::string_view description;
};

constexpr auto kFleets = std::to_array<NamedFleet>({
    {"steady", Steady, 0, "nothing is wrong"},
    {"stalls", Stalls, 0.04, "each machine is frozen for N of the time, 0.3 to 2 s at once"},
    {"unequal", Unequal, kSlowLink, "a quarter of the links have N of the speed"},
    {"both", Both, 0.04, "stalls:N and unequal"},
    {"mixed", Mixed, 2, "links of 1 : N : N * N, with the usual sum"},
    {"borrowed", Borrowed, 10, "stalls:0.06, and every N s another quarter has a third of a link"},
    {"disks", Disks, 0.6, "a quarter of the disks keep up with only N of a link"},
    {"cores", Cores, 0.6, "a quarter of the machines' cores do so"},
    {"lost", Lost, 0.9, "one machine is destroyed, after N times the steady ideal"},
    {"spot", Spot, 0.25, "three waves, N ideals apart, destroy an eighth each; empty ones follow"},
    {"replaced", Replaced<false>, 3, "every N s one machine is destroyed, and an empty one joins"},
    {"noticed", Replaced<true>, 5, "the same, with 30 s of notice"},
    {"doubling", Doubling, 0.2, "as many empty machines join, after N times the steady ideal"},
});

template <typename Value>
Value ValueAt(const std::map<double, Value>& steps, double moment) {
  return std::prev(steps.upper_bound(moment))->second;
}

template <typename Value>
double NextStep(const std::map<double, Value>& steps, double moment) {
  const auto next = steps.upper_bound(moment);
  return next == steps.end() ? kNever : next->first;
}

}  // namespace

bool Life::IsFrozenAt(double moment) const { return ValueAt(frozen, moment); }

double Life::LinkAt(double moment) const { return ValueAt(links, moment); }

double Life::SpeedAt(double moment) const {
  if (moment < joins || moment >= destroyed || IsFrozenAt(moment)) return 0;
  return std::min({LinkAt(moment), disk, cores});
}

double Life::NextChange(double moment) const {
  double next = std::min(NextStep(links, moment), NextStep(frozen, moment));
  for (const double change : {joins, destroyed}) {
    if (change > moment) next = std::min(next, change);
  }
  return next;
}

double Life::EndOfWork(double begin, double seconds) const {
  while (begin < kNever) {
    const double speed = SpeedAt(begin);
    const double change = NextChange(begin);
    if (speed > 0) {
      if (begin + (seconds / speed) < change) return begin + (seconds / speed);
      seconds -= speed * (change - begin);
    }
    begin = change;
  }
  return kNever;
}

std::vector<Life> PlanFleet(std::string_view fleet, const FleetSetting& setting) {
  const std::string_view name = fleet.substr(0, fleet.find(':'));
  const auto* const named = std::ranges::find(kFleets, name, &NamedFleet::name);
  if (named == kFleets.end()) throw Error(ErrorKind::kInvalid, "no fleet is named {}", name);
  double number = named->number;
  if (name != fleet) {
    const char* const end =
        std::from_chars(fleet.begin() + name.size() + 1, fleet.end(), number).ptr;
    if (end != fleet.end() || !(number > 0)) {
      throw Error(ErrorKind::kInvalid, "{}: a number above 0 must follow the colon", fleet);
    }
  }
  return named->plan(setting, number);
}

std::string WhyNoFleet(const std::string& fleet) {
  try {
    PlanFleet(fleet, {.machines = 1});
    return "";
  } catch (const Error& error) {
    return error.what();
  }
}

std::vector<std::string> FleetNames() {
  std::vector<std::string> names;
  names.reserve(kFleets.size());
  for (const NamedFleet& fleet : kFleets) names.emplace_back(fleet.name);
  return names;
}

std::string DescribeFleets() {
  std::string text = "A fleet is NAME or NAME:N. These are the names, with the default of N:\n";
  for (const NamedFleet& fleet : kFleets) {
    const std::string number = fleet.number > 0 ? fmt::format(":{}", fleet.number) : "";
    text += fmt::format("  {:14}{}\n", std::string(fleet.name) + number, fleet.description);
  }
  return text;
}

double IdealSeconds(std::span<const Life> fleet, const FleetSetting& setting,
                    double cache_seconds) {
  struct Account {
    double since = 0;
    double speed = 0;
    double received = 0;
  };
  using Change = std::pair<double, size_t>;  // Its moment, and its machine.
  std::vector<Account> accounts(fleet.size());
  std::priority_queue<Change, std::vector<Change>, std::greater<>> changes;
  for (size_t index = 0; index < fleet.size(); ++index) changes.emplace(0, index);

  double left = setting.machines * setting.steady_seconds;
  double speed = 0;
  for (double now = 0; now < kNever && !changes.empty();) {
    const auto [moment, index] = changes.top();
    changes.pop();
    if (speed > 0 && now + (left / speed) <= moment) return now + (left / speed);
    left -= speed * (moment - now);
    now = moment;

    const Life& life = fleet[index];
    Account& account = accounts[index];
    account.received += account.speed * (now - account.since);
    account.since = now;
    if (now == life.destroyed) left += account.received + (life.joins < 0 ? cache_seconds : 0);
    speed -= std::exchange(account.speed, life.SpeedAt(now));
    speed += account.speed;
    changes.emplace(life.NextChange(now), index);
  }
  return kNever;
}

Instant FleetClock::At(double moment) const {
  constexpr double kFarSeconds = 1e7;
  const std::chrono::duration<double> seconds(std::clamp(moment, -kFarSeconds, kFarSeconds));
  return submit + std::chrono::floor<Duration>(seconds) + Duration(1);
}

}  // namespace eshuf::sim
