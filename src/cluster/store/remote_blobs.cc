#include "cluster/store/remote_blobs.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "cluster/protocol/blobs.pb.h"
#include "cluster/store/segment.h"
#include "records/order/digest.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr Duration kStallTimeout = 3 * kPingTimeout / 2;

// A blob takes several syncs, and a disk counts as failing only once one takes 10 s.
constexpr Duration kPutTimeout = 4 * kDiskTestMax;

pb::ReadBlob RequestFor(const pb::Blob& blob, uint64_t offset, uint64_t size) {
  pb::ReadBlob request;
  *request.mutable_blob() = blob;
  request.set_offset(offset);
  request.set_size(size);
  return request;
}

Task<RpcClient::Call> Open(RpcClient& rpc, pb::Peer worker, pb::ReadBlob request,
                           Duration timeout) {
  RpcClient::Call call = co_await rpc.Open(std::move(worker), timeout);
  co_await call->Send(request);
  co_return call;
}

}  // namespace

Task<> PutRemoteBlob(RpcClient& rpc, pb::Peer worker, const pb::Blob& blob,
                     std::span<const std::string_view> pieces) {
  pb::PutBlob request;
  *request.mutable_blob() = blob;
  RpcClient::Call call = co_await rpc.Open(std::move(worker), kPutTimeout);
  co_await call->Send(request);
  for (const std::string_view piece : pieces) co_await call->SendData(piece);
  pb::Empty done;
  co_await call->Receive(done);
  call.Finish();
}

Task<> CopyRemoteBlob(RpcClient& rpc, pb::Peer worker, const pb::Blob& blob,
                      std::span<const pb::Peer> sources) {
  pb::CopyBlob request;
  *request.mutable_blob() = blob;
  request.mutable_sources()->Add(sources.begin(), sources.end());
  co_await rpc.Ask(std::move(worker), request);
}

uint64_t MarkOf(const pb::Blob& blob) {
  const uint64_t seed = std::rotl(blob.size(), 32) ^ blob.crc();
  return XXH3_64bits_withSeed(blob.name().data(), blob.name().size(), seed);
}

uint64_t MarkOfRecords(const pb::Segment& segment) {
  const std::array<uint64_t, 3> facts{segment.digest().records(), segment.decoded_bytes(),
                                      segment.records_crc()};
  return XXH3_64bits(facts.data(), sizeof facts);
}

void RequireReadable(const Caller& caller, const pb::Blob& blob) {
  caller.Require(pb::Claims::READ, blob.owner());
  if (caller.claims.bearer().job() != 0 && !blob.name().starts_with(kSegmentNamePrefix)) {
    throw Error(ErrorKind::kDenied, "the pass of an epoch opens only its segments");
  }
}

Task<RpcClient::Call> OpenRemoteBlob(RpcClient& rpc, pb::Peer worker, const pb::Blob& blob,
                                     uint64_t offset, uint64_t size, Duration timeout) {
  return Open(rpc, std::move(worker), RequestFor(blob, offset, size), timeout);
}

RemoteBlobStream::RemoteBlobStream(RpcClient& rpc, pb::Blob blob, std::vector<pb::Peer> holders,
                                   uint64_t offset, uint64_t size, Duration timeout, Duration slack)
    : rpc_(&rpc),
      blob_(std::move(blob)),
      failover_(
          blob_.name(), std::move(holders),
          {.stall = std::min(kStallTimeout, timeout / 3) + slack, .silence = timeout + slack}),
      slack_(slack),
      offset_(offset),
      left_(size) {}

// Takes the call that is open, or else opens one. The caller puts it back only if it has served.
Task<RpcClient::Call> RemoteBlobStream::CallTo(const pb::Peer& holder, Duration timeout) {
  std::optional<RpcClient::Call> call = std::exchange(call_, std::nullopt);
  if (const std::optional<Error> failure = std::exchange(failure_, {})) throw Error(*failure);
  if (call) co_return std::move(*call);
  asked_ = step_bytes_ ? std::min(left_, step_bytes_()) : left_;
  pb::ReadBlob request = RequestFor(blob_, offset_, asked_);
  request.set_is_step(step_bytes_ != nullptr);
  request.set_slack_ms(slack_ / 1ms);
  request.set_link_class(link_class_);
  co_return co_await Open(*rpc_, holder, std::move(request), timeout);
}

Task<> RemoteBlobStream::AwaitBytesFrom(const pb::Peer& holder, Duration timeout) {
  RpcClient::Call call = co_await CallTo(holder, timeout);
  co_await call->PeekType();
  call_ = std::move(call);
}

Task<> RemoteBlobStream::AwaitBytes() {
  if (left_ == 0 || call_) co_return;
  co_await failover_.Run(std::bind_front(&RemoteBlobStream::AwaitBytesFrom, this));
}

// Shortens `into` to what has come.
Task<> RemoteBlobStream::NextFrom(const pb::Peer& holder, Duration timeout, std::span<char>& into) {
  RpcClient::Call call = co_await CallTo(holder, timeout);
  into = into.first((co_await call->ReceiveFrame(into)).size());
  offset_ += into.size();
  left_ -= into.size();
  asked_ -= into.size();
  if (asked_ > 0) {
    call_ = std::move(call);
    co_return;
  }
  // A holder that has stopped waiting for the acknowledgement has sent good bytes all the same.
  const pb::Empty acknowledgement;
  if (link_class_ != pb::LINK_UNSHARED) {
    if (!(co_await Try(call->Send(acknowledgement))).ok()) co_return;
  }
  call.Finish();
}

Task<std::string_view> RemoteBlobStream::Next(std::span<char> into) {
  if (left_ == 0) co_return {};
  into = into.first(std::min<uint64_t>(into.size(), left_));
  const auto next = [&](const pb::Peer& holder, Duration timeout) {
    return NextFrom(holder, timeout, into);
  };
  co_await failover_.Run(next);
  co_return View(into);
}

std::string_view RemoteBlobStream::TryNext(std::span<char> into) {
  if (!call_ || failure_ || asked_ <= into.size()) return {};
  try {
    const std::string_view bytes = call_->channel().TryReceiveFrame(into);
    offset_ += bytes.size();
    left_ -= bytes.size();
    asked_ -= bytes.size();
    return bytes;
  } catch (const Error& error) {
    failure_ = error;
    return {};
  }
}

Task<> RemoteBlobStream::ReadAll(std::span<char> into) {
  CHECK(into.size() == left_);
  while (!into.empty()) into = into.subspan((co_await Next(into)).size());
}

}  // namespace eshuf
