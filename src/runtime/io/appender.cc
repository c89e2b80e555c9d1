#include "runtime/io/appender.h"

#include <utility>

#include "runtime/base/bytes.h"

namespace eshuf {

void Appender::Append(std::string_view bytes) {
  while (!room_.empty()) {
    const size_t count = bytes.copy(&room_[staged_], room_.size() - staged_);
    bytes.remove_prefix(count);
    staged_ += count;
    if (staged_ < room_.size()) return;
    WriteThrough(stage_);
  }
  file_->Write(written_, bytes);
  written_ += bytes.size();
}

void Appender::WriteThrough(std::span<char> stage) {
  if (staged_ > 0) file_->WriteDirectly(written_, View(room_.first(staged_)));
  written_ += std::exchange(staged_, 0);
  stage_ = stage;
  room_ = InStepWith(written_, stage);
}

}  // namespace eshuf
