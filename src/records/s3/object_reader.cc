#include "records/s3/object_reader.h"

#include <algorithm>
#include <utility>

#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr uint64_t kStartBytes = 64 * kKiB;

// So many bytes take about as long as a request for them, so they are asked for with the start.
constexpr uint64_t kSmallObjectBytes = kMiB;

// A download that is slower than this for so long is asked for again, since another connection may
// reach a better server. The time doubles while that does not help, as on a slow link.
constexpr double kBytesPerSecondMin = 1e6;
constexpr Duration kTrickleMax = 10s;
constexpr int kTrickleDoublingsMax = 6;

Error Changed(const S3Object& object) {
  return {ErrorKind::kInvalid, "the object has changed since it was listed with the ETag {}",
          object.etag};
}

}  // namespace

ObjectReader::ObjectReader(S3Object object)
    : object_(std::move(object)), s3_(S3Connection::Borrow()) {}

size_t ObjectReader::Read(uint64_t offset, std::span<char> into) {
  if (offset >= object_.size) return 0;
  into = into.first(std::min<uint64_t>(into.size(), object_.size - offset));
  if (offset == 0 && start_.empty()) {
    std::string start(std::min(kStartBytes, object_.size), '\0');
    Fetch(0, start);
    start_ = std::move(start);
  }
  const size_t known = offset < start_.size() ? start_.copy(into.data(), into.size(), offset) : 0;
  Fetch(offset + known, into.subspan(known));
  return into.size();
}

void ObjectReader::Fetch(uint64_t offset, std::span<char> into) {
  // Every byte gained renews the attempts.
  for (size_t done = 0, count = 0; done < into.size(); done += count) {
    s3_->Run(s3_->Persist(object_.location,
                          [&] { return ReadSome(offset + done, into.subspan(done), count); }));
  }
}

Task<> ObjectReader::ReadSome(uint64_t offset, std::span<char> into, size_t& count) {
  if (!download_ || offset != position_ || position_ == download_end_) {
    const bool reading_on = offset == position_ && offset > 0;
    const bool is_small = object_.size <= kSmallObjectBytes;
    const uint64_t likely_end = likely_end_.value_or(reading_on || is_small ? object_.size : 0);
    const uint64_t ahead = offset > 0 || is_small ? likely_end : 0;
    co_await Request(offset, std::min(std::max(offset + into.size(), ahead), object_.size));
  }
  std::optional<HttpDownload> download = std::exchange(download_, std::nullopt);
  CHECK(download.has_value());
  const Instant asked = s3_->host().Now();
  count = co_await download->Read(into.first(std::min(into.size(), download_end_ - position_)));
  if (count == 0) throw Error(ErrorKind::kUnavailable, "the answer ended early");
  position_ += count;
  if (!Trickles(count, s3_->host().Now() - asked)) download_.emplace(std::move(*download));
}

bool ObjectReader::Trickles(size_t bytes, Duration waited) {
  bytes_gained_ += bytes;
  waited_ += waited;
  if (waited_ < kTrickleMax * (1 << std::min(trickles_in_a_row_, kTrickleDoublingsMax)))
    return false;
  const double speed =
      static_cast<double>(std::exchange(bytes_gained_, 0)) / Seconds(std::exchange(waited_, {}));
  trickles_in_a_row_ = speed < kBytesPerSecondMin ? trickles_in_a_row_ + 1 : 0;
  return trickles_in_a_row_ > 0;
}

Task<> ObjectReader::Request(uint64_t offset, uint64_t end) {
  download_.reset();
  const std::string range = fmt::format("{}-{}", offset, end - 1);
  const S3Request request{.method = "GET",
                          .location = object_.location,
                          .headers = {{"if-match", object_.etag}, {"range", "bytes=" + range}},
                          .accepts_gzip = accepts_gzip_};
  std::optional<HttpDownload> download;
  try {
    download.emplace(co_await s3_->Open(request));
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kConflict) throw Changed(object_);
    if (error.kind() != ErrorKind::kInvalid) throw;
    // What the store finds wrong with a request, such as its token, says nothing of the object.
    throw Error(ErrorKind::kDenied, "{}", error.what());
  }
  const HttpResponse& head = download->head();
  const bool as_asked =
      head.status == 206
          ? HeaderOf(head.headers, "content-range") ==
                fmt::format("bytes {}/{}", range, object_.size)
          : offset == 0 && HeaderOf(head.headers, "content-length") == std::to_string(object_.size);
  if (!as_asked && !std::exchange(accepts_gzip_, true)) {
    download.reset();
    co_return co_await Request(offset, end);
  }
  if (!AreSameEtag(HeaderOf(head.headers, "etag"), object_.etag)) throw Changed(object_);
  if (!as_asked) {
    throw Error(ErrorKind::kInvalid, "the answer is not bytes {} of {}", range, object_.size);
  }
  download_ = std::move(download);
  position_ = offset;
  download_end_ = end;
}

}  // namespace eshuf
