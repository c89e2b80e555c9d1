#include "worker/run_memory.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace eshuf {
namespace {

class MemoryFile final : public File {
 public:
  explicit MemoryFile(MemoryPool::Grant grant) : grant_(std::move(grant)) {}

  void Read(uint64_t offset, std::span<char> into) override {
    if (offset + into.size() > size_) throw Error(ErrorKind::kCorrupt, "a run is cut short");
    std::ranges::copy(grant_.bytes().subspan(offset, into.size()), into.begin());
  }

  void Write(uint64_t offset, std::string_view bytes) override {
    CHECK(offset + bytes.size() <= grant_.bytes().size());
    std::ranges::copy(bytes, grant_.bytes().data() + offset);
    size_ = std::max(size_, offset + bytes.size());
  }

  uint64_t Size() override { return size_; }
  void Sync() override {}

 private:
  MemoryPool::Grant grant_;
  uint64_t size_ = 0;
};

}  // namespace

std::shared_ptr<File> RunMemory::TryCreate(uint64_t bytes) {
  std::optional<MemoryPool::Grant> grant = pool_.TryTake(bytes);
  return grant ? std::make_shared<MemoryFile>(std::move(*grant)) : nullptr;
}

}  // namespace eshuf
