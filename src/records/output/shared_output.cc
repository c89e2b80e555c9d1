#include "records/output/shared_output.h"

#include <algorithm>
#include <atomic>
#include <set>

#include "records/files/in_parallel.h"
#include "records/files/storage.h"
#include "records/format/parquet_header.h"
#include "records/input/own_output.h"
#include "records/output/dataset_card.h"
#include "records/output/output_reader.h"
#include "records/output/parquet_shards.h"
#include "records/output/shard_check.h"
#include "records/output/shard_index.h"
#include "records/output/shard_writer.h"
#include "records/s3/object_writer.h"
#include "records/s3/open_uploads.h"
#include "runtime/base/checksum.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

constexpr int kTriesMax = 10;
constexpr std::string_view kCompressionNote = "compression";

// At 15 ms a request, more would pass the 5,500 reads a second that S3 allows a prefix.
size_t ShardsAtOnce(const std::string& folder) { return IsS3Url(folder) ? 64 : 1; }

Error Occupied(const std::string& folder, std::string_view by) {
  return {ErrorKind::kConflict,
          "{}: the output folder is not empty (it holds {}), and is never overwritten", folder, by};
}

Error NotWritten(const std::string& folder, uint64_t shard) {
  return {ErrorKind::kNotFound, "{}: shard {} has not been written", folder, shard};
}

// Sorted. A set would take three times the memory, and there may be a million.
std::vector<std::string> NamesIn(const std::string& folder) {
  std::vector<std::string> names = StorageFor(folder).Names(folder);
  std::ranges::sort(names);
  return names;
}

Manifest WithStoredNames(const pb::OutputPlan& plan, Manifest manifest) {
  for (uint64_t shard = 0; shard < manifest.shards.size(); ++shard) {
    manifest.shards[shard].name = StoredShardName(plan, shard);
  }
  return manifest;
}

// Another writer may have just removed the file.
bool IsOfUnreadableShard(const Error& error) {
  const ErrorKind kind = error.kind();
  return kind == ErrorKind::kInvalid || kind == ErrorKind::kCorrupt || kind == ErrorKind::kNotFound;
}

Error OtherCompression(const std::string& folder, bool zstd) {
  return Occupied(folder, zstd ? "Parquet without --compress" : "Parquet with --compress zstd");
}

// Neither names nor manifest tell Parquet's compression, so the first shard with rows does.
void RequireShardsCompressed(const std::string& folder, const Manifest& manifest, bool zstd) {
  const std::vector<std::string> names = NamesIn(folder);
  for (const ShardEntry& shard : manifest.shards) {
    if (shard.records == 0 || !std::ranges::binary_search(names, shard.name)) continue;
    FooterFindings footer;
    try {
      if (const auto file = StorageFor(folder).Stat(JoinPath(folder, shard.name)))
        ReadParquetSchema(*file, {}, {}, &footer);
    } catch (const Error& error) {
      if (!IsOfUnreadableShard(error)) throw;
    }
    if (footer.is_zstd == zstd) return;
    if (footer.is_zstd) throw OtherCompression(folder, zstd);
  }
}

// Of the writers that begin at once, before any shard is there, the first decides.
void AgreeOnCompression(const Claim& claim, bool zstd) {
  const std::string path = JoinPath(claim.NotesFolder(), kCompressionNote);
  const std::string own = zstd ? "zstd" : "snappy";
  if (!ReadFile(path)) {
    const std::unique_ptr<FileWriter> note = StorageFor(path).Create(path);
    note->Append(own);
    note->CommitUnlessTaken();
  }
  if (ReadFile(path).value_or(own) != own) throw OtherCompression(claim.folder, zstd);
}

