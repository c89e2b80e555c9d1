#include "cluster/client/load/session.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <utility>

#include "cluster/protocol/load_timing.h"
#include "cluster/store/remote_blobs.h"
#include "runtime/base/bytes.h"
#include "runtime/io/address.h"

namespace eshuf {
namespace {

constexpr Duration kSealTimeout = 2 * kEtcdCallTimeout;
constexpr Duration kRepairTimeout = 12 * kCallTimeout;
constexpr uint64_t kListBytesJoinedInAMillisecond = 16 * kKiB;  // At least.

// With those of ParallelRpc and the calls under way, this stays within the usual 1,024 descriptors.
constexpr size_t kIdleConnectionsMax = 32;

}  // namespace

UploadSession::UploadSession(ApiClient& api, pb::UploadRequest request)
    : api_(&api),
      request_(std::move(request)),
      rpc_(api.host(), pb::Pass()),
      bulk_(api.host(), pb::Pass()),
      placer_(api.host(), request_) {
  rpc_.set_idle_max(kIdleConnectionsMax);
  request_.set_incarnation(host().Random() | 1);
}

Task<> UploadSession::Renew() {
  const uint64_t bytes_reserved = request_.bytes_sent();
  pb::UploadGrant grant;
  co_await Insist("/v1/uploads", request_, grant,
                  request_.upload() == 0 ? kCallTimeout : kRenewalTimeout);
  if (request_.upload() != 0 && sending_) ThrowIfLapsed(ErrorKind::kNotFound);
  renewed_ = host().Now();
  if (request_.upload() == 0) {
    memory_ = {grant.memory_bytes()};
    sending_ = !grant.has_arrived();
    repairing_ = grant.arrived().needs_repair();
  }
  request_.set_upload(grant.upload());
  if (grant.pass().key() != grant_.pass().key()) rpc_.set_pass(grant.pass());
  bulk_.set_pass(grant.pass());
  if (grant.workers().empty() && grant.only_readable().empty()) {
    grant.set_workers_mark(grant_.workers_mark());
    grant.mutable_workers()->Swap(grant_.mutable_workers());
    grant.mutable_only_readable()->Swap(grant_.mutable_only_readable());
  }
  request_.set_workers_known(grant.workers_mark());
  placer_.Offer(grant);
  grant_ = std::move(grant);
  bytes_allowed_ = bytes_reserved + grant_.spare_bytes();
  granted_.NotifyAll();
}

Task<> UploadSession::Reserve(size_t unit, size_t block, uint64_t record_bytes) {
  if (!grant_.must_reserve()) co_return;
  CountSent(unit, block, record_bytes);
  for (const uint64_t needed = request_.bytes_sent();
       LacksRoomFor(std::min(needed, request_.bytes_sent()));) {
    room_wanted_.NotifyAll();
    Complain();
    co_await granted_.Wait();
  }
}

void UploadSession::ThrowIfLapsed(ErrorKind kind) {
  if (host().Now() - renewed_ <= kLoadSilenceMax) return;
  throw Error(kind, "the load reached no coordinator for {:.0f} s: run it again",
              Seconds(host().Now() - renewed_));
}

Task<> UploadSession::FindOwnMachine(const std::function<bool(const std::string&)>& is_own_host) {
  std::map<std::string, std::string> addresses;  // One for each machine.
  for (const pb::UploadGrant::Worker& worker : grant_.workers()) {
    addresses.try_emplace(worker.machine(), worker.address().peer().address());
  }
  co_await host().Offload([&] {
    std::erase_if(addresses,
                  [&](const auto& entry) { return !is_own_host(SplitAddress(entry.second).host); });
  });
  if (addresses.empty()) co_return;
  bulk_.set_address(addresses.begin()->second);
  if (addresses.size() == 1) placer_.SetOwnMachine(addresses.begin()->first);
}

Task<> UploadSession::KeepRenewing() {
  while (true) {
    if (!granted_.has_waiters()) co_await WaitAtMost(host(), room_wanted_, kRenewalGapMin);
    const Duration in_good_time =
        std::min<Duration>(std::chrono::seconds(grant_.valid_seconds()) / kRenewalsInAGrant,
                           RenewalPeriod(request_.parts()));
    if (!complained_) co_await WaitAtMost(host(), complaint_, in_good_time);
    complained_ = false;
    Result<> renewed = co_await Try(Renew());
    if (renewed.Is(ErrorKind::kUnavailable) && !granted_.has_waiters()) {
      complained_ = true;
    } else if (sealing_ &&
               (renewed.Is(ErrorKind::kNotFound) || renewed.Is(ErrorKind::kExhausted))) {
      continue;  // Only the seal's answer says whether the part is recorded, or why not.
    } else {
      renewed.ThrowIfFailed();
    }
  }
}

void UploadSession::Complain() {
  complained_ = true;
  complaint_.NotifyAll();
}

void UploadSession::Complain(const Error& failure) {
  last_failure_ = failure;
  Complain();
}

void UploadSession::TellOfWait() {
  const std::string wait = grant_.waits_for().empty()
                               ? "disk space. Remove epochs or datasets, or add workers"
                               : grant_.waits_for();
  if (std::exchange(wait_told_, wait) == wait) return;
  api_->TellOfDelay("the load needs " + wait_told_);
}

Task<std::string> UploadSession::ProposeDictionary(const std::string& dictionary) {
  pb::DictionaryProposal proposal;
  *proposal.mutable_upload() = request_;
  proposal.set_dictionary(dictionary);
  pb::DictionaryProposal first;
  co_await Insist("/v1/uploads/dictionary", proposal, first, kCallTimeout);
  co_return first.dictionary();
}

Task<pb::TrimRequest> UploadSession::Trim(pb::TrimRequest request) {
  *request.mutable_upload() = request_;
  pb::TrimRequest reply;
  co_await Post("/v1/uploads/trim", request, reply, kCallTimeout);
  co_return reply;
}

Task<pb::SealReply> UploadSession::Seal(const pb::PartSummary& part, const pb::LoadedBlock& list) {
  pb::SealRequest request;
  *request.mutable_upload() = request_;
  *request.mutable_format() = part.format();
  request.set_in_place(part.in_place());
  *request.mutable_list() = list;
  // A seal that has failed may need slow disks, first for their tests and then for its document.
  const Duration timeout = (std::exchange(seal_failed_, true) ? kLoadSilenceMax : kSealTimeout) +
                           (1s * (list.block().blob().size() / kMiB));
  list_bytes_ = list.block().blob().size();
  pb::SealReply reply;
  sealing_ = true;
  const Result<> sealed = co_await Try(Post("/v1/uploads/seal", request, reply, timeout));
  sealing_ = false;
  sealed.ThrowIfFailed();
  seal_failed_ = false;
  co_return reply;
}

Task<pb::JoinReply> UploadSession::Join(pb::JoinRequest request) {
  *request.mutable_upload() = request_;
  pb::JoinReply reply;
  const Duration for_each_part =
      (kCallTimeout / 100) + (1ms * (list_bytes_ / kListBytesJoinedInAMillisecond));
  co_await Insist("/v1/uploads/join", request, reply,
                  kSealTimeout + (for_each_part * request_.parts()));
  co_return reply;
}

Task<pb::RepairReply> UploadSession::Repair(const pb::LoadedBlock& list) {
  pb::RepairRequest request;
  *request.mutable_upload() = request_;
  *request.mutable_list() = list;
  pb::RepairReply reply;
  co_await Post("/v1/uploads/repair", request, reply, kRepairTimeout);
  co_return reply;
}

Task<std::string> UploadSession::Download(const pb::Blob& blob) {
  RpcClient rpc(host(), grant_.read_pass());
  RemoteBlobStream stream(rpc, blob, placer_.Holders(blob), 0, blob.size(), kCallTimeout);
  std::string bytes(blob.size(), '\0');
  co_await stream.ReadAll(bytes);
  co_return bytes;
}

Task<> UploadSession::Abandon(bool may_resume) {
  if (request_.upload() == 0) co_return;
  request_.set_may_resume(may_resume);
  pb::Empty reply;
  const Result<> outcome =
      co_await Try(Within(host(), kCallTimeout, "abandoning the upload",
                          Post("/v1/uploads/abandon", request_, reply, kLookupTimeout)));
  if (!outcome.ok()) host().Log("upload_left_to_expire", "{}", outcome.error().what());
}

Task<> UploadSession::Insist(std::string path, const Message& request, Message& reply,
                             Duration timeout) {
  for (const Instant began = host().Now();;) {
    const Result<> posted = co_await Try(Post(path, request, reply, timeout));
    if (!posted.Is(ErrorKind::kUnavailable) || request_.upload() == 0 ||
        host().Now() - began >= kLoadSilenceMax) {
      co_return posted.ThrowIfFailed();
    }
    // What takes as long as a seal may be waiting for a slow disk.
    if (timeout >= kSealTimeout) timeout = std::max(timeout, kLoadSilenceMax);
  }
}

Task<> UploadSession::Post(std::string path, const Message& request, Message& reply,
                           Duration timeout) {
  HttpRequest post{.method = "POST",
                   .path = std::move(path),
                   .headers = {{"content-type", "application/x-protobuf"}},
                   .body = request.SerializeAsString()};
  const HttpResponse response = co_await api_->Send(std::move(post), timeout);
  if (!reply.ParseFromString(response.body)) {
    throw Error(ErrorKind::kUnavailable, "the coordinator's answer is not a {}",
                reply.GetTypeName());
  }
}

}  // namespace eshuf
