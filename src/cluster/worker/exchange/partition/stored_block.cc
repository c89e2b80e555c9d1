#include "cluster/worker/exchange/partition/stored_block.h"

#include <algorithm>
#include <iterator>
#include <vector>

#include "cluster/store/remote_blobs.h"

namespace eshuf {
namespace {

// Nothing is read ahead of such a step, so it must be worth the wait.
constexpr uint64_t kDirectStepBytes = (2 * kMiB) + kSectorBytes;

uint64_t TakeStep(std::span<const uint32_t>& sizes) {
  if (sizes.empty()) return kChunkBytes;
  uint64_t bytes = 0;
  for (; !sizes.empty() && bytes < kChunkBytes; sizes = sizes.subspan(1)) bytes += sizes.front();
  return bytes;
}

}  // namespace

Task<> StoredBlock::ReadSizes(uint64_t first, std::span<uint32_t> sizes) {
  const uint64_t offset = source_->block().digest().bytes() + (first * sizeof(uint32_t));
  return Read(offset, WritableBytesOf(sizes));
}

Task<> StoredBlock::Read(uint64_t offset, std::span<char> into) {
  const Result<> here = co_await Try(worker_->host.Offload(
      [&] { BlobReader(worker_->blobs, source_->block().blob()).Read(offset, into); }));
  if (!here.ok()) co_await ReadRemote(offset, into);
}

Task<> StoredBlock::ReadPicked(std::span<const uint64_t> offsets, std::span<const uint32_t> sizes,
                               std::span<char> into, std::span<char> buffer) {
  const Result<> here = co_await Try(worker_->host.Offload([&] {
    BlobReader(worker_->blobs, source_->block().blob()).ReadScattered(offsets, sizes, into, buffer);
  }));
  if (here.ok()) co_return;
  // One call to a holder fetches all the records that lie within a buffer's length.
  for (size_t begin = 0, end = 1; begin < offsets.size(); begin = end++) {
    const auto bytes_to = [&](size_t last) { return offsets[last] + sizes[last] - offsets[begin]; };
    while (end < offsets.size() && bytes_to(end) <= buffer.size()) ++end;
    const std::span<char> read = (end == begin + 1 ? into : buffer).first(bytes_to(end - 1));
    if (!read.empty()) co_await ReadRemote(offsets[begin], read);
    for (size_t index = begin; index < end; ++index) {
      if (end > begin + 1)
        View(read).copy(into.data(), sizes[index], offsets[index] - offsets[begin]);
      into = into.subspan(sizes[index]);
    }
  }
}

Task<> StoredBlock::ReadInSteps(uint64_t offset, std::span<const uint32_t> sizes,
                                std::span<char> room, bool once, bool keep, const ByteSink& sink) {
  const uint64_t end = offset + room.size();
  const bool directly = once && !keep && sizes.empty() && room.size() >= kDirectStepBytes / 2;
  const Result<> here = co_await Try(worker_->host.Offload([&] {
    BlobReader blob(worker_->blobs, source_->block().blob());
    while (offset < end) {
      std::span<char> step =
          room.first(std::min(directly ? kDirectStepBytes : TakeStep(sizes), room.size()));
      if (directly) step = InStepWith(offset, step);
      step = step.first(std::min(step.size(), end - offset));
      directly ? blob.ReadDirectly(offset, step) : blob.Read(offset, step);
      sink(View(step));
      offset += step.size();
      if (keep) room = room.subspan(step.size());
    }
    if (once) blob.Evict();
  }));
  if (here.ok()) co_return;
  const std::span<char> rest = room.first(end - offset);
  co_await ReadRemote(offset, rest);
  co_await worker_->host.Offload([&] { sink(View(rest)); });
}

Task<> StoredBlock::ReadRemote(uint64_t offset, std::span<char> into) {
  std::vector<pb::Peer> holders;
  for (const bool failed : {false, true}) {
    std::ranges::copy_if(source_->holders(), std::back_inserter(holders),
                         [&](const pb::Peer& holder) {
                           return failed_holders_->contains(WorkerId(holder.id())) == failed;
                         });
  }
  RemoteBlobStream stream(worker_->rpc, source_->block().blob(), holders, offset, into.size(),
                          kFrameHoldTimeout);
  const Result<> read = co_await Try(stream.ReadAll(into));
  for (const pb::Peer& holder : std::span(holders).first(stream.holders_failed())) {
    failed_holders_->insert(WorkerId(holder.id()));
  }
  if (!read.ok()) throw Error(ErrorKind::kNotFound, "{}", read.error().what());
}

}  // namespace eshuf