// By the first shard that can be read.
bool HasSchemaOf(const std::string& folder, const pb::Format& format, const Manifest& manifest) {
  for (const ShardEntry& shard : manifest.shards) {
    const auto file = StorageFor(folder).Stat(JoinPath(folder, shard.name));
    if (!file) continue;
    try {
      pb::ParquetSchema schema = ParseParquetHeader(ParquetHeaderOfShard(*file));
      // 0.2.0 kept metadata that settling would rewrite, and its epochs are still written so.
      schema.set_settled(HasOldRows(format));
      pb::Format found = format;
      found.set_header(ParquetHeaderOf(schema));
      return OutputId(found, manifest) == OutputId(format, manifest);
    } catch (const Error& error) {
      if (!IsOfUnreadableShard(error)) throw;
    }
  }
  return false;
}

// An attempt may have begun one after another had completed that file, and then have been killed.
void AbortUnfinishedUploads(const std::string& folder, const Manifest& manifest) {
  std::vector<std::string_view> names = {kIndexName};
  for (const ShardEntry& shard : manifest.shards) {
    // A file of Parquet may be larger than its rows.
    if (shard.bytes > S3PartBytes(0) / 2) names.push_back(shard.name);
  }
  std::atomic<bool> lists = true;
  InParallel(names.size(), ShardsAtOnce(folder), [&](size_t index) {
    if (lists && !AbortUploadsOf(S3Location::Parse(JoinPath(folder, names[index])))) lists = false;
  });
}

}  // namespace

void RequireNoOtherShards(const std::string& folder, const Manifest& manifest) {
  const std::vector<std::string> own = ShardFileNames(manifest);
  for (const std::string& name : NamesIn(folder)) {
    if (name.starts_with("shard-") && !BelongsToShards(own, name)) throw Occupied(folder, name);
  }
}

SharedOutput::SharedOutput(std::string folder, pb::OutputPlan plan, Manifest manifest)
    : plan_(std::move(plan)),
      manifest_(WithStoredNames(plan_, std::move(manifest))),
      claim_{.folder = std::move(folder),
             .name = std::string(kClaimPrefix) + OutputId(plan_.format(), manifest_)},
      index_offsets_{kIndexHeaderBytes} {
  const std::string json = ManifestJson(manifest_);
  manifest_bytes_ = json.size();
  manifest_hash_ = Sha256(json);
  for (const ShardEntry& shard : manifest_.shards) {
    index_offsets_.push_back(index_offsets_.back() + MarksBytes(plan_, shard) +
                             FrameOffsetsBytes(plan_, shard));
  }
}

bool SharedOutput::Has(std::string_view name, std::string_view bytes) const {
  return ReadFile(JoinPath(folder(), name), bytes.size() + 1) == bytes;
}

// Throws kConflict if the folder holds another finished output. No manifest tells of a schema.
bool SharedOutput::IsFinished() const {
  const std::optional<pb::InputFile> file = FindManifest(folder());
  const auto found = file ? ReadFile(file->path(), manifest_bytes_ + 1) : std::nullopt;
  if (!found) return false;
  if (Sha256(*found) != manifest_hash_) throw Occupied(folder(), "another manifest");
  if (IsParquet(plan_.format()) &&
      !Has(kDatasetCardName, DatasetCardYaml(plan_.format(), manifest_)) &&
      !HasSchemaOf(folder(), plan_.format(), manifest_)) {
    throw Occupied(folder(), "these rows, but perhaps with another schema");
  }
  return true;
}

// The claim goes only once the manifest is there, so it is looked for first.
void SharedOutput::RequireOurs() const {
  const bool claimed = claim_.Holds();
  if (!IsFinished() && !claimed) claim_.Require();
}

// 0.2.0 named its claim by the manifest alone, so only its shards can tell a Parquet schema.
Claim SharedOutput::OldClaim() const {
  return {.folder = folder(), .name = std::string(kClaimPrefix) + Hex(manifest_hash_)};
}

bool SharedOutput::WasBegunByOldRelease(const std::vector<std::string>& names) const {
  if (!IsParquet(plan_.format()) || !OldClaim().Holds()) return false;
  const auto is_there = [&](const ShardEntry& shard) {
    return std::ranges::binary_search(names, shard.name);
  };
  return std::ranges::none_of(manifest_.shards, is_there) ||
         HasSchemaOf(folder(), plan_.format(), manifest_);
}

