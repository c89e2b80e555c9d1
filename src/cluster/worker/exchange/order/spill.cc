#include "cluster/worker/exchange/order/spill.h"

#include <algorithm>
#include <utility>

#include "runtime/base/checksum.h"

namespace eshuf {
namespace {

Error Damaged() { return {ErrorKind::kCorrupt, "a spilled piece was damaged on disk"}; }

}  // namespace

Task<> Spill::Receive(Channel& channel, uint64_t bytes) {
  Piece piece{{.offset = std::exchange(file_bytes_, file_bytes_ + bytes), .size = bytes}};
  for (uint64_t done = 0; done < bytes;) {
    co_await channel.PeekType();
    Semaphore::Permit turn = co_await turn_.Acquire();
    const std::string_view frame =
        co_await channel.ReceiveFrame(frame_.first(std::min(kFrameBytes, bytes - done)));
    piece.crc = Crc32(frame, piece.crc);
    writes_.Spawn(Write(std::move(turn), piece.offset + done, frame));
    done += frame.size();
  }
  pieces_.push_back(piece);
}

// A task of its own, because a pull may be cancelled at any time, and a write may not.
Task<> Spill::Write(Semaphore::Permit /*turn*/, uint64_t offset, std::string_view frame) {
  const Result<> written = co_await Try(worker_->host.Offload([&] {
    if (!file_) file_ = worker_->disk.CreateScratch();
    file_->Write(offset, frame);
  }));
  if (!written.ok()) failure_ = written.error();
  worker_->counters.bytes_spilled += frame.size();
}

Task<> Spill::Close() {
  co_await writes_.Join();
  if (failure_) throw Error(*failure_);
  if (file_bytes_ > 0)
    worker_->host.Log("range_spilled", "{} did not fit", FormatSize(file_bytes_));
}

Pieces Spill::ReadPart(const RecordLabels& labels, std::span<char> room) {
  Pieces part;
  for (; !empty() && room.size() >= RecordLabels::kBytesMax; ++next_, taken_ = 0) {
    const uint64_t offset = pieces_[next_].offset + taken_;
    const uint64_t left = pieces_[next_].size - taken_;
    const std::span<char> read = room.first(std::min<uint64_t>(room.size(), left));
    file_->Read(offset, read);
    uint64_t whole = 0;
    uint64_t size =
        0;  // Of the record after those. If its label is cut off, it is too large anyway.
    for (; whole < read.size(); whole += size) {
      size = labels.Read(&read[whole]).size;
      size += labels.BytesFor(size);
      if (size > read.size() - whole) break;
    }
    if (whole == 0 && part.in_memory.empty()) {
      if (size > left) throw Damaged();
      part = {.spilled = {{.offset = offset, .size = size}}, .spill_file = file_.get()};
      taken_ += size;
      room = {};
    } else {
      part.in_memory.push_back(View(read.first(whole)));
      taken_ += whole;
      room = room.subspan(whole);
    }
    if (taken_ < pieces_[next_].size) break;
  }
  return part;
}

Task<> Spill::Check() {
  for (const Piece& piece : pieces_) {
    co_await worker_->host.Offload([&] {
      uint32_t crc = 0;
      for (uint64_t done = 0; done < piece.size; done += kFrameBytes) {
        const std::span<char> frame = frame_.first(std::min(kFrameBytes, piece.size - done));
        file_->Read(piece.offset + done, frame);
        crc = Crc32(View(frame), crc);
      }
      if (crc != piece.crc) throw Damaged();
    });
  }
}

}  // namespace eshuf
