// Keeps the ids of finished owners, so that metadata from a backup cannot bring a job back. Ids are
// given out in order, so there are hardly more ranges of them than owners that are still live.
#include <algorithm>
#include <iterator>
#include <string>
#include <utility>
#include <vector>

#include "cluster/protocol/control.pb.h"
#include "cluster/protocol/finished_owners.pb.h"
#include "cluster/store/checked_file.h"
#include "cluster/worker/services.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr const char* kFile = "finished";
constexpr size_t kSpareRanges = 64;

struct IdRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  bool operator==(const IdRange&) const = default;
};

// The result is sorted, and its ranges neither overlap nor touch.
std::vector<IdRange> Joined(std::vector<IdRange> ranges) {
  std::ranges::sort(ranges, {}, &IdRange::begin);
  std::vector<IdRange> joined;
  for (const IdRange& range : ranges) {
    if (joined.empty() || joined.back().end < range.begin) joined.push_back(range);
    joined.back().end = std::max(joined.back().end, range.end);
  }
  return joined;
}

// A damaged file counts as empty, since jobs are removed on its word.
std::vector<IdRange> Load(Disk& disk) {
  const std::string body = LoadCheckedFile(disk, kFile).value_or("");
  if (body.size() % sizeof(IdRange) != 0) return {};
  std::vector<IdRange> ranges;
  for (size_t at = 0; at < body.size(); at += sizeof(IdRange)) {
    ranges.push_back(LoadAs<IdRange>(&body[at]));
  }
  return ranges;
}

// Epochs expire only once this file has them, and a full disk needs them to.
void KeepRoom(Disk& disk, const std::vector<IdRange>& ranges) {
  KeepRoomForCheckedFile(disk, kFile, (ranges.size() + kSpareRanges) * sizeof(IdRange));
}

void Save(Disk& disk, const std::vector<IdRange>& ranges) {
  std::string bytes;
  for (const IdRange& range : ranges) AppendAs(bytes, range);
  SaveCheckedFile(disk, kFile, std::move(bytes));
  KeepRoom(disk, ranges);
}

class FinishedOwners {
 public:
  explicit FinishedOwners(WorkerContext& worker) : worker_(&worker) {}

  // Whoever gets the turn also saves what the others wait to save.
  Task<pb::Empty> Add(const pb::FinishedOwners& told) {
    for (int i = 0; i + 1 < told.bounds_size(); i += 2) {
      known_.push_back({.begin = told.bounds(i), .end = told.bounds(i + 1)});
    }
    known_ = Joined(std::move(known_));
    const Semaphore::Permit turn = co_await TakeTurn();
    if (known_ != saved_) {
      std::vector<IdRange> ranges = known_;
      co_await worker_->host.Offload([&] { Save(worker_->disk, ranges); });
      saved_ = std::move(ranges);
    }
    co_return pb::Empty();
  }

  Task<pb::WhichAreFinished> Which(const pb::WhichAreFinished& asked) {
    if (!loaded_) co_await TakeTurn();
    pb::WhichAreFinished finished;
    for (const uint64_t id : asked.owners()) {
      const auto after = std::ranges::upper_bound(known_, id, {}, &IdRange::begin);
      if (after != known_.begin() && id < std::prev(after)->end) finished.add_owners(id);
    }
    co_return finished;
  }

 private:
  // The first also reads the file.
  Task<Semaphore::Permit> TakeTurn() {
    Semaphore::Permit turn =
        co_await Within(worker_->host, kLookupTimeout, "the disk", turns_.Acquire());
    if (!loaded_) {
      co_await worker_->host.Offload([&] {
        saved_ = Load(worker_->disk);
        KeepRoom(worker_->disk, saved_);
      });
      std::ranges::copy(saved_, std::back_inserter(known_));
      known_ = Joined(std::move(known_));
      loaded_ = true;
    }
    co_return turn;
  }

  WorkerContext* worker_;
  Semaphore turns_{1};
  bool loaded_ = false;
  std::vector<IdRange> known_;
  std::vector<IdRange> saved_;
};

}  // namespace

Task<> ServeFinishedOwners(WorkerContext& worker) {
  FinishedOwners finished(worker);
  worker.server.Handle(finished, &FinishedOwners::Add);
  worker.server.Handle(finished, &FinishedOwners::Which);
  co_await Forever();
}

}  // namespace eshuf
