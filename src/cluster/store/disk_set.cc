#include "cluster/store/disk_set.h"

#include <algorithm>
#include <set>
#include <utility>

#include "cluster/store/joined_disk.h"
#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

// A speed is of about so much work: many writes into the page cache, and their syncs.
constexpr double kSpeedSeconds = 10;

// 0 after little work, whose time is mostly that of its calls.
double SpeedOf(const DiskEffort& effort) {
  const bool is_known = effort.bytes >= 4 * kMiB || effort.busy_seconds >= kSpeedSeconds / 10;
  return is_known ? static_cast<double>(effort.bytes + 1) / std::max(effort.busy_seconds, 1e-6) : 0;
}

}  // namespace

DiskSet::DiskSet(std::vector<WorkerDisk> disks, uint64_t file_bytes_max)
    : disks_(std::move(disks)),
      file_bytes_max_(file_bytes_max),
      states_(disks_.size()),
      turns_(2, DiskTurns(disks_.size())) {
  CHECK(!disks_.empty() && disks_.size() <= kDisksMax);
  if (several()) joined_ = JoinDisks(*this);
}

std::vector<size_t> DiskSet::InUse() {
  const std::scoped_lock lock(mutex_);
  std::vector<size_t> in_use;
  for (size_t disk = 0; disk < states_.size(); ++disk) {
    if (states_[disk].failure.empty()) in_use.push_back(disk);
  }
  return in_use;
}

bool DiskSet::IsInUse(size_t disk) {
  const std::scoped_lock lock(mutex_);
  return states_[disk].failure.empty();
}

void DiskSet::TryEach(const std::function<void(Disk&)>& use) {
  std::vector<size_t> in_use = InUse();
  for (size_t failures = 0; const size_t disk : in_use) {
    try {
      use(*disks_[disk].disk);
    } catch (const Error&) {
      if (++failures == in_use.size()) throw;
    }
  }
}

void DiskSet::Drop(size_t disk, std::string cause, const std::function<void()>& lost) {
  CHECK(!cause.empty());
  const std::scoped_lock lock(mutex_);
  if (std::exchange(states_[disk].failure, std::move(cause)).empty()) lost();
  CHECK(std::ranges::count(states_, "", &State::failure) > 0);
}

void DiskSet::TakeBack(size_t disk) {
  const std::scoped_lock lock(mutex_);
  states_[disk] = {.space = states_[disk].space, .seen = states_[disk].seen};
}

void DiskSet::SetSuspect(size_t disk, bool suspect) {
  const std::scoped_lock lock(mutex_);
  states_[disk].suspect = suspect;
}

bool DiskSet::IsSuspect(size_t disk) {
  const std::scoped_lock lock(mutex_);
  return states_[disk].suspect;
}

uint64_t DiskSet::ReserveOf(const DiskSpace& space) const {
  return std::min(space.total_bytes / 20, file_bytes_max_);
}

std::optional<size_t> DiskSet::Choose(FileKind kind, const std::vector<size_t>& tried) {
  const std::scoped_lock lock(mutex_);
  for (const bool suspects_too : {false, true}) {
    std::vector<DiskOffer> offers;
    offers.reserve(states_.size());
    for (const State& state : states_) {
      offers.push_back({.usable = state.failure.empty() && (suspects_too || !state.suspect),
                        .free_bytes = state.space.free_bytes,
                        .reserve_bytes = ReserveOf(state.space),
                        .bytes_per_second = SpeedOf(state.lately)});
    }
    for (const size_t disk : tried) offers[disk].usable = false;
    if (const auto next = turns_[static_cast<size_t>(kind)].Next(SharesOfDisks(offers)))
      return next;
  }
  return std::nullopt;
}

void DiskSet::NoteWritten(size_t disk, uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  uint64_t& free_bytes = states_[disk].space.free_bytes;
  free_bytes -= std::min(free_bytes, bytes);
}

void DiskSet::NoteClosed(FileKind kind, size_t disk, uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  turns_[static_cast<size_t>(kind)].Ended(disk, bytes);
}

// The small calls of an idle worker say nothing of a disk's speed.
void DiskSet::NoteEffort(State& state, DiskEffort effort) {
  if (effort.bytes < state.seen.bytes) return;  // Another thread has a later one.
  const DiskEffort before = std::exchange(state.seen, effort);
  const uint64_t bytes = effort.bytes - before.bytes;
  const double seconds = std::max(effort.busy_seconds - before.busy_seconds, 0.0);
  if (bytes < kSectorBytes && seconds < kSpeedSeconds / 100) return;
  state.lately.bytes += bytes;
  state.lately.busy_seconds += seconds;
}

DiskSpace DiskSet::Measure() {
  for (const size_t index : InUse()) {
    const WorkerDisk& disk = disks_[index];
    try {
      const DiskSpace space = disk.disk->Space();
      const DiskEffort effort = disk.effort ? disk.effort() : DiskEffort();
      const std::scoped_lock lock(mutex_);
      states_[index].space = space;
      NoteEffort(states_[index], effort);
    } catch (const Error&) {
      const std::scoped_lock lock(mutex_);
      states_[index].space.free_bytes = 0;
      states_[index].suspect = true;
    }
  }
  const std::scoped_lock lock(mutex_);
  // All disks forget together, so that one that was slow, and now gets little, is tried again.
  const auto busy = [](const State& one) { return one.lately.busy_seconds; };
  const double kept =
      kSpeedSeconds / std::max(kSpeedSeconds, busy(std::ranges::max(states_, {}, busy)));
  for (State& state : states_) {
    state.lately = {.bytes = static_cast<uint64_t>(static_cast<double>(state.lately.bytes) * kept),
                    .busy_seconds = state.lately.busy_seconds * kept};
  }
  DiskSpace sum{.in_memory = true};
  uint64_t one_reserve = 0;  // The cluster keeps a reserve for the whole worker.
  std::set<uint64_t> devices;
  for (const State& state : states_) {
    const DiskSpace& space = state.space;
    if (!state.failure.empty() || !devices.insert(space.device).second) continue;
    const uint64_t reserve = std::min(space.free_bytes, ReserveOf(space));
    one_reserve = std::max(one_reserve, reserve);
    sum.total_bytes += space.total_bytes;
    sum.free_bytes += space.free_bytes - reserve;
    sum.in_memory &= space.in_memory;
    sum.device += space.device;
    sum.cache_bytes = std::min(sum.cache_bytes, space.cache_bytes);
  }
  sum.free_bytes += one_reserve;
  return sum;
}

std::vector<pb::DiskReport> DiskSet::Reports() {
  const std::scoped_lock lock(mutex_);
  std::vector<pb::DiskReport> reports(several() ? disks_.size() : 0);
  for (size_t disk = 0; disk < reports.size(); ++disk) {
    const State& state = states_[disk];
    reports[disk].set_folder(disks_[disk].folder);
    reports[disk].set_total_bytes(state.space.total_bytes);
    reports[disk].set_free_bytes(state.failure.empty() ? state.space.free_bytes : 0);
    reports[disk].set_failure(state.failure);
  }
  return reports;
}

}  // namespace eshuf
