// A cache's source, as a job uses it to give a block one more holder.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/coordinator/membership/member.h"
#include "runtime/base/task.h"

namespace eshuf {

class CacheSource {
 public:
  // Places of consecutive blocks in the dataset.
  struct Blocks {
    uint32_t begin = 0;
    uint32_t end = 0;
  };

  virtual ~CacheSource() = default;

  // Looks through the whole dataset. The other calls need that.
  virtual Task<> Index() = 0;

  // The blocks that can only be read in order with this one. No value if it has no source.
  [[nodiscard]] virtual std::optional<Blocks> StretchOf(uint32_t block) const = 0;

  // Has the worker store these blocks of one stretch, checked against their digests, and calls
  // `on_stored` for each in order. No document lists the copies. Throws as pb::RereadUnit says, and
  // kUnavailable if the worker codes a block in other bytes.
  virtual Task<> Copy(Blocks blocks, const Member& worker,
                      std::function<void(uint32_t block)> on_stored) = 0;
};

// By a dataset's place in a job. Null for one that is no cache.
using CacheSources = std::vector<std::shared_ptr<CacheSource>>;

}  // namespace eshuf
