// The lease by which a `shuffle --cluster` owns its datasets and jobs. See catalog/leases.h.
#pragma once

#include <latch>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <thread>

#include "app/cli/connection.h"
#include "app/cli/progress_bar.h"

namespace eshuf {

// While it lives, the connection's changes are made only if no other command has taken the lease.
class ShuffleLease {
 public:
  struct Terms {
    std::string name;
    // If another command that is alive has the lease, this one throws kConflict, naming the folder.
    // A dry run has no folder. It waits for the other, and what it leaves expires soon.
    std::string folder{};
  };

  ShuffleLease(Connection& cluster, Terms terms, ProgressBar& bar);
  ShuffleLease(const ShuffleLease&) = delete;
  ShuffleLease& operator=(const ShuffleLease&) = delete;
  ~ShuffleLease();

  [[nodiscard]] const std::string& name() const { return terms_.name; }

 private:
  [[nodiscard]] nlohmann::json Request() const;
  Task<> Take(ProgressBar& bar);
  Task<> KeepRenewing(Connection& own) const;

  Connection* cluster_;
  Terms terms_;
  std::string path_;
  std::string holder_;
  std::latch ended_{1};
  std::thread renewer_;  // The command's own thread blocks for long, as when it lists its input.
};

}  // namespace eshuf
