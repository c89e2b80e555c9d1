#include "app/audit/scratch_flags.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <cerrno>
#include <string>

#include "records/files/posix_files.h"
#include "runtime/base/error.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

// The room is taken first, since a write to a mapping cannot report a full disk.
uint8_t* MapScratch(uint64_t bytes) {
  const std::string folder = TemporaryFolder();
  const posix::OpenFile file = posix::CreateUnnamed(folder);
  const int failure = posix_fallocate(file.get(), 0, static_cast<off_t>(bytes));
  if (failure != 0) throw SystemError(failure, folder);
  void* const pages = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (pages == MAP_FAILED) throw SystemError(errno, folder);
  return static_cast<uint8_t*>(pages);
}

}  // namespace

ScratchFlags::ScratchFlags(uint64_t count) : bytes_((count / 8) + 1), bits_(MapScratch(bytes_)) {}

ScratchFlags::~ScratchFlags() { munmap(bits_, bytes_); }

}  // namespace eshuf
