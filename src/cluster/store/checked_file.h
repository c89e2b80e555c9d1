// A small file at the top of a folder. It ends in a CRC-32, and is replaced whole. Calls block.
#pragma once

#include <optional>
#include <string>

#include "runtime/io/disk.h"

namespace eshuf {

// No value if it is missing or damaged.
std::optional<std::string> LoadCheckedFile(Disk& disk, const std::string& name);

// Returns once it is synced.
void SaveCheckedFile(Disk& disk, const std::string& name, std::string bytes);

// Leaves a draft, if it can, whose room the next save takes even if the disk has filled up.
void KeepRoomForCheckedFile(Disk& disk, const std::string& name, size_t bytes);

}  // namespace eshuf
