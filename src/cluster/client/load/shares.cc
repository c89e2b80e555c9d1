#include "cluster/client/load/shares.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <utility>

#include "runtime/base/error.h"

namespace eshuf {
namespace {

// Speeds within this factor of a group's median count as the same.
constexpr double kAlike = 1.4;

// No weight is further from the median, so that one wild measurement fills no disk.
constexpr double kSpreadMax = 8;

// A worker with a quick link may read this many times as long as the load would otherwise take.
constexpr double kReadingStretchMax = 2;

constexpr double kRoomForEachByte = 3;

// `sorted` points at speeds. Each becomes the mean of its group.
void Group(std::span<double* const> sorted) {
  if (sorted.empty()) return;
  const double median = *sorted[sorted.size() / 2];
  const auto speed = [](const double* one) { return *one; };
  const std::span group(std::ranges::lower_bound(sorted, median / kAlike, {}, speed),
                        std::ranges::upper_bound(sorted, median * kAlike, {}, speed));
  double sum = 0;
  for (const double* one : group) sum += *one;
  for (double* one : group) *one = sum / static_cast<double>(group.size());
  Group({sorted.begin(), group.begin()});
  Group({group.end(), sorted.end()});
}

// With a mean of 1, which is also what an unknown speed gets. No value if the median is 0.
std::optional<std::vector<double>> WeightsBy(std::optional<double> ReaderSpeeds::* speed,
                                             std::span<const ReaderSpeeds> readers) {
  std::vector<double> weights(readers.size(), 1);
  std::vector<double*> known;
  for (size_t index = 0; index < readers.size(); ++index) {
    if (const std::optional<double> one = readers[index].*speed)
      known.push_back(&(weights[index] = *one));
  }
  std::ranges::sort(known, {}, [](const double* one) { return *one; });
  const double median = known.empty() ? 0 : *known[known.size() / 2];
  if (median <= 0) return std::nullopt;
  double sum = 0;
  for (double* one : known) sum += * one = std::clamp(*one / median, 1 / kSpreadMax, kSpreadMax);
  Group(known);
  for (double* one : known) *one *= static_cast<double>(known.size()) / sum;
  return weights;
}

}  // namespace

std::vector<double> WeighReaders(std::span<const ReaderSpeeds> readers) {
  std::vector<double> weights =
      WeightsBy(&ReaderSpeeds::reading, readers).value_or(std::vector<double>(readers.size(), 1));
  if (const auto links = WeightsBy(&ReaderSpeeds::link, readers)) {
    for (size_t index = 0; index < weights.size(); ++index)
      weights[index] = std::min((*links)[index], kReadingStretchMax * weights[index]);
  }
  CHECK(std::ranges::all_of(weights, [](double weight) { return weight > 0; }));
  return weights;
}

// What one reader loses raises the others' shares, which may then pass their limits too.
void KeepRoom(std::span<double> weights, std::span<const double> rooms) {
  const double even = 1.0 / static_cast<double>(weights.size());
  const auto most_of = [&](size_t index) {
    return std::max(even, rooms[index] / kRoomForEachByte);
  };
  std::vector<size_t> line(weights.size());
  std::iota(line.begin(), line.end(), 0);
  std::ranges::sort(line, {}, [&](size_t index) { return most_of(index) / weights[index]; });
  double weight_left = std::reduce(weights.begin(), weights.end());
  double share_left = 1;
  size_t limited = 0;
  for (; limited + 1 < line.size(); ++limited) {
    const size_t index = line[limited];
    if (share_left * weights[index] / weight_left <= most_of(index)) break;
    weight_left -= weights[index];
    share_left -= most_of(index);
  }
  for (const size_t index : std::span(line).first(limited))
    weights[index] = most_of(index) * weight_left / share_left;
}

std::optional<size_t> PickReader(std::span<const ReaderShare> readers, uint64_t unit_bytes,
                                 uint64_t undealt_bytes) {
  // A worker's level is its bytes for its weight, in the middle of this unit.
  const auto level_of = [&](const ReaderShare& reader) {
    return (static_cast<double>(reader.bytes) + (static_cast<double>(unit_bytes) / 2)) /
           reader.weight;
  };
  auto bytes = static_cast<double>(undealt_bytes);
  double weight = 0;
  double lowest = std::numeric_limits<double>::infinity();
  std::optional<size_t> best;
  for (size_t index = 0; index < readers.size(); ++index) {
    const ReaderShare& reader = readers[index];
    if (reader.weight == 0) continue;
    bytes += static_cast<double>(reader.bytes);
    weight += reader.weight;
    lowest = std::min(lowest, level_of(reader));
    if (reader.has_room && (!best || std::pair(level_of(reader), reader.turn) <
                                         std::pair(level_of(readers[*best]), readers[*best].turn)))
      best = index;
  }
  if (!best || level_of(readers[*best]) > std::max(bytes / weight, lowest)) return std::nullopt;
  return best;
}

}  // namespace eshuf
