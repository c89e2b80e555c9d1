// The one meaning of a good copy: a known machine has lately shown that it can read a blob of that
// name, size and CRC. The commit rule, drains, health, healing and deletion all count by this.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/documents/blob_list.h"
#include "cluster/coordinator/documents/fleet.h"
#include "cluster/coordinator/replicas/copy_count.h"
#include "cluster/coordinator/replicas/shown_copies.h"
#include "cluster/placement/topology.h"
#include "cluster/protocol/blobs.pb.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task.h"

namespace eshuf {

size_t CountListed(const pb::Blob& blob, const std::vector<WorkerId>& workers);

struct SurveyScope {
  OwnerId owner;                 // Needed only if there is no blob.
  std::vector<WorkerId> others;  // Workers to ask beside the listed holders.
  bool everyone = false;         // Asks all live workers.
  uint64_t permit = 0;           // To delete. The survey leaves it valid.
  size_t strays_named_max = 0;   // About. Unreadable ones and documents are always named.
  bool beside_jobs = false;      // See kHealingGraceBesideJobs.
  bool awaits_maintenance = true;
  bool draining_count = false;
  bool skips_overdue = false;  // A worker that IsProbablyGone is awaited only for a missing blob.
  bool omits_overdue = false;  // It is not awaited even then, and counts as silent.
  CopyCounts counts;           // See CountCopies. So is the next.
  CopyCounts document_counts;
};

// What one worker adds to an owner's fingerprint. That changes if a blob comes, goes or turns out
// unreadable, and if a worker with one falls silent, restarts, is drained, fails its disk's test,
// or counts as elsewhere.
uint64_t FingerprintOf(const Member& worker, uint64_t name_sum);

using WorkerTest = std::function<bool(const Member&)>;

// Whether a worker has shown the blobs that this document lists for it. See RedundancyOf.
WorkerTest HasShown(const Membership& membership, const pb::Blob& document);

// Of blobs that have one owner. It never changes once it is taken, so any thread may read it.
class Survey {
 public:
  // What became of asking one worker.
  struct Answer {
    WorkerId worker;
    Location location;
    std::optional<pb::HeldBlobs> held;  // No value if it did not answer.
    Duration silence{};
    bool is_draining = false;
    bool is_maintained = false;
    bool is_heard = false;     // See CopyHolder.
    bool disk_failed = false;  // Its last test. Its copies are sources, and are to be replaced.
  };

  // As Take, from answers that are at hand.
  static Task<Survey> From(Host& host, BlobList blobs, SurveyScope scope,
                           std::vector<Answer> answers);

  // Costs one request for each live holder, and 8 bytes for each copy. If that leaves a blob
  // without a copy, all other workers are asked too: the list may be older than the last healing.
  static Task<Survey> Take(Fleet fleet, BlobList blobs, SurveyScope scope = {});

  // Cheap enough for every job and load. A live holder is not asked if it `has_shown` its copies
  // since it last changed its state. Draining workers count. The others have a second for each step
  // of their answers, and `extra_timeout`. Without `has_shown`, only an answer counts as a copy.
  static Task<Survey> Recall(Fleet fleet, BlobList blobs, WorkerTest has_shown,
                             Duration extra_timeout = {});

  // `blob` is one of those surveyed, with the holders that it listed then, or that of a group.
  [[nodiscard]] Copies Of(const pb::Blob& blob) const;

  // Covers each blob once, in far less time than asking for each. `visit` may run on other threads.
  using VisitGroup = std::function<void(const BlobGroup&, const Copies&)>;
  [[nodiscard]] Task<> ForEachGroup(Host& host, VisitGroup visit) const;

  // The numbers of the blobs whose group passes the test, group by group. The test may run on other
  // threads.
  using GroupTest = std::function<bool(const BlobGroup&, const Copies&)>;
  [[nodiscard]] Task<std::vector<size_t>> BlobsWhere(Host& host, GroupTest test) const;
  [[nodiscard]] pb::Blob BlobAt(size_t number) const { return shown_.blobs().At(number); }

  [[nodiscard]] std::vector<Location> LocationsOf(const std::vector<WorkerId>& workers) const;

  // What is no copy of a surveyed blob, by name: other blobs, and other or unreadable bytes under a
  // surveyed name. Without a permit, only whether there is any but `documents`. With one, a
  // surveyed blob that shares its name with a stray has a group of its own.
  [[nodiscard]] const std::map<std::string, std::vector<WorkerId>>& strays() const {
    return strays_;
  }
  [[nodiscard]] bool has_stray_data() const { return has_stray_data_; }
  [[nodiscard]] bool names_all_strays() const { return names_all_strays_; }

