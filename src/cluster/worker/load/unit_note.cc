#include "cluster/worker/load/unit_note.h"

#include "cluster/protocol/load_blocks.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

constexpr size_t kNoteBytesMax = 512 * kKiB;

}  // namespace

UnitNote::UnitNote(BlobStore& blobs, const pb::LoadUnit& request, std::string_view dictionary,
                   uint64_t stamp)
    : blobs_(&blobs), owner_(request.upload()) {
  pb::LoadUnit lasting = request;
  lasting.clear_roots();
  const std::string hash =
      Sha256(fmt::format("{} {}{}", stamp, lasting.SerializeAsString(), dictionary));
  name_ = fmt::format("{}{}-{}", kUnitNotePrefix, request.label(), Hex(hash.substr(0, 16)));
}

std::optional<pb::UnitStep> UnitNote::Recall() {
  try {
    const pb::Blob note = blobs_->Describe(owner_, name_);
    std::string bytes(note.size(), '\0');
    BlobReader(*blobs_, note).Read(0, bytes);
    pb::UnitStep all;
    if (!all.ParseFromString(bytes)) return std::nullopt;
    for (const pb::LoadedBlock& loaded : all.found().blocks()) {
      blobs_->Confirm(loaded.block().blob());
    }
    return all;
  } catch (const Error&) {
    return std::nullopt;
  }
}

void UnitNote::Add(pb::UnitStep step) {
  if (steps_.size() > kNoteBytesMax) return;
  for (pb::LoadedBlock& loaded : *step.mutable_found()->mutable_blocks()) {
    loaded.mutable_block()->mutable_blob()->clear_holders();
    loaded.clear_receipts();
  }
  // Counts of 0 would not replace those of an earlier step, but counts only rise.
  step.AppendToString(&steps_);
  if (!step.last()) return;
  BlobWriter writer(*blobs_, owner_, name_);
  writer.Append(steps_);
  writer.Commit();
}

}  // namespace eshuf
