// Writes a file as independent zstd frames of kShardFrameBytes each.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "records/files/storage.h"

namespace eshuf {

class FrameWriter {
 public:
  // `file` must outlive the writer. With several threads, as many frames are compressed at once.
  FrameWriter(FileWriter& file, unsigned threads);
  FrameWriter(const FrameWriter&) = delete;
  FrameWriter& operator=(const FrameWriter&) = delete;
  ~FrameWriter();

  void Append(std::string_view bytes);

  // Returns where each frame begins, and where the last ends. There is at least one frame.
  std::vector<uint64_t> Finish();

 private:
  class Frame;

  void Submit();
  void Write(Frame& frame);

  FileWriter* file_;
  std::vector<Frame> frames_;  // A ring.
  size_t submitted_ = 0;
  std::vector<uint64_t> offsets_ = {0};
};

}  // namespace eshuf
