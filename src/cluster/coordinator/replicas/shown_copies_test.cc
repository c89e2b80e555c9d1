#include "cluster/coordinator/replicas/shown_copies.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "cluster/store/remote_blobs.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

constexpr uint64_t kWorkers = 6;
constexpr size_t kBlobs = 200;

using Workers = std::set<WorkerId>;

// Some workers stay silent, and some lose copies, gain others, or do both in equal numbers.
class RandomCluster : public testing::Test {
 protected:
  void MakeList() {
    list = {};
    pb::Dataset dataset;
    for (size_t number = 0; number < kBlobs; ++number) {
      pb::Blob& blob = number < 3 ? *dataset.add_keys() : *dataset.add_blocks()->mutable_blob();
      blob.set_name(fmt::format("block-{}", number));
      blob.set_size(random() % 1000);
      const uint64_t first = random();
      for (uint64_t step = 0; step < 2; ++step) blob.add_holders(1 + ((first + step) % kWorkers));
    }
    list = BlobList(std::make_shared<PackedDataset>(dataset));
  }

  void Ask(WorkerId worker, ShownCopies& shown) {
    std::set<size_t> held;
    for (size_t number = 0; number < kBlobs; ++number) {
      if (Lists(list.At(number), worker)) held.insert(number);
    }
    while (random() % 4 == 0) held.erase(std::next(held.begin(), static_cast<int>(random() % 9)));
    while (random() % 4 == 0) held.insert(random() % kBlobs);
    std::vector<uint64_t> strays;
    while (random() % 4 == 0) strays.push_back(random());
    std::vector<uint64_t> marks = strays;
    for (const size_t number : held) {
      marks.insert(marks.end(), random() % 500 == 0 ? 2 : 1, MarkOf(list.At(number)));
      model[number].insert(worker);
    }
    EXPECT_EQ(host->Run(shown.Note(*host, worker, marks)), strays);
    noted.insert(worker);
  }

  [[nodiscard]] Workers Found(const ShownCopies& shown, const pb::Blob& blob) const {
    if (const auto holders = shown.HoldersOf(blob)) return {holders->begin(), holders->end()};
    Workers listed;
    for (const WorkerId holder : HoldersOf(blob)) {
      if (noted.contains(holder)) listed.insert(holder);
    }
    return listed;
  }

  void CheckGroup(const ShownCopies& shown, const BlobGroup& group, std::set<size_t>& covered) {
    const std::vector<size_t> numbers = host->Run(shown.BlobsOf(*host, std::array{group.number}));
    uint64_t bytes = 0;
    for (const size_t number : numbers) {
      EXPECT_TRUE(covered.insert(number).second);
      EXPECT_EQ(Found(shown, list.At(number)), model[number]);
      EXPECT_EQ(Found(shown, group.blob), model[number]);
      bytes += list.At(number).size();
    }
    EXPECT_EQ(std::pair(group.blobs, group.bytes), std::pair(numbers.size(), bytes));
  }

  std::unique_ptr<RealHost> host = RealHost::Make();
  std::mt19937_64 random{1};
  BlobList list;
  Workers noted;
  std::map<size_t, Workers> model;  // Of the blobs that have been shown.
};

TEST_F(RandomCluster, GroupsAndSumsTellWhatALookAtEachCopyWould) {
  for (int round = 0; round < 300 && !HasFailure(); ++round) {
    noted.clear();
    model.clear();
    MakeList();
    ShownCopies shown = host->Run(ShownCopies::Of(*host, list));
    for (uint64_t worker = 1; worker <= kWorkers; ++worker) {
      if (random() % 4 != 0) Ask(WorkerId(worker), shown);
    }
    EXPECT_EQ(host->Run(shown.HasAll(*host)), model.size() == kBlobs);
    host->Run(shown.Finish(*host, {}));
    std::vector<BlobGroup> groups;
    host->Run(shown.ForEachGroup(*host, [&](const BlobGroup& group) { groups.push_back(group); }));
    std::set<size_t> covered;
    for (const BlobGroup& group : groups) CheckGroup(shown, group, covered);
    EXPECT_EQ(covered.size(), kBlobs);
  }
}

}  // namespace
}  // namespace eshuf
