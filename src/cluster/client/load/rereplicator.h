// Replaces the copies that a load loses before its part is recorded. No document lists them yet, so
// the healer does not.
#pragma once

#include <cstddef>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/client/load/units.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace eshuf {

class Rereplicator {
 public:
  Rereplicator(PartLoad& part, UnitLoader& loader)
      : part_(&part), session_(&part.session), loader_(&loader) {}

  // Runs `load`, and re-replicates meanwhile if the input can be read only once.
  Task<> RereplicateDuring(Task<> load);

  // Once all units are loaded. Workers may have died, or come back with less, since they gave their
  // receipts.
  Task<> RereplicateAll();

  // For the next RereplicateAll.
  void NoteRefusal(const pb::SealReply& reply);

 private:
  using Test = bool (Rereplicator::*)(const pb::LoadedBlock&) const;

  Task<> LoadAndRest(Task<> load);
  Task<> KeepRereplicating();
  Task<> RenewReceipts();
  Task<> GiveBackSurplus();
  Task<> Delete(WorkerId worker, std::vector<const pb::LoadedBlock*>& blobs);
  [[nodiscard]] bool LacksCopies(const pb::LoadedBlock& loaded) const;
  [[nodiscard]] bool HasStaleReceipt(const pb::LoadedBlock& loaded) const;
  [[nodiscard]] bool HasSurplus(const pb::LoadedBlock& loaded) const;
  [[nodiscard]] std::vector<pb::LoadedBlock*> BlobsThat(Test test) const;  // Of the stored ones.
  Task<> RereplicateUnit(size_t unit, std::set<size_t>& to_read_again);
  Task<> Rereplicate(pb::LoadedBlock& loaded, bool repeatable);
  Task<> TryToRereplicate(pb::LoadedBlock& loaded);
  Task<bool> CopyFromPresentHolders(pb::LoadedBlock& loaded);

  PartLoad* part_;
  UploadSession* session_;
  UnitLoader* loader_;
  std::map<std::string, pb::Blob> doubted_;  // As in the last SealReply. So is the next.
  std::set<std::string> lost_;
  std::map<WorkerId, std::vector<const pb::LoadedBlock*>> surplus_;  // Dropped, and to be deleted.
  // The copies that failed calls may have left, by name and worker. They are surplus once their
  // blob has all its confirmed copies.
  std::map<std::pair<std::string, WorkerId>, const pb::LoadedBlock*> unconfirmed_;
  Semaphore rounds_{1};
  bool is_loaded_ = false;
};

}  // namespace eshuf
