#include "cluster/coordinator/catalog/lists.h"

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include "cluster/coordinator/catalog/keys.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

constexpr size_t kPieceBytes = 256 * kKiB;

// etcd holds 2 GiB. A small piece counts for more, so that their number is bounded too.
constexpr uint64_t kTeamBytesMax = 256'000'000;
constexpr uint64_t kClusterBytesMax = 3 * kTeamBytesMax;
constexpr uint64_t kCountedBytesMin = 64 * kKiB;

// Puts that are under way at the same time may pass the limit by a piece each.
Task<> RequireRoom(MetaStore& meta, const std::string& team) {
  const MetaListing marks = co_await meta.List(keys::Of(keys::kListMarks), 0);
  const std::string own = keys::Under(keys::kListMarks, team);
  uint64_t of_team = 0;
  uint64_t of_all = 0;
  for (const MetaEntry& mark : marks.entries) {
    of_all += StoredId(mark.value);
    if (mark.key.starts_with(own)) of_team += StoredId(mark.value);
  }
  if (of_team < kTeamBytesMax && of_all < kClusterBytesMax) co_return;
  throw Error(ErrorKind::kExhausted,
              "lists of excluded records may take {} for a team and {} in all. Remove jobs that "
              "have long ones, and try again in ten minutes",
              FormatSize(kTeamBytesMax), FormatSize(kClusterBytesMax));
}

struct Piece {
  std::string name;
  MetaTransaction::Condition is_there;
  MetaTransaction::Put
      mark;  // A sweep deletes nothing whose mark has been written since it looked.
};

Task<Piece> Put(MetaStore& meta, std::string team, std::string bytes) {
  const std::string name = Hex(Sha256(bytes).substr(0, 16));
  Piece piece{.name = name,
              .is_there = {keys::Of(keys::kLists, team, name)},
              .mark = {keys::Of(keys::kListMarks, team, name),
                       IdText(std::max(bytes.size(), kCountedBytesMin))}};
  while (true) {
    const std::optional<MetaEntry> found = co_await meta.Get(piece.is_there.key);
    piece.is_there.revision = found ? found->revision : 0;
    MetaTransaction put{.conditions = {piece.is_there}, .puts = {piece.mark}};
    if (!found) {
      co_await RequireRoom(meta, team);
      put.puts.push_back({piece.is_there.key, bytes});
    }
    const std::optional<int64_t> revision = co_await meta.Commit(std::move(put));
    if (!revision) continue;
    if (!found) piece.is_there.revision = *revision;
    co_return piece;
  }
}

}  // namespace

Task<std::string> PutPiece(MetaStore& meta, std::string team, std::string bytes) {
  co_return (co_await Put(meta, std::move(team), std::move(bytes))).name;
}

Task<std::string> GetPiece(MetaStore& meta, std::string team, std::string name) {
  CheckName("part", name);
  std::optional<MetaEntry> piece = co_await meta.Get(keys::Of(keys::kLists, team, name));
  if (!piece) {
    throw Error(ErrorKind::kNotFound, "there is no part {} of a list of excluded records", name);
  }
  co_return std::move(piece->value);
}

Task<> PutLists(MetaStore& meta, NumberSets lists, pb::JobRecord& job, MetaTransaction& creation) {
  const std::string packed = PackSets(lists);
  for (size_t offset = 0; offset < packed.size(); offset += kPieceBytes) {
    const Piece piece = co_await Put(meta, job.team(), packed.substr(offset, kPieceBytes));
    job.add_list_pieces(piece.name);
    creation.conditions.push_back(piece.is_there);
    // Regular lists have equal pieces, and a transaction may not put a key twice.
    if (std::ranges::count(job.list_pieces(), piece.name) == 1) creation.puts.push_back(piece.mark);
  }
}

Task<NumberSets> GetLists(Host& host, MetaStore& meta, const pb::JobRecord& job) {
  NumberSets lists;
  std::string packed;
  for (const std::string& name : job.list_pieces())
    packed += co_await GetPiece(meta, job.team(), name);
  if (!packed.empty()) co_await host.Offload([&] { lists = UnpackSets(packed); });
  co_return lists;
}

Task<int64_t> SweepPieces(MetaStore& meta, RecordTable<pb::JobRecord>& jobs, int64_t idle_since) {
  const MetaListing marks = co_await meta.List(keys::Of(keys::kListMarks), 0);
  if (marks.entries.empty()) co_return marks.revision;
  std::set<std::string> used;
  for (const auto& [key, job] : *co_await jobs.Read()) {
    for (const std::string& name : job->list_pieces()) {
      used.insert(keys::Of(keys::kListMarks, job->team(), name));
    }
  }
  for (const MetaEntry& mark : marks.entries) {
    if (mark.revision > idle_since || used.contains(mark.key)) continue;
    const std::string piece = keys::Of(keys::kLists, mark.key.substr(keys::kListMarks.size()));
    MetaTransaction deletion{.conditions = {{mark.key, mark.revision}},
                             .deletes = {mark.key, piece}};
    co_await meta.Commit(std::move(deletion));
  }
  co_return marks.revision;
}

}  // namespace eshuf
