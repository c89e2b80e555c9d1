// Starting a folder's processes, and noticing when they end.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "app/launch/settings.h"

namespace eshuf {

// The hidden subcommand that runs one process: `eshuf run-process ROLE INDEX --dir DIR`. It reads
// the secret from its standard input.
inline constexpr const char* kRunProcessCommand = "run-process";

class Children {
 public:
  enum class Bond : uint8_t {
    kDetached,  // The children outlive this process, and each writes to its own log.
    kAttached,  // The children die with this process, and share its standard error.
  };

  struct Ended {
    ProcessId process;
    std::string how;  // "exited with status 1"
  };

  Children(LaunchFolder folder, Bond bond, std::string secret);

  void Start(ProcessId process);
  [[nodiscard]] bool Has(ProcessId process) const { return pids_.contains(process); }

  // The children that have ended since the last call.
  std::vector<Ended> Reap();

  // Kills and reaps all. One that has only just started has no lock yet, by which to find it.
  void KillAll();

 private:
  LaunchFolder folder_;
  Bond bond_;
  std::string secret_;
  std::filesystem::path program_;
  std::map<ProcessId, pid_t> pids_;
};

// For exec: pointers into `strings`, and a null one.
std::vector<char*> CStrings(std::vector<std::string>& strings);

}  // namespace eshuf
