// A job's blocks in their fixed order, and who holds them.
// The order groups blocks by their home, so that a worker's blocks are a few ranges of slots, and
// it depends only on what never changes in a dataset, so that every driver finds the same.
//
// A run cannot be smaller than a slot, and must fit on one disk. So a block that is repeated often
// has several slots in a row, each for some of its appearances.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/coordinator/documents/fleet.h"
#include "cluster/coordinator/documents/packed.h"
#include "cluster/coordinator/driver/expected_output.h"
#include "cluster/coordinator/driver/holder_names.h"
#include "cluster/coordinator/driver/wave_sizing.h"
#include "cluster/protocol/awaited_input.pb.h"
#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/intervals.h"
#include "records/order/mixture.pb.h"
#include "records/order/number_set.h"

namespace eshuf {

class JobBlocks {
 public:
  using Holders = decltype(BlockPlace::holders);

  struct Home {
    WorkerId worker;
    SlotRange slots;
    uint64_t bytes = 0;     // Of its stored blocks.
    bool holds_all = true;  // As last known.
  };

  // A `mix` without sources takes each dataset once. The slots also depend on the job's `cells`.
  static Task<JobBlocks> Of(Host& host, std::vector<std::shared_ptr<const PackedDataset>> datasets,
                            pb::Mixture mix, const NumberSets& long_lists, uint32_t cells);

  [[nodiscard]] uint32_t size() const { return static_cast<uint32_t>(slots_.size()); }
  [[nodiscard]] const std::vector<Home>& homes() const { return homes_; }
  [[nodiscard]] const Home& HomeOf(uint32_t slot) const { return homes_[PlaceOfHome(slot)]; }

  // All that the datasets hold, and what the epoch is likely to. Bytes are as they are stored.
  [[nodiscard]] const pb::Amount& input() const { return input_; }
  [[nodiscard]] const pb::Amount& likely_output() const { return likely_output_; }

  [[nodiscard]] const BlockSizes& sizes() const { return sizes_; }
  [[nodiscard]] bool all_stored() const { return sizes_.all_stored; }  // None is left in place.
  [[nodiscard]] bool in_place(uint32_t slot) const { return slots_[slot].in_place; }

  // What the epoch is likely to have of one block, of some, of all, and of all stored ones.
  [[nodiscard]] uint64_t bytes(uint32_t slot) const { return slots_[slot].bytes; }
  [[nodiscard]] uint64_t bytes(SlotRange range) const;
  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  [[nodiscard]] uint64_t stored_bytes() const { return stored_bytes_; }

  [[nodiscard]] uint64_t blob_bytes(uint32_t slot) const {
    return datasets_[dataset(slot)]->facts(index(slot)).blob_bytes;
  }

  // What it takes of a worker's heap to be told of the block, but for the list of its files.
  [[nodiscard]] uint64_t listing_bytes(uint32_t slot) const;

  [[nodiscard]] uint64_t partition_bytes(uint32_t slot) const {
    return slots_[slot].partition_bytes;
  }
  [[nodiscard]] uint32_t dataset(uint32_t slot) const { return slots_[slot].dataset; }
  [[nodiscard]] uint32_t index(uint32_t slot) const { return slots_[slot].index; }
  [[nodiscard]] WorkerId home(uint32_t slot) const { return HomeOf(slot).worker; }
  [[nodiscard]] uint64_t first_number(uint32_t slot) const;  // In the block's first appearance.
  [[nodiscard]] Holders holders(uint32_t slot) const;        // As last known.
  [[nodiscard]] uint32_t FirstOfItsBlock(uint32_t slot) const;

  // The path of the file from which the block's first record came.
  [[nodiscard]] std::string FileOf(uint32_t slot) const;

  [[nodiscard]] pb::AwaitedInput Awaited(uint32_t slot, const std::string& what) const;

  // A serialized RunTask for `reader`, with just the blocks of `range`.
  std::string Describe(const Membership& membership, SlotRange range, WorkerId reader);

  // Has Describe ask for the reports that `expected` lacks. A rebuild needs none. `names` are those
  // of the datasets.
  void AskForAudits(std::vector<std::string> names);

