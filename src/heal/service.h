// Keeps stored data whole. One coordinator at a time goes round the datasets and epochs, and any
// of them answers GET /v1/healing with what that one found last.
#pragma once

#include "base/task.h"
#include "coordinator/context.h"
#include "heal/rebuilder.h"
#include "heal/survey.h"

namespace eshuf {

// Runs until cancelled.
Task<> ServeHealing(CoordinatorContext& coordinator, Surveyor& surveyor, Rebuilder& rebuilder);

}  // namespace eshuf
