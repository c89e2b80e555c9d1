// Tells which process answers at an address, as seen from this machine.
#pragma once

#include <cstdint>
#include <string>

#include "runtime/base/task.h"
#include "runtime/io/host.h"
#include "runtime/net/rpc.h"

namespace eshuf {

// Registers its handler before it first waits, and runs until cancelled.
Task<> ServeWhoAnswers(Host& host, RpcServer& server, std::string secret);

// The id of the process that the one at `asked` reaches at `address`, or its own if that is empty.
Task<uint64_t> AskWhoAnswers(Host& host, std::string secret, std::string asked,
                             std::string address = "");

// Whether a call has failed because its server speaks another protocol.
bool IsOtherRelease(const Error& failure);

}  // namespace eshuf
