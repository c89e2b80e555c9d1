#include "cluster/coordinator/http/gatekeeper.h"

#include <gtest/gtest.h>

#include "cluster/coordinator/meta/memory_meta_store.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

constexpr int kRequests = 20;

// Its answers are too old to be trusted by the time that they come.
class SlowStore : public MemoryMetaStore {
 public:
  explicit SlowStore(Host& host) : MemoryMetaStore(host), host_(&host) {}

  Task<std::optional<MetaEntry>> Get(std::string /*key*/) override {
    ++reads;
    co_await host_->Sleep(kTrustFor);
    if (fails) throw Error(ErrorKind::kUnavailable, "no quorum");
    co_return std::nullopt;
  }

  int reads = 0;
  bool fails = false;

 private:
  Host* host_;
};

class GatekeeperTest : public testing::Test {
 protected:
  // Says how many failed.
  int AskTogether() {
    int failures = 0;
    host_->Run(ForEach(*host_, kRequests, kRequests, [&](size_t) { return Ask(failures); }));
    return failures;
  }

  Task<> Ask(int& failures) {
    if (!(co_await Try(gatekeeper_.HolderOf("hash"))).ok()) ++failures;
  }

  std::unique_ptr<RealHost> host_ = RealHost::Make();
  SlowStore store_{*host_};
  Teams teams_{store_};
  ClusterClock clock_{*host_};
  Gatekeeper gatekeeper_{*host_, clock_, teams_, "secret"};
};

TEST_F(GatekeeperTest, RequestsShareTheReadOfATokenAndLaterOnesReadAgain) {
  EXPECT_EQ(AskTogether(), 0);
  EXPECT_LE(store_.reads, 2);
  store_.reads = 0;
  EXPECT_EQ(AskTogether(), 0);
  EXPECT_GE(store_.reads, 1);
}

TEST_F(GatekeeperTest, RequestsShareAFailureAndLaterOnesDoNot) {
  store_.fails = true;
  EXPECT_EQ(AskTogether(), kRequests);
  EXPECT_LE(store_.reads, 2);
  store_.fails = false;
  EXPECT_EQ(AskTogether(), 0);
}

TEST_F(GatekeeperTest, SignedAddressesCannotUseUpTheRateOfTokens) {
  Principal caller;
  caller.team.set_requests_per_second_max(10);
  while (gatekeeper_.Admit(caller, /*is_signed=*/true)) {
  }
  EXPECT_TRUE(gatekeeper_.Admit(caller, /*is_signed=*/false));
}

}  // namespace
}  // namespace eshuf