// Shards appear only under a claim, which goes only once the manifest is there. So looking in this
// order, another attempt's shards are never taken for somebody else's.
void SharedOutput::ClaimEmptyFolder() const {
  const std::vector<std::string> names = NamesIn(folder());
  if (!WasBegunByOldRelease(names) && !claim_.Holds()) {
    if (IsFinished()) return;
    for (const std::string& name : names) {
      if (name != kNotesName && name != "lost+found") throw Occupied(folder(), name);
    }
  }
  // Every writer shows itself before it looks for others, so of two at least one sees the other.
  PutClaim([&](const std::vector<std::string>& noted) {
    for (const std::string& name : noted) {
      if (name.starts_with(kClaimPrefix) && name != claim_.name && name != OldClaim().name) {
        throw Occupied(folder(), "another unfinished export");
      }
    }
    for (const std::string& name : NamesIn(folder())) {
      if (name.starts_with(kDraftName)) throw Occupied(folder(), name);
    }
    // Its finisher has not seen this claim, and this attempt may be stopped before it finishes too.
    if (IsFinished()) StorageFor(folder()).Remove(claim_.Path());
  });
}

// `check` is given the names beside the claim, and may refuse the folder.
void SharedOutput::PutClaim(
    const std::function<void(const std::vector<std::string>&)>& check) const {
  Storage& storage = StorageFor(folder());
  const bool resumed = claim_.Holds();
  if (!resumed) {
    storage.MakeFolder(claim_.NotesFolder());
    WriteFile(claim_.Path(), "");
  }
  try {
    const std::vector<std::string> noted = storage.Names(claim_.NotesFolder());
    if (std::ranges::count(noted, claim_.name) == 0 && claim_.Holds()) {
      throw Error(ErrorKind::kConflict,
                  "{}: what is written under this path is not listed under it, so the folder may "
                  "not be empty. Check the path for a doubled slash",
                  folder());
    }
    check(noted);
  } catch (const Error& error) {
    // An earlier attempt may still be writing under the claim.
    if (!resumed && error.kind() == ErrorKind::kConflict) storage.Remove(claim_.Path());
    throw;
  }
}

// What tells of each shard's file. Notes are read first, since they go only after the index has
// taken them in. A note that says what the index says does not count.
std::vector<SharedOutput::Known> SharedOutput::Survey() const {
  const std::vector<std::string> names = NamesIn(folder());
  const std::vector<std::string> noted = NamesIn(claim_.NotesFolder());
  const auto is_listed = [&](size_t shard) {
    return std::ranges::binary_search(names, manifest_.shards[shard].name);
  };
  std::vector<Known> known(plan_.shards());
  std::vector<uint32_t> crcs_of_parts(plan_.shards());
  InParallel(known.size(), ShardsAtOnce(folder()), [&](size_t shard) {
    if (!is_listed(shard) || !std::ranges::binary_search(noted, std::to_string(shard))) return;
    if (const std::optional<pb::WrittenShard> note = claim_.ReadNote(plan_, shard)) {
      known[shard] = Known::kByNote;
      crcs_of_parts[shard] = Crc32(note->index());
    }
  });
  if (!IsFinished()) return known;
  std::vector<std::optional<uint64_t>> sizes(plan_.shards());
  InParallel(sizes.size(), ShardsAtOnce(folder()), [&](size_t shard) {
    if (!is_listed(shard)) return;
    const std::string path = JoinPath(folder(), manifest_.shards[shard].name);
    if (const auto file = StorageFor(path).Stat(path)) sizes[shard] = file->size();
  });
  bool has_index = false;
  RecallShards(folder(), plan_, manifest_, [&](const pb::WrittenShard& written) {
    has_index = true;
    const uint64_t shard = written.shard();
    if (known[shard] == Known::kByNote ? crcs_of_parts[shard] == Crc32(written.index())
                                       : sizes[shard] == written.stored_bytes()) {
      known[shard] = Known::kByIndex;
    }
  });
  for (uint64_t shard = 0; !has_index && shard < known.size(); ++shard) {
    if (sizes[shard] && !std::ranges::binary_search(noted, std::to_string(shard)))
      known[shard] = Known::kNotYet;
  }
  return known;
}

