#include "sim/ledger.h"

#include <algorithm>

#include "cluster/coordinator/catalog/jobs.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/documents/fleet.h"
#include "runtime/base/bytes.h"

namespace eshuf::sim {
namespace {

using Job = pb::JobRecord;

constexpr std::string_view kBlobs = "blobs/";

auto ItemsOf(const pb::Dataset& dataset) { return BlocksOf(dataset); }
const auto& ItemsOf(const pb::Epoch& epoch) { return epoch.segments(); }

template <typename Record>
Record Parse(const MetaTransaction::Put& put) {
  return Decode<Record>({.key = put.key, .value = put.value}).record;
}

std::string PathOf(const pb::Blob& blob) {
  return fmt::format("{}{}/{}", kBlobs, IdText(blob.owner()), blob.name());
}

// See the blob's trailer.
uint64_t ContentBytes(const std::string& file) { return LoadAs<uint64_t>(&file[file.size() - 16]); }

bool IsHolder(const FakeDisk& disk, const pb::Blob& blob) {
  const Inode* const identity = disk.Durable("identity");
  return identity != nullptr && identity->bytes.size() >= sizeof(uint64_t) &&
         std::ranges::count(blob.holders(), LoadAs<uint64_t>(identity->bytes.data())) > 0;
}

}  // namespace

Ledger::Ledger(Cluster& cluster, Faults& faults)
    : cluster_(&cluster), world_(&cluster.world), faults_(&faults) {
  cluster.etcd.on_applied = [this](const MetaTransaction& applied) { Applied(applied); };
  cluster.etcd.on_sent = [this](Process& sender, const MetaTransaction& sent) {
    for (const MetaTransaction::Put& put : sent.puts) {
      if (!put.key.starts_with(keys::kJobs) || EverCommitted(JobId(StoredId(put.key)))) continue;
      if (Parse<Job>(put).state() == Job::COMMITTED) faults_->Notice(Moment::kCommitSent, &sender);
    }
  };
  cluster.on_machine_retired = [this](Instant drain_began) { MachineRetired(drain_began); };
  for (Machine& machine : cluster.machines) {
    for (Server& worker : machine.workers) {
      worker.disk.before_remove = [&](const std::string& path) { BeforeRemove(worker, path); };
    }
  }
}

void Ledger::Applied(const MetaTransaction& transaction) {
  if (!store_is_true) return;
  for (const MetaTransaction::Put& put : transaction.puts) {
    if (put.key.starts_with(keys::kLive)) live_.insert(OwnerId(StoredId(put.key)));
    if (put.key.starts_with(keys::kLoads)) loads_.try_emplace(put.key, world_->now());
  }
  for (const MetaTransaction::Put& put : transaction.puts) {
    if (put.key.starts_with(keys::kJobs)) JobChanged(Parse<Job>(put));
    if (put.key.starts_with(keys::kDatasets)) DatasetChanged(Parse<pb::DatasetRecord>(put));
    if (put.key.starts_with(keys::kParts)) {
      PartChanged(OwnerId(StoredId(put.key.substr(0, put.key.rfind('/')))),
                  Parse<pb::PartRecord>(put));
    }
  }
  for (const std::string& key : transaction.deletes) {
    loads_.erase(key);
    if (!key.starts_with(keys::kLive)) continue;
    live_.erase(OwnerId(StoredId(key)));
    finished_.insert(OwnerId(StoredId(key)));
  }
}

void Ledger::JobChanged(const Job& job) {
  const Job before = std::exchange(jobs_[JobId(job.id())], job);
  const bool gave_way = job.gave_way() > before.gave_way();
  if (gave_way) world_->Count("path_job_gave_way");
  const bool went_back = !IsActive(before) || (job.state() < before.state() && !gave_way);
  if (job.state() != before.state() && went_back) {
    world_->Fail("job {} went from {} to {}", IdText(job.id()), StateName(before), StateName(job));
  }
  if (finished_.contains(OwnerId(job.id())) && !IsAborted(job)) {
    world_->Fail("job {} is {} after its removal", IdText(job.id()), StateName(job));
  }
  if (job.attempts() > std::max(before.attempts(), 1U)) {
    world_->Count("path_job_taken_over");
    faults_->Notice(Moment::kJobTakenOver);
  }
  if (job.state() == Job::FAILED && before.state() != Job::FAILED && LacksInput(job)) {
    lacked_input_.emplace(job.id());
  }
  if (job.has_document()) {
    confirmed_[OwnerId(job.id())].clear();
    NoteConfirmed<pb::Epoch>(job.document());
  }
  if (job.state() != Job::COMMITTED || !committed_.insert(JobId(job.id())).second) return;
  if (job.large()) world_->Count("path_large_job");
  const LossBudget& losses = faults_->losses;
  const int owed = losses.CopiesOwed(cluster_->DocumentCopies());
  RequireCopies(Shortfall<pb::Epoch>(job.document(), {owed, losses.CopiesOwed(1)}, true));
  RequireCopies(Exposure(job, losses.CopiesOwedInFull()));
  const int all = static_cast<int>(std::min(cluster_->DocumentCopies(), cluster_->MachinesInUse()));
  if (!Exposure(job, all).empty()) world_->Count("path_commit_after_losses");
  const bool has_spares = Shortfall<pb::Epoch>(job.document(), {0, 2}, true).empty();
  world_->Count(has_spares ? "path_commit_on_more_copies" : "path_commit_on_one_copy");
  faults_->Notice(Moment::kCommitApplied);
}

bool Ledger::LacksInput(const Job& job) const {
  return std::ranges::any_of(job.datasets(), [this](const Job::Input& input) {
    const pb::Blob& document = datasets_.at(OwnerId(input.id())).contents().document();
    return !Shortfall<pb::Dataset>(document, {1, 1}, true).empty();
  });
}

// Healing may save a dataset's document on fewer machines, while silent ones keep an older one.
std::string Ledger::Exposure(const Job& job, int machines) const {
  if (Shortfall<pb::Epoch>(job.document(), {machines, machines}, true).empty()) return "";
  const Floors floors{faults_->losses.CopiesOwed(cluster_->DocumentCopies()), machines};
  std::string found;
  for (const Job::Input& input : job.datasets()) {
    const OwnerId dataset(input.id());
    if (MachinesWithADocumentOf(dataset) < machines) found += "too few documents of a dataset";
    found += Shortfall<pb::Dataset>(datasets_.at(dataset).contents().document(), floors, true);
  }
  return found;
}

int Ledger::MachinesWithADocumentOf(OwnerId owner) const {
  const std::string prefix = fmt::format("{}{}/d-", kBlobs, IdText(owner));
  const auto has_one = [&](const Server& worker) {
    return std::ranges::any_of(worker.disk.BlobPaths(),
                               [&](const std::string& path) { return path.starts_with(prefix); });
  };
  return static_cast<int>(std::ranges::count_if(cluster_->machines, [&](const Machine& machine) {
    return machine.present && std::ranges::any_of(machine.workers, has_one);
  }));
}

void Ledger::DatasetChanged(const pb::DatasetRecord& dataset) {
  const pb::DatasetRecord before = std::exchange(datasets_[OwnerId(dataset.id())], dataset);
  if (dataset.state() < before.state()) {
    world_->Fail("dataset {} went back to an earlier state", dataset.name());
  }
  if (dataset.state() != pb::DatasetRecord::READY) return;
  const int owed = faults_->losses.CopiesOwed(cluster_->DocumentCopies());
  RequireCopies(Shortfall<pb::Dataset>(dataset.contents().document(), {owed, owed}, true));
}

std::set<OwnerId> Ledger::AbandonedUploads() const {
  std::set<OwnerId> abandoned;
  for (const auto& [id, one] : datasets_) {
    if (one.state() == pb::DatasetRecord::REMOVED && !one.has_contents()) abandoned.insert(id);
  }
  return abandoned;
}

void Ledger::ForgetAbandonedUploadsExcept(const std::set<OwnerId>& before_backup) {
  for (const OwnerId id : AbandonedUploads()) {
    if (before_backup.contains(id)) continue;
    datasets_.erase(id);
    finished_.erase(id);
  }
}

void Ledger::PartChanged(OwnerId upload, const pb::PartRecord& part) {
  const pb::Blob& document = part.contents().document();
  NoteConfirmed<pb::Dataset>(document);
  if (!parts_[upload].insert_or_assign(part.index(), document).second) return;
  const int owed = faults_->losses.CopiesOwedInFull();
  RequireCopies(Shortfall<pb::Dataset>(document, {owed, owed}, true));
  faults_->Notice(Moment::kPartConfirmed);
}

void Ledger::MachineRetired(Instant drain_began) {
  const int owed = faults_->losses.CopiesOwed(cluster_->DocumentCopies());
  std::string found;
  for (const auto& [id, dataset] : datasets_) {
    if (!IsNeeded(id)) continue;
    if (dataset.has_contents()) {
      found += Shortfall<pb::Dataset>(dataset.contents().document(), {owed, owed}, true);
      continue;
    }
    for (const auto& [key, began] : loads_) {
      if (key.starts_with(keys::Under(keys::kLoads, id)) && began < drain_began) found += key;
    }
    for (const auto& [index, document] : parts_[id]) {
      found += Shortfall<pb::Dataset>(document, {owed, owed}, true);
    }
  }
  for (const JobId id : committed_) {
    if (!live_.contains(id)) continue;
    const int one = faults_->losses.CopiesOwed(1);
    found += Shortfall<pb::Epoch>(jobs_.at(id).document(), {one, one}, true);
  }
  for (const Machine& machine : cluster_->machines) {
    if (!machine.drained || machine.present) continue;
    for (const Server& worker : machine.workers) found += BlockLeftShortBy(worker);
  }
  if (copies_are_owed && !found.empty()) world_->Fail("drained too early: {}", found);
}

// Healing may settle for fewer copies while machines are silent, but a drain may not.
std::string Ledger::BlockLeftShortBy(const Server& retired) const {
  for (const std::string& path : retired.disk.BlobPaths()) {
    const OwnerId owner(StoredId(path.substr(0, path.rfind('/'))));
    if (datasets_.contains(owner) && IsNeeded(owner) && IsConfirmed(owner, path) &&
        MachinesWith(path, nullptr) < faults_->losses.CopiesOwedInFull()) {
      return fmt::format("{} has too few other copies", path);
    }
  }
  return "";
}

bool Ledger::IsConfirmed(OwnerId owner, const std::string& path) const {
  return confirmed_.contains(owner) && confirmed_.at(owner).contains(path);
}

// No value unless it is a whole dataset or a committed epoch, and still needed.
std::optional<uint32_t> Ledger::CopiesWanted(OwnerId owner) const {
  if (!IsNeeded(owner)) return std::nullopt;
  if (committed_.contains(JobId(owner))) return jobs_.at(JobId(owner)).copies();
  const bool is_whole = datasets_.contains(owner) && datasets_.at(owner).has_contents();
  return is_whole ? std::optional(cluster_->DocumentCopies()) : std::nullopt;
}

template <typename Document>
void Ledger::NoteConfirmed(const pb::Blob& document) {
  for (const pb::Blob& blob : BlobsOf<Document>(document)) {
    confirmed_[OwnerId(blob.owner())].insert(PathOf(blob));
  }
}

void Ledger::RequireCopies(const std::string& shortfall) {
  if (copies_are_owed && !shortfall.empty()) world_->Fail("confirmed too early: {}", shortfall);
}

bool Ledger::IsNeeded(OwnerId owner) const {
  const auto dataset = datasets_.find(owner);
  if (dataset == datasets_.end() || dataset->second.state() != pb::DatasetRecord::REMOVED) {
    return live_.contains(owner);
  }
  return std::ranges::any_of(jobs_, [&](const auto& job) {
    return live_.contains(job.first) &&
           std::ranges::count(job.second.datasets(), owner, &Job::Input::id) > 0;
  });
}

void Ledger::BeforeRemove(const Server& worker, const std::string& path) {
  if (!path.starts_with(kBlobs)) return;
  const std::optional<uint64_t> owner = ParseId(std::string_view(path).substr(kBlobs.size()));
  if (!owner) return BeforeBlobIsRemoved(worker, path);
  world_->Count("path_space_freed");
  if (IsNeeded(OwnerId(*owner))) {
    world_->Fail("{} deleted {}, whose owner is alive", worker.process.name(), path);
  }
}

int Ledger::MachinesWith(const std::string& path, const Server* except) const {
  const auto has_it = [&](const Server& worker) {
    return &worker != except && worker.disk.Durable(path) != nullptr;
  };
  return static_cast<int>(std::ranges::count_if(cluster_->machines, [&](const Machine& machine) {
    return machine.present && std::ranges::any_of(machine.workers, has_it);
  }));
}

void Ledger::BeforeBlobIsRemoved(const Server& worker, const std::string& path) {
  if (worker.disk.Durable(path) == nullptr) return world_->Count("path_damaged_blob_dropped");
  const OwnerId owner(StoredId(path.substr(0, path.rfind('/'))));
  const bool is_epoch = jobs_.contains(JobId(owner));
  if (!IsNeeded(owner) || !IsConfirmed(owner, path)) {
    return world_->Count("path_stray_blob_deleted");
  }
  world_->Count("path_surplus_copy_deleted");
  const int left = MachinesWith(path, &worker);
  const int owed = faults_->losses.CopiesOwed(is_epoch ? jobs_.at(JobId(owner)).copies()
                                                       : cluster_->DocumentCopies());
  // Whatever else is going on, a block cannot be made again.
  if (left < (copies_are_owed ? owed : std::min(owed, is_epoch ? 0 : 1))) {
    world_->Fail("{} deleted {}, which leaves {} copies", worker.process.name(), path, left);
  }
}

std::vector<const Inode*> Ledger::CopiesOf(const pb::Blob& blob, bool drained_count) const {
  const std::string path = PathOf(blob);
  std::vector<const Inode*> copies;
  for (const Machine& machine : cluster_->machines) {
    if (!machine.present || (machine.drained && !drained_count)) continue;
    const auto holder = std::ranges::find_if(machine.workers, [&](const Server& worker) {
      return IsHolder(worker.disk, blob) && worker.disk.Durable(path) != nullptr;
    });
    if (holder != machine.workers.end()) copies.push_back(holder->disk.Durable(path));
  }
  return copies;
}

template <typename Document>
std::string Ledger::Shortfall(const pb::Blob& document, Floors floors, bool drained_count) const {
  const auto shortfall = [&](const pb::Blob& blob, int floor) -> std::string {
    const size_t copies = CopiesOf(blob, drained_count).size();
    if (std::cmp_greater_equal(copies, floor)) return "";
    return fmt::format("{} of {} has {} synced copies and not {}", blob.name(),
                       IdText(blob.owner()), copies, floor);
  };
  std::string found = shortfall(document, floors.document);
  for (const pb::Blob& blob : BlobsOf<Document>(document)) {
    if (found.empty()) found = shortfall(blob, floors.blobs);
  }
  return found;
}

template <typename Document>
std::vector<pb::Blob> Ledger::BlobsOf(const pb::Blob& document) const {
  const std::vector<const Inode*> copies = CopiesOf(document, true);
  std::vector<pb::Blob> blobs;
  if (copies.empty()) return blobs;
  Document parsed;
  CHECK(parsed.ParseFromArray(copies.front()->bytes.data(), document.size()));
  for (const auto& item : ItemsOf(parsed)) blobs.push_back(item.blob());
  return blobs;
}

std::string Ledger::UnfinishedJob() const {
  for (const auto& [id, job] : jobs_) {
    if (IsActive(job) && live_.contains(id)) return fmt::format("job {} is active", IdText(id));
  }
  return "";
}

std::string Ledger::MissingCopy() const {
  const int machines = static_cast<int>(cluster_->MachinesInUse());
  const int documents = std::min<int>(cluster_->DocumentCopies(), machines);
  std::string found;
  for (const OwnerId owner : live_) {
    if (committed_.contains(JobId(owner))) {
      const int segments = std::min<int>(jobs_.at(JobId(owner)).copies(), machines);
      found +=
          Shortfall<pb::Epoch>(jobs_.at(JobId(owner)).document(), {documents, segments}, false);
    } else if (datasets_.contains(owner) && datasets_.at(owner).has_contents()) {
      const pb::Blob& document = datasets_.at(owner).contents().document();
      found += Shortfall<pb::Dataset>(document, {documents, documents}, false);
    }
    if (!found.empty()) break;
  }
  return found;
}

std::string Ledger::SharedRack() const {
  std::vector<pb::Blob> blobs;
  const auto add = [&](const pb::Blob& document, const std::vector<pb::Blob>& listed) {
    blobs.push_back(document);
    blobs.insert(blobs.end(), listed.begin(), listed.end());
  };
  for (const OwnerId owner : live_) {
    if (committed_.contains(JobId(owner))) {
      const pb::Blob& document = jobs_.at(JobId(owner)).document();
      add(document, BlobsOf<pb::Epoch>(document));
    } else if (datasets_.contains(owner) && datasets_.at(owner).has_contents()) {
      const pb::Blob& document = datasets_.at(owner).contents().document();
      add(document, BlobsOf<pb::Dataset>(document));
    }
  }
  for (const pb::Blob& blob : blobs) {
    std::set<std::string> all;
    std::set<std::string> with_it;
    for (const Machine& machine : cluster_->machines) {
      if (!machine.present || machine.drained) continue;
      all.insert(machine.rack);
      for (const Server& worker : machine.workers) {
        if (IsHolder(worker.disk, blob) && worker.disk.Durable(PathOf(blob)) != nullptr)
          with_it.insert(machine.rack);
      }
    }
    if (with_it.size() < std::min(all.size(), CopiesOf(blob, false).size())) {
      return fmt::format("{} of {} is in only {} racks", blob.name(), IdText(blob.owner()),
                         with_it.size());
    }
  }
  return "";
}

std::set<std::string> Ledger::ListedByAnyDocument() const {
  std::set<std::string> paths;
  const auto add = [&](auto document, const std::string& file) {
    CHECK(document.ParseFromArray(file.data(), ContentBytes(file)));
    for (const auto& item : ItemsOf(document)) paths.insert(PathOf(item.blob()));
  };
  for (const Server* worker : cluster_->Workers()) {
    for (const std::string& path : worker->disk.BlobPaths()) {
      const size_t slash = path.rfind('/');
      if (!IsDocumentName(path.substr(slash + 1))) continue;
      const std::string& file = worker->disk.Durable(path)->bytes;
      if (jobs_.contains(JobId(StoredId(path.substr(0, slash))))) add(pb::Epoch(), file);
      if (datasets_.contains(OwnerId(StoredId(path.substr(0, slash))))) add(pb::Dataset(), file);
    }
  }
  return paths;
}

// Documents aside, since some old ones are kept for backups. So is what only a document that was
// never recorded lists, since nobody can tell that from one that an old store has forgotten.
std::string Ledger::SurplusCopy() const {
  const std::set<std::string> in_a_document = ListedByAnyDocument();
  std::map<std::string, uint32_t> copies;
  for (Server* worker : cluster_->Workers()) {
    for (const std::string& folder : worker->disk.List("blobs")) {
      const OwnerId owner(StoredId(folder));
      const std::optional<uint32_t> wanted = CopiesWanted(owner);
      if (!wanted) continue;
      for (const std::string& name : worker->disk.List(std::string(kBlobs) + folder)) {
        const std::string path = fmt::format("{}{}/{}", kBlobs, folder, name);
        if (IsDocumentName(name)) continue;
        if (IsConfirmed(owner, path) ? ++copies[path] <= *wanted : in_a_document.contains(path))
          continue;
        return fmt::format("{} keeps {}", worker->process.name(), path);
      }
    }
  }
  return "";
}

std::string Ledger::DeadSpace() const {
  for (Server* worker : cluster_->Workers()) {
    const std::string& name = worker->process.name();
    if (!worker->disk.List("drafts").empty()) return name + " keeps a draft";
    if (worker->disk.ScratchFilesOpen() > 0) return name + " keeps a run";
    for (const std::string& owner : worker->disk.List("blobs")) {
      if (finished_.contains(OwnerId(StoredId(owner))))
        return fmt::format("{} keeps {}", name, owner);
    }
  }
  return "";
}

}  // namespace eshuf::sim
