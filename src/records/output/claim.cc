#include "records/output/claim.h"

#include "records/format/manifest.h"
#include "records/input/own_output.h"
#include "records/output/shard_index.h"
#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

// A shard has one note for each version of its bytes: the claim's name, and a pb::WrittenShard.
std::string NotePath(const Claim& claim, uint64_t shard, int version) {
  return JoinPath(claim.NotesFolder(),
                  version == 0 ? std::to_string(shard) : fmt::format("{}.{}", shard, version));
}

std::string LoneCrPath(const std::string& folder) {
  return JoinPath(JoinPath(folder, kNotesName), "lone-cr");
}

}  // namespace

std::string Claim::NotesFolder() const { return JoinPath(folder, kNotesName); }
std::string Claim::Path() const { return JoinPath(NotesFolder(), name); }
bool Claim::Holds() const { return StorageFor(folder).Stat(Path()).has_value(); }

void Claim::Require() const {
  if (Holds()) return;
  throw Error(ErrorKind::kNotFound,
              "{}: this export's files are not there; the folder may have been emptied", folder);
}

std::optional<pb::WrittenShard> Claim::ReadNote(const pb::OutputPlan& plan, uint64_t shard) const {
  const uint64_t bytes_max = kMiB + (plan.record_bytes() / kKiB);  // Far more than any has.
  const auto read = [&](int version) {
    return ReadFile(NotePath(*this, shard, version), bytes_max);
  };
  std::optional<std::string> note = read(0);
  if (!note) return std::nullopt;
  const auto file = StorageFor(folder).Stat(JoinPath(folder, StoredShardName(plan, shard)));
  std::optional<pb::WrittenShard> fitting;
  for (int version = 1; note && file; note = read(version++)) {
    pb::WrittenShard written;
    if (!note->starts_with(name) || !written.ParseFromString(note->substr(name.size())) ||
        written.stored_bytes() != file->size()) {
      continue;
    }
    if (fitting) return std::nullopt;
    fitting = std::move(written);
  }
  return fitting;
}

void Claim::WriteNote(const pb::WrittenShard& shard) const {
  const std::string note = name + shard.SerializeAsString();
  for (int version = 0;; ++version) {
    const std::string path = NotePath(*this, shard.shard(), version);
    const std::unique_ptr<FileWriter> file = StorageFor(folder).Create(path);
    file->Append(note);
    if (file->CommitUnlessTaken() || ReadFile(path, note.size() + 1) == note) return;
  }
}

void Claim::RemoveNotes(uint64_t shard) const {
  Storage& storage = StorageFor(folder);
  int versions = 0;
  while (storage.Stat(NotePath(*this, shard, versions))) ++versions;
  while (versions > 0) storage.Remove(NotePath(*this, shard, --versions));
}

bool Claim::CommitShard(const pb::WrittenShard& shard, FileWriter& file) const {
  Require();
  if (shard.lone_cr()) NoteLoneCr(folder);
  WriteNote(shard);
  if (file.CommitUnlessTaken()) return true;
  // Whoever has finished the folder has not seen this note, and may be the last to look.
  if (!Holds() && FindManifest(folder)) RemoveNotes(shard.shard());
  return false;
}

void NoteLoneCr(const std::string& folder) {
  StorageFor(folder).MakeFolder(JoinPath(folder, kNotesName));
  if (!IsLoneCrNoted(folder)) WriteFile(LoneCrPath(folder), "");
}

bool IsLoneCrNoted(const std::string& folder) {
  return StorageFor(folder).Stat(LoneCrPath(folder)).has_value();
}

}  // namespace eshuf
