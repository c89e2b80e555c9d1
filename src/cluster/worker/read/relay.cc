#include "cluster/worker/read/relay.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "cluster/reader/timing.h"
#include "runtime/io/offload_gate.h"

namespace eshuf {
namespace {

constexpr Duration kKeptFor = 4 * kUpkeepPeriod;
constexpr Duration kKeptWhenFull = kKeptFor / 4;  // Its other ranks may be gone.

// Ranks read three bands ahead. With more than that waiting for most of their ranks, those have
// drifted apart or do not exist, and fetching for them is a waste.
constexpr size_t kUnsharedInARowMax = 4;

constexpr size_t kBandPartsMax = 1024;
constexpr size_t kPartsAtOnce = 8;

struct Source {
  StridedPositions positions;
  std::vector<pb::Peer> holders;
};

// Adds one for each of the page's segments, and takes their positions off `rest`.
void AddSources(const pb::SegmentPage& page, uint64_t token_bytes, StridedPositions& rest,
                std::vector<Source>& sources) {
  const SegmentIndex index(page.segments(), page.first_position(), page.first_byte());
  for (int next = 0; const pb::Segment& segment : page.segments()) {
    ++next;
    const uint64_t end =
        token_bytes == 0 ? index.first_position(next) : index.first_byte(next) / token_bytes;
    Source source{.positions = rest};
    rest.begin = source.positions.end = std::clamp(end, rest.begin, rest.end);
    if (source.positions.count() == 0) continue;
    const auto& live = page.holders().live();
    for (const uint64_t holder : segment.blob().holders()) {
      const auto peer = std::ranges::find(live, holder, &pb::Peer::id);
      if (peer != live.end()) source.holders.push_back(*peer);
    }
    sources.push_back(std::move(source));
  }
}

Task<> FetchFrom(RpcClient& rpc, pb::Peer holder, pb::ReadSelection request, Band& band,
                 size_t part) {
  RpcClient::Call call = co_await rpc.Open(std::move(holder), kHolderSilenceMax);
  co_await call->Send(request);
  pb::SelectionHead head;
  co_await call->Receive(head);
  co_await call->ReceiveData(band.RoomFor(part, head.body_bytes()));
  call.Finish();
  co_await MoveBytes(rpc.host(), head.body_bytes(), [&] { band.Check(part); });
}

// Of one band. A failure cancels no other part, since that would close their connections.
struct Failures {
  std::set<uint64_t> holders;  // They are asked last for its other parts.
  std::optional<Error> of_a_part;
};

Task<> FetchPart(RpcClient& rpc, Relay::Subject subject, Source source, Band& band, size_t part,
                 Failures& failures) {
  pb::ReadSelection request;
  request.set_job(subject.job);
  request.set_token_bytes(subject.token_bytes);
  request.set_begin(source.positions.begin);
  request.set_end(source.positions.end);
  request.set_offset(source.positions.offset);
  request.set_run(source.positions.width);
  request.set_stride(source.positions.stride);
  Error last(ErrorKind::kUnavailable, "no live worker holds them");
  std::ranges::partition(source.holders,
                         [&](const pb::Peer& one) { return !failures.holders.contains(one.id()); });
  for (const pb::Peer& holder : source.holders) {
    if (failures.of_a_part) co_return;
    const Result<> fetched = co_await Try(FetchFrom(rpc, holder, request, band, part));
    if (fetched.ok()) co_return;
    last = fetched.error();
    failures.holders.insert(holder.id());
  }
  failures.of_a_part = Error(ErrorKind::kUnavailable, "no relay of the records from {}: {}",
                             source.positions.begin, last.what());
}

}  // namespace

struct Relay::Kept {
  Kept(Subject of, const StridedPositions& at, MemoryPool::Grant grant)
      : subject(of), positions(at), memory(std::move(grant)) {}

  [[nodiscard]] bool HasRanksOf(Subject of, const StridedPositions& other) const {
    return subject == of && positions.offset == other.offset && positions.stride == other.stride;
  }
  [[nodiscard]] bool is_shared() const { return 2 * records_asked > positions.count(); }

