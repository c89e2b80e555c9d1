#include "cluster/worker/exchange/order/pulled_part.h"

#include <algorithm>
#include <utility>

#include "runtime/base/checksum.h"

namespace eshuf {

PulledPart::PulledPart(WorkerContext& worker, std::span<char> memory, size_t scratch_bytes)
    : worker_(&worker),
      scratch_(Carve<char>(memory, scratch_bytes)),
      spill_frame_(memory.last(kFrameBytes)),
      memory_(memory.first(memory.size() - kFrameBytes)) {}

Task<> PulledPart::Receive(Channel& channel, uint64_t bytes) {
  if (bytes > memory_.size() - memory_used_) {
    co_await Spill(channel, bytes);
    co_return;
  }
  const std::span<char> piece =
      memory_.subspan(std::exchange(memory_used_, memory_used_ + bytes), bytes);
  co_await channel.ReceiveData(piece);
  pieces_.in_memory.push_back(View(piece));
}

Task<> PulledPart::Close() {
  co_await spill_writes_.Join();
  if (disk_failure_) throw Error(*disk_failure_);
  pieces_.spill_file = spill_file_.get();
  if (spill_used_ > 0)
    worker_->host.Log("range_spilled", "{} did not fit", FormatSize(spill_used_));
}

Task<> PulledPart::Spill(Channel& channel, uint64_t bytes) {
  const Pieces::Spilled piece{.offset = std::exchange(spill_used_, spill_used_ + bytes),
                              .size = bytes};
  uint32_t crc = 0;
  for (uint64_t done = 0; done < bytes;) {
    co_await channel.PeekType();
    Semaphore::Permit turn = co_await spill_turn_.Acquire();
    const std::string_view frame =
        co_await channel.ReceiveFrame(spill_frame_.first(std::min(kFrameBytes, bytes - done)));
    crc = Crc32(frame, crc);
    spill_writes_.Spawn(WriteSpilled(std::move(turn), piece.offset + done, frame));
    done += frame.size();
  }
  pieces_.spilled.push_back(piece);
  spilled_crcs_.push_back(crc);
}

// A task of its own, because a pull may be cancelled at any time, and a write may not.
Task<> PulledPart::WriteSpilled(Semaphore::Permit /*turn*/, uint64_t offset,
                                std::string_view frame) {
  const Result<> written = co_await Try(worker_->host.Offload([&] {
    if (!spill_file_) spill_file_ = worker_->disk.CreateScratch();
    spill_file_->Write(offset, frame);
  }));
  if (!written.ok()) disk_failure_ = written.error();
  worker_->counters.bytes_spilled += frame.size();
}

void PulledPart::CheckSpilled() const {
  for (size_t index = 0; index < spilled_crcs_.size(); ++index) {
    const Pieces::Spilled piece = pieces_.spilled[index];
    uint32_t crc = 0;
    for (uint64_t done = 0; done < piece.size; done += kFrameBytes) {
      const std::span<char> frame = spill_frame_.first(std::min(kFrameBytes, piece.size - done));
      spill_file_->Read(piece.offset + done, frame);
      crc = Crc32(View(frame), crc);
    }
    if (crc != spilled_crcs_[index]) {
      throw Error(ErrorKind::kCorrupt, "a spilled piece was damaged on disk");
    }
  }
}

}  // namespace eshuf
