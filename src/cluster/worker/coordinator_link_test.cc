#include "cluster/worker/coordinator_link.h"

#include <gtest/gtest.h>

#include "runtime/base/task_group.h"
#include "runtime/io/real_host.h"
#include "runtime/io/test_address.h"

namespace eshuf {
namespace {

class Link : public testing::Test {
 public:
  Task<pb::HeartbeatReply> Hear(const pb::Heartbeat& /*heartbeat*/) {
    pb::HeartbeatReply reply;
    reply.set_make_way(make_way_);
    co_return reply;
  }

 protected:
  Link() {
    server_.Handle(*this, &Link::Hear);
    tasks_.Spawn(server_.Serve(*listener_));
    tasks_.Spawn(link_.SendHeartbeats([] { return pb::Heartbeat(); }));
  }

  // Whether the worker comes to do as the coordinator says.
  bool Follows(bool make_way) {
    make_way_ = make_way;
    for (int tries = 0; tries < 3000; ++tries) {
      if (link_.MustMakeWay() == make_way) return true;
      host_->Run(host_->Sleep(10ms));
    }
    return false;
  }

  bool make_way_ = false;
  std::unique_ptr<RealHost> host_ = RealHost::Make();
  std::unique_ptr<Listener> listener_ = host_->network().Listen(AnyOwnPort());
  RpcServer server_{*host_, "secret", 0, [] { return 0; }};
  RpcClient rpc_{*host_, MakeClusterPass("secret")};
  CoordinatorLink link_{rpc_, {listener_->address()}};
  TaskGroup tasks_{*host_};
};

TEST_F(Link, AWorkerMakesWayOnlyWhileItIsToldTo) {
  EXPECT_FALSE(link_.MustMakeWay());
  EXPECT_TRUE(Follows(true));
  EXPECT_TRUE(Follows(false));
}

}  // namespace
}  // namespace eshuf
