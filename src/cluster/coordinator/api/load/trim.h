// The route by which a running load gives back copies that it has made in place of absent holders.
#pragma once

#include "cluster/coordinator/api/services.h"

namespace eshuf {

// Throws kConflict if anybody else may count on them: another load of the part, or a document.
Task<HttpResponse> TrimPart(CoordinatorContext& coordinator, const ApiCall& call);

}  // namespace eshuf