std::vector<uint64_t> SharedOutput::Look() {
  if (!has_looked_ && !IsFinished()) ClaimEmptyFolder();
  RequireNoOtherShards(folder(), manifest_);
  if (!has_looked_ && IsParquet(plan_.format())) {
    RequireShardsCompressed(folder(), manifest_, plan_.zstd());
    if (!IsFinished()) AgreeOnCompression(claim_, plan_.zstd());
  }
  has_looked_ = true;
  const std::vector<std::string> names = NamesIn(folder());
  std::vector<uint64_t> stamps(plan_.shards());
  InParallel(stamps.size(), ShardsAtOnce(folder()), [&](size_t shard) {
    if (!std::ranges::binary_search(names, manifest_.shards[shard].name)) return;
    stamps[shard] = StampOfShard(folder(), plan_, shard);
  });
  RequireOurs();  // So a file that still has its stamp is no other output's, and may be removed.
  // Once damaged shards are gone, only the card may be left to tell the schema.
  if (IsParquet(plan_.format()) && IsFinished()) PublishCard();
  const std::vector<Known> known = Survey();
  for (uint64_t shard = 0; shard < plan_.shards(); ++shard) {
    // Its writer's note will tell whether the file can stay.
    if (known[shard] == Known::kNotYet) stamps[shard] = 0;
    if (known[shard] != Known::kNot) continue;
    const uint64_t stamp = std::exchange(stamps[shard], 0);
    if (stamp == 0 || StampOfShard(folder(), plan_, shard) != stamp) continue;
    claim_.RemoveNotes(shard);
    DiscardShard(folder(), plan_, shard, stamp);
  }
  if (std::ranges::count(stamps, 0) > 0 && IsFinished()) {
    PutClaim([&](const std::vector<std::string>& /*noted*/) {
      if (!IsFinished()) throw Error(ErrorKind::kConflict, "{}: it was emptied", folder());
    });
  }
  return stamps;
}

bool SharedOutput::DiscardDamagedParquet(std::span<const uint64_t> stamps,
                                         const std::function<bool(uint64_t)>& chosen) const {
  bool damaged = false;
  std::vector<bool> checked(stamps.size());
  const auto is_due = [&](uint64_t shard) {
    return stamps[shard] != 0 && !checked[shard] && chosen(shard);
  };
  const auto check = [&](const pb::WrittenShard& written) {
    const uint64_t shard = written.shard();
    if (!is_due(shard)) return;
    checked[shard] = true;
    const ShardEntry& entry = manifest_.shards[shard];
    const auto file = StorageFor(folder()).Stat(JoinPath(folder(), entry.name));
    try {
      if (file) return CheckParquetFile(*file, entry, written.index());
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::kCorrupt) throw;
    }
    DiscardShard(folder(), plan_, shard, stamps[shard]);
    damaged = true;
  };
  for (uint64_t shard = 0; shard < stamps.size(); ++shard) {
    if (!is_due(shard)) continue;
    if (const std::optional<pb::WrittenShard> note = claim_.ReadNote(plan_, shard)) check(*note);
  }
  if (IsFinished()) RecallShards(folder(), plan_, manifest_, check);
  return damaged;
}

// A file is replaced only after it was found to be there and the folder still ours, so an attempt
// that is paused at any one step never replaces another output's.
void SharedOutput::Publish(std::string_view name,
                           const std::function<void(FileWriter&)>& fill) const {
  for (const bool replace : {false, true}) {
    const std::unique_ptr<FileWriter> file = StorageFor(folder()).Create(JoinPath(folder(), name));
    fill(*file);
    RequireOurs();
    if (replace) return file->Commit();
    if (file->CommitUnlessTaken()) return;
  }
}

