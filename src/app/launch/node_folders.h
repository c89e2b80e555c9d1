// The folders that a node is given by --dir, one for each disk.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "app/launch/node.h"
#include "app/launch/process_lock.h"
#include "app/launch/settings.h"

namespace eshuf {

// From "PATH" or "PATH:SIZE", where the size has a unit. Throws kInvalid.
DiskFolder ParseDiskFolder(const std::string& text);

struct NodeFolders {
  LaunchFolder home;  // With the settings, the processes' locks, and a metadata host's data.
  std::vector<std::shared_ptr<ProcessLock>> locks;
  std::vector<std::string> failures;  // Of the folders that cannot be used now.
};

// Checks that `options.disks` are all of this node's folders and nobody else's, and throws with the
// cause before anything is changed if they are not. Then locks them and makes the workers' folders.
// A folder that fails or hangs is no reason to refuse the others.
NodeFolders TakeFolders(const NodeOptions& options, const Settings& settings);

}  // namespace eshuf
