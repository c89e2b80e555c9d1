// Checks the figures of generated fleets against trying every promised loss on every blob.
#include "cluster/coordinator/room/headroom.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <map>
#include <random>
#include <set>
#include <vector>

#include "cluster/coordinator/room/account.h"

namespace eshuf {
namespace {

struct Blob {
  uint64_t bytes = 0;
  std::vector<size_t> holders;  // Workers.
};

class RandomFleet {
 public:
  RandomFleet(uint64_t seed, size_t machines, uint32_t losses) : dice_(seed), losses_(losses) {
    const size_t racks = Below(2) == 0 ? 0 : 1 + Below(machines);
    for (uint64_t machine = 1; machine <= machines; ++machine) {
      const Location location{machine, racks == 0 ? machine : 1000 + Below(racks)};
      for (size_t count = 1 + Below(2); count > 0; --count) {
        const uint64_t size = Below(8) == 0 ? 1'000'000 : 100'000 + Below(100'000);
        workers.push_back({.location = location, .size_bytes = size, .free_bytes = size});
      }
    }
  }

  uint64_t Below(uint64_t end) { return dice_() % end; }

  // Puts an epoch anywhere, often on a few favourite workers. As PlaceCopy does, it never puts two
  // copies in a rack while another has none.
  void AddEpoch(uint64_t bytes, uint32_t copies) {
    largest_epoch_bytes_ = std::max(largest_epoch_bytes_, bytes);
    const size_t favourites = 1 + Below(workers.size());
    while (bytes > 0) {
      Blob blob{.bytes = 1 + Below(std::min<uint64_t>(bytes, 3000))};
      bytes -= blob.bytes;
      for (int tries = 0; blob.holders.size() < copies && tries < 200; ++tries) {
        const size_t one = Below(tries < 3 ? favourites : workers.size());
        const Domain kind = Domains(Domain::kRack).size() > 1 ? Domain::kRack : Domain::kMachine;
        const auto is_near = [&](size_t other) { return IdOf(other, kind) == IdOf(one, kind); };
        if (workers[one].free_bytes < blob.bytes || std::ranges::any_of(blob.holders, is_near))
          continue;
        workers[one].free_bytes -= blob.bytes;
        blob.holders.push_back(one);
      }
      blobs_.push_back(blob);
    }
  }

  // Gives a blob one more copy on any other machine, if the limits allow it.
  bool TryToAddSpare() {
    if (blobs_.empty()) return false;
    Blob& blob = blobs_[Below(blobs_.size())];
    const size_t one = Below(workers.size());
    const std::vector<Location> holders = LocationsOf(blob);
    const uint64_t limit = CopyLimits(Losses(), 0).ForSpares(workers[one].location, holders);
    if (holders.empty() || HasMachine(holders, workers[one].location) ||
        blob.bytes > std::min(limit, workers[one].free_bytes)) {
      return false;
    }
    workers[one].free_bytes -= blob.bytes;
    blob.holders.push_back(one);
    return true;
  }

  // By way of the stored form.
  [[nodiscard]] std::vector<Loss> Losses() const {
    ExposedData data;
    const size_t machines = Domains(Domain::kMachine).size();
    const size_t racks = Domains(Domain::kRack).size();
    for (const Blob& blob : blobs_) data.needed.Add(LocationsOf(blob), blob.bytes, machines, racks);
    data.largest_epoch_bytes = largest_epoch_bytes_;
    pb::RoomAccount account;
    StoreIn(account, data);
    return PromisedLosses(workers, ExposedDataOf(account), losses_);
  }

  // The least, over all promised losses, of what the survivors have free beside a rebuild.
  [[nodiscard]] int64_t LeftByTrying(bool with_margin = true) const {
    int64_t least = INT64_MAX;
    for (const Domain kind : {Domain::kMachine, Domain::kRack}) {
      const std::map<DomainId, uint64_t> sizes = Domains(kind);
      std::function<void(std::set<DomainId>)> try_with = [&](const std::set<DomainId>& lost) {
        if (IsPromised(sizes, lost, kind))
          least = std::min(least, LeftWithout(lost, kind, with_margin));
        if (lost.size() == losses_) return;
        for (const auto& [id, size] : sizes) {
          if (!lost.empty() && id <= *lost.rbegin()) continue;
          std::set<DomainId> more = lost;
          more.insert(id);
          try_with(more);
        }
      };
      if (kind == Domain::kMachine || workers.front().location.rack >= 1000) try_with({});
    }
    return least;
  }

  std::vector<WorkerRoom> workers;

