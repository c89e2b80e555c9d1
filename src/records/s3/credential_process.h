// Keys from the program that an AWS profile names as its `credential_process`.
#pragma once

#include <string>

#include "records/s3/key_issuers.h"

namespace eshuf {

// Blocks. The command is split into words at spaces outside quotes, and nothing in it is expanded.
// Throws kDenied if it fails, hangs or prints anything else than keys. No error quotes its output.
IssuedKeys RunCredentialProcess(const std::string& command);

}  // namespace eshuf
