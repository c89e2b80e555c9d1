// What a worker checks of each of its disks. Calls block.
#pragma once

#include <cstddef>
#include <string>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/membership.pb.h"
#include "cluster/store/disk_set.h"
#include "runtime/io/disk.h"

namespace eshuf {

// What every folder of a worker says of itself.
struct FolderLabel {
  WorkerId id;
  pb::FolderClaim claim;
};

// Writes a byte and reads it back. Throws kExhausted on a disk that is only full.
void ProbeDisk(Disk& disk);

// For one of several disks in use. Also throws if the folder has been emptied, swapped or
// unmounted.
void CheckDisk(Disk& disk, const FolderLabel& label);

// Readies one of several disks for use: an empty one, or one of this worker in any earlier state.
// Throws if it fails, and leaves a disk of another worker or cluster as it is.
void AdmitDisk(Disk& disk, const FolderLabel& label);

// At the start: drops the disks that cannot be admitted. If that is all of them, it keeps those
// that can still be read, and throws if there is none.
void AdmitDisks(DiskSet& disks, const FolderLabel& label);

}  // namespace eshuf