 private:
  [[nodiscard]] std::vector<Location> LocationsOf(const Blob& blob) const {
    std::vector<Location> holders;
    holders.reserve(blob.holders.size());
    for (const size_t worker : blob.holders) holders.push_back(workers[worker].location);
    return holders;
  }

  [[nodiscard]] DomainId IdOf(size_t worker, Domain kind) const {
    return DomainOf(workers[worker].location, kind);
  }

  [[nodiscard]] std::map<DomainId, uint64_t> Domains(Domain kind) const {
    std::map<DomainId, uint64_t> sizes;
    for (const WorkerRoom& one : workers) sizes[DomainOf(one.location, kind)] += one.size_bytes;
    return sizes;
  }

  static bool IsPromised(const std::map<DomainId, uint64_t>& sizes, const std::set<DomainId>& lost,
                         Domain kind) {
    double smaller = 0;
    std::multiset<double> lost_sizes;
    for (const auto& [id, size] : sizes) {
      if (lost.contains(id)) {
        lost_sizes.insert(static_cast<double>(size));
      } else {
        smaller += static_cast<double>(size);
      }
    }
    for (const double size : lost_sizes) {
      if (size > smaller * (kind == Domain::kRack ? kFarLargerRack : kFarLargerMachine))
        return false;
      smaller += size;
    }
    return true;
  }

  [[nodiscard]] int64_t LeftWithout(const std::set<DomainId>& lost, Domain kind,
                                    bool with_margin) const {
    const auto is_lost = [&](size_t worker) { return lost.contains(IdOf(worker, kind)); };
    uint64_t free = 0;
    uint64_t to_rebuild = 0;
    for (size_t one = 0; one < workers.size(); ++one)
      free += is_lost(one) ? 0 : workers[one].free_bytes;
    for (const Blob& blob : blobs_)
      to_rebuild += std::ranges::all_of(blob.holders, is_lost) ? blob.bytes : 0;
    const bool has_lost_racks = kind == Domain::kRack && !lost.empty();
    const uint64_t runs =
        (has_lost_racks ? to_rebuild : std::min(to_rebuild, largest_epoch_bytes_)) / 4;
    return static_cast<int64_t>(free - to_rebuild - (with_margin ? runs : 0));
  }

  std::mt19937_64 dice_;
  uint32_t losses_;
  std::vector<Blob> blobs_;
  uint64_t largest_epoch_bytes_ = 0;
};

RandomFleet SmallFleet(uint64_t seed) {
  return {seed, 1 + (seed % 9), static_cast<uint32_t>(2 + (seed / 9 % 2))};
}

void AddSomeEpochs(RandomFleet& fleet) {
  for (int epoch = 0; epoch < 4; ++epoch) fleet.AddEpoch(fleet.Below(20'000), 1 + fleet.Below(3));
}

TEST(Headroom, IsThatOfTheWorstLoss) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    RandomFleet fleet = SmallFleet(seed);
    AddSomeEpochs(fleet);
    ASSERT_EQ(Headroom(fleet.Losses(), 0).Left({}), fleet.LeftByTrying()) << "seed " << seed;
  }
}

TEST(Headroom, AmongManyMachinesIsNeverOverstatedAndShortByAFewDisksAtMost) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    RandomFleet fleet(seed, kDomainsCountedMax + 1 + seed, 2);
    for (const uint32_t copies : {1, 2}) fleet.AddEpoch(300'000, copies);
    const int64_t left = Headroom(fleet.Losses(), 0).Left({});
    const int64_t truth = fleet.LeftByTrying();
    ASSERT_LE(left, truth) << "seed " << seed;
    ASSERT_GE(left, truth - 800'000) << "seed " << seed;
  }
}

TEST(Headroom, EpochsThatItAdmitsCanBeRebuiltWhereverTheyGo) {
  int admitted = 0;
  int spares = 0;
  for (uint64_t seed = 0; seed < 150; ++seed) {
    RandomFleet fleet = SmallFleet(seed);
    for (int refused = 0; refused < 3;) {
      const uint64_t bytes = 1 + fleet.Below(100'000);
      const uint32_t copies = 1 + fleet.Below(2);
      if (Headroom(fleet.Losses(), 0).Left(RoomClaim::OfEpoch(bytes, copies, 0)) < 0) {
        ++refused;
        continue;
      }
      fleet.AddEpoch(bytes, 1);
      ++admitted;
    }
    for (int tries = 0; tries < 100; ++tries) spares += fleet.TryToAddSpare() ? 1 : 0;
    ASSERT_GE(fleet.LeftByTrying(/*with_margin=*/false), 0) << "seed " << seed;
  }
  EXPECT_GT(admitted, 1000);
  EXPECT_GT(spares, 1000);
}

TEST(Headroom, LoadsThatFillAllButWhatIsKeptLeaveRoomForEveryLoss) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    RandomFleet fleet = seed % 30 == 0 ? RandomFleet(seed, 40, 2) : SmallFleet(seed);
    AddSomeEpochs(fleet);
    if (fleet.LeftByTrying() < 0) continue;
    const std::vector<uint64_t> kept = BytesToKeepFree(fleet.workers, fleet.Losses(), 0);
    for (size_t one = 0; one < kept.size(); ++one) fleet.workers[one].free_bytes = kept[one];
    const int64_t left = fleet.LeftByTrying();
    ASSERT_GE(left, 0) << "seed " << seed;
    if (seed % 30 != 0) ASSERT_LT(left, 40'000) << "seed " << seed;
  }
}

TEST(Headroom, AnyWorkerMayTakeItsLimitOfCopies) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    RandomFleet fleet = SmallFleet(seed);
    AddSomeEpochs(fleet);
    if (fleet.LeftByTrying() < 0) continue;
    const size_t one = fleet.Below(fleet.workers.size());
    const uint64_t limit = CopyLimits(fleet.Losses(), 0).ForOthers(fleet.workers[one].location);
    fleet.workers[one].free_bytes -= std::min(fleet.workers[one].free_bytes, limit);
    ASSERT_GE(fleet.LeftByTrying(), 0) << "seed " << seed;
  }
}

