// Keeps a client of one cluster away from another with the same secret, to which an address of the
// first has passed. The administrator's token is the same in both.
#pragma once

#include <span>
#include <string>

#include "runtime/net/http.h"

namespace eshuf {

// A client lists the URLs that it knows in `eshuf-urls`, beginning with the one that it calls.
// Throws kUnavailable if that is among `own`, the "HOST:PORT" of this cluster's coordinators, and
// most are not. A call by any other name, as through a proxy, is never refused.
void RefuseIfMisdirected(const HttpRequest& request, std::span<const std::string> own);

}  // namespace eshuf
