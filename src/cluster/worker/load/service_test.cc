#include <gtest/gtest.h>

#include "cluster/protocol/block_sample.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_key_requests.pb.h"
#include "cluster/protocol/load_link_requests.pb.h"
#include "cluster/protocol/load_proofs.h"
#include "cluster/protocol/worker_state.h"
#include "cluster/store/remote_blobs.h"
#include "cluster/worker/worker.h"
#include "runtime/base/checksum.h"
#include "runtime/base/test_folder.h"
#include "runtime/io/real_host.h"
#include "runtime/io/test_address.h"
#include "runtime/net/rpc.h"

namespace eshuf {
namespace {

constexpr std::string_view kSecret = "secret";
constexpr OwnerId kUpload(7);
constexpr std::string_view kBytes = "bytes";

pb::Pass UploadPass() {
  pb::Claims claims;
  claims.set_scope(pb::Claims::WRITE);
  claims.set_owner(kUpload);
  return MakePass(kSecret, claims);
}

pb::Blob BlobNamed(const std::string& name, OwnerId owner = kUpload,
                   std::string_view bytes = kBytes) {
  pb::Blob blob;
  blob.set_owner(owner);
  blob.set_name(name);
  blob.set_size(bytes.size());
  blob.set_crc(Crc32(bytes));
  return blob;
}

// Two real workers, a coordinator that only notes their addresses, and a client with a pass.
class LoadServiceTest : public testing::Test {
 protected:
  void SetUp() override {
    coordinator_.Handle(*this, &LoadServiceTest::Hear);
    tasks_.Spawn(coordinator_.Serve(*listener_));
    for (const char* name : {"a", "b"}) tasks_.Spawn(RunOneWorker(name));
    while (workers_.size() < 2) host_->Run(host_->Sleep(10ms));
  }

  // The receipt's signature, or the error's message.
  std::string Ask(const std::string& worker, const Message& request, std::string_view data = {}) {
    Result<std::string> answer = host_->Run(Try(Call(peer(worker), request, data)));
    return answer.ok() ? answer.value() : answer.error().what();
  }

  std::string Store(const pb::Blob& blob) {
    pb::StoreBlock request;
    *request.mutable_blob() = blob;
    request.set_record_bytes(kBytes.size());
    return Ask("a", request, kBytes);
  }

  const pb::Peer& peer(const std::string& name) { return workers_.at(name).peer(); }
  uint64_t state(const std::string& name) { return StateOf(workers_.at(name)); }

  // What a coordinator finds of the load that the pass is for.
  BlockSample CountOn(const std::string& worker) {
    RpcClient rpc(*host_, MakeClusterPass(kSecret));
    pb::CountLoaded request;
    request.set_upload(kUpload);
    request.add_loads(0);
    request.add_levels(0);
    BlockSample sample;
    sample.Merge(host_->Run(rpc.Ask<pb::LoadedBytes>(peer(worker), request, 60s)).samples(0));
    return sample;
  }

  // Has one worker store the keys, and the other check a slice of them. Returns any refusal.
  std::string CheckKeys(const pb::SampleKeys& keys, uint32_t slice, uint32_t slices) {
    const Result<> checked = host_->Run(Try(StoreAndCheck(keys, slice, slices)));
    return checked.ok() ? "" : checked.error().what();
  }

 private:
  Task<> StoreAndCheck(const pb::SampleKeys& keys, uint32_t slice, uint32_t slices) {
    RpcClient rpc(*host_, MakeClusterPass(kSecret));
    const std::string bytes = keys.SerializeAsString();
    const std::string_view piece = bytes;
    pb::KeyBlob stored;
    *stored.mutable_blob() = BlobNamed("keys", kUpload, bytes);
    *stored.add_holders() = peer("a");
    co_await PutRemoteBlob(rpc, peer("a"), stored.blob(), {&piece, 1});
    pb::CheckKeys request;
    request.set_blobs(1);
    request.set_slice(slice);
    request.set_slices(slices);
    RpcClient::Call call = co_await rpc.Open(peer("b"), 60s);
    co_await call->Send(request);
    co_await call->Send(stored);
    pb::Empty done;
    co_await call->Receive(done);
  }

  Task<pb::HeartbeatReply> Hear(const pb::Heartbeat& heartbeat) {
    workers_[heartbeat.name()] = heartbeat;
    co_return pb::HeartbeatReply();
  }

  Task<> RunOneWorker(std::string name) {
    const auto disk = OpenRealDisk(folder_.Path(name));
    const auto rpc = host_->network().Listen(AnyOwnPort());
    const auto http = host_->network().Listen(AnyOwnPort());
    co_await RunWorker(*host_, *disk, *rpc, *http,
                       {.name = name,
                        .secret = std::string(kSecret),
                        .coordinators = {listener_->address()},
                        .memory_bytes = 64'000'000,
                        .address = rpc->address()});
  }

  Task<std::string> Call(pb::Peer worker, const Message& request, std::string_view data) {
    RpcClient::Call call = co_await client_.Open(std::move(worker), 60s);
    co_await call->Send(request, data);
    pb::Receipt receipt;
    co_await call->Receive(receipt);
    co_return receipt.signature();
  }

