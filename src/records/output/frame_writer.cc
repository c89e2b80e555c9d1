#include "records/output/frame_writer.h"

#include <zstd.h>

#include <algorithm>
#include <future>

#include "records/output/shard_index.h"
#include "runtime/base/error.h"

namespace eshuf {

class FrameWriter::Frame {
 public:
  // Returns how many of the bytes fitted.
  size_t Add(std::string_view bytes) {
    plain_.reserve(kShardFrameBytes);
    bytes = bytes.substr(0, kShardFrameBytes - plain_.size());
    plain_ += bytes;
    return bytes.size();
  }

  void Start(std::launch how) {
    result_ = std::async(how, [this] { return Compress(); });
  }

  // The view lasts until the next Start.
  std::string_view Wait() { return result_.get(); }

  [[nodiscard]] bool started() const { return result_.valid(); }
  [[nodiscard]] size_t plain_bytes() const { return plain_.size(); }

 private:
  std::string_view Compress() {
    if (!context_) context_.reset(ZSTD_createCCtx());
    if (!context_) throw std::bad_alloc();
    ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_checksumFlag, 1);
    packed_.resize(ZSTD_compressBound(plain_.size()));
    const size_t size = ZSTD_compress2(context_.get(), packed_.data(), packed_.size(),
                                       plain_.data(), plain_.size());
    if (ZSTD_isError(size) != 0)
      throw Error(ErrorKind::kExhausted, "zstd: {}", ZSTD_getErrorName(size));
    plain_.clear();
    return {packed_.data(), size};
  }

  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_{nullptr, ZSTD_freeCCtx};
  std::string plain_;
  std::string packed_;
  std::future<std::string_view> result_;  // Last, because destroying it waits for its thread.
};

FrameWriter::FrameWriter(FileWriter& file, unsigned threads)
    : file_(&file), frames_(std::max(threads, 1U)) {}

FrameWriter::~FrameWriter() = default;

void FrameWriter::Append(std::string_view bytes) {
  while (!bytes.empty()) {
    Frame& frame = frames_[submitted_ % frames_.size()];
    bytes.remove_prefix(frame.Add(bytes));
    if (frame.plain_bytes() == kShardFrameBytes) Submit();
  }
}

std::vector<uint64_t> FrameWriter::Finish() {
  if (submitted_ == 0 || frames_[submitted_ % frames_.size()].plain_bytes() > 0) Submit();
  for (size_t i = 0; i < frames_.size(); ++i) Write(frames_[(submitted_ + i) % frames_.size()]);
  return std::move(offsets_);
}

// Starts the current frame, and frees the next.
void FrameWriter::Submit() {
  const std::launch how = frames_.size() > 1 ? std::launch::async : std::launch::deferred;
  frames_[submitted_++ % frames_.size()].Start(how);
  Write(frames_[submitted_ % frames_.size()]);
}

void FrameWriter::Write(Frame& frame) {
  if (!frame.started()) return;
  const std::string_view packed = frame.Wait();
  file_->Append(packed);
  offsets_.push_back(offsets_.back() + packed.size());
}

}  // namespace eshuf