  // The readable documents among the strays, each with the workers that have it.
  [[nodiscard]] const std::map<uint64_t, pb::Blob>& documents() const { return documents_; }

  // Whether so many machines are silent, failing or unknown that they may have all of a document.
  // One is on as many machines as are asked for, or else on half of them at least.
  [[nodiscard]] bool CouldMissADocument(const Membership& membership, uint32_t copies) const;

  [[nodiscard]] const std::vector<WorkerId>& holders() const { return holders_; }  // Of any blob.
  [[nodiscard]] bool all_answered() const { return all_answered_; }    // And could read all.
  [[nodiscard]] bool asked_in_vain() const { return asked_in_vain_; }  // Of a live worker.

  // See LossesPileUp.
  [[nodiscard]] bool losses_pile_up() const { return scope_.counts.losses_pile_up; }

  // Of a blob of which no copy was found: whether the worker has said that it has none. One that
  // has met an error, or whose disk fails its test, cannot tell.
  [[nodiscard]] bool Denies(WorkerId id, const pb::Blob& blob) const;

  [[nodiscard]] bool IsOnlyASource(WorkerId worker) const { return WorkerOf(worker).drains; }
  [[nodiscard]] uint64_t NameSumOf(WorkerId worker) const { return WorkerOf(worker).name_sum; }
  [[nodiscard]] uint64_t fingerprint() const { return fingerprint_; }

 private:
  struct Worker {
    enum Word : uint8_t { kSilent, kTrusted, kAnswered };
    Word word = kSilent;
    Location location;
    Duration silence = Duration::max();
    bool drains = false;
    bool disk_failed = false;
    bool is_maintained = false;
    bool is_heard = false;
    uint64_t name_sum = 0;
    std::set<std::string> unreadable;
    bool folder_unreadable = false;

    [[nodiscard]] bool MayHide(const pb::Blob& blob) const {
      return word == kSilent || folder_unreadable || unreadable.contains(blob.name());
    }
  };

  static Task<Survey> Begin(Host& host, BlobList blobs, SurveyScope scope, Duration grace);
  Task<> AskAll(Fleet fleet, std::set<WorkerId> workers, Duration timeout);
  Task<> Ask(Fleet fleet, WorkerId id, Duration timeout);
  Task<> NameStrays(Fleet fleet, WorkerId id, std::vector<uint64_t> marks, Duration timeout);
  Task<std::vector<uint64_t>> Note(Host& host, Answer answer);
  Task<std::vector<uint64_t>> Note(Host& host, WorkerId worker, pb::HeldBlobs held);
  Task<> Finish(Host& host);
  [[nodiscard]] CopyHolder HolderOf(WorkerId id, bool has_it) const;
  [[nodiscard]] const Worker& WorkerOf(WorkerId id) const;

  SurveyScope scope_;
  Duration grace_{};
  boost::unordered_flat_map<WorkerId, Worker, std::hash<WorkerId>> workers_;
  ShownCopies shown_;
  std::unique_ptr<Semaphore> naming_all_ = std::make_unique<Semaphore>(32);  // Of a worker's blobs.
  std::map<std::string, std::vector<WorkerId>> strays_;
  std::map<uint64_t, pb::Blob> documents_;  // By mark.
  std::vector<WorkerId> holders_;
  bool has_stray_data_ = false;
  bool names_all_strays_ = true;
  bool all_answered_ = true;
  bool asked_in_vain_ = false;
  uint64_t fingerprint_ = 0;
  std::set<WorkerId> overdue_;  // Skipped so far. See SurveyScope::skips_overdue.
};

// Of some blobs, the fewest machines that any one is on. A copy that is not listed does not count,
// since only a search finds it.
struct Redundancy {
  size_t good = SIZE_MAX;
  size_t with_silent = SIZE_MAX;     // With the listed holders that are silent and not drained.
  size_t apart = SIZE_MAX;           // See CopiesApart.
  std::map<size_t, uint64_t> bytes;  // Of the blobs with each number of copies apart.

  [[nodiscard]] uint64_t BytesMissing(size_t copies) const;
};

// Of the blobs that a document lists. Each holder reads their ends once for each of its states,
// since a list does not say what a worker has come back with. After that it only adds up their
// names, which tells whether a file has vanished.
Task<Redundancy> RedundancyOf(Fleet fleet, const pb::Blob& document, BlobList blobs);

// The same by the lists alone, and so at most.
Task<Redundancy> ListedRedundancyOf(Fleet fleet, BlobList blobs);

}  // namespace eshuf
