// Which processes are running. Each holds a lock on a file for as long as it lives, and the kernel
// names the holder, so there is no pid file to go stale.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/io/descriptor.h"

namespace eshuf {

// The lock is kept across exec. Its holder must not open the file again, which would release it.
class ProcessLock {
 public:
  // No value if another process holds it.
  static std::optional<ProcessLock> TryTake(const std::filesystem::path& path);

  // Tells others where the holder listens.
  void Publish(std::string_view address);

 private:
  explicit ProcessLock(Descriptor file) : file_(std::move(file)) {}

  Descriptor file_;
};

struct LockHolder {
  pid_t pid = 0;
  std::string address;  // Empty until it is published.
};

// Throws kDenied if the holder is in another container or on another machine.
std::optional<LockHolder> FindLockHolder(const std::filesystem::path& path);

enum class Liveness : uint8_t { kRunning, kPaused, kDying, kGone };

Liveness LivenessOf(pid_t pid);

}  // namespace eshuf