std::vector<WorkerRoom> EqualWorkers(uint64_t count, uint64_t free_bytes) {
  std::vector<WorkerRoom> workers;
  for (uint64_t id = 1; id <= count; ++id) workers.push_back({{id, id}, 1000, free_bytes});
  return workers;
}

TEST(Headroom, SecondCopiesYieldOnlyToWhatIsLostAlready) {
  const std::vector<WorkerRoom> workers = EqualWorkers(3, 100);
  ExposedData data;
  data.needed.Add(std::vector{workers[0].location}, 400, 3, 3);
  const CopyLimits limits(PromisedLosses(workers, data, 2), 0);
  EXPECT_EQ(limits.ForOthers(workers[1].location), 0);
  EXPECT_EQ(limits.ForRescues(), CopyLimits::kNone);

  data.needed.Add(std::vector{Location{9, 9}}, 200, 3, 3);
  const std::vector<Loss> losses = PromisedLosses(workers, data, 2);
  EXPECT_EQ(CopyLimits(losses, 0).ForRescues(), 300 - RoomToRebuild(200));
  EXPECT_EQ(CopyLimits(losses, /*stalled_bytes=*/200).ForRescues(), CopyLimits::kNone);
}

TEST(Headroom, ACacheNeedsRoomOnlyOnceAJobUsesIt) {
  const std::vector<WorkerRoom> workers = EqualWorkers(4, 500);
  ExposedData data;
  for (const WorkerRoom& one : workers) data.idle_caches.Add(std::vector{one.location}, 200, 4, 4);
  const std::vector<Loss> losses = PromisedLosses(workers, data, 2);
  EXPECT_EQ(BytesLacking(losses), 0);
  EXPECT_EQ(Headroom(losses, 0).Left({}), 1000);
  EXPECT_EQ(Headroom(losses, 0).Left({.cache_bytes = 800}), 600);
  EXPECT_EQ(Headroom(losses, 0).Left({.cache_bytes = 40}), 960);
  EXPECT_EQ(Headroom(losses, 80).Left({.cache_bytes = 800}), 520);
}

// The work of a review grows with these two counts, and not with the epochs.
TEST(Headroom, TenThousandEpochsOnEightHundredWorkersTakeFewSumsAndLosses) {
  std::vector<WorkerRoom> workers = EqualWorkers(800, 1000);
  for (WorkerRoom& worker : workers) worker.location.rack = 1000 + (worker.location.machine % 20);
  std::mt19937_64 dice(1);
  ExposedData data;
  for (int epoch = 0; epoch < 10'000; ++epoch) {
    Exposure exposure;
    for (int segment = 0; segment < 100; ++segment) {
      const std::array holders{workers[dice() % 800].location, workers[dice() % 800].location};
      exposure.Add(holders, 1, 800, 20);
    }
    data.needed.Add(exposure);
    if (epoch % 2 == 0) data.needed.Remove(exposure);
  }
  EXPECT_EQ(data.needed.table().size(), 800 + 20 + 190);
  EXPECT_EQ(PromisedLosses(workers, data, 2).size(), 3 + 1 + 20 + 190);
}

}  // namespace
}  // namespace eshuf
