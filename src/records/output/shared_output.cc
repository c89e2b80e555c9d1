#include "records/output/shared_output.h"

#include <algorithm>
#include <set>

#include "records/files/in_parallel.h"
#include "records/files/storage.h"
#include "records/format/manifest.h"
#include "records/output/output_reader.h"
#include "records/output/shard_check.h"
#include "records/output/shard_index.h"
#include "records/output/shard_writer.h"
#include "runtime/base/checksum.h"
#include "runtime/base/crypto.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

// The folder of notes holds a claim, whose name says which output this is, and for each shard one
// note for each version of its bytes.
constexpr std::string_view kClaimPrefix = "claim-";

std::string NotePath(const std::string& folder, uint64_t shard, int version) {
  return JoinPath(JoinPath(folder, kNotesName),
                  version == 0 ? std::to_string(shard) : fmt::format("{}.{}", shard, version));
}

std::string ClaimName(std::string_view manifest_json) {
  return std::string(kClaimPrefix) + Hex(Sha256(manifest_json));
}

std::optional<uint64_t> SizeOfShard(const std::string& folder, const pb::OutputPlan& plan,
                                    uint64_t shard) {
  const auto file = StorageFor(folder).Stat(JoinPath(folder, StoredShardName(plan, shard)));
  return file ? std::optional(file->size()) : std::nullopt;
}

// No value unless the shard's file is there, and exactly one of its notes fits it.
std::optional<pb::WrittenShard> ReadNote(const std::string& folder, const pb::OutputPlan& plan,
                                         uint64_t shard) {
  std::optional<std::string> note = ReadFile(NotePath(folder, shard, 0));
  const std::optional<uint64_t> size = note ? SizeOfShard(folder, plan, shard) : std::nullopt;
  std::optional<pb::WrittenShard> fitting;
  for (int version = 1; note && size; note = ReadFile(NotePath(folder, shard, version++))) {
    pb::WrittenShard written;
    if (!written.ParseFromString(*note) || written.stored_bytes() != size) continue;
    if (fitting) return std::nullopt;
    fitting = std::move(written);
  }
  return fitting;
}

void WriteNote(const std::string& folder, const pb::WrittenShard& shard) {
  const std::string note = shard.SerializeAsString();
  for (int version = 0;; ++version) {
    const std::string path = NotePath(folder, shard.shard(), version);
    const std::unique_ptr<FileWriter> file = StorageFor(folder).Create(path);
    file->Append(note);
    if (file->CommitUnlessTaken() || ReadFile(path) == note) return;
  }
}

std::string StoredManifestJson(const pb::OutputPlan& plan, std::string_view manifest_json) {
  Manifest manifest = ParseManifest(manifest_json);
  for (uint64_t shard = 0; shard < manifest.shards.size(); ++shard) {
    manifest.shards[shard].name = StoredShardName(plan, shard);
  }
  return ManifestJson(manifest);
}

Error Occupied(const std::string& folder, std::string_view by) {
  return {ErrorKind::kConflict,
          "{}: the output folder is not empty (it holds {}), and is never overwritten", folder, by};
}

std::set<std::string> NamesIn(const std::string& folder) {
  const std::vector<std::string> names = StorageFor(folder).Names(folder);
  return {names.begin(), names.end()};
}

// Throws kConflict if the folder holds another finished output.
bool IsFinished(const std::string& folder, std::string_view expected) {
  const std::optional<std::string> manifest = ReadFile(JoinPath(folder, kManifestName));
  if (!manifest) return false;
  if (*manifest != expected) throw Occupied(folder, "another manifest");
  return true;
}

// Every writer shows itself before it looks for others, so of two at least one sees the other. And
// it writes its manifest before it stops showing itself, so look for that after this.
void RequireAlone(const std::string& folder, const std::string& claim) {
  for (const std::string& name : NamesIn(JoinPath(folder, kNotesName))) {
    if (name.starts_with(kClaimPrefix) && name != claim) {
      throw Occupied(folder, "another unfinished export");
    }
  }
  for (const std::string& name : NamesIn(folder)) {
    if (name.starts_with(kDraftName)) throw Occupied(folder, name);
  }
}

void Claim(const std::string& folder, std::string_view expected) {
  Storage& storage = StorageFor(folder);
  const std::string notes = JoinPath(folder, kNotesName);
  const std::string claim = ClaimName(expected);
  const bool resumed = storage.Stat(JoinPath(notes, claim)).has_value();
  if (!resumed) {
    for (const std::string& name : storage.Names(folder)) {
      if (name != kNotesName && name != "lost+found") throw Occupied(folder, name);
    }
    storage.MakeFolder(notes);
    WriteFile(JoinPath(notes, claim), "");
  }
  try {
    RequireAlone(folder, claim);
    IsFinished(folder, expected);
  } catch (const Error& error) {
    // An earlier attempt may still be writing under the claim.
    if (!resumed && error.kind() == ErrorKind::kConflict) storage.Remove(JoinPath(notes, claim));
    throw;
  }
}

enum class Known : uint8_t { kNot, kByNote, kByIndex };

