// Tests a worker's disks. Of several, it drops one that fails while another works, and takes it
// back when it works again. Until a disk is dropped, its failure is that of the whole worker.
#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "cluster/protocol/blobs.pb.h"
#include "cluster/protocol/load_timing.h"
#include "cluster/worker/disks.h"
#include "cluster/worker/services.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr Duration kDiskTestPause = kDiskTestMax / 2;

// A disk is dropped once it has failed so many tests in a row, all of which another has passed. A
// failure that all disks share, as of their controller, thus never looks like a loss of data.
constexpr int kTestsForAVerdict = 3;

// In steps, so that a pause of the whole worker does not count.
Task<> NoteStall(WorkerContext& worker) {
  for (int step = 0; step < kDiskTestMax / kSlowPoll; ++step) co_await worker.host.Sleep(kSlowPoll);
  worker.counters.disk_stalls = true;
  worker.host.Log("disk_stalls", "its test has not ended in {} s", kDiskTestMax.count());
}

bool Fails(const Result<>& test) { return !test.ok() && !test.Is(ErrorKind::kExhausted); }

class DiskTests {
 public:
  DiskTests(WorkerContext& worker, const FolderIdentity& folder)
      : worker_(&worker), folder_(&folder), disks_(&worker.disks), streaks_(disks_->all().size()) {
    worker.server.Handle(*this, &DiskTests::Prove);
  }

  Task<> Run() {
    Host& host = worker_->host;
    std::string& failure = worker_->counters.disk_failure;
    TaskGroup returns(host);
    for (const pb::DiskReport& disk : disks_->Reports()) {
      if (!disk.failure().empty()) LogDropped(disk.folder(), disk.failure());
    }
    for (size_t disk = 0; disks_->several() && disk < streaks_.size(); ++disk) {
      returns.Spawn(KeepTakingBack(disk));
    }
    if (disks_->several()) returns.Spawn(KeepRemovingDuplicates());
    while (true) {
      if (wanted_ <= begun_) {
        co_await WaitAtMost(host, asked_, failure.empty() ? kDiskTestPause : kSlowPoll);
      }
      ++begun_;
      TaskGroup watch(host);
      watch.Spawn(NoteStall(*worker_));
      const Result<> tested = co_await Try(TestAll());
      worker_->counters.disk_stalls = false;
      if (Fails(tested) && failure.empty()) host.Log("disk_fails", "{}", tested.error().what());
      failure = Fails(tested) ? tested.error().what() : "";
      ++ended_;
      has_ended_.NotifyAll();
    }
  }

 private:
  // Tests in a row, up to the latest.
  struct Streak {
    int passed = 0;
    int failed = 0;
    std::string failure;
  };

  [[nodiscard]] FolderLabel Label() const { return {.id = worker_->id, .claim = folder_->claim()}; }

  void LogDropped(const std::string& folder, const std::string& cause) {
    worker_->host.Log("disk_dropped", "{}: {}", folder, cause);
  }

  Task<> TestAll() {
    if (disks_->several()) co_await TestEach();
    co_await worker_->host.Offload([this] {
      worker_->blobs.Tidy();
      worker_->blobs.Owners();
      if (!disks_->several()) ProbeDisk(worker_->disk);
    });
  }

  Task<> TestEach() {
    const std::vector<size_t> in_use = disks_->InUse();
    TaskGroup tests(worker_->host);
    for (const size_t disk : in_use) tests.Spawn(TestOne(disk));
    co_await tests.Join();
    const bool one_works = std::ranges::any_of(
        in_use, [this](size_t disk) { return streaks_[disk].passed >= kTestsForAVerdict; });
    std::string failure;
    for (const size_t disk : in_use) {
      Streak& streak = streaks_[disk];
      const std::string& folder = disks_->all()[disk].folder;
      if (one_works && streak.failed >= kTestsForAVerdict) {
        disks_->Drop(disk, streak.failure, [this] { worker_->blobs.NoteLoss(); });
        LogDropped(folder, streak.failure);
        streak = {};
      } else if (streak.failed > 0) {
        failure = fmt::format("{}: {}", folder, streak.failure);
      }
    }
    if (!failure.empty()) throw Error(ErrorKind::kCorrupt, "{}", failure);
  }

  Task<> TestOne(size_t disk) {
    const FolderLabel label = Label();
    const Result<> tested =
        co_await Try(worker_->host.Offload([&] { CheckDisk(*disks_->all()[disk].disk, label); }));
    disks_->SetSuspect(disk, !tested.ok());
    Streak& streak = streaks_[disk];
    if (Fails(tested)) {
      streak = {.failed = streak.failed + 1, .failure = tested.error().what()};
    } else {
      streak = {.passed = std::min(streak.passed + 1, kTestsForAVerdict)};
    }
  }

  // A dropped disk is tested apart from the others, since it may hang again. A disk in use is
  // tested early if a call on it has failed.
  Task<> KeepTakingBack(size_t index) {
    const WorkerDisk& disk = disks_->all()[index];
    while (true) {
      co_await worker_->host.Sleep(kSlowPoll);
      if (disks_->IsInUse(index)) {
        if (disks_->IsSuspect(index) && worker_->counters.disk_failure.empty()) asked_.NotifyAll();
        continue;
      }
      co_await worker_->host.Sleep(kDiskTestPause - kSlowPoll);
      const FolderLabel label = Label();
      const Result<> admitted =
          co_await Try(worker_->host.Offload([&] { AdmitDisk(*disk.disk, label); }));
      if (admitted.ok()) {
        disks_->TakeBack(index);
        may_have_duplicates_ = true;
        worker_->host.Log("disk_back", "{}", disk.folder);
      } else if (disks_->Reports()[index].failure() != admitted.error().what() &&
                 (admitted.Is(ErrorKind::kConflict) || admitted.Is(ErrorKind::kInvalid))) {
        LogDropped(disk.folder, admitted.error().what());
        disks_->Drop(index, admitted.error().what(), [] {});
      }
    }
  }

  Task<> KeepRemovingDuplicates() {
    while (true) {
      co_await has_ended_.Wait();
      if (!worker_->counters.disk_failure.empty()) continue;
      if (std::exchange(may_have_duplicates_, false)) co_await RemoveDuplicates(*worker_);
    }
  }

  Task<> UntilEnded(uint64_t test) {
    while (ended_ < test) co_await has_ended_.Wait();
  }

  Task<pb::DiskProof> Prove(const pb::ProveDisk& /*request*/) {
    wanted_ = begun_ + 1;
    asked_.NotifyAll();
    co_await Within(worker_->host, kDiskProofMax, "the disk", UntilEnded(wanted_));
    const std::string& failure = worker_->counters.disk_failure;
    if (!failure.empty()) throw Error(ErrorKind::kCorrupt, "{}", failure);
    pb::DiskProof proof;
    proof.set_state(worker_->state());
    co_return proof;
  }

  WorkerContext* worker_;
  const FolderIdentity* folder_;
  DiskSet* disks_;
  std::vector<Streak> streaks_;  // By disk.
  uint64_t wanted_ = 0;          // These three count tests.
  uint64_t begun_ = 0;
  uint64_t ended_ = 0;
  bool may_have_duplicates_ = true;
  Signal asked_;
  Signal has_ended_;
};

}  // namespace

Task<> TestDisks(WorkerContext& worker, const FolderIdentity& folder) {
  DiskTests tests(worker, folder);
  co_await tests.Run();
}

}  // namespace eshuf
