// Random access to a committed epoch, wherever its segments lie just now. Clients, workers and
// coordinators all read through this.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/read_requests.pb.h"
#include "cluster/reader/holder_chooser.h"
#include "cluster/reader/layout.h"
#include "cluster/reader/patience.h"
#include "cluster/reader/table_cache.h"
#include "cluster/store/blob_store.h"
#include "cluster/store/codebook.h"
#include "cluster/store/record_reading.h"
#include "cluster/store/segment.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"
#include "runtime/net/parallel_rpc.h"
#include "runtime/net/rpc.h"

namespace eshuf {

// Asks a coordinator. The page may begin before the place that was asked for.
using SegmentLocator = std::function<Task<pb::SegmentPage>(pb::LocateSegments)>;

struct PlacedSegment {
  pb::Segment segment;
  uint64_t first_position = 0;
  uint64_t first_byte = 0;
  std::vector<pb::Peer> live;
  std::vector<pb::Peer> silent;
  uint64_t page = 0;  // Counts the reader's pages, to tell whether it has a newer one.

  [[nodiscard]] uint64_t end_position() const {
    return first_position + segment.digest().records();
  }
};

struct EpochReaderOptions {
  JobId job;

  // Whether a read waits for a copy, for as long as `patience` allows. If not, it fails once the
  // holders in a fresh page have failed, and the caller may wait with the reader's patience().
  bool waits = false;
  Duration patience = OutageTolerated();

  // A worker's own store and id.
  BlobStore* store = nullptr;
  WorkerId worker;

  // The reader's machine, as it is named in workers' addresses.
  std::set<std::string> own_hosts;

  // A client's, which then carries the bytes.
  ParallelRpc* bulk = nullptr;

  // Gives the epoch's codebook. It is asked for each read of coded records.
  std::function<Task<std::shared_ptr<const Codebook>>()> codebook;

  // For a reader without one. ReadBytes then has the holders decode, and ReadRecords is of no use
  // for coded segments.
  bool holders_decode = false;
};

// Many tasks may use one reader at once. Every byte has been checked. A call throws kUnavailable
// when no copy can be had in time, or else what the locator gives as a reason to stop.
class EpochReader {
 public:
  EpochReader(RpcClient& rpc, SegmentLocator locator, EpochReaderOptions options);

  // Saves the first question to the locator. A page that lies within the present one updates that.
  void SetPage(pb::SegmentPage page);

  Task<PlacedSegment> AtPosition(uint64_t position);
  Task<PlacedSegment> AtByte(uint64_t byte);

  // From 1 to `size` of the epoch's record bytes, from `byte` on, in the front of `buffer`.
  Task<std::string_view> ReadSome(uint64_t byte, uint64_t size, std::span<char> buffer);

  // How many of a segment's record bytes a buffer has room for. Decoding takes the rest of it.
  static constexpr size_t kDecodedEighths = 5;
  static size_t RoomIn(std::span<char> buffer, const pb::Segment& segment);

  // Fills the first `size` bytes of `buffer` with the segment's record bytes from `offset` on.
  // This and the next two bring `placed` up to date if its holders fail.
  Task<> ReadBytes(PlacedSegment& placed, uint64_t offset, size_t size, std::span<char> buffer,
                   TableCache& tables);

  // The same from the records of `rows`, after their first `skip` bytes.
  Task<> ReadRecords(PlacedSegment& placed, std::span<const SegmentRow> rows, uint64_t skip,
                     size_t size, std::span<char> buffer);

  // The rows of `count` of the segment's records, from the one at `position` on.
  Task<SegmentSlice> ReadRows(PlacedSegment& placed, uint64_t position, uint64_t count);

  // The same for a stream. It fetches rows up to the next mark, which later steps find in `tables`.
  Task<SegmentSlice> ReadRows(PlacedSegment& placed, uint64_t position, uint64_t count,
                              TableCache& tables);

  // Only their sizes, in a segment that is not coded.
  Task<SegmentBytes> ReadSizes(PlacedSegment& placed, uint64_t position, std::span<uint32_t> sizes,
                               std::span<char> scratch, TableCache& tables);

  // Repeats `attempt` on the segment's current holders until it throws no kUnavailable. An attempt
  // is also cancelled and begun anew when the segment turns out to have other live holders.
  Task<> Persist(PlacedSegment& placed, std::function<Task<>()> attempt);

