// The blobs of some documents, without a copy of each.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "cluster/coordinator/documents/holder_sets.h"
#include "cluster/coordinator/documents/packed.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

bool Lists(const pb::Blob& blob, WorkerId worker);

class BlobList {
 public:
  using VisitNumbered = std::function<void(const pb::Blob&, size_t number)>;
  using VisitWithHome = std::function<void(const pb::Blob&, size_t number, WorkerId home)>;

  enum class Kind : uint8_t { kSingle, kOfDocument };

  BlobList() = default;
  explicit BlobList(pb::Blob blob);

  // Blocks left in place and empty segments are not among them. A dataset's keys are numbered
  // first.
  explicit BlobList(std::shared_ptr<const PackedDataset> dataset);
  explicit BlobList(std::shared_ptr<const PackedEpoch> epoch);

  void Append(const BlobList& more);

  // For an event loop, whose other tasks run between the steps. The home is 0 for a blob that is no
  // block.
  [[nodiscard]] Task<> ForEachInSteps(Host& host, VisitWithHome visit) const;

  // For an event loop, which need not wait: `visit` may run on other threads.
  [[nodiscard]] Task<> ForEachOffloaded(Host& host, std::optional<Kind> kind,
                                        VisitNumbered visit) const;

  // Of the documents' blobs.
  [[nodiscard]] Task<std::shared_ptr<const HolderSets>> Sets(Host& host) const;

  [[nodiscard]] pb::Blob At(size_t number) const;
  [[nodiscard]] size_t size() const { return size_; }  // At most.
  [[nodiscard]] size_t singles() const { return singles_; }

 private:
  struct Stretch {
    size_t end;  // The number after that of its last blob.
    std::variant<pb::Blob, std::shared_ptr<const PackedDataset>, std::shared_ptr<const PackedEpoch>>
        blobs;
  };

  void ForEachIn(size_t begin, size_t end, std::optional<Kind> kind,
                 const VisitWithHome& visit) const;
  [[nodiscard]] const PackedDataset* OnlyDataset() const;

  std::vector<Stretch> stretches_;
  size_t size_ = 0;
  size_t singles_ = 0;
};

}  // namespace eshuf