void SharedOutput::PublishText(std::string_view name, std::string_view text) const {
  if (!Has(name, text)) Publish(name, [&](FileWriter& file) { file.Append(text); });
}

// Notes go only after the card has taken them in, so they are read first.
void SharedOutput::PublishCard() const {
  const bool lone_cr = IsLoneCrNoted(folder()) ||
                       Has(kDatasetCardName, DatasetCardYaml(plan_.format(), manifest_, true));
  PublishText(kDatasetCardName, DatasetCardYaml(plan_.format(), manifest_, lone_cr));
}

void SharedOutput::PublishOptionalFiles() const {
  for (const auto& [name, text] : OptionalFiles(plan_)) PublishText(name, text);
}

void SharedOutput::PublishIndexFromNotes() const {
  std::vector<std::optional<pb::WrittenShard>> ahead(ShardsAtOnce(folder()));
  const WrittenShardSource noted = [&](uint64_t shard) {
    if (shard % ahead.size() == 0) {
      InParallel(std::min(ahead.size(), plan_.shards() - shard), ahead.size(),
                 [&](size_t index) { ahead[index] = claim_.ReadNote(plan_, shard + index); });
    }
    if (auto& written = ahead[shard % ahead.size()]) return *std::move(written);
    throw NotWritten(folder(), shard);
  };
  Publish(kIndexName, [&](FileWriter& file) { WriteIndex(file, folder(), plan_, noted); });
}

// For a finished folder. It writes the index again if a repair has given a shard other bytes.
void SharedOutput::FitIndexToShards() const {
  const std::vector<Known> known = Survey();
  const auto missing = std::ranges::find_if(known, [](Known how) { return how < Known::kByNote; });
  if (missing != known.end()) throw NotWritten(folder(), missing - known.begin());
  if (std::ranges::count(known, Known::kByNote) == 0) return;
  RecallShards(folder(), plan_, manifest_, [&](const pb::WrittenShard& written) {
    if (known[written.shard()] == Known::kByIndex) claim_.WriteNote(written);
  });
  PublishIndexFromNotes();
}

void SharedOutput::Finish() const {
  RequireNoOtherShards(folder(),
                       manifest_);  // In S3, an earlier export may have uploaded one late.
  bool was_finished = IsFinished();
  try {
    if (!was_finished) {
      PublishIndexFromNotes();
      PublishOptionalFiles();
      PublishCard();
      PublishText(kManifestName, ManifestJson(manifest_));
    }
  } catch (const Error&) {
    was_finished = IsFinished();  // By another attempt, meanwhile.
    if (!was_finished) throw;
  }
  Storage& storage = StorageFor(folder());
  if (was_finished) {
    FitIndexToShards();
    PublishOptionalFiles();
    PublishCard();
  }
  static_cast<void>(RemoveUnfinishedFiles());
  if (IsS3Url(folder())) AbortUnfinishedUploads(folder(), manifest_);
  if (!IsFinished()) throw Error(ErrorKind::kConflict, "{}: it was emptied", folder());
  storage.Remove(claim_.NotesFolder());
}

// Returns whether there were any. A writer that still lives fails, and is asked again.
bool SharedOutput::RemoveUnfinishedFiles() const {
  std::vector<std::string> names = NamesIn(folder());
  std::erase_if(names, [](const std::string& name) { return !name.ends_with(kUnfinishedSuffix); });
  if (names.empty()) return false;
  RequireOurs();
  for (const std::string& name : names) StorageFor(folder()).Remove(JoinPath(folder(), name));
  return true;
}

void SharedOutput::PrepareRetry(const Error& failure, int earlier_tries) const {
  const bool lasts =
      failure.kind() == ErrorKind::kConflict || failure.kind() == ErrorKind::kUnavailable;
  if ((lasts && earlier_tries > 0) || earlier_tries == kTriesMax) throw Error(failure);
  try {
    if (failure.kind() == ErrorKind::kExhausted && RemoveUnfinishedFiles()) return;
    if (FindManifest(folder())) return;
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the first failure says more.
  }
  throw Error(failure);
}

}  // namespace eshuf
