#include "cluster/reader/reader.h"

#include <algorithm>
#include <ranges>
#include <string>
#include <utility>

#include "cluster/protocol/coding.h"
#include "cluster/reader/timing.h"
#include "cluster/store/failover.h"
#include "cluster/store/remote_blobs.h"
#include "cluster/store/segment_layout.h"
#include "runtime/base/run_now.h"
#include "runtime/base/task_group.h"
#include "runtime/io/offload_gate.h"

namespace eshuf {
namespace {

// Spares are made for a whole epoch at about the same time, so a few segments speak for the rest.
constexpr int kSegmentsWatched = 8;

// Smaller reads take about a round trip, whatever else is under way.
constexpr size_t kLargeReadBytes = 128 * kKiB;

// So that the rows of a read take a sixteenth as much from the heap as its buffer has.
constexpr size_t kBufferBytesPerRow = 16 * sizeof(SegmentRow);

// One slow read is forgotten after a few quick ones.
Task<> NoteTime(Host& host, Task<> read, Duration& lately) {
  const Instant began = host.Now();
  co_await std::move(read);
  lately = std::max<Duration>(host.Now() - began, lately * 3 / 4);
}

bool HaveSameRecords(const PlacedSegment& a, const PlacedSegment& b) {
  return a.first_position == b.first_position && a.end_position() == b.end_position();
}

Task<> FindRows(const PlacedSegment& placed, uint64_t first, uint64_t count, BlobRangeReader read,
                SegmentSlice& slice) {
  const pb::Segment segment = placed.segment;
  slice = co_await FindRecords(segment, first, count, std::move(read));
}

Task<> Keep(Task<SegmentBytes> search, SegmentBytes& found) { found = co_await std::move(search); }

Task<> Compute(Host& host, size_t bytes, std::function<void()> work) {
  co_await MoveBytes(host, bytes, std::move(work));
}

Task<> ComputeAtOnce(size_t /*bytes*/, std::function<void()> work) {
  work();
  co_return;
}

Task<> ReadAtOnce(BlobReader& reader, uint64_t offset, std::span<char> into) {
  reader.Read(offset, into);
  co_return;
}

Task<> FindAndRead(const pb::Segment& segment, const SegmentSource& source,
                   const BlobRangeReader& read_table, uint64_t offset, std::span<char> into,
                   uint64_t rows_max) {
  while (!into.empty()) {
    const SegmentSlice slice =
        co_await FindBytes(segment, offset, into.size(), rows_max, read_table);
    const uint64_t skip = offset - slice.offset;
    const size_t count = std::min<uint64_t>(into.size(), slice.bytes() - skip);
    co_await ReadRecords(source, slice.rows, skip, into.first(count));
    offset += count;
    into = into.subspan(count);
  }
}

Task<RpcClient::Call> OpenDecoded(RpcClient& rpc, pb::Peer holder, JobId job, uint64_t byte,
                                  uint32_t size, Duration patience) {
  pb::ReadDecoded request;
  request.set_job(job);
  request.set_byte(byte);
  request.set_size(size);
  RpcClient::Call call = co_await rpc.Open(std::move(holder), patience);
  co_await call->Send(request);
  co_return call;
}

bool SameLiveHolders(const PlacedSegment& a, const PlacedSegment& b) {
  const auto same = [](const pb::Peer& x, const pb::Peer& y) {
    return x.id() == y.id() && x.address() == y.address();
  };
  return std::ranges::equal(a.live, b.live, same);
}

}  // namespace

EpochReader::EpochReader(RpcClient& rpc, SegmentLocator locator, EpochReaderOptions options)
    : rpc_(&rpc),
      locator_(std::move(locator)),
      options_(std::move(options)),
      chooser_(rpc.host(), options_.worker, options_.own_hosts),
      patience_(rpc.host(), options_.patience) {}

void EpochReader::SetPage(pb::SegmentPage page) {
  ++pages_;
  const pb::Whereabouts holders = page.holders();
  if (const std::optional<int> first = PlaceOfPart(page)) {
    std::ranges::move(*page.mutable_segments(), page_.mutable_segments()->begin() + *first);
  } else {
    page_ = std::move(page);
    index_ = SegmentIndex(page_.segments(), page_.first_position(), page_.first_byte());
    holders_.clear();
    page_asked_for_.clear();
  }
  for (const pb::Peer& peer : holders.live()) holders_[WorkerId(peer.id())] = {.peer = peer};
  for (const pb::Peer& peer : holders.silent())
    holders_[WorkerId(peer.id())] = {.peer = peer, .silent = true};
  if (holders.rebuilding()) patience_.NoteRebuilding();
  page_changed_.NotifyAll();
}

// Where the segments of `part` begin in the present page, if all of them are there.
std::optional<int> EpochReader::PlaceOfPart(const pb::SegmentPage& part) const {
  const std::optional<int> first = index_.AtPosition(part.first_position());
  if (!first || part.segments().empty()) return std::nullopt;
  const auto records = [](const pb::Segment& segment) { return segment.digest().records(); };
  const auto there =
      page_.segments() | std::views::drop(*first) | std::views::take(part.segments_size());
  return std::ranges::equal(there, part.segments(), {}, records, records) ? first : std::nullopt;
}

Task<PlacedSegment> EpochReader::AtPosition(uint64_t position) {
  pb::LocateSegments place;
  place.set_position(position);
  return Locate(std::move(place));
}

Task<PlacedSegment> EpochReader::AtByte(uint64_t byte) {
  pb::LocateSegments place;
  place.set_byte(byte);
  return Locate(std::move(place));
}

Task<> EpochReader::Retry(std::function<Task<>()> attempt) {
  stored_anew_ = false;
  int failures = 0;
  const auto may_pass = [&] { return !stored_anew_ && (options_.waits || ++failures == 1); };
  co_await patience_.Persist(std::move(attempt), may_pass);
}

Task<PlacedSegment> EpochReader::Locate(pb::LocateSegments place) {
  if (const std::optional<int> index = index_.At(place)) co_return Place(*index);
  PlacedSegment placed;
  co_await Retry([&] { return LocateAfter(0, place, placed); });
  co_return placed;
}

// Tasks that fail at one segment share one new page. The coordinator hears of each such segment.
Task<> EpochReader::LocateAfter(uint64_t stale_page, pb::LocateSegments place,
                                PlacedSegment& placed) {
  const Semaphore::Permit turn = co_await asking_.Acquire();
  place.set_job(options_.job);
  if (!index_.At(place) || (place.failed() && page_asked_for_[place.position()] <= stale_page)) {
    pb::SegmentPage page = co_await locator_(place);
    rebuild_failure_ = page.holders().rebuild_failure();
    SetPage(std::move(page));
    if (place.failed()) page_asked_for_[place.position()] = pages_;
  }
  const std::optional<int> index = index_.At(place);
  if (!index) throw Error(ErrorKind::kInvalid, "that is past the end of the epoch");
  placed = Place(*index);
}

PlacedSegment EpochReader::Place(int index) const {
  PlacedSegment placed{.segment = page_.segments(index),
                       .first_position = index_.first_position(index),
                       .first_byte = index_.first_byte(index),
                       .page = pages_};
  for (const WorkerId holder : HoldersOf(placed.segment.blob())) {
    const auto known = holders_.find(holder);
    if (known == holders_.end()) continue;
    (known->second.silent ? placed.silent : placed.live).push_back(known->second.peer);
  }
  return placed;
}

Task<> EpochReader::Persist(PlacedSegment& placed, std::function<Task<>()> attempt) {
  bool again = placed.live.empty();
  co_await Retry([&] { return TryHolders(placed, attempt, std::exchange(again, true)); });
}

Task<> EpochReader::OutlastRecoding(PlacedSegment& placed, std::function<Task<>()> read) {
  while (true) {
    const Result<> done = co_await Try(read());
    if (done.ok()) co_return;
    const std::optional<int> index = index_.AtPosition(placed.first_position);
    PlacedSegment now = index ? Place(*index) : placed;
    if (!HaveSameRecords(now, placed) ||
        now.segment.blob().name() == placed.segment.blob().name()) {
      throw Error(done.error());
    }
    placed = std::move(now);
  }
}

Task<> EpochReader::ReportPlace(pb::LocateSegments place) {
  const std::optional<int> present = index_.At(place);
  if (!present) co_return;
  const auto lacks_spare = [this](int index) { return Place(index).live.size() < 2; };
  const int end = std::min(*present + kSegmentsWatched, index_.size());
  const bool at_risk = std::ranges::any_of(std::views::iota(*present, end), lacks_spare);
  if (!at_risk && host().Now() >= doubt_until_) co_return;
  place.set_position(index_.first_position(*present));
  place.set_job(options_.job);
  place.set_early(true);
  const uint64_t before = pages_;
  Result<pb::SegmentPage> page = co_await Try(locator_(std::move(place)));
  if (page.ok() && pages_ == before && PlaceOfPart(page.value())) SetPage(std::move(page.value()));
}

// Tells a coordinator that no holder gave the segment, and learns where it is now.
Task<> EpochReader::Refresh(PlacedSegment& placed) {
  pb::LocateSegments place;
  place.set_position(placed.first_position);
  place.set_failed(true);
  PlacedSegment fresh;
  const Result<> located = co_await Try(LocateAfter(placed.page, std::move(place), fresh));
  // Without a coordinator, the holders that are known may still come back.
  if (located.Is(ErrorKind::kUnavailable) || located.Is(ErrorKind::kExhausted)) co_return;
  located.ThrowIfFailed();
  if (fresh.segment.blob().name() != placed.segment.blob().name()) {
    if (HaveSameRecords(fresh, placed)) throw Error(ErrorKind::kConflict, "it has been recoded");
    stored_anew_ = true;
    throw Error(ErrorKind::kUnavailable, "the epoch was stored anew during the read; repeat it");
  }
  placed = std::move(fresh);
}

Task<> EpochReader::TryHolders(PlacedSegment& placed, const std::function<Task<>()>& attempt,
                               bool again) {
  if (again) co_await Refresh(placed);
  while (true) {
    std::optional<PlacedSegment> moved;
    co_await RaceGently(host(), attempt(), UntilMoved(placed, again, moved));
    if (!moved) co_return;
    placed = std::move(*moved);
  }
}

// Returns when a page shows other live holders. With `asks` it fetches pages itself,
// so that a dead holder's timeouts do not delay the use of a rebuilt copy.
Task<> EpochReader::UntilMoved(PlacedSegment known, bool asks,
                               std::optional<PlacedSegment>& moved) {
  PlacedSegment now = known;
  while (SameLiveHolders(now, known)) {
    if (asks) {
      co_await host().Sleep(kAskingInterval);
      co_await Refresh(now);
    } else if (now.page == pages_) {
      co_await page_changed_.Wait();
    }
    now.page = pages_;
    const std::optional<int> index = index_.AtPosition(known.first_position);
    if (index && page_.segments(*index).blob().name() == known.segment.blob().name()) {
      now = Place(*index);
    }
  }
  moved = std::move(now);
}

Task<std::string_view> EpochReader::ReadSome(uint64_t byte, uint64_t size, std::span<char> buffer) {
  PlacedSegment placed = co_await AtByte(byte);
  const uint64_t offset = byte - placed.first_byte;
  size = std::min({size, RoomIn(buffer, placed.segment), DecodedBytesOf(placed.segment) - offset});
  TableCache tables;
  co_await ReadBytes(placed, offset, size, buffer, tables);
  co_return View(buffer.first(size));
}

size_t EpochReader::RoomIn(std::span<char> buffer, const pb::Segment& segment) {
  const size_t scratch = buffer.size() * (8 - kDecodedEighths) / 8;
  // Too small a scratch would be replaced by one from the heap anyway.
  return buffer.size() - (IsCoded(segment) && scratch >= kDecodingScratchBytesMin ? scratch : 0);
}

Task<> EpochReader::ReadBytes(PlacedSegment& placed, uint64_t offset, size_t size,
                              std::span<char> buffer, TableCache& tables) {
  if (!IsCoded(placed.segment)) co_return co_await ReadBlob(placed, offset, buffer.first(size));
  co_await OutlastRecoding(placed, [&] {
    return holders_decode() ? ReadDecoded(placed, offset, buffer.first(size))
                            : ReadCodedBytes(placed, offset, size, buffer, tables);
  });
}

Task<> EpochReader::ReadCodedBytes(PlacedSegment& placed, uint64_t offset, size_t size,
                                   std::span<char> buffer, TableCache& tables) {
  const pb::Segment segment = placed.segment;
  const auto read = [&](const SegmentSource& source, const BlobRangeReader& read_table) {
    return FindAndRead(segment, source, read_table, offset, buffer.first(size),
                       buffer.size() / kBufferBytesPerRow);
  };
  co_await ReadCoded(placed, buffer.subspan(size), tables, read);
}

Task<> EpochReader::ReadRecords(PlacedSegment& placed, std::span<const SegmentRow> rows,
                                uint64_t skip, size_t size, std::span<char> buffer) {
  const auto read = [&](const SegmentSource& source, const BlobRangeReader& /*read_table*/) {
    return eshuf::ReadRecords(source, rows, skip, buffer.first(size));
  };
  if (IsCoded(placed.segment)) {
    TableCache tables;
    co_return co_await ReadCoded(placed, buffer.subspan(size), tables, read);
  }
  const SegmentSource source{.read = BlobOf(placed)};
  co_await read(source, source.read);
}

Task<> EpochReader::ReadCoded(PlacedSegment& placed, std::span<char> scratch, TableCache& tables,
                              CodedRead read) {
  std::shared_ptr<const Codebook> codebook;
  co_await Retry([&] { return FetchCodebook(codebook); });
  std::string spare(scratch.size() < kDecodingScratchBytesMin ? kDecodingScratchBytesMin : 0, '\0');
  if (!spare.empty()) scratch = spare;
  bool whole = false;
  const auto at_once = [&](const BlobRangeReader& blob) {
    Decoding own(codebook);
    RunNow(
        read({.read = blob, .decoding = &own, .compute = ComputeAtOnce, .scratch = scratch}, blob));
    whole = !own.NeedsAnotherPass();
  };
  if (co_await TryOwnCopy(placed, at_once) && whole) co_return;
  Decoding decoding(std::move(codebook));
  const SegmentSource source{
      .read = BlobOf(placed),
      .decoding = &decoding,
      .compute = std::bind_front(&EpochReader::Decode, this, std::ref(decoding)),
      .scratch = scratch};
  const BlobRangeReader read_table = TableOf(placed, tables);
  co_await read(source, read_table);
}

Task<> EpochReader::ReadTable(PlacedSegment& placed, TableCache& tables, TableRead read) {
  const auto at_once = [&](const BlobRangeReader& blob) { RunNow(read(blob, ComputeAtOnce)); };
  if (co_await TryOwnCopy(placed, at_once)) co_return;
  const BlobRangeReader read_table = TableOf(placed, tables);
  const Computer compute = std::bind_front(Compute, std::ref(host()));
  co_await read(read_table, compute);
}

// If this worker holds the segment, one thread does all of `work`, whose reads and computations
// would otherwise take a hand-over each. Any failure is left for the usual way to cope with.
Task<bool> EpochReader::TryOwnCopy(const PlacedSegment& placed,
                                   std::function<void(const BlobRangeReader&)> work) {
  if (std::ranges::count(placed.live, options_.worker, &pb::Peer::id) == 0) co_return false;
  const pb::Blob blob = placed.segment.blob();
  const Result<> done = co_await Try(host().Offload([&] {
    BlobReader reader(*options_.store, blob);
    work(std::bind_front(ReadAtOnce, std::ref(reader)));
  }));
  if (done.ok()) patience_.NoteBytes();
  co_return done.ok();
}

// Decoding a byte takes at least as long as copying or checking four.
Task<> EpochReader::Decode(Decoding& decoding, size_t bytes, std::function<void()> pass) {
  while (true) {
    co_await MoveBytes(host(), 4 * bytes, pass);
    if (!decoding.NeedsAnotherPass()) co_return;
    co_await Retry([&] { return decoding.Borrow(); });
  }
}

Task<> EpochReader::FetchCodebook(std::shared_ptr<const Codebook>& codebook) {
  codebook = co_await options_.codebook();
}

BlobRangeReader EpochReader::BlobOf(PlacedSegment& placed) {
  return std::bind_front(&EpochReader::ReadBlob, this, std::ref(placed));
}

BlobRangeReader EpochReader::TableOf(PlacedSegment& placed, TableCache& tables) {
  return std::bind_front(&TableCache::Read, &tables, BlobOf(placed), placed.segment.blob().name());
}

Task<> EpochReader::ReadDecoded(PlacedSegment& placed, uint64_t offset, std::span<char> into) {
  Rest rest{.offset = placed.first_byte + offset, .into = into, .decoded = true};
  co_await Persist(placed, [&] { return ReadFromAny(placed, rest); });
}

Task<> EpochReader::ReadBlob(PlacedSegment& placed, uint64_t offset, std::span<char> into) {
  Rest rest{.offset = offset, .into = into};
  co_await Persist(placed, [&] { return ReadFromAny(placed, rest); });
}

Task<SegmentSlice> EpochReader::ReadRows(PlacedSegment& placed, uint64_t position, uint64_t count) {
  const uint64_t first = position - placed.first_position;
  SegmentSlice slice;
  co_await OutlastRecoding(placed,
                           [&] { return FindRows(placed, first, count, BlobOf(placed), slice); });
  co_return slice;
}

Task<SegmentSlice> EpochReader::ReadRows(PlacedSegment& placed, uint64_t position, uint64_t count,
                                         TableCache& tables) {
  const uint64_t first = position - placed.first_position;
  const uint64_t end =
      std::min(RoundUp(first + count, kRecordsPerMark), placed.segment.digest().records());
  SegmentSlice slice;
  const auto read = [&](const BlobRangeReader& table, const Computer& /*compute*/) {
    return FindRows(placed, first, end - first, table, slice);
  };
  co_await OutlastRecoding(placed, [&] { return ReadTable(placed, tables, read); });
  slice.rows.resize(count);
  co_return slice;
}

Task<SegmentBytes> EpochReader::ReadSizes(PlacedSegment& placed, uint64_t position,
                                          std::span<uint32_t> sizes, std::span<char> scratch,
                                          TableCache& tables) {
  const pb::Segment segment = placed.segment;
  SegmentBytes found;
  const auto read = [&](const BlobRangeReader& table, const Computer& compute) {
    return Keep(
        FindSizes(segment, position - placed.first_position, sizes, scratch, table, compute),
        found);
  };
  co_await ReadTable(placed, tables, read);
  co_return found;
}

// The holder whose turn it is comes first. Only the last hope is waited for long, and only once a
// coordinator has been asked about it.
Task<> EpochReader::ReadFromAny(const PlacedSegment& placed, Rest& rest) {
  const bool last_hope = std::exchange(rest.tried, true) && !placed.live.empty();
  std::vector<pb::Peer> peers = placed.live;
  peers.insert(peers.end(), placed.silent.begin(), placed.silent.end());
  std::vector<Holder> holders;
  holders.reserve(peers.size());
  for (const pb::Peer& peer : peers) {
    holders.push_back({.peer = peer, .silent = holders.size() >= placed.live.size()});
  }
  std::optional<HolderChooser::Turn> turn;
  if (!holders.empty()) {
    turn.emplace(chooser_, holders, rest.into.size() >= kLargeReadBytes);
    const auto first = peers.begin() + (co_await turn->Await() - holders.data());
    std::rotate(peers.begin(), first, first + 1);
  }
  Duration silence = peers.size() > 1 ? kHolderSilenceMax : kSoleHolderSilenceMax;
  if (last_hope) silence = kDefaultTimeout;
  // Two connections in a row may stay silent, and leave time to ask a coordinator.
  const Duration slow_max = peers.size() > 1 && !last_hope
                                ? kHolderSilenceMax
                                : std::min(kDefaultTimeout, patience_.silence_max() * 2 / 5);
  Failover failover(
      fmt::format("records {} to {}", placed.first_position, placed.end_position() - 1),
      std::move(peers), {.stall = std::min(silence, chooser_.late_after()), .silence = silence});
  const auto read_from = [&](const pb::Peer& holder, Duration timeout) {
    // A holder that has been slow is not hung up on just before it would answer.
    Duration& lately = read_times_[WorkerId(holder.id())];
    if (lately < slow_max) timeout = std::max(timeout, std::min(2 * lately, slow_max));
    return NoteTime(host(), ReadFrom(holder, placed.segment.blob(), rest, timeout), lately);
  };
  const Result<> read = co_await Try(failover.Run(read_from));
  if (turn) turn->Settle(read.ok() && failover.holders_failed() == 0);
  if (failover.holders_failed() > 0) doubt_until_ = host().Now() + kDeadAfter + kReportInterval;
  // A lost copy is rebuilt, and an expired pass comes anew with the next page.
  if (!read.ok()) throw NoCopyYet(read.error().what(), rebuild_failure_);
}

Task<> EpochReader::ReadFrom(const pb::Peer& holder, const pb::Blob& blob, Rest& rest,
                             Duration timeout) {
  if (holder.id() == options_.worker) {
    co_await host().Offload(
        [&] { BlobReader(*options_.store, blob).Read(rest.offset, rest.into); });
    patience_.NoteBytes();
    co_return;
  }
  const auto receive = [&](RpcClient& rpc) { return Receive(rpc, holder, blob, rest, timeout); };
  co_await (options_.bulk != nullptr ? options_.bulk->Run(holder.id(), receive) : receive(*rpc_));
}

// It may run on another thread.
Task<> EpochReader::Receive(RpcClient& rpc, const pb::Peer& holder, const pb::Blob& blob,
                            Rest& rest, Duration timeout) {
  if (rest.into.empty()) co_return;
  Task<RpcClient::Call> opening =
      rest.decoded ? OpenDecoded(rpc, holder, options_.job, rest.offset, rest.into.size(), timeout)
                   : OpenRemoteBlob(rpc, holder, blob, rest.offset, rest.into.size(), timeout);
  RpcClient::Call call = co_await std::move(opening);
  while (!rest.into.empty()) {
    const size_t count = (co_await call->ReceiveFrame(rest.into)).size();
    rest.offset += count;
    rest.into = rest.into.subspan(count);
    patience_.NoteBytes();
  }
  call.Finish();
}

}  // namespace eshuf
