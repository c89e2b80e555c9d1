// A holdout by content needs records whose bytes do not depend on their places.
#pragma once

#include "records/format/format.pb.h"

namespace eshuf {

// Throws kInvalid, with the cause, for records of this format that have their places in them.
void RequireContentOnly(const pb::Format& format);

}  // namespace eshuf
