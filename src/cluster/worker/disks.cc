#include "cluster/worker/disks.h"

#include <map>
#include <memory>
#include <vector>

#include "cluster/store/blob_store.h"
#include "cluster/store/folder_identity.h"
#include "cluster/store/worker_identity.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

// A full disk still serves its blobs.
void UnlessFull(const auto& step) {
  try {
    step();
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kExhausted) throw;
  }
}

void Claim(Disk& disk, const FolderLabel& label) {
  const uint64_t cluster = ClaimOf(disk).cluster();
  if (cluster != 0 && !Continues(label.claim.cluster(), cluster)) {
    throw Error(ErrorKind::kConflict, "it belongs to another cluster, {:016x}", cluster);
  }
  ClaimFolder(disk, label.id);
}

// The causes of the failures, by disk.
std::map<size_t, std::string> FailuresOf(const DiskSet& disks, const auto& use) {
  std::map<size_t, std::string> failures;
  for (size_t disk = 0; disk < disks.all().size(); ++disk) {
    try {
      use(*disks.all()[disk].disk);
    } catch (const Error& error) {
      failures[disk] = error.what();
    }
  }
  return failures;
}

}  // namespace

void ProbeDisk(Disk& disk) {
  const std::unique_ptr<File> file = disk.CreateScratch();
  constexpr char kWritten = 1;  // A write that is dropped leaves a zero.
  char byte = kWritten;
  file->Write(0, {&byte, 1});
  file->Sync();
  file->Evict();
  file->Read(0, {&byte, 1});
  if (byte != kWritten) throw Error(ErrorKind::kCorrupt, "it does not keep what is written to it");
}

void CheckDisk(Disk& disk, const FolderLabel& label) {
  if (FindWorkerId(disk) != label.id) {
    throw Error(ErrorKind::kCorrupt, "it has been emptied, replaced or unmounted");
  }
  StoreClaim(disk, label.claim);
  disk.List(kBlobsFolder);
  ProbeDisk(disk);
}

void AdmitDisk(Disk& disk, const FolderLabel& label) {
  Claim(disk, label);
  UnlessFull([&] { CheckDisk(disk, label); });
  UnlessFull([&] { disk.MakeFolder(kBlobsFolder); });
  SyncBlobNames(disk);
}

void AdmitDisks(DiskSet& disks, const FolderLabel& label) {
  auto failures = FailuresOf(disks, [&](Disk& disk) { AdmitDisk(disk, label); });
  if (failures.size() == disks.all().size()) {
    failures = FailuresOf(disks, [&](Disk& disk) { Claim(disk, label); });
    disks.NoteUnsyncedStart();
  }
  if (failures.size() == disks.all().size()) {
    throw Error(ErrorKind::kUnavailable, "no disk can be used: {}", failures.begin()->second);
  }
  for (const auto& [disk, cause] : failures) disks.Drop(disk, cause, [] {});
}

}  // namespace eshuf
