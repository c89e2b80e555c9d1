#include "cluster/worker/exchange/runs/run_room.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>

#include "runtime/base/bytes.h"
#include "runtime/base/counted.h"

namespace eshuf {
namespace {

constexpr size_t kFilesOfAJobMax = 32;

}  // namespace

class RunRoom::MemoryFile final : public File {
 public:
  MemoryFile(MemoryPool::Grant grant, uint64_t& used)
      : grant_(std::move(grant)), used_(used, grant_.bytes().size()) {}

  void Read(uint64_t offset, std::span<char> into) override {
    std::ranges::copy(Within(offset, into.size()), into.begin());
  }
  void Write(uint64_t offset, std::string_view bytes) override {
    std::ranges::copy(bytes, Within(offset, bytes.size()).begin());
  }
  uint64_t Size() override { return grant_.bytes().size(); }
  void Sync() override {}

 private:
  [[nodiscard]] std::span<char> Within(uint64_t offset, uint64_t size) const {
    CHECK(offset + size <= grant_.bytes().size());
    return grant_.bytes().subspan(offset, size);
  }

  MemoryPool::Grant grant_;
  Counted used_;
};

RunRoom::RunRoom(Disk& disk, SpareFiles& spares, uint64_t memory_bytes, MemoryPool* work,
                 WorkerMemory worker)
    : disk_(&disk), spares_(&spares), memory_(memory_bytes), work_(work), worker_(worker) {}

Task<RunPart> RunRoom::Take(Host& host, RunFiles& files, uint64_t bytes, uint64_t bytes_to_follow) {
  const uint64_t all = bytes + bytes_to_follow;
  credit_ += ShareStart(bytes, std::min(all, memory_.capacity() - memory_used_), all);
  if (credit_ >= bytes) {
    credit_ -= bytes;
    if (auto own = memory_.TryTake(bytes)) co_return PartIn(std::move(*own), memory_used_);
  }
  co_return co_await TakeFile(host, files, bytes);
}

RunPart RunRoom::PartIn(MemoryPool::Grant grant, uint64_t& used) {
  const std::span<char> memory = grant.bytes();
  return {.file = std::make_shared<MemoryFile>(std::move(grant), used),
          .bytes = memory.size(),
          .memory = memory};
}

std::optional<RunPart> RunRoom::TryTake(uint64_t bytes) {
  if (auto own = memory_.TryTake(bytes)) return PartIn(std::move(*own), memory_used_);
  std::optional<MemoryPool::Grant> borrowed = TryBorrow(bytes);
  if (!borrowed) return std::nullopt;
  has_borrowed_.NotifyAll();
  return PartIn(std::move(*borrowed), borrowed_);
}

std::optional<MemoryPool::Grant> RunRoom::TryBorrow(uint64_t bytes) {
  if (work_ == nullptr || borrowed_ + bytes > worker_.BorrowedRunBytesMax()) return std::nullopt;
  return work_->TryBorrow(bytes, worker_.UnborrowedBytes());
}

// Order tasks take about half of the work pool.
bool RunRoom::CouldHave(uint64_t bytes) const {
  return bytes <= memory_.capacity() ||
         (work_ != nullptr &&
          bytes <= std::min(worker_.BorrowedRunBytesMax(), work_->capacity() / 4));
}

Task<> RunRoom::UntilItBorrows() {
  while (borrowed_ == 0) co_await has_borrowed_.Wait();
}

// Only the newer files are shared, so that the older ones end even while more parts keep coming.
Task<RunPart> RunRoom::TakeFile(Host& host, RunFiles& files, uint64_t bytes) {
  std::erase_if(files.open, [](const RunFiles::Shared& one) { return one.file.expired(); });
  if (files.open.size() >= kFilesOfAJobMax) {
    auto& [file, end] =
        files.open.rbegin()[static_cast<ptrdiff_t>(files.turn++ % (kFilesOfAJobMax / 2))];
    co_return RunPart{.file = file.lock(),
                      .offset = std::exchange(end, end + bytes),
                      .bytes = bytes,
                      .on_disk = true};
  }
  RunPart part{.file = spares_->Take(bytes + (bytes / 8)), .bytes = bytes, .on_disk = true};
  if (!part.file) {
    co_await host.Offload([&] {
      part.file = disk_->CreateScratch();
      part.file->ExpectScatteredReads();
    });
  }
  files.open.push_back({.file = part.file, .end = bytes});
  co_return part;
}

void RunRoom::TakeBack(RunFiles& files, std::shared_ptr<KeptRun> run) {
  if (run.use_count() > 1) return;  // It is being read.
  for (RunPart& part : *run) {
    if (!part.on_disk || part.file.use_count() > 1) continue;
    std::erase_if(files.open,
                  [&](const RunFiles::Shared& one) { return one.file.lock() == part.file; });
    spares_->Give(std::move(part.file));
  }
}

}  // namespace eshuf
