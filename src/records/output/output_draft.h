// A folder of output that one process writes, and that appears whole or not at all:
//
//   OutputDraft draft(path);                      // Before any work: it may refuse.
//   ShardWriter writer(draft.folder(), plan, k);  // For each shard, on any thread.
//   written[k] = writer.Finish();
//   draft.Commit(plan, written);
#pragma once

#include <memory>
#include <span>
#include <string>

#include "records/format/format.pb.h"

namespace eshuf {

class FolderDraft;
class S3Draft;

// The draft is removed by the destructor, and by a signal such as SIGTERM, which then ends the
// process as usual. A process has one draft at a time. See folder_draft.h and s3_draft.h.
class OutputDraft {
 public:
  // Throws kConflict if `path` is not empty, or is known to be written by another process.
  explicit OutputDraft(const std::string& path);
  OutputDraft(const OutputDraft&) = delete;
  OutputDraft& operator=(const OutputDraft&) = delete;
  ~OutputDraft();

  // Where the shards go until Commit.
  [[nodiscard]] std::string folder() const;

  // Adds the index and the manifest, and makes the folder appear, durably. Of several drafts of one
  // path, at most one succeeds, whether or not locks work.
  void Commit(const pb::OutputPlan& plan, std::span<const pb::WrittenShard> shards);

 private:
  std::unique_ptr<FolderDraft> local_;  // One of the two is set.
  std::unique_ptr<S3Draft> s3_;
};

}  // namespace eshuf
