// One upload's dealings with the coordinators: the grant, its renewal and the seal.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cluster/client/api_client.h"
#include "cluster/client/load/placer.h"
#include "cluster/protocol/limits.h"
#include "cluster/protocol/load_messages.pb.h"
#include "cluster/protocol/source.pb.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/net/parallel_rpc.h"
#include "runtime/net/rpc.h"

namespace eshuf {

class UploadSession {
 public:
  UploadSession(ApiClient& api, pb::UploadRequest request);

  // Begins the upload, or renews its pass and the list of workers.
  Task<> Renew();

  // If the grant has not been renewed for so long that its pass may have expired.
  void ThrowIfLapsed(ErrorKind kind);

  // After the first grant: looks for workers on this machine. See AddOptions::is_own_host.
  Task<> FindOwnMachine(const std::function<bool(const std::string&)>& is_own_host);

  // Renews until cancelled: in good time, and soon after Complain. Outlasts absent coordinators,
  // but throws if the upload was removed or the token revoked.
  Task<> KeepRenewing();

  // Tells of trouble with the workers, which a new grant may explain.
  void Complain();
  void Complain(const Error& failure);
  [[nodiscard]] const Error& last_failure() const { return last_failure_; }

  // Tells the user what the grant waits for, or else that disks are full, unless that has been
  // told.
  void TellOfWait();

  // A block that is sent or read again counts once.
  void CountSent(size_t unit, size_t block, uint64_t record_bytes) {
    if (unit >= sent_.size()) sent_.resize(unit + 1);
    if (block >= sent_[unit].size()) sent_[unit].resize(block + 1);
    const uint64_t before = std::exchange(sent_[unit][block], record_bytes);
    request_.set_bytes_sent(request_.bytes_sent() - before + record_bytes);
  }

  // Under a quota, counts a block before it is sent, and waits until KeepRenewing has room for it.
  Task<> Reserve(size_t unit, size_t block, uint64_t record_bytes);

  // The first dictionary that any part of the upload has proposed.
  Task<std::string> ProposeDictionary(const std::string& dictionary);

  // Fills in the request's upload.
  Task<pb::TrimRequest> Trim(pb::TrimRequest request);

  Task<pb::SealReply> Seal(const pb::PartSummary& part, const pb::LoadedBlock& list);

  // Fills in the request's upload.
  Task<pb::JoinReply> Join(pb::JoinRequest request);

  Task<pb::RepairReply> Repair(const pb::LoadedBlock& list);

  // One of the upload's blobs, from its holders. Throws as RemoteBlobStream does.
  Task<std::string> Download(const pb::Blob& blob);

  // Frees the space after a failure, and the name unless there are other parts, if a coordinator
  // answers at once. A large load that `may_resume` keeps both.
  Task<> Abandon(bool may_resume);

  [[nodiscard]] Host& host() const { return api_->host(); }
  [[nodiscard]] const pb::UploadRequest& request() const { return request_; }
  [[nodiscard]] const pb::UploadGrant& grant() const { return grant_; }
  [[nodiscard]] WorkerMemory memory() const { return memory_; }  // As first granted.

  // False if the part had arrived before, so that its records are only to be compared.
  [[nodiscard]] bool sending() const { return sending_; }

  // Whether it had arrived, and the cluster has lost some of it since.
  [[nodiscard]] bool repairing() const { return repairing_; }

  RpcClient& rpc() { return rpc_; }
  ParallelRpc& bulk() { return bulk_; }
  Placer& placer() { return placer_; }

 private:
  [[nodiscard]] bool LacksRoomFor(uint64_t bytes) const {
    return grant_.must_reserve() && bytes > bytes_allowed_;
  }

  Task<> Post(std::string path, const Message& request, Message& reply, Duration timeout);

  // As Post, for as long as a load may be without a coordinator.
  Task<> Insist(std::string path, const Message& request, Message& reply, Duration timeout);

  ApiClient* api_;
  pb::UploadRequest request_;
  std::vector<std::vector<uint64_t>> sent_;  // Bytes of records, by unit and block.
  uint64_t bytes_allowed_ = 0;               // Under a quota, until the next renewal.
  Signal room_wanted_;
  Signal granted_;
  pb::UploadGrant grant_;
  WorkerMemory memory_{};
  bool sending_ = true;
  bool repairing_ = false;
  Instant renewed_;
  RpcClient rpc_;
  ParallelRpc bulk_;
  Placer placer_;
  Error last_failure_{ErrorKind::kUnavailable, "too few workers are running"};
  std::string wait_told_;
  bool complained_ = false;
  Signal complaint_;
  bool sealing_ = false;
  uint64_t list_bytes_ = 0;   // Of the last seal.
  bool seal_failed_ = false;  // The last one.
};

}  // namespace eshuf
