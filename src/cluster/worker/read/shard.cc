// A shard as one file over HTTP.
#include <algorithm>
#include <array>
#include <bit>
#include <memory>
#include <set>
#include <string>
#include <utility>

#include "cluster/protocol/ids.h"
#include "cluster/reader/shard_range.h"
#include "cluster/worker/read/body.h"
#include "cluster/worker/read/service.h"
#include "runtime/io/address.h"

namespace eshuf {
namespace {

// Each step costs the event loop a few hand-overs, so lanes grow once there are enough of them.
constexpr size_t kLaneBytesMin = 512 * kKiB;
constexpr size_t kLanesWanted = 32;

// Reading further ahead reaches more holders at once, and so more links.
constexpr uint64_t kAheadShareMin = 2 * kMiB;
constexpr uint64_t kAheadShareMax = 64 * kMiB;

// A coordinator's redirect names this machine as its other workers' addresses do.
std::set<std::string> HostAskedFor(const HttpRequest& request) {
  try {
    return {SplitAddress(HeaderOf(request.headers, "host")).host};
  } catch (const Error&) {
    return {};
  }
}

class ShardBody : public Body {
 public:
  ShardBody(EpochAccess& epochs, JobId job, pb::ShardPlace place, const HttpRequest& request)
      : epochs_(&epochs),
        counted_(epochs.CountDownload()),
        reader_(epochs.Reader(job, HostAskedFor(request))),
        place_(std::move(place)),
        buffer_bytes_(std::clamp(epochs.worker().readers.capacity() / 16, kFrameBytes, 2 * kMiB)) {}

  [[nodiscard]] size_t buffer_bytes() const override { return buffer_bytes_; }

  Patience& patience() { return reader_.patience(); }

  Task<> Probe(uint64_t byte) {
    std::array<char, 1> one{};
    co_await reader_.ReadSome(byte, 1, one);
  }

  Task<std::string_view> Fill(uint64_t offset, uint64_t wanted_bytes,
                              std::span<char> buffer) override {
    const std::string_view header = place_.header();
    if (offset < header.size()) co_return header.substr(offset, wanted_bytes);
    offset -= header.size();
    if (offset >= place_.record_bytes()) {
      co_return std::string_view(place_.trailer())
          .substr(offset - place_.record_bytes(), wanted_bytes);
    }
    co_return co_await reader_.ReadSome(place_.first_byte() + offset,
                                        std::min(wanted_bytes, place_.record_bytes() - offset),
                                        buffer);
  }

  [[nodiscard]] uint64_t BytesAhead(uint64_t offset) const override {
    const uint64_t end = place_.header().size() + place_.record_bytes();
    return offset < place_.header().size() ? 0 : end - std::min(offset, end);
  }

  [[nodiscard]] uint64_t AheadShare() const override {
    const uint64_t for_all = AheadBytesOfAll(epochs_->worker());
    return std::clamp(for_all / epochs_->downloads(), kAheadShareMin, kAheadShareMax);
  }

  Task<> ReadAhead(uint64_t begin, uint64_t end, std::span<char> memory,
                   PortionSink sink) override {
    const uint64_t first = place_.first_byte() + begin - place_.header().size();
    const size_t lane_bytes = std::min(
        memory.size(), std::max(kLaneBytesMin, std::bit_floor(memory.size() / kLanesWanted)));
    const size_t count = memory.size() / lane_bytes;
    const Lanes lanes{.memory = memory.first(count * lane_bytes),
                      .count = count,
                      .enough = [this, memory] { return memory.size() > AheadShare(); }};
    return StreamBytes(reader_, first, first + end - begin, lanes, std::move(sink));
  }

 private:
  EpochAccess* epochs_;
  std::shared_ptr<void> counted_;
  EpochReader reader_;
  pb::ShardPlace place_;
  size_t buffer_bytes_;
};

}  // namespace

Task<> SendShard(EpochAccess& epochs, JobId job, std::string name, const HttpRequest& request,
                 HttpReply& reply) {
  pb::LocateShard locate;
  locate.set_job(job);
  locate.set_name(std::move(name));
  const auto place = co_await epochs.Ask<pb::ShardPlace>(locate);
  ShardBody body(epochs, job, place, request);
  const HttpRange range = ChooseShardRange(request, place);

  // Once the head is sent, the only way left to refuse is to cut the body short.
  const auto [begin, end] = RecordBytesIn(place, range);
  if (begin < end) co_await body.Probe(begin);

  co_await reply.SendHead(range.status, range.headers, range.end - range.begin);
  if (request.method == "HEAD") co_return;
  co_await SendBody(epochs.worker(), reply.stream(), body, range.begin, range.end, body.patience());
}

}  // namespace eshuf