// What tells of each shard's file. Notes are read first, since they go only after the index has
// taken them in. A note that says what the index says does not count.
std::vector<Known> Survey(const std::string& folder, const pb::OutputPlan& plan,
                          std::string_view expected) {
  const std::set<std::string> names = NamesIn(folder);
  const std::set<std::string> noted = NamesIn(JoinPath(folder, kNotesName));
  std::vector<std::optional<uint64_t>> sizes(plan.shards());
  std::vector<Known> known(plan.shards());
  std::vector<uint32_t> crcs_of_parts(plan.shards());
  InParallel(known.size(), RequestsAtOnce(folder), [&](size_t shard) {
    if (names.contains(StoredShardName(plan, shard)))
      sizes[shard] = SizeOfShard(folder, plan, shard);
    if (!sizes[shard] || !noted.contains(std::to_string(shard))) return;
    if (const std::optional<pb::WrittenShard> note = ReadNote(folder, plan, shard)) {
      known[shard] = Known::kByNote;
      crcs_of_parts[shard] = Crc32(note->index());
    }
  });
  if (!IsFinished(folder, expected)) return known;
  RecallShards(folder, plan, ParseManifest(expected), [&](const pb::WrittenShard& written) {
    const uint64_t shard = written.shard();
    if (known[shard] == Known::kByNote ? crcs_of_parts[shard] == Crc32(written.index())
                                       : sizes[shard] == written.stored_bytes()) {
      known[shard] = Known::kByIndex;
    }
  });
  return known;
}

Error NotWritten(const std::string& folder, uint64_t shard) {
  return {ErrorKind::kNotFound, "{}: shard {} has not been written", folder, shard};
}

void WriteIndexAndManifestFromNotes(const std::string& folder, const pb::OutputPlan& plan) {
  std::vector<std::optional<pb::WrittenShard>> ahead(RequestsAtOnce(folder));
  WriteIndexAndManifest(folder, plan, [&](uint64_t shard) {
    if (shard % ahead.size() == 0) {
      InParallel(std::min(ahead.size(), plan.shards() - shard), ahead.size(),
                 [&](size_t index) { ahead[index] = ReadNote(folder, plan, shard + index); });
    }
    if (auto& written = ahead[shard % ahead.size()]) return *std::move(written);
    throw NotWritten(folder, shard);
  });
}

// For a finished folder. It writes the index again if a repair has given a shard other bytes.
void FitIndexToShards(const std::string& folder, const pb::OutputPlan& plan,
                      std::string_view expected) {
  const std::vector<Known> known = Survey(folder, plan, expected);
  const auto missing = std::ranges::find(known, Known::kNot);
  if (missing != known.end()) throw NotWritten(folder, missing - known.begin());
  if (std::ranges::count(known, Known::kByNote) == 0) return;
  RecallShards(folder, plan, ParseManifest(expected), [&](const pb::WrittenShard& written) {
    if (known[written.shard()] == Known::kByIndex) WriteNote(folder, written);
  });
  WriteIndexAndManifestFromNotes(folder, plan);
}

// Makes room for another attempt at a shard whose file nothing tells of.
void RemoveShard(const std::string& folder, const pb::OutputPlan& plan, uint64_t shard,
                 uint64_t stamp) {
  if (StampOfShard(folder, plan, shard) != stamp) return;
  Storage& storage = StorageFor(folder);
  int versions = 0;
  while (storage.Stat(NotePath(folder, shard, versions))) ++versions;
  while (versions > 0) storage.Remove(NotePath(folder, shard, --versions));
  DiscardShard(folder, plan, shard, stamp);
}

}  // namespace

std::vector<uint64_t> BeginSharedOutput(const std::string& folder, const pb::OutputPlan& plan,
                                        std::string_view manifest_json) {
  const std::string expected = StoredManifestJson(plan, manifest_json);
  if (!IsFinished(folder, expected)) Claim(folder, expected);
  const std::set<std::string> names = NamesIn(folder);
  std::vector<uint64_t> stamps(plan.shards());
  InParallel(stamps.size(), RequestsAtOnce(folder), [&](size_t shard) {
    if (!names.contains(StoredShardName(plan, shard))) return;
    stamps[shard] = StampOfShard(folder, plan, shard);
  });
  const std::vector<Known> known = Survey(folder, plan, expected);
  for (uint64_t shard = 0; shard < plan.shards(); ++shard) {
    if (known[shard] != Known::kNot) continue;
    if (stamps[shard] != 0) RemoveShard(folder, plan, shard, stamps[shard]);
    stamps[shard] = 0;
  }
  if (std::ranges::count(stamps, 0) > 0)
    StorageFor(folder).MakeFolder(JoinPath(folder, kNotesName));
  return stamps;
}

bool IsSharedOutputFinished(const std::string& folder) {
  return StorageFor(folder).Stat(JoinPath(folder, kManifestName)).has_value();
}

bool HasSharedShard(const std::string& folder, const pb::OutputPlan& plan, uint64_t shard) {
  return ReadNote(folder, plan, shard).has_value();
}

bool CommitSharedShard(const std::string& folder, const pb::WrittenShard& shard, FileWriter& file) {
  WriteNote(folder, shard);
  return file.CommitUnlessTaken();
}

void FinishSharedOutput(const std::string& folder, const pb::OutputPlan& plan,
                        std::string_view manifest_json) {
  const std::string expected = StoredManifestJson(plan, manifest_json);
  bool was_finished = IsFinished(folder, expected);
  try {
    if (!was_finished) WriteIndexAndManifestFromNotes(folder, plan);
  } catch (const Error&) {
    was_finished = IsFinished(folder, expected);  // By another attempt, meanwhile.
    if (!was_finished) throw;
  }
  if (was_finished) FitIndexToShards(folder, plan, expected);
  Storage& storage = StorageFor(folder);
  storage.Remove(JoinPath(folder, kNotesName));
  for (const std::string& name : storage.Names(folder)) {
    if (name.ends_with(kUnfinishedSuffix)) storage.Remove(JoinPath(folder, name));
  }
}

}  // namespace eshuf