  // Runs `read`, and again whenever it has failed because the segment was rebuilt in other bytes,
  // which `placed` then describes. Rows of the old bytes are of no use. ReadBytes and ReadRows do
  // this themselves.
  Task<> OutlastRecoding(PlacedSegment& placed, std::function<Task<>()> read);

  // If the next segments from `place` on lack spares, or a holder has just failed, tells a
  // coordinator where the reader is, so that lost ones are rebuilt before they are needed, and
  // learns who is silent. Never throws.
  Task<> ReportPlace(pb::LocateSegments place);

  [[nodiscard]] Host& host() const { return rpc_->host(); }
  [[nodiscard]] bool holders_decode() const { return options_.holders_decode; }
  Patience& patience() { return patience_; }

 private:
  // What is left of a read. The next holder goes on from where the last one failed.
  struct Rest {
    uint64_t offset;
    std::span<char> into;
    bool decoded = false;  // The offset counts the epoch's record bytes, and not a blob's.
    bool tried = false;
  };

  // These may run on another thread, and twice. Their BlobRangeReader is for rows and marks.
  using CodedRead = std::function<Task<>(const SegmentSource&, const BlobRangeReader&)>;
  using TableRead = std::function<Task<>(const BlobRangeReader&, const Computer&)>;

  Task<> ReadCoded(PlacedSegment& placed, std::span<char> scratch, TableCache& tables,
                   CodedRead read);
  Task<> ReadTable(PlacedSegment& placed, TableCache& tables, TableRead read);
  Task<bool> TryOwnCopy(const PlacedSegment& placed,
                        std::function<void(const BlobRangeReader&)> work);
  Task<> ReadCodedBytes(PlacedSegment& placed, uint64_t offset, size_t size, std::span<char> buffer,
                        TableCache& tables);
  BlobRangeReader BlobOf(PlacedSegment& placed);
  BlobRangeReader TableOf(PlacedSegment& placed, TableCache& tables);
  Task<> ReadDecoded(PlacedSegment& placed, uint64_t offset, std::span<char> into);
  Task<> ReadBlob(PlacedSegment& placed, uint64_t offset, std::span<char> into);
  Task<> Decode(Decoding& decoding, size_t bytes, std::function<void()> pass);
  Task<> FetchCodebook(std::shared_ptr<const Codebook>& codebook);
  Task<> Retry(std::function<Task<>()> attempt);
  Task<PlacedSegment> Locate(pb::LocateSegments place);
  Task<> LocateAfter(uint64_t stale_page, pb::LocateSegments place, PlacedSegment& placed);
  [[nodiscard]] std::optional<int> PlaceOfPart(const pb::SegmentPage& part) const;
  [[nodiscard]] PlacedSegment Place(int index) const;
  Task<> Refresh(PlacedSegment& placed);
  Task<> TryHolders(PlacedSegment& placed, const std::function<Task<>()>& attempt, bool again);
  Task<> UntilMoved(PlacedSegment known, bool asks, std::optional<PlacedSegment>& moved);
  Task<> ReadFromAny(const PlacedSegment& placed, Rest& rest);
  Task<> ReadFrom(const pb::Peer& holder, const pb::Blob& blob, Rest& rest, Duration timeout);
  Task<> Receive(RpcClient& rpc, const pb::Peer& holder, const pb::Blob& blob, Rest& rest,
                 Duration timeout);

  RpcClient* rpc_;
  SegmentLocator locator_;
  EpochReaderOptions options_;
  HolderChooser chooser_;
  Patience patience_;
  bool stored_anew_ = false;
  std::string rebuild_failure_;

  Instant doubt_until_;  // By then, coordinators know whether a holder that has failed is dead.

  std::map<WorkerId, Duration> read_times_;  // The longest that each holder has needed of late.

  Semaphore asking_{1};
  uint64_t pages_ = 0;
  Signal page_changed_;
  pb::SegmentPage page_;
  SegmentIndex index_{page_.segments()};
  std::map<WorkerId, Holder> holders_;
  std::map<uint64_t, uint64_t> page_asked_for_;  // By the position of a segment that has failed.
};

}  // namespace eshuf
