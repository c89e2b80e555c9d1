#include "runtime/net/frame_packer.h"

#include <zstd.h>

#include <algorithm>
#include <cstring>

#include "runtime/net/channel.h"

namespace eshuf {
namespace {

constexpr size_t kFrameBytesMin = 4 * kKiB;

constexpr double kIdleShareToPack = 0.1;

// After a frame that hardly shrank, this many are not tried.
constexpr size_t kFramesSkipped = 32;

}  // namespace

struct FramePacker::Lane {
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> packer{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> unpacker{ZSTD_createDCtx(), ZSTD_freeDCtx};
  std::string packed = std::string(kFrameBytes, '\0');
  bool busy = false;
};

FramePacker::FramePacker(Host& host, size_t lanes)
    : host_(&host), one_lane_(lanes == 1), turns_(lanes) {}

FramePacker::~FramePacker() = default;

Task<> FramePacker::InLane(std::function<void(Lane&)> work) {
  const Semaphore::Permit turn = co_await turns_.Acquire();
  auto free = std::ranges::find_if(lanes_, [](const auto& lane) { return !lane->busy; });
  if (free == lanes_.end()) free = lanes_.insert(free, std::make_unique<Lane>());
  const auto release = [](Lane* lane) { lane->busy = false; };
  const std::unique_ptr<Lane, decltype(release)> lane(free->get());
  lane->busy = true;
  // On one core another thread would only add two switches to each frame.
  const auto in_lane = [&] { work(*lane); };
  if (!one_lane_ || !TryWithoutWaiting(in_lane)) co_await host_->Offload(in_lane);
}

size_t FramePacker::FramesToSkip(size_t size) {
  if (size < kFrameBytesMin || size > kFrameBytes || trials_.plain_is_faster()) return SIZE_MAX;
  if (frames_to_skip_ > 0) return frames_to_skip_;
  return host_->IdleShare() >= kIdleShareToPack ? 0 : SIZE_MAX;
}

Task<> FramePacker::Pack(std::span<char> frame, std::function<void()> fill,
                         std::function<void(size_t)> send) {
  size_t size = frame.size();
  co_await InLane([&](Lane& lane) {
    fill();
    const size_t packed = ZSTD_compressCCtx(lane.packer.get(), lane.packed.data(), size / 8 * 7,
                                            frame.data(), size, 1);
    if (ZSTD_isError(packed) == 0) size = lane.packed.copy(frame.data(), packed);
    send(size);
  });
  if (size == frame.size()) frames_to_skip_ = kFramesSkipped;
}

Task<size_t> FramePacker::Unpack(std::span<char> frame, size_t packed_size) {
  size_t size = 0;
  co_await InLane([&](Lane& lane) {
    std::memcpy(lane.packed.data(), frame.data(), packed_size);
    size = ZSTD_decompressDCtx(lane.unpacker.get(), frame.data(), frame.size(), lane.packed.data(),
                               packed_size);
  });
  if (ZSTD_isError(size) != 0) {
    throw Error(ErrorKind::kUnavailable, "a frame did not unpack: {}", ZSTD_getErrorName(size));
  }
  co_return size;
}

}  // namespace eshuf
