// Which silent workers may stop counting without an operator.
#pragma once

#include <cstdint>

#include "cluster/coordinator/membership/condition.h"
#include "runtime/io/host.h"

namespace eshuf {

inline constexpr FixedDuration kForgetAfterDefault = 1h;

struct Absentee {
  Condition worker;
  Duration silence{};
  bool gave_notice = false;     // The node had the worker drained before it stopped.
  bool machine_writes = false;  // Another worker of its machine takes data.
  uint32_t machines_writable = 0;
};

// The caller must also know that no data needs the worker. See HealingReport::dispensable.
bool MayForget(const Absentee& absentee, Duration forget_after, uint32_t copies);

}  // namespace eshuf
