// Gets temporary keys from a program, a container's agent, an instance's metadata or STS.
#pragma once

#include <cstdint>

#include "records/s3/settings.h"

namespace eshuf {

// Asks each issuer once, and blocks. `now` is in Unix seconds. Throws kUnavailable if another try
// may help, and otherwise kDenied. No error quotes a key or a token.
IssuedKeys IssueKeys(const S3Settings& settings, int64_t now);

}  // namespace eshuf
