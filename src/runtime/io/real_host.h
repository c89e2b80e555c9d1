// The operating system as a Host and a Disk.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "runtime/base/task.h"
#include "runtime/io/disk.h"
#include "runtime/io/host.h"

namespace eshuf {

struct RealHostOptions {
  unsigned cores = 0;    // 0 for all that this process may use.
  std::string log_name;  // Log lines are JSON on standard error. Without a name there are none.
};

// Its streams, listeners and tasks must be destroyed before it. Several may live in one process.
class RealHost : public Host {
 public:
  static std::unique_ptr<RealHost> Make(RealHostOptions options = {});

  // Runs tasks on the calling thread until `task` ends, and returns or throws as it did.
  template <typename T>
  T Run(Task<T> task) {
    std::optional<Result<T>> outcome;
    RunToEnd(host_internal::Keep(std::move(task), outcome));
    CHECK(outcome.has_value());
    return static_cast<T>(std::move(outcome->value()));
  }

  // Returns at the next SIGINT or SIGTERM. Race it with work that must clean up after itself.
  // While nobody waits here, those signals end the process.
  virtual Task<> Interrupted() = 0;

  // Has the loop call `act` between two tasks, in the order posted. Any thread may call this.
  virtual void Post(std::function<void()> act) = 0;

 private:
  virtual void RunToEnd(Task<> task) = 0;
};

// Runs `work`, which must own all that it uses and must not throw: at once, or if this thread runs
// a host's tasks, soon and on another.
void OffLoop(std::function<void()> work);

// Creates the folder if it is missing. Its Space leaves out `hidden_bytes`, which are another's.
std::unique_ptr<Disk> OpenRealDisk(const std::string& folder, uint64_t hidden_bytes = 0);

// TMPDIR, or else /tmp. Throws kInvalid if that is no folder.
std::string TemporaryFolder();

// A file there, which is gone once it is closed.
std::unique_ptr<File> CreateTemporaryFile();

}  // namespace eshuf
