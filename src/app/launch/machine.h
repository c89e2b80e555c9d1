// What this machine has, and how others reach it.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace eshuf {

struct Settings;

// Half of the memory of the machine, or of its control group, shared out among the workers.
// The other half is for the page cache, sockets, a coordinator and etcd.
uint64_t DefaultWorkerMemory(uint32_t workers);

std::string MachineName();

bool IsLoopback(const std::string& host);

// Whether it is a name that leads to loopback here, as a machine's own does by Debian's /etc/hosts.
// For others it leads to this machine.
bool IsOwnNameAtLoopback(const std::string& host);

// A mark shared by all nodes under one running kernel, or 0 on loopback, where nodes only play at
// being machines.
uint64_t KernelMark(const Settings& settings);

// A mark shared by the nodes in one network namespace of that kernel.
uint64_t NetworkMark(const Settings& settings);

// What the workers of a host have in common, however their nodes are named: the names by which
// others reach it, and their addresses. There are none on loopback.
std::vector<uint64_t> HostMarks(const Settings& settings);

// The numeric addresses of `host`; none if it has none just now.
std::vector<std::string> Resolve(const std::string& host);

// Whether one of this machine's interfaces has that numeric address.
bool IsOwnAddress(const std::string& address);

// Whether `host`, a name or an address, is this machine.
bool IsOwnHost(const std::string& host);

// The address from which this machine would reach that numeric one, or "". Sends nothing.
std::string SourceAddressTowards(const std::string& address);

}  // namespace eshuf
