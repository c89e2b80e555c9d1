// Every request that a worker takes with a client's pass, with any offsets, sizes and names.
#include "cluster/worker/worker.h"

#include <fuzzer/FuzzedDataProvider.h>
#include <google/protobuf/stubs/logging.h>

#include "cluster/protocol/blobs.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_blocks.h"
#include "cluster/protocol/load_proofs.h"
#include "cluster/protocol/read_requests.pb.h"
#include "fuzz/harness.h"
#include "records/files/storage.h"
#include "runtime/base/checksum.h"
#include "runtime/net/rpc.h"
#include "sim/fake_disk.h"

namespace eshuf::fuzz {
namespace {

constexpr std::string_view kSecret = "the fuzzed cluster's secret";
constexpr OwnerId kOwner(7);
constexpr uint64_t kMemoryBytes = 64'000'000;

Task<> Work(Scene& scene) {
  sim::FakeDisk disk(scene.world);
  disk.before_change = [] {};
  WorkerOptions options{
      .secret = std::string(kSecret), .coordinators = {"here:1"}, .memory_bytes = kMemoryBytes};
  co_await RunWorker(scene.host, disk, *scene.rpc, *scene.http, std::move(options));
}

class Client {
 public:
  explicit Client(std::string_view input)
      : dice_(reinterpret_cast<const uint8_t*>(input.data()), input.size()) {}

  Task<> Run(Scene& scene) {
    worker_.set_address(scene.rpc->address());
    Channel channel(scene.host, co_await scene.host.network().Connect(worker_.address()), 1s);
    pb::Challenge challenge;
    co_await channel.ReceiveClear(challenge);
    worker_.set_id(challenge.server());
    while (dice_.remaining_bytes() > 0) std::ignore = co_await Try(Call(scene.host));
  }

 private:
  Task<> Call(Host& host) {
    const std::string data = dice_.ConsumeRandomLengthString();
    const auto kind = dice_.ConsumeIntegralInRange(0, 5);
    const std::unique_ptr<Message> request = Request(kind, data);
    pb::Claims claims;
    claims.set_scope(kind < 2 ? pb::Claims::READ : pb::Claims::WRITE);
    claims.set_owner(kOwner);
    RpcClient rpc(host, MakePass(kSecret, claims));
    RpcClient::Call call = co_await rpc.Open(worker_, 200ms);
    co_await call->Send(*request, kind == 2 ? std::string_view(data) : "");
    co_await call->Drain();
  }

  std::unique_ptr<Message> Request(int kind, const std::string& data) {
    if (kind == 0) return Stretch<pb::ReadBlob>();
    if (kind == 1) return Stretch<pb::CheckBlob>();
    if (kind == 4) return Load(data);
    if (kind == 5) return Find();
    blob_.set_owner(kOwner);
    blob_.set_name(std::string(kBlockNamePrefix) + dice_.ConsumeRandomLengthString(300));
    blob_.set_size(Often(data.size()));
    blob_.set_crc(Crc32(data));
    if (kind == 2) return About<pb::StoreBlock>();
    auto copy = About<pb::CopyBlock>();
    pb::SignedPeer& source = *copy->add_sources();
    *source.mutable_peer() = worker_;
    source.set_signature(proofs_.Address(worker_));
    return copy;
  }

  uint64_t Often(uint64_t right) {
    const auto choice = dice_.ConsumeIntegralInRange(0, 7);
    if (choice == 7) return dice_.ConsumeIntegral<uint64_t>();
    return choice == 6 ? right + dice_.ConsumeIntegral<int8_t>() : right;
  }

  template <typename Request>
  std::unique_ptr<Request> About() {
    auto request = std::make_unique<Request>();
    *request->mutable_blob() = blob_;
    request->mutable_blob()->set_size(Often(blob_.size()));
    return request;
  }

  template <typename Request>
  std::unique_ptr<Request> Stretch() {
    auto request = About<Request>();
    request->set_offset(Often(0));
    if constexpr (std::is_same_v<Request, pb::CheckBlob>) {
      request->add_sizes(Often(blob_.size()));
    } else {
      request->set_size(Often(blob_.size()));
    }
    return request;
  }

  std::unique_ptr<pb::FindLeft> Find() {
    auto find = std::make_unique<pb::FindLeft>();
    find->set_upload(kOwner);
    find->set_part(static_cast<uint32_t>(Often(0)));
    return find;
  }

  std::unique_ptr<pb::LoadUnit> Load(const std::string& data) {
    auto load = std::make_unique<pb::LoadUnit>();
    load->set_upload(kOwner);
    load->mutable_roots()->add_roots(folder_.path);
    load->mutable_roots()->set_signature(proofs_.Roots(load->roots()));
    load->mutable_format()->set_name(
        dice_.PickValueInArray({"lines", "jsonl", "csv", "fixed:3", "fixed:0", "npy", "tfrecord",
                                "webdataset", "", "tokens:uint16:0", "megatron:uint16"}));
    load->mutable_format()->set_extension(
        dice_.PickValueInArray({"txt", "jsonl", "csv", "bin", "npy", "tfrecord", "tar"}));
    load->mutable_format()->set_header(dice_.ConsumeRandomLengthString());
    load->set_label(dice_.ConsumeRandomLengthString(300));
    load->set_memory_bytes(Often(kMemoryBytes));
    load->set_keep(static_cast<pb::LoadUnit::Keep>(dice_.ConsumeIntegralInRange(0, 3)));
    const std::string path = folder_.Write(dice_.PickValueInArray({"a", "a.gz", "a.zst"}), data);
    for (int extents = dice_.ConsumeIntegralInRange(0, 3); extents > 0; --extents) {
      pb::Extent& extent = *load->mutable_unit()->add_extents();
      *extent.mutable_file() = StorageFor(path).Stat(path).value_or(pb::InputFile());
      extent.set_begin(Often(0));
      extent.set_end(Often(data.size()));
    }
    return load;
  }

  FuzzedDataProvider dice_;
  Folder folder_;
  LoadProofs proofs_{kSecret, kOwner};
  pb::Peer worker_;
  pb::Blob blob_;  // The latest that was sent.
};

}  // namespace

void Fuzz(std::string_view input) {
  const google::protobuf::LogSilencer no_complaints_about_utf8;
  Client client(input);
  Scene::Play(Work, [&](Scene& scene) { return client.Run(scene); });
}

}  // namespace eshuf::fuzz