  // Whether no report is missing.
  [[nodiscard]] bool audited() const { return reports_missing_ == 0; }

  // For a partition task that has made the run of `range`. Throws kInvalid if it has found a record
  // without the holdout's key. False if an earlier driver had started it, and had needed no
  // reports.
  bool NoteAppearances(SlotRange range, const pb::TaskStatus& status);

  // Once the slots are audited.
  [[nodiscard]] const ExpectedOutput& expected() const { return expected_; }

  // Asks every live worker which of these blocks it holds now: copies get lost, and restored.
  // Returns those that some worker can read, in the same order.
  Task<std::vector<uint32_t>> Rediscover(Fleet fleet, const std::vector<uint32_t>& slots);

  // Those that a later document of the block's dataset lists, and that do not say what they hold.
  void AddSilentHolders(const Membership& membership, uint32_t slot, const PackedDataset& later);

 private:
  // What planning reads of every block, several times. A job can have tens of millions.
  struct Slot {
    uint64_t first_number;  // In the first of its own appearances.
    uint32_t bytes;
    uint32_t partition_bytes;  // The memory that it takes in a partition task.
    uint32_t index;            // In its dataset.
    uint16_t dataset;
    bool in_place;
    bool reported = false;  // It changes while other threads read the rest, so it is no bit-field.
  };

  using HomePlaces = boost::unordered_flat_map<uint64_t, uint32_t>;  // In `homes_`, by worker.

  JobBlocks(std::vector<std::shared_ptr<const PackedDataset>> datasets, pb::Mixture mix)
      : datasets_(std::move(datasets)), mix_(std::move(mix)), audited_(datasets_.size()) {}

  void SizeCells(uint32_t cells);
  [[nodiscard]] uint64_t AppearancesInASlot(uint32_t dataset, uint32_t index) const;  // At most.
  [[nodiscard]] uint64_t SlotsOfBlock(uint32_t dataset, uint32_t index) const;
  [[nodiscard]] uint64_t AppearancesBefore(uint32_t slot) const;  // In the block's earlier slots.
  [[nodiscard]] uint64_t RepeatAfter(uint32_t dataset, uint32_t index, uint64_t appearances) const;
  Task<HomePlaces> FindHomes(Host& host);
  Task<> AddDataset(Host& host, uint32_t dataset, const HomePlaces& places);
  void AddSlot(const Slot& slot, const Holders& holders, Home& home);
  [[nodiscard]] size_t PlaceOfHome(uint32_t slot) const;
  [[nodiscard]] pb::Blob BlobOf(uint32_t slot) const;  // With its holders as last known.
  [[nodiscard]] std::string FileOf(uint32_t dataset, uint64_t index) const;
  [[nodiscard]] std::string_view DictionaryToSend(uint32_t slot) const;  // Or nothing.
  [[nodiscard]] bool LacksReports(SlotRange range) const;
  void DescribeMixed(uint32_t slot, pb::BlockSource& source) const;

  std::vector<std::shared_ptr<const PackedDataset>> datasets_;
  std::vector<std::string> names_;                     // By dataset, once auditors are asked for.
  std::map<uint64_t, std::string_view> dictionaries_;  // By id. Workers need them to read keys.
  std::vector<uint64_t> format_bytes_;                 // By dataset.
  std::vector<uint32_t> slot_counts_;                  // By dataset.
  double cell_bytes_ = 1;
  std::vector<Slot> slots_;
  std::vector<Home> homes_;
  pb::Mixture mix_;
  std::vector<bool> audited_;        // By dataset: tasks report the appearances of its blocks.
  std::vector<NumberSet> excluded_;  // By dataset.
  std::vector<uint64_t> first_numbers_{0};  // Of each dataset.
  BlockSizes sizes_;
  uint64_t bytes_ = 0;
  uint64_t stored_bytes_ = 0;
  uint64_t partition_bytes_ = 0;
  pb::Amount input_;
  pb::Amount likely_output_;
  ExpectedOutput expected_;
  uint32_t reports_missing_ = 0;
  HolderNames holder_names_;
  boost::unordered_flat_map<uint32_t, Holders> rediscovered_;
  pb::BlockSource described_;  // It is used again, which saves most of the time.
};

}  // namespace eshuf