  TestFolder folder_;
  std::unique_ptr<RealHost> host_ = RealHost::Make();
  std::unique_ptr<Listener> listener_ = host_->network().Listen(AnyOwnPort());
  RpcServer coordinator_{*host_, std::string(kSecret), 0, [] { return 0; }};
  RpcClient client_{*host_, UploadPass()};
  std::map<std::string, pb::Heartbeat> workers_;
  TaskGroup tasks_{*host_};
};

TEST_F(LoadServiceTest, APassStoresOnlyBlocksOfItsOwnUpload) {
  const pb::Blob block = BlobNamed("block-0");
  EXPECT_EQ(Store(block),
            LoadProofs(kSecret, kUpload).Copy(block, WorkerId(peer("a").id()), state("a")));
  EXPECT_THAT(Store(BlobNamed("block-0", OwnerId(kUpload + 1))),
              testing::HasSubstr("does not allow"));
  EXPECT_THAT(Store(BlobNamed("d-0")), testing::HasSubstr("blocks only"));
}

TEST_F(LoadServiceTest, ABlockThatIsSentTwiceCountsOnce) {
  for (const char* name : {"block-0", "block-1", "block-0"}) Store(BlobNamed(name));
  EXPECT_EQ(CountOn("a").RecordBytesAtLeast(), 2 * kBytes.size());
}

TEST_F(LoadServiceTest, AWorkerFetchesOnlyFromAnAddressThatACoordinatorSigned) {
  const LoadProofs proofs(kSecret, kUpload);
  pb::CopyBlock request;
  *request.mutable_blob() = BlobNamed("block-0");
  Store(request.blob());
  pb::SignedPeer& source = *request.add_sources();
  *source.mutable_peer() = peer("a");
  for (const std::string& wrong : {std::string(), proofs.Address(peer("b")),
                                   LoadProofs(kSecret, OwnerId(kUpload + 1)).Address(peer("a"))}) {
    source.set_signature(wrong);
    EXPECT_THAT(Ask("b", request), testing::HasSubstr("no coordinator gave out this address"));
  }
  source.set_signature(proofs.Address(peer("a")));
  EXPECT_EQ(Ask("b", request), proofs.Copy(request.blob(), WorkerId(peer("b").id()), state("b")));
}

TEST_F(LoadServiceTest, AWorkerTestsItsLinksOnlyToSignedAddressesAndGivesClientsNoFiller) {
  pb::TestLinks request;
  request.set_upload(kUpload);
  EXPECT_THAT(Ask("b", request), testing::HasSubstr("1 to 12 peers"));
  *request.add_peers()->mutable_peer() = peer("a");
  EXPECT_THAT(Ask("b", request), testing::HasSubstr("no coordinator gave out this address"));
  request.set_upload(kUpload + 1);
  EXPECT_THAT(Ask("b", request), testing::HasSubstr("does not allow"));
  EXPECT_THAT(Ask("b", pb::SendFiller()), testing::HasSubstr("does not allow"));
}

TEST_F(LoadServiceTest, ExactlyOneSliceFindsARepeatedKey) {
  pb::SampleKeys keys;
  keys.set_version(1);
  for (const std::string path : {"a.tar", "b.tar"}) {
    pb::SampleKeys::Run& run = *keys.add_runs();
    run.set_path(path);
    for (int key = 0; key < 100; ++key)
      run.add_keys(key == 50 ? "twin" : path + std::to_string(key));
  }
  const std::vector refusals{CheckKeys(keys, 0, 3), CheckKeys(keys, 1, 3), CheckKeys(keys, 2, 3)};
  EXPECT_THAT(refusals, testing::UnorderedElementsAre("", "", testing::HasSubstr("`twin`")));
  keys.set_version(2);
  EXPECT_THAT(CheckKeys(keys, 0, 1), testing::HasSubstr("newer eshuf"));
}

TEST_F(LoadServiceTest, AClientCannotKeepAListOfRootsForLater) {
  pb::LoadUnit request;
  request.set_upload(kUpload);
  request.mutable_roots()->set_expires(-1);
  request.mutable_roots()->set_signature(LoadProofs(kSecret, kUpload).Roots(request.roots()));
  EXPECT_THAT(Ask("a", request), testing::HasSubstr("the list of roots has expired"));
  request.mutable_roots()->set_expires(0);
  EXPECT_THAT(Ask("a", request), testing::HasSubstr("no coordinator gave out this list of roots"));
}

TEST_F(LoadServiceTest, AClientCannotWidenItsRoots) {
  pb::LoadUnit request;
  request.set_upload(kUpload);
  request.mutable_roots()->set_signature(LoadProofs(kSecret, kUpload).Roots(request.roots()));
  request.mutable_roots()->set_anywhere(true);
  EXPECT_THAT(Ask("a", request), testing::HasSubstr("no coordinator gave out this list of roots"));
}

}  // namespace
}  // namespace eshuf
