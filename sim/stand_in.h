// Workers that hold no records. They answer a coordinator as real ones would, after about as long.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "cluster/protocol/blobs.pb.h"
#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/intervals.h"
#include "runtime/net/rpc.h"

namespace eshuf::sim {

inline constexpr uint64_t kStandInMemoryBytes = 16'000'000'000;
inline constexpr uint64_t kStandInRecordBytes = 300;

// What all stand-ins share: the bytes of documents, by name, and what they have been asked.
struct StandInCommons {
  std::map<std::string, std::string> documents;
  std::map<std::string, uint64_t> counts;
  std::string packed_sources;  // The latest, so that each list is unpacked only once.
  uint64_t sources_version = 0;
  uint64_t slots_listed = 0;
};

class StandIn {
 public:
  // It listens on `address`, and counts as a machine of its own.
  StandIn(Host& host, StandInCommons& commons, std::string address, std::string coordinator);

  [[nodiscard]] WorkerId id() const { return id_; }
  void Hold(const pb::Blob& blob) {
    held_[OwnerId(blob.owner())][blob.name()] = {blob.size(), blob.crc()};
  }
  void Kill() { tasks_.Cancel(); }

 private:
  struct Timing {
    Instant began;
    Duration takes;
    std::optional<Instant> ends;  // An order task has none while runs are missing.
    pb::Segment segment;
  };
  using TaskKey = std::pair<pb::TaskId::Kind, TaskRange>;

  Task<> Serve(std::string address, std::string coordinator);
  Timing Begin(const pb::RunTask& request);
  void NoteSources(const std::string& packed);

  Task<pb::TaskStatus> Run(const pb::RunTask& request);
  Task<pb::Empty> Cancel(const pb::CancelTask& request);
  Task<pb::Empty> Keep(const pb::KeepJob& request);
  Task<pb::SegmentCuts> Cut(const pb::CutSegment& request);
  Task<pb::HeldBlobs> List(const pb::ListBlobs& request);
  uint64_t NameSum(OwnerId owner);
  Task<pb::StockPage> Stock(const pb::TakeStock& request);
  Task<pb::Empty> Permit(const pb::PermitDeletion& request);
  Task<pb::Empty> Delete(const pb::DeleteBlobs& request);
  Task<pb::Empty> Copy(const pb::CopyBlob& request);
  Task<> Put(const pb::PutBlob& request, Caller caller);
  Task<> Read(const pb::ReadBlob& request, Caller caller);

  Host* host_;
  StandInCommons* commons_;
  WorkerId id_;
  uint64_t sources_version_ = 0;
  uint64_t slots_listed_ = 0;
  std::array<Instant, 2> busy_until_{};  // With the tasks of each kind, which take turns.
  std::map<OwnerId, std::map<std::string, std::pair<uint64_t, uint32_t>>> held_;  // Size and CRC.
  std::map<TaskKey, Timing> running_;
  TaskGroup tasks_;
};

}  // namespace eshuf::sim
