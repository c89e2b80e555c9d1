// Decides which order tasks give up places, and who takes those, so that all workers end together.
// That is a job's one remedy for a worker that is slow, stalled, hung or dead, and its way to use a
// worker that is quick or new. It has no clock and no I/O.
//
// Work is counted in units, the smallest ranges that change hands. An heir starts its units from
// nothing, so a split wastes what the donor had pulled of them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace eshuf {

struct Outlook {
  struct Worker {
    double speed = 1;      // In units a second, and above 0.
    double speed_max = 1;  // The most that the measurements allow.
    double delay = 0;      // The seconds before it is expected to get on.
    uint32_t room = 0;     // How many more units it may be given.
    bool may_give = true;
  };
  struct Task {
    size_t worker = 0;
    uint32_t units = 0;
    double done = 0;  // The share of its work.
  };

  std::vector<Worker> workers;
  std::vector<Task> tasks;
  uint32_t units_unowned = 0;
  bool narrows = true;   // If not, a task keeps all its units or none.
  double heir_cost = 0;  // In units. An heir makes a pull for each run, however little it takes.
  double unread = 0;     // The share of the waves that have yet to be read for the first time.

  // All are in seconds from now.
  double end_min = 0;  // The job cannot end sooner, whoever has the units.
  double rescan = 0;   // To read all waves. An heir needs those that its donor had, and the unread.
  double gain_min = 0;  // A worker that would end no later than this after the rest keeps all.
};

struct Splits {
  std::vector<uint32_t> kept;   // Units, by task.
  std::vector<uint32_t> taken;  // Units, by worker.

  bool operator==(const Splits&) const = default;
};

// The seconds that each worker needs for the tasks that it has.
std::vector<double> EndsOf(const Outlook& outlook);

// A split gains nothing unless it moves every stalled task, and those may have more cells than the
// heirs can start at once. An idle worker takes the rest as it ends the first.
void MakeRoomForStalledTasks(Outlook& outlook);

// Every unit that is given up is taken, and no worker both gives and takes. Unowned units are taken
// first. While some of those find no room, no task is split.
Splits PlanSplits(const Outlook& outlook);

}  // namespace eshuf
