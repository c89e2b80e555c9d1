// The one list of what the loss of the next machine would cost. `health` and the workers' /readyz
// both give it. It rests on the healer's report, by which drains and notices judge their own
// workers too.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster/coordinator/api/newer_parts.h"
#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/heal/loss_watch.h"
#include "cluster/coordinator/heal/report.h"
#include "cluster/coordinator/jobs/board.h"
#include "cluster/coordinator/source/watch.h"
#include "runtime/base/task.h"

namespace eshuf {

struct Risk {
  std::string brief;  // For callers without a token: it names no team, dataset or machine.

  // For `health`. Empty if nothing is wrong: the cluster is laid out so, or this passes by itself.
  std::string problem;
};

struct RiskOutlook {
  std::vector<Risk> risks;  // Empty only if any one machine may go.

  // What they rest on.
  std::vector<MetaMember> members;
  bool has_quorum = false;
  bool has_metadata = false;  // It has a quorum, and is neither lost nor being restored.
  std::vector<GoneSource> gone;
  std::optional<HealingStatus> healing;
};

// Such as "voting" or "down".
const char* StateOf(const MetaMember& member);

// Whether the others are still a majority, whichever machine goes.
bool QuorumOutlastsAnyMachine(const std::vector<MetaMember>& members);

class RiskWatch {
 public:
  enum class Purpose : uint8_t {
    kHealth,   // All risks.
    kRollout,  // The first ones. A disk is destroyed on the answer, so every worker is heard anew.
  };

  RiskWatch(CoordinatorContext& coordinator, const Board& board)
      : coordinator_(&coordinator), board_(&board), newer_parts_(coordinator) {}

  // Never throws: what cannot be checked is a risk. Several calls may be under way.
  Task<RiskOutlook> Look(Purpose purpose);

 private:
  class Steps;

  CoordinatorContext* coordinator_;
  const Board* board_;
  LossWatch losses_;
  NewerPartWatch newer_parts_;
  SourceWatch sources_;
};

}  // namespace eshuf
