// Blobs on other workers.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/link_class.pb.h"
#include "cluster/protocol/stored.pb.h"
#include "cluster/store/failover.h"
#include "runtime/base/task.h"
#include "runtime/net/rpc.h"

namespace eshuf {

// Sends the pieces, end to end, as `blob`. Returns once the worker has checked and synced them.
Task<> PutRemoteBlob(RpcClient& rpc, pb::Peer worker, const pb::Blob& blob,
                     std::span<const std::string_view> pieces);

// Has `worker` fetch its own synced copy from one of `sources`.
Task<> CopyRemoteBlob(RpcClient& rpc, pb::Peer worker, const pb::Blob& blob,
                      std::span<const pb::Peer> sources);

// Of its name, size and CRC. A full dataset has over a million copies, which are compared by this.
uint64_t MarkOf(const pb::Blob& blob);

// Of a segment's decoded records, which are the same however they are coded.
uint64_t MarkOfRecords(const pb::Segment& segment);

// Throws kDenied unless the caller may read the blob. The pass of an epoch opens only its segments,
// since its document may hold dictionaries, which quote records from outside the epoch.
void RequireReadable(const Caller& caller, const pb::Blob& blob);

// One call for bytes [offset, offset + size) of a blob, which then come as frames.
Task<RpcClient::Call> OpenRemoteBlob(RpcClient& rpc, pb::Peer worker, const pb::Blob& blob,
                                     uint64_t offset, uint64_t size, Duration timeout);

// Bytes [offset, offset + size) of a blob, from the first of `holders` that has them.
// If a connection or a holder fails part-way, the next one goes on from there. All its waits, and
// the holders' waits for it, grow by `slack`.
class RemoteBlobStream {
 public:
  RemoteBlobStream(RpcClient& rpc, pb::Blob blob, std::vector<pb::Peer> holders, uint64_t offset,
                   uint64_t size, Duration timeout = kDefaultTimeout, Duration slack = {});

  // The next checked bytes, in the front of `into`, which has room for kFrameBytes or all that is
  // left. Empty at the end. Throws as Failover::Run does.
  Task<std::string_view> Next(std::span<char> into);

  // As Channel::TryReceiveFrame. It leaves the last frame, and any failure, to Next.
  std::string_view TryNext(std::span<char> into);

  // Reads all that is left, which fills `into` exactly.
  Task<> ReadAll(std::span<char> into);

  // Asks for no more than `bytes()` at a time, so that no more are on their way.
  void GoInSteps(std::function<uint64_t()> bytes) { step_bytes_ = std::move(bytes); }

  // Tells the holders how the bytes share their links.
  void set_link_class(pb::LinkClass link_class) { link_class_ = link_class; }

  // Asks a holder unless one is sending already, and returns once its bytes begin to arrive. It
  // needs no buffer for that wait. Throws as Next does.
  Task<> AwaitBytes();
  [[nodiscard]] bool is_arriving() const { return call_.has_value(); }

  // How many of the first holders it has given up.
  [[nodiscard]] size_t holders_failed() const { return failover_.holders_failed(); }

 private:
  Task<RpcClient::Call> CallTo(const pb::Peer& holder, Duration timeout);
  Task<> AwaitBytesFrom(const pb::Peer& holder, Duration timeout);
  Task<> NextFrom(const pb::Peer& holder, Duration timeout, std::span<char>& into);

  RpcClient* rpc_;
  pb::Blob blob_;
  Failover failover_;
  Duration slack_;
  uint64_t offset_;
  uint64_t left_;
  uint64_t asked_ = 0;  // Of those, in the present call.
  std::function<uint64_t()> step_bytes_;
  pb::LinkClass link_class_ = pb::LINK_UNSHARED;
  std::optional<RpcClient::Call> call_;
  std::optional<Error> failure_;  // Of that call, if Next has not met it yet.
};

}  // namespace eshuf
