// What this machine lets the process have.
#pragma once

#include <cstdint>
#include <string>

namespace eshuf {

// The memory that is free or only caches files, or less under the limit of a cgroup.
// /proc and /sys are looked for in `root`.
uint64_t MemoryAvailable(const std::string& root = "");

// The same, or less under the limits of the process.
uint64_t MemoryAllowed(const std::string& root = "");

// The machine's memory, in use or not, or less under the limit of a cgroup.
uint64_t MemoryOwned(const std::string& root = "");

// Makes allocations beyond so many bytes fail, except under a sanitizer, which reserves terabytes.
// The hard limit stays, so that a program that this one starts may take more.
void LimitOwnMemory(uint64_t bytes);

// How many files it may have open, once it has raised its soft limit.
uint64_t DescriptorsAllowed();

// The cores that it may run on, or fewer under the quota of a cgroup.
unsigned CoresAllowed(const std::string& root = "");

}  // namespace eshuf
