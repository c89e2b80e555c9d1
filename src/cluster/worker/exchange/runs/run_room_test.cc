#include "cluster/worker/exchange/runs/run_room.h"

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <memory>
#include <random>
#include <span>
#include <utility>

#include "runtime/base/bytes.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

TEST(RunRoom, RunsNeverOverwriteEachOtherInFilesThatAreUsedAgain) {
  const std::unique_ptr<RealHost> host = RealHost::Make({});
  const std::unique_ptr<Disk> disk = OpenRealDisk(testing::TempDir());
  SpareFiles spares;
  RunRoom room(*disk, spares, 0);
  std::array<RunFiles, 2> jobs;
  std::map<uint64_t, std::shared_ptr<KeptRun>> runs;  // By what they hold.
  std::mt19937 random(1);
  for (uint64_t next = 0; next < 2000; ++next) {
    RunPart part = host->Run(room.Take(*host, jobs.at(next % 2), sizeof next, 0));
    part.file->Write(part.offset, BytesOf(std::span(&next, 1)));
    runs[next] = std::make_shared<KeptRun>(1, std::exchange(part, {}));
    if (runs.size() < 8 + (next / 20)) continue;
    auto gone = runs.extract(std::next(runs.begin(), static_cast<int>(random() % runs.size())));
    uint64_t found = 0;
    gone.mapped()->front().file->Read(gone.mapped()->front().offset,
                                      WritableBytesOf(std::span(&found, 1)));
    ASSERT_EQ(found, gone.key());
    room.TakeBack(jobs.at(gone.key() % 2), std::move(gone.mapped()));
  }
}

}  // namespace
}  // namespace eshuf
