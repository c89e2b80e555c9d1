#include "local/mapped_input.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>

#include "records/files/posix_files.h"
#include "records/files/storage.h"
#include "records/s3/location.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr uint64_t kFileBytesMin = kMiB;
constexpr uint64_t kFilesMax = 16384;  // The kernel allows a process four times as many mappings.
constexpr uint64_t kFileStep = 64 * kKiB;  // Whole pages, of any size in use.

// All that a signal handler may know.
// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
std::atomic<const Pages*> guarded;
std::atomic<const char*> unreadable;  // A byte that was replaced with zeros, or null.
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

// Touching a page that is cut off, or cannot be read, would end the process without a word.
// The kernel swaps the page in one step. Its wrapper mmap need not be safe in a signal handler.
void FillWithZeros(int number, siginfo_t* info, void* /*context*/) {
  const std::span<char> all = guarded.load()->bytes();
  const auto offset = static_cast<uint64_t>(static_cast<char*>(info->si_addr) - all.data());
  unreadable = static_cast<const char*>(info->si_addr);
  if (offset >= all.size() ||
      syscall(SYS_mmap, &all[offset / kFileStep * kFileStep], kFileStep, PROT_READ,
              MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0L) == -1) {
    static_cast<void>(std::signal(number, SIG_DFL));
  }
}

uint64_t RoomFor(const pb::InputFile& file, uint64_t total_bytes) {
  const bool worth = file.size() >= std::max(kFileBytesMin, total_bytes / kFilesMax);
  // With a spare step, for whoever reads a little past the last record.
  return worth && !IsS3Url(file.path()) ? RoundUp(file.size(), kFileStep) + kFileStep : 0;
}

uint64_t RoomFor(const Inputs& inputs, uint64_t total_bytes) {
  uint64_t bytes = 0;
  for (const pb::InputFile& file : inputs.files) bytes += RoomFor(file, total_bytes);
  return bytes;
}

}  // namespace

MappedInput::MappedInput(const Inputs& inputs, uint64_t total_bytes)
    : pages_(RoomFor(inputs, total_bytes)) {
  std::span<char> free = pages_.bytes();
  for (const pb::InputFile& file : inputs.files) {
    const uint64_t room = RoomFor(file, total_bytes);
    if (room == 0 || by_path_.contains(file.path())) continue;
    char* const place = Carve<char>(free, room).data();
    const posix::OpenFile opened(file.path(), O_RDONLY);
    // A failed mapping straight over the pages could leave a hole, for something else to move into.
    void* const loose = mmap(nullptr, file.size(), PROT_READ, MAP_SHARED, opened.get(), 0);
    if (loose == MAP_FAILED) continue;
    if (mremap(loose, file.size(), file.size(), MREMAP_MAYMOVE | MREMAP_FIXED, place) != place) {
      throw SystemError(errno, file.path());
    }
    by_path_[file.path()] = {.file = &file, .bytes = {place, file.size()}};
  }
  CHECK(guarded.exchange(&pages_) == nullptr);
  unreadable = nullptr;
  struct sigaction action{};
  action.sa_sigaction = FillWithZeros;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGBUS, &action, &before_);
}

MappedInput::~MappedInput() {
  sigaction(SIGBUS, &before_, nullptr);
  guarded = nullptr;
}

std::optional<std::string_view> MappedInput::Find(const pb::Extent& extent,
                                                  std::string_view bytes) const {
  const auto mapping = by_path_.find(extent.file().path());
  if (mapping == by_path_.end() || extent.begin() > mapping->second.bytes.size()) {
    return std::nullopt;
  }
  const std::string_view mapped = mapping->second.bytes.substr(extent.begin(), bytes.size());
  // One call costs less than a fault for every few pages.
  const uint64_t lead = extent.begin() % kFileStep;
  madvise(const_cast<char*>(mapped.data() - lead), lead + mapped.size(), MADV_POPULATE_READ);
  return mapped == bytes ? std::optional(mapped) : std::nullopt;
}

void MappedInput::CheckIntact() const {
  for (const auto& [path, mapping] : by_path_) {
    StorageFor(path).Open(*mapping.file)->CheckUnchanged();
    if (unreadable == nullptr) continue;
    const auto offset = static_cast<uint64_t>(unreadable - mapping.bytes.data());
    if (offset < mapping.bytes.size()) {
      throw SystemError(EIO, fmt::format("{}: at byte {}", path, offset));
    }
  }
}

}  // namespace eshuf
