// Watches every change to the metadata store and every deletion from a disk, and fails the run the
// moment one breaks a promise.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/catalog/catalog.pb.h"
#include "cluster/protocol/ids.h"
#include "sim/cluster.h"
#include "sim/faults.h"

namespace eshuf::sim {

class Ledger {
 public:
  Ledger(Cluster& cluster, Faults& faults);

  [[nodiscard]] bool EverCommitted(JobId job) const { return committed_.contains(job); }

  // Whether, when the job failed, some of its input was on no disk that a document lists for it.
  [[nodiscard]] bool LackedInput(JobId job) const { return lacked_input_.contains(job); }

  // Each of these names something that is still amiss, or is empty.
  [[nodiscard]] std::string UnfinishedJob() const;
  [[nodiscard]] std::string MissingCopy() const;
  [[nodiscard]] std::string SharedRack() const;
  [[nodiscard]] std::string DeadSpace() const;
  [[nodiscard]] std::string SurplusCopy() const;

  [[nodiscard]] std::set<OwnerId> AbandonedUploads() const;

  // A backup may hold uploads that have been given up since it was taken.
  void ForgetAbandonedUploadsExcept(const std::set<OwnerId>& before_backup);

  // While the store is not the true one, its changes count for nothing.
  bool store_is_true = true;

  // Whether to count the copies of all that is confirmed.
  bool copies_are_owed = true;

 private:
  // With the fewest copies that a document, or any blob that it names, may have.
  struct Floors {
    int document;
    int blobs;
  };

  void Applied(const MetaTransaction& transaction);
  void JobChanged(const pb::JobRecord& job);
  void DatasetChanged(const pb::DatasetRecord& dataset);
  void PartChanged(OwnerId upload, const pb::PartRecord& part);
  void MachineRetired(Instant drain_began);

  // Empty if the epoch, or else all that it can be made from, is on that many machines.
  [[nodiscard]] std::string Exposure(const pb::JobRecord& job, int machines) const;
  [[nodiscard]] bool LacksInput(const pb::JobRecord& job) const;
  [[nodiscard]] int MachinesWith(const std::string& path, const Server* except) const;
  [[nodiscard]] int MachinesWithADocumentOf(OwnerId owner) const;
  [[nodiscard]] std::string BlockLeftShortBy(const Server& retired) const;
  [[nodiscard]] std::optional<uint32_t> CopiesWanted(OwnerId owner) const;
  [[nodiscard]] bool IsConfirmed(OwnerId owner, const std::string& path) const;
  [[nodiscard]] std::set<std::string> ListedByAnyDocument() const;
  void RequireCopies(const std::string& shortfall);
  [[nodiscard]] bool IsNeeded(OwnerId owner) const;
  void BeforeRemove(const Server& worker, const std::string& path);
  void BeforeBlobIsRemoved(const Server& worker, const std::string& path);

  // The blobs that it lists, if a copy of it is left.
  template <typename Document>
  [[nodiscard]] std::vector<pb::Blob> BlobsOf(const pb::Blob& document) const;
  template <typename Document>
  void NoteConfirmed(const pb::Blob& document);

  // The synced, undamaged copies that listed holders have, one for each machine.
  [[nodiscard]] std::vector<const Inode*> CopiesOf(const pb::Blob& blob, bool drained_count) const;
  template <typename Document>
  [[nodiscard]] std::string Shortfall(const pb::Blob& document, Floors floors,
                                      bool drained_count) const;

  Cluster* cluster_;
  World* world_;
  Faults* faults_;
  std::map<JobId, pb::JobRecord> jobs_;
  std::map<OwnerId, pb::DatasetRecord> datasets_;
  std::map<OwnerId, std::map<uint32_t, pb::Blob>> parts_;  // Their documents, by upload.
  std::map<OwnerId, std::set<std::string>> confirmed_;     // Paths of blocks or segments, by owner.
  std::map<std::string, Instant> loads_;  // When each that is under way began, by its key.
  std::set<JobId> committed_;
  std::set<JobId> lacked_input_;
  std::set<OwnerId> live_;
  std::set<OwnerId> finished_;
};

}  // namespace eshuf::sim
