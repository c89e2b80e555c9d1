// Adds a dataset, or one part of it, to a cluster.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "cluster/client/api_client.h"
#include "cluster/protocol/load_messages.pb.h"
#include "records/input/input.h"
#include "runtime/base/task.h"

namespace eshuf {

// Records in units, which can be read side by side. Calls come through Host::Offload.
class BatchSource {
 public:
  virtual ~BatchSource() = default;

  [[nodiscard]] virtual pb::Format format() const = 0;

  // Cuts the records into units of about `unit_bytes`, and counts those. It is called first, and
  // again for other units.
  virtual size_t Plan(uint64_t unit_bytes) = 0;

  // As UnitReader::Open.
  virtual std::unique_ptr<UnitReader> Open(size_t unit, const ReadLimits& limits,
                                           std::span<char> buffer) = 0;

  // About how many bytes the input has, without what cannot be told before it is read.
  [[nodiscard]] virtual uint64_t bytes() const = 0;

  // Whether a unit can be read again, should every copy of one of its blocks be lost.
  [[nodiscard]] virtual bool repeatable() const = 0;
};

struct AddOptions {
  std::string dataset;
  uint32_t part = 0;
  uint32_t parts = 1;
  bool cache = false;  // Only for AddFiles. See pb::DatasetContents::cached.
  bool plain = false;  // Only for AddFiles. Records are not coded, even if they would shrink.
  // With this, the load soon fails with kExhausted if it has more bytes, or if any worker is full.
  std::optional<uint64_t> plain_bytes_max{};
  // For blocks being compressed and sent. Each core that reads has one more.
  uint64_t pool_bytes = 512 * kMiB;
  std::function<void(uint64_t file_bytes_read)> on_progress;

  // Whether a host's name or address is this machine's. It may block, and may be left empty.
  std::function<bool(const std::string&)> is_own_host;
};

struct AddResult {
  pb::PartSummary summary;
  uint32_t parts_missing = 0;  // The dataset exists once this is 0.
  bool repeated = false;       // The same records were there already, so nothing was sent,
  size_t blocks_repaired = 0;  // but for these, which the cluster had lost.
  pb::ReadCounts counts;
  size_t units_read_here = 0;
  size_t units_read_by_workers = 0;
  std::string beyond_workers;  // Why they could not read a file of the source again, if so.
};

// These return once every block has its synced copies and the part is recorded. Repeating one is
// harmless, and sends only what the cluster lacks. They ride out faults, and throw kConflict if the
// part is there with other records.

// This process reads the records and sends them.
Task<AddResult> AddFromSource(ApiClient& api, AddOptions options, BatchSource& source);

// The workers read the objects in S3 that they may and can, and this process reads the rest.
// With `in_place`, the workers read all the files, whose paths must be absolute, and store nothing.
// They also read all of a cache.
Task<AddResult> AddFiles(ApiClient& api, AddOptions options, Inputs inputs, bool in_place);

}  // namespace eshuf
