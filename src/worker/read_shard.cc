// A shard as one file over HTTP.
#include <algorithm>
#include <array>
#include <utility>

#include "epoch/shard_range.h"
#include "worker/read_body.h"
#include "worker/read_service.h"

namespace eshuf {
namespace {

class ShardBody : public Body {
 public:
  ShardBody(EpochAccess& epochs, uint64_t job, pb::ShardPlace place)
      : reader_(epochs.Reader(job)),
        place_(std::move(place)),
        buffer_bytes_(std::clamp(epochs.worker().readers.capacity() / 16, kFrameBytes, 2 * kMiB)) {}

  [[nodiscard]] size_t buffer_bytes() const override { return buffer_bytes_; }

  // Each buffer of bytes that lie elsewhere costs a round trip.
  [[nodiscard]] size_t buffer_bytes_max() const override { return 2 * kMiB; }

  Task<> Probe(uint64_t byte) {
    std::array<char, 1> one{};
    co_await reader_.ReadBytes(byte, one);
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
    buffer = buffer.first(std::min({buffer.size(), wanted_bytes, place_.record_bytes() - offset}));
    co_await reader_.ReadBytes(place_.first_byte() + offset, buffer);
    co_return View(buffer);
  }

 private:
  EpochReader reader_;
  pb::ShardPlace place_;
  size_t buffer_bytes_;
};

}  // namespace

Task<> SendShard(EpochAccess& epochs, uint64_t job, std::string name, const HttpRequest& request,
                 HttpReply& reply) {
  pb::LocateShard locate;
  locate.set_job(job);
  locate.set_name(std::move(name));
  const auto place = co_await epochs.Ask<pb::ShardPlace>(locate);
  ShardBody body(epochs, job, place);
  const HttpRange range = ChooseShardRange(request, place);

  // Once the head is sent, the only way left to refuse is to cut the body short.
  const auto [begin, end] = RecordBytesIn(place, range);
  if (begin < end) co_await body.Probe(begin);

  co_await reply.SendHead(range.status, range.headers, range.end - range.begin);
  if (request.method == "HEAD") co_return;
  co_await SendBody(epochs.worker(), reply.stream(), body, range.begin, range.end);
}

}  // namespace eshuf
