#include "cluster/coordinator/driver/holder_names.h"

#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "cluster/coordinator/driver/test_fleet.h"
#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr WorkerId kReader{1};
constexpr WorkerId kHeard{2};
constexpr WorkerId kSilent{3};

TEST(HolderNames, NameASilentHolderOnlyIfNoneIsHeard) {
  TestFleet cluster;
  cluster.serving.Spawn(cluster.membership.Run());
  cluster.AddWorker(kSilent);
  const Membership& membership = cluster.membership;
  while (membership.IsLive(kSilent) || !membership.IsLive(kReader) || !membership.IsLive(kHeard)) {
    cluster.host->Run(cluster.host->Sleep(kReviewInterval));
    for (const WorkerId worker : {kReader, kHeard}) cluster.AddWorker(worker);
  }
  HolderNames names;
  const auto named = [&](const std::vector<WorkerId>& holders) {
    std::string bytes;
    names.Append(membership, holders, kReader, bytes);
    pb::BlockSource source;
    EXPECT_TRUE(source.ParseFromString(bytes));
    std::vector<WorkerId> ids;
    for (const pb::Peer& holder : source.holders()) ids.emplace_back(holder.id());
    return ids;
  };
  EXPECT_THAT(named({kSilent, kReader}), IsEmpty());
  EXPECT_THAT(named({kSilent, kHeard}), ElementsAre(kHeard));
  EXPECT_THAT(named({kSilent}), ElementsAre(kSilent));
}

}  // namespace
}  // namespace eshuf
