#include "cluster/protocol/block_sample.h"

#include <gtest/gtest.h>

#include <array>

#include "cluster/protocol/load_proofs.h"

namespace eshuf {
namespace {

struct Audit {
  uint64_t sent = 0;
  uint64_t found = 0;
};

// Each block goes to one to four of five workers, and to the first of those twice.
Audit AuditOf(uint64_t upload, uint32_t blocks, size_t kept_max) {
  const LoadProofs proofs("secret", OwnerId(upload));
  std::array<BlockSample, 5> workers;
  Audit audit;
  for (uint32_t block = 0; block < blocks; ++block) {
    pb::Blob blob;
    blob.set_crc(block);
    const uint64_t hash = proofs.HashOf(blob);
    const uint64_t bytes = 1000 + (block % 7 * 500);
    audit.sent += bytes;
    workers.at(block % 5).Add(hash, bytes, bytes);
    for (uint32_t copy = 0; copy <= block % 4; ++copy) {
      workers.at((block + copy) % 5).Add(hash, bytes, bytes);
    }
  }
  BlockSample all;
  for (const BlockSample& worker : workers) {
    EXPECT_LE(worker.size(), kSampledBlocksMax);
    all.Merge(worker.Message(all.level()));
    all.ThinTo(kept_max);
  }
  audit.found = all.RecordBytesAtLeast();
  return audit;
}

TEST(BlockSample, CountsEachBlockOnceWhateverItsCopies) {
  const Audit audit = AuditOf(1, kSampledBlocksMax, kSampledBlocksMax);
  EXPECT_EQ(audit.found, audit.sent);
}

TEST(BlockSample, FindsMostOfALargeLoadAndNeverMore) {
  for (uint64_t upload = 1; upload <= 5; ++upload) {
    const Audit audit = AuditOf(upload, 20'000, kSampledBlocksMax);
    EXPECT_LE(audit.found, audit.sent);
    EXPECT_GT(audit.found, audit.sent / 10 * 8);
  }
}

TEST(BlockSample, ATinySampleFindsNoMoreThanWasSent) {
  for (uint64_t upload = 1; upload <= 300; ++upload) {
    const Audit audit = AuditOf(upload, 200, 1 + (upload % 60));
    EXPECT_LE(audit.found, audit.sent);
  }
}

TEST(BlockSample, ABlockThatIsSaidToHaveNoRecordsStillCounts) {
  BlockSample sample;
  sample.Add(1, 1'200'000, 0);
  EXPECT_GE(sample.RecordBytesAtLeast(), 99'999);
}

}  // namespace
}  // namespace eshuf
