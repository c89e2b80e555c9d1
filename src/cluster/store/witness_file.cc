#include "cluster/store/witness_file.h"

#include "cluster/store/checked_file.h"

namespace eshuf {
namespace {

constexpr const char* kFile = "witnesses";
constexpr Duration kDiskPatience = 2s;

}  // namespace

Task<pb::KeptWitnesses> WitnessFile::Exchange(const pb::KeptWitnesses& told) {
  const Semaphore::Permit turn =
      co_await Within(*host_, kDiskPatience, "the disk", turns_.Acquire());
  if (told.has_witnesses()) {
    const std::string bytes = told.witnesses().SerializeAsString();
    if (std::exchange(synced_, std::nullopt) != bytes) {
      co_await host_->Offload([&] {
        SaveCheckedFile(*disk_, kFile, bytes);
        KeepRoomForCheckedFile(*disk_, kFile, 2 * bytes.size());  // A full cluster may grow.
      });
    }
    synced_ = bytes;
    co_return pb::KeptWitnesses();
  }
  std::optional<std::string> bytes;
  co_await host_->Offload([&] { bytes = LoadCheckedFile(*disk_, kFile); });
  pb::KeptWitnesses kept;
  if (bytes && !kept.mutable_witnesses()->ParseFromString(*bytes)) kept.Clear();
  co_return kept;
}

}  // namespace eshuf
