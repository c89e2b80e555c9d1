#include "records/s3/spool.h"

#include <algorithm>

#include "runtime/base/bytes.h"
#include "runtime/base/error.h"
#include "runtime/io/real_host.h"

namespace eshuf {

void Spool::Append(std::string_view bytes) {
  if (memory_.empty()) {
    if (!file_) file_ = CreateTemporaryFile();
    file_->Write(size_, bytes);
  } else {
    CHECK(bytes.size() <= memory_.size() - size_);
    bytes.copy(memory_.subspan(size_).data(), bytes.size());
  }
  size_ += bytes.size();
}

std::string_view Spool::PieceAt(uint64_t offset, std::string& buffer) const {
  if (!file_) return View(memory_).substr(offset, size_ - offset);
  buffer.resize(std::min(128 * kKiB, size_ - offset));
  file_->Read(offset, buffer);
  return buffer;
}

}  // namespace eshuf