  Subject subject;
  StridedPositions positions;
  MemoryPool::Grant memory;
  Instant used_at;
  uint64_t records_asked = 0;
  Semaphore fetching{1};
  std::optional<Band> band;  // Once it is whole.
  std::optional<Error> failure;
};

Task<std::shared_ptr<const Band>> Relay::Get(Subject subject, StridedPositions positions,
                                             StridedPositions wanted) {
  if (!Covers(positions, wanted)) throw Error(ErrorKind::kInvalid, "the band lacks these records");
  const std::shared_ptr<Kept> kept = FindOrAdd(subject, positions);
  if (!kept->failure) kept->used_at = epochs_->worker().host.Now();
  if (!Covers(kept->positions, wanted)) {
    throw Error(ErrorKind::kUnavailable, "another reader has asked for a narrower band");
  }
  kept->records_asked += wanted.count();
  const Semaphore::Permit turn = co_await kept->fetching.Acquire();
  if (!kept->band && !kept->failure) {
    const Result<> fetched = co_await Try(Fetch(*kept));
    if (!fetched.ok()) kept->failure = fetched.error();
  }
  if (kept->failure) throw Error(*kept->failure);
  co_return std::shared_ptr<const Band>(kept, &*kept->band);
}

std::shared_ptr<Relay::Kept> Relay::FindOrAdd(Subject subject, const StridedPositions& positions) {
  const auto found = std::ranges::find_if(kept_, [&](const auto& one) {
    return one->HasRanksOf(subject, positions) && one->positions.begin == positions.begin &&
           one->positions.end == positions.end;
  });
  if (found != kept_.end()) {
    kept_.splice(kept_.end(), kept_, found);
    return kept_.back();
  }
  const size_t unshared = std::ranges::count_if(kept_, [&](const auto& one) {
    return one->HasRanksOf(subject, positions) && !one->is_shared();
  });
  if (unshared >= kUnsharedInARowMax) {
    throw Error(ErrorKind::kUnavailable, "too few readers share this band");
  }
  WorkerContext& worker = epochs_->worker();
  const uint64_t bytes = BandBytes(worker.memory);
  if (positions.count() >= bytes) {
    throw Error(ErrorKind::kUnavailable, "this band is too large for this worker");
  }
  const auto spent = std::ranges::find_if(kept_, [&](const auto& one) {
    const bool is_idle = one->used_at + kKeptWhenFull <= worker.host.Now();
    return one.use_count() == 1 && (one->is_shared() || is_idle);
  });
  if (kept_.size() == kBandsKeptMax && spent != kept_.end()) kept_.erase(spent);
  std::optional<MemoryPool::Grant> memory = worker.readers.TryTake(bytes);
  if (kept_.size() == kBandsKeptMax || !memory) {
    throw Error(ErrorKind::kUnavailable, "this worker has no room for another band");
  }
  if (forgetting_.running() == 0) {
    forgetting_.Spawn(WithTraits(worker.host, TaskTraits(), ForgetIdleOnes()));
  }
  return kept_.emplace_back(std::make_shared<Kept>(subject, positions, std::move(*memory)));
}

Task<> Relay::Fetch(Kept& kept) {
  std::vector<Source> sources;
  for (StridedPositions rest = kept.positions; rest.count() > 0;) {
    pb::LocateSegments place;
    const uint64_t begin = rest.begin = rest.NextFrom(rest.begin);
    const uint64_t token_bytes = kept.subject.token_bytes;
    place.set_job(kept.subject.job);
    token_bytes == 0 ? place.set_position(begin) : place.set_byte(begin * token_bytes);
    place.set_end(rest.end * std::max<uint64_t>(token_bytes, 1));
    AddSources(co_await epochs_->Ask<pb::SegmentPage>(place), token_bytes, rest, sources);
    if (rest.begin == begin) throw Error(ErrorKind::kInvalid, "the band passes the epoch's end");
    if (sources.size() > kBandPartsMax) {
      throw Error(ErrorKind::kUnavailable, "this band lies in too many segments");
    }
  }
  std::vector<StridedPositions> parts(sources.size());
  std::ranges::transform(sources, parts.begin(), &Source::positions);
  Band band(parts, kept.subject.token_bytes, kept.memory.bytes());
  WorkerContext& worker = epochs_->worker();
  Failures failures;
  const auto fetch = [&](size_t part) {
    return FetchPart(worker.rpc, kept.subject, sources[part], band, part, failures);
  };
  co_await ForEach(worker.host, sources.size(), kPartsAtOnce, fetch);
  if (failures.of_a_part) throw Error(*failures.of_a_part);
  kept.band = std::move(band);
}

Task<> Relay::ForgetIdleOnes() {
  Host& host = epochs_->worker().host;
  while (!kept_.empty()) {
    co_await host.Sleep(kKeptFor / 10);
    kept_.remove_if([&](const auto& one) {
      return one.use_count() == 1 && one->used_at + kKeptFor <= host.Now();
    });
  }
}

}  // namespace eshuf
