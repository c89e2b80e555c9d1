// Whether a job goes in waves, and how large those are. None of it affects the output.
#pragma once

#include "cluster/coordinator/driver/plan.h"

namespace eshuf {

// Changes a plan of one wave into one of several, where that pays.
void PlanWaves(Plan& plan);

}  // namespace eshuf
