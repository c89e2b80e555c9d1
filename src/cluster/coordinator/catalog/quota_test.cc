#include "cluster/coordinator/catalog/quota.h"

#include <gtest/gtest.h>

#include <memory>
#include <string>
#include <utility>

#include "cluster/coordinator/catalog/catalog.h"
#include "cluster/coordinator/catalog/counting_store.h"
#include "cluster/coordinator/catalog/keys.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

class Quota : public testing::Test {
 protected:
  Quota() { team_.set_stored_bytes_max(1000); }

  // Stores a job of 10 bytes.
  void Submit(const std::string& team, uint64_t id) {
    team_.set_name(team);
    MetaTransaction transaction =
        host_->Run(CheckQuota(*host_, catalog_, team_, {.stored_bytes = 10, .jobs = 1}));
    pb::JobRecord job;
    job.set_team(team);
    job.set_bytes(10);
    transaction.puts.push_back({keys::Of(keys::kJobs, team, id), Encode(job)});
    ASSERT_TRUE(host_->Run(store_.Commit(std::move(transaction))));
  }

  std::unique_ptr<RealHost> host_ = RealHost::Make();
  CountingStore store_{*host_};
  Catalog catalog_{*host_, store_};
  pb::TeamRecord team_;
};

TEST_F(Quota, ABurstReadsTheRecordsOnceASecondAndIsStillExact) {
  const int64_t began = host_->UnixSeconds();
  Submit("a", 0);
  const int listings = store_.listings;
  for (uint64_t id = 1; id < 100; ++id) Submit("a", id);
  EXPECT_LE(store_.listings, listings * (host_->UnixSeconds() - began + 1));
  EXPECT_THROW(Submit("a", 100), Error);

  host_->Run(store_.Commit({.deletes = {keys::Of(keys::kJobs, "a", uint64_t{0})}}));
  Submit("a", 100);
  EXPECT_THROW(Submit("a", 101), Error);
}

TEST_F(Quota, AllTeamsAreMeasuredInAsFewReadsAsOne) {
  for (int team = 0; team < 50; ++team) Submit("t" + std::to_string(team), 0);
  store_.listings = 0;
  host_->Run(MeasureUsage(catalog_, "t7"));
  const int for_one = std::exchange(store_.listings, 0);
  const auto usages = host_->Run(MeasureUsageOfAll(catalog_));
  EXPECT_EQ(store_.listings, for_one);
  EXPECT_EQ(usages.size(), 50);
  EXPECT_EQ(usages.at("t7").stored_bytes, 10);
}

}  // namespace
}  // namespace eshuf
