// The input's files, mapped, so that runs can refer to records where the page cache has them.
// That spares a copy of the input, and the new pages that it would take.
#pragma once

#include <csignal>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "records/input/input.h"
#include "runtime/base/memory.h"

namespace eshuf {

// A process may have one at a time. Its bytes follow the files, and are zeros where those are cut
// short or cannot be read, so nothing made from them counts until CheckIntact has passed.
class MappedInput {
 public:
  // Leaves out files that are small, in S3, or on a file system that maps nothing.
  // `inputs` must outlive it.
  MappedInput(const Inputs& inputs, uint64_t total_bytes);
  MappedInput(const MappedInput&) = delete;
  MappedInput& operator=(const MappedInput&) = delete;
  ~MappedInput();

  // Where `bytes`, which were read from `extent`, are mapped. No value unless the file has them
  // just so. Any thread may call it.
  [[nodiscard]] std::optional<std::string_view> Find(const pb::Extent& extent,
                                                     std::string_view bytes) const;

  // Throws unless each mapped file is still the version that was listed, and no read has failed.
  void CheckIntact() const;

  [[nodiscard]] const Pages& pages() const { return pages_; }

 private:
  struct Mapping {
    const pb::InputFile* file;
    std::string_view bytes;
  };

  Pages pages_;  // The files are mapped over them.
  std::map<std::string, Mapping> by_path_;
  struct sigaction before_{};
};

}  // namespace eshuf
