// The operating system's TCP as a Network.
#pragma once

#include <memory>

#include "io/host.h"
#include "io/network.h"
#include "io/poller.h"

namespace eshuf {

// `host` sleeps on `poller`. Both must outlive the network, its listeners and its streams.
std::unique_ptr<Network> MakeTcpNetwork(Host& host, Poller& poller);

}  // namespace eshuf
