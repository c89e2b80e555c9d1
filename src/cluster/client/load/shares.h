// What share of a load each worker should read and hold. These functions are pure.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace eshuf {

struct ReaderSpeeds {
  std::optional<double> reading;  // Of the load's files, so far.
  std::optional<double> link;
};

// Positive weights with a mean of about 1. They follow the links if those are known, and else the
// speeds of reading. Measurements are noisy, and a job ends with its fullest worker, so workers of
// about the same speed get the same weight.
std::vector<double> WeighReaders(std::span<const ReaderSpeeds> readers);

// Takes weight from each reader whose speed would give it more than both an even share of the load
// and a third of its room, since a job needs as much again for an epoch and for its spares. `rooms`
// are shares of the load.
void KeepRoom(std::span<double> weights, std::span<const double> rooms);

struct ReaderShare {
  double weight = 0;   // 0 if it takes no unit just now.
  uint64_t bytes = 0;  // The bytes that the worker has been given, or has missed by joining late.
  bool has_room = false;
  uint64_t turn = 0;  // Decides among equals.
};

// Who reads the next unit: of those that have room, and will not pass their share of the whole
// load, the one that has least for its weight. No value if the unit should wait for another.
// `undealt_bytes` includes the unit's.
std::optional<size_t> PickReader(std::span<const ReaderShare> readers, uint64_t unit_bytes,
                                 uint64_t undealt_bytes);

}  // namespace eshuf
