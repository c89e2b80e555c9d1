#include "cluster/store/remote_blobs.h"

#include <gtest/gtest.h>

#include <string>

#include "cluster/protocol/blobs.pb.h"
#include "runtime/base/task_group.h"
#include "runtime/io/real_host.h"
#include "runtime/io/test_address.h"

namespace eshuf {
namespace {

constexpr std::string_view kSecret = "the cluster's secret";
constexpr std::string_view kBytes = "abcdef";
constexpr uint64_t kHolderId = 7;

// A holder that sends so many bytes on each connection, and then stands still or fails.
class ResumingBlob : public testing::Test {
 public:
  Task<> Read(const pb::ReadBlob& request, Caller caller) {
    const std::string_view bytes =
        kBytes.substr(request.offset(), std::min<uint64_t>(bytes_per_call_, request.size()));
    sizes_asked_.push_back(request.size());
    for (const char& byte : bytes) co_await caller.channel.SendData({&byte, 1});
    if (step_bytes_ > 0 && bytes.size() == request.size()) co_return;
    if (stands_still_) co_await Forever();
    throw Error(ErrorKind::kUnavailable, "the connection broke");
  }

 protected:
  ResumingBlob() {
    server_.Handle(*this, &ResumingBlob::Read);
    serving_.Spawn(server_.Serve(*listener_));
  }

  Task<std::string> Fetch() {
    pb::Peer holder;
    holder.set_id(kHolderId);
    holder.set_address(listener_->address());
    pb::Blob blob;
    blob.set_size(kBytes.size());
    RpcClient rpc(*host_, MakeClusterPass(kSecret));
    RemoteBlobStream stream(rpc, blob, {holder}, 0, blob.size());
    if (step_bytes_ > 0) stream.GoInSteps([this] { return step_bytes_; });
    std::string fetched;
    std::string frame(1, '\0');
    while (fetched.size() < kBytes.size()) {
      fetched += co_await stream.Next(frame);
      if (takes_what_has_come_) fetched += stream.TryNext(frame);
    }
    co_return fetched;
  }

  size_t bytes_per_call_ = 0;
  bool takes_what_has_come_ = false;
  uint64_t step_bytes_ = 0;
  std::vector<uint64_t> sizes_asked_;
  bool stands_still_ = false;
  std::unique_ptr<RealHost> host_ = RealHost::Make();
  std::unique_ptr<Listener> listener_ = host_->network().Listen(AnyOwnPort());
  RpcServer server_{*host_, std::string(kSecret), kHolderId, [] { return int64_t{0}; }};
  TaskGroup serving_{*host_};
};

TEST_F(ResumingBlob, GoesOnFromTheSameByteAfterAStall) {
  bytes_per_call_ = 4;
  stands_still_ = true;
  EXPECT_EQ(host_->Run(Fetch()), kBytes);
}

TEST_F(ResumingBlob, AsksForOneStepAtATimeAlsoAfterABreak) {
  step_bytes_ = 4;
  takes_what_has_come_ = true;
  for (const size_t given : {4, 3}) {
    bytes_per_call_ = given;
    EXPECT_EQ(host_->Run(Fetch()), kBytes);
    EXPECT_EQ(std::exchange(sizes_asked_, {}), (std::vector<uint64_t>{4, kBytes.size() - given}));
  }
}

TEST_F(ResumingBlob, SurvivesAnyNumberOfBreaksWhileItAdvances) {
  bytes_per_call_ = 1;
  EXPECT_EQ(host_->Run(Fetch()), kBytes);
}

TEST_F(ResumingBlob, GoesOnAfterFramesThatWereTakenWithoutWaiting) {
  bytes_per_call_ = 3;
  takes_what_has_come_ = true;
  EXPECT_EQ(host_->Run(Fetch()), kBytes);
}

TEST_F(ResumingBlob, GivesUpAHolderThatSendsNothing) {
  EXPECT_TRUE(host_->Run(Try(Fetch())).Is(ErrorKind::kUnavailable));
}

}  // namespace
}  // namespace eshuf
