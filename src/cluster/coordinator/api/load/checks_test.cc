#include "cluster/coordinator/api/load/checks.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "cluster/protocol/coding.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_proofs.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

constexpr std::string_view kSecret = "secret";
constexpr OwnerId kUpload(7);
constexpr WorkerMemory kMemory{64'000'000};

void Sign(pb::LoadedBlock& loaded, OwnerId upload = kUpload) {
  const LoadProofs proofs(kSecret, upload);
  loaded.clear_receipts();
  if (loaded.block().has_in_place()) loaded.add_receipts(proofs.InPlace(loaded.block()));
  for (const WorkerId holder : HoldersOf(loaded.block().blob())) {
    loaded.add_receipts(proofs.Copy(loaded.block().blob(), holder, /*state=*/5));
  }
}

// A stored block and one in place, of ten records each.
pb::BlockList HonestList() {
  pb::BlockList list;
  for (const bool in_place : {false, true}) {
    pb::LoadedBlock& loaded = *list.add_blocks();
    pb::Block& block = *loaded.mutable_block();
    block.mutable_digest()->set_records(10);
    block.mutable_digest()->set_bytes(100);
    block.mutable_blob()->set_size(140);
    if (in_place) {
      block.mutable_in_place()->add_extents()->mutable_file()->set_path("/data/ours");
    } else {
      block.mutable_blob()->set_owner(kUpload);
      block.mutable_blob()->set_name("block-0");
      block.mutable_blob()->add_holders(1);
    }
    Sign(loaded);
  }
  list.add_files()->set_records(20);
  return list;
}

CheckedList Check(const pb::BlockList& list) {
  const auto host = RealHost::Make();
  const std::string bytes = list.SerializeAsString();
  return host->Run(CheckList(*host, bytes, pb::Format(), kSecret, kUpload, kMemory));
}

TEST(CheckList, ChecksALongListToItsEnd) {
  pb::BlockList list;
  while (list.blocks_size() < 20'000) list.MergeFrom(HonestList());
  EXPECT_EQ(Check(list).dataset->size(), 20'000);
  list.mutable_blocks(19'998)->mutable_block()->mutable_blob()->set_holders(0, 2);
  EXPECT_THROW(Check(list), Error);
}

TEST(CheckList, TakesOnlyWhatWorkersHaveSignedFor) {
  EXPECT_EQ(Check(HonestList()).dataset->size(), 2);

  pb::BlockList list;
  const auto block = [&](int index) { return list.mutable_blocks(index)->mutable_block(); };
  const auto sign = [&](int index, OwnerId upload) { Sign(*list.mutable_blocks(index), upload); };
  const std::map<std::string, std::function<void()>> lies = {
      {"another name", [&] { block(0)->mutable_blob()->set_name("d-0"); }},
      {"another holder", [&] { block(0)->mutable_blob()->set_holders(0, 2); }},
      {"another state", [&] { ++list.mutable_blocks(0)->mutable_receipts(0)->back(); }},
      {"one more holder", [&] { block(0)->mutable_blob()->add_holders(2); }},
      {"no holder", [&] { block(0)->mutable_blob()->clear_holders(), sign(0, kUpload); }},
      {"another owner", [&] { block(0)->mutable_blob()->set_owner(8), sign(0, OwnerId(8)); }},
      {"other bytes", [&] { block(0)->mutable_digest()->set_bytes(101); }},
      {"too large",
       [&] {
         block(0)->mutable_digest()->set_bytes(kMemory.total_bytes);
         block(0)->mutable_blob()->set_size(kMemory.total_bytes + 40);
         sign(0, kUpload);
       }},
      {"an unknown dictionary",
       [&] { block(0)->set_dictionary(1), *block(0)->mutable_decoded() = block(0)->digest(); }},
      {"fewer bytes than were coded",
       [&] {
         list.add_dictionaries(std::string(100, 'x'));
         block(0)->set_dictionary(DictionaryId(list.dictionaries(0)));
         block(0)->mutable_decoded()->set_records(10);
       }},
      {"a huge dictionary", [&] { list.add_dictionaries(std::string(kMiB, 'x')); }},
      {"a file for a blob", [&] { *block(0)->mutable_in_place() = block(1)->in_place(); }},
      {"another file",
       [&] { block(1)->mutable_in_place()->mutable_extents(0)->mutable_file()->set_path("/x"); }},
      {"another upload's file", [&] { sign(1, OwnerId(8)); }},
      {"more records in files", [&] { list.add_files()->set_records(1); }},
      {"fewer records in files", [&] { list.clear_files(); }},
      {"unsigned keys", [&] { *list.add_keys()->mutable_block() = *block(0); }},
  };
  for (const auto& [name, lie] : lies) {
    list = HonestList();
    lie();
    EXPECT_THROW(Check(list), Error) << name;
  }
}

TEST(WithHomes, EvensOutSharesThatTheFirstCopiesLeftUneven) {
  constexpr uint64_t kWorkers = 20;
  pb::Dataset dataset;
  uint64_t total = 0;
  for (uint64_t index = 0; index < 45 * kWorkers; ++index) {
    pb::Blob& blob = *dataset.add_blocks()->mutable_blob();
    blob.set_size(500 + (index * 7919 % 1000));
    total += blob.size();
    for (const uint64_t holder : {index % 3, index % kWorkers, index / 45})
      blob.add_holders(holder);
  }
  const auto host = RealHost::Make();
  const PackedDataset homed = *host->Run(WithHomes(*host, PackedDataset(dataset)));
  std::map<uint64_t, uint64_t> bytes;
  for (const pb::Block& block : homed.items()) {
    EXPECT_GT(std::ranges::count(block.blob().holders(), block.home()), 0);
    bytes[block.home()] += block.blob().size();
  }
  for (const auto& [worker, share] : bytes) EXPECT_LT(share, (total / kWorkers) + 1500);
}

}  // namespace
}  // namespace eshuf
