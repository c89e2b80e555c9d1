// The life of one process of a cluster.
#pragma once

#include <sys/types.h>

#include <memory>

#include "app/launch/settings.h"
#include "runtime/io/network.h"

namespace eshuf {

// Runs the process until it is told to stop; an etcd member turns into etcd itself.
// Unless `parent` is 0, it dies with that process.
void RunProcess(const LaunchFolder& folder, ProcessId process, pid_t parent);

// `plain` under TLS, if the settings name a certificate.
std::unique_ptr<Listener> WithTls(std::unique_ptr<Listener> plain, const Settings& settings);

}  // namespace eshuf
