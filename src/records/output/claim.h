// What the writers of a shared folder of output (see shared_output.h) keep in it while they work:
// their claim, which says which output this is, and notes on the shards. Calls block.
//
// Attempts may compress a shard into different bytes. So each notes its own before it commits, the
// first to commit wins, and the note that fits the file counts. Notes of other claims never count.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "records/files/storage.h"
#include "records/format/format.pb.h"

namespace eshuf {

inline constexpr std::string_view kClaimPrefix = "claim-";

struct Claim {
  [[nodiscard]] std::string NotesFolder() const;
  [[nodiscard]] std::string Path() const;
  [[nodiscard]] bool Holds() const;
  void Require() const;  // Throws kNotFound unless it holds.

  // No value unless the shard's file is there, and exactly one of its notes fits it.
  [[nodiscard]] std::optional<pb::WrittenShard> ReadNote(const pb::OutputPlan& plan,
                                                         uint64_t shard) const;
  void WriteNote(const pb::WrittenShard& shard) const;
  void RemoveNotes(uint64_t shard) const;

  // Notes what ShardWriter::End returned, and commits its file. False if another writer was first.
  // Throws as Require does. On a file system the unfinished file lies in the folder, so a writer
  // that is paused after that check loses it too if the folder is emptied.
  bool CommitShard(const pb::WrittenShard& shard, FileWriter& file) const;

  std::string folder;
  std::string name;
};

// Whoever writes or checks a shard with a lone CR tells the card's writer so.
void NoteLoneCr(const std::string& folder);
bool IsLoneCrNoted(const std::string& folder);

}  // namespace eshuf
