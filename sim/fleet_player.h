// Makes the machines of a simulated cluster live as a fleet's plan says.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "sim/cluster.h"
#include "sim/fleets.h"

namespace eshuf::sim {

inline constexpr uint64_t kUsesOfCoresForEachByte = 4;  // It is read, sent, received and written.

class FleetPlayer {
 public:
  // The cluster must be new, and have one machine with hardware for each life. Those that join
  // later are taken out until then. The cluster and the fleet must outlive the player.
  FleetPlayer(Cluster& cluster, std::span<const Life> fleet);

  // Gives each machine the speeds that it has at the submit.
  void Cap();

  // Thaws all machines, and makes them so quick that a load or a check takes little virtual time.
  void Uncap();

  // Plays the lives until it is cancelled. The submit is now.
  Task<> Play();

 private:
  Task<> Vary(size_t index);
  Task<> ComeAndGo(size_t index);
  Task<> Drain(size_t index);
  Task<> Until(double moment);

  Cluster* cluster_;
  std::span<const Life> fleet_;
  FleetClock clock_;
};

}  // namespace eshuf::sim
