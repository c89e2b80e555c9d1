// The end of a load: its part is checked and recorded, and the parts are joined into a dataset.
#pragma once

#include "cluster/coordinator/api/services.h"

namespace eshuf {

Task<HttpResponse> SealPart(CoordinatorContext& coordinator, const ApiCall& call);
Task<HttpResponse> JoinParts(CoordinatorContext& coordinator, const ApiCall& call);

}  // namespace eshuf
