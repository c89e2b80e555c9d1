// The blobs of some documents, without a copy of each.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <vector>

#include "cluster/coordinator/fleet/packed.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

bool Lists(const pb::Blob& blob, WorkerId worker);

class BlobList {
 public:
  using Visit = std::function<void(const pb::Blob&)>;
  using VisitWithHome = std::function<void(const pb::Blob&, WorkerId)>;

  BlobList() = default;
  explicit BlobList(pb::Blob blob);

  // Blocks left in place and empty segments are not among them.
  explicit BlobList(std::shared_ptr<const PackedDataset> dataset);
  explicit BlobList(std::shared_ptr<const PackedEpoch> epoch);

  void Append(const BlobList& more);
  void ForEach(const Visit& visit) const;

  // For an event loop, which need not wait: `visit` may run on other threads.
  [[nodiscard]] Task<> ForEachOffloaded(Host& host, Visit visit) const;

  // For an event loop, whose other tasks run between the steps. The home is 0 for a blob that is no
  // block.
  [[nodiscard]] Task<> ForEachInSteps(Host& host, VisitWithHome visit) const;

  [[nodiscard]] size_t size() const { return size_; }  // At most.

 private:
  struct Stretch {
    size_t size;
    std::function<void(size_t begin, size_t end, const VisitWithHome&)> visit;
  };

  void ForEachIn(size_t begin, size_t end, const VisitWithHome& visit) const;

  std::vector<Stretch> stretches_;
  size_t size_ = 0;
};

}  // namespace eshuf
