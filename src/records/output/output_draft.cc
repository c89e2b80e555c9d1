#include "records/output/output_draft.h"

#include "records/files/storage.h"
#include "records/output/dataset_card.h"
#include "records/output/folder_draft.h"
#include "records/output/s3_draft.h"
#include "records/output/shard_index.h"
#include "records/output/shard_writer.h"
#include "records/s3/location.h"
#include "runtime/base/error.h"

namespace eshuf {

OutputDraft::OutputDraft(const std::string& path) {
  if (IsS3Url(path)) {
    s3_ = std::make_unique<S3Draft>(path);
    return;
  }
  RequireLocalPath(path);
  local_ = std::make_unique<FolderDraft>(path);
}

OutputDraft::~OutputDraft() = default;

std::string OutputDraft::folder() const { return s3_ ? s3_->folder() : local_->folder(); }

void OutputDraft::Commit(const pb::OutputPlan& plan, std::span<const pb::WrittenShard> shards) {
  CHECK(shards.size() == plan.shards());
  if (s3_) s3_->CheckClaim();
  const std::unique_ptr<FileWriter> index =
      StorageFor(folder()).Create(JoinPath(folder(), kIndexName));
  const Descriptions texts =
      WriteIndex(*index, folder(), plan, [&](uint64_t shard) { return shards[shard]; });
  index->Commit();
  for (const auto& [name, text] : OptionalFiles(plan)) WriteFile(JoinPath(folder(), name), text);
  WriteFile(JoinPath(folder(), kDatasetCardName), texts.card);
  WriteFile(JoinPath(folder(), kManifestName), texts.manifest);
  if (s3_) {
    s3_->Publish();
  } else {
    local_->Publish();
  }
}

}  // namespace eshuf
