// What the two ways of turning input into blocks share: here, or on the workers.
#pragma once

#include <fmt/core.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/client/load/keys.h"
#include "cluster/client/load/part_dictionary.h"
#include "cluster/client/load/sender.h"
#include "cluster/client/load/session.h"
#include "cluster/client/load/upload.h"
#include "runtime/base/task.h"

namespace eshuf {

// Enough blocks that a unit's short last one matters little, and few enough to keep all cores busy.
inline constexpr uint64_t kBlocksPerUnit = 8;

struct LoadedUnit {
  pb::BlockList list;
  bool by_worker = false;
  uint64_t stamp = 0;          // Of the files that the worker has read.
  std::string beyond_workers;  // Why they could not read it, if its zstd window is too large.
  pb::ReadCounts counts;
};

// The work so far on one part.
struct PartLoad {
  PartLoad(ApiClient& api, const pb::UploadRequest& request, pb::Format its_format,
           const AddOptions& options)
      : session(api, request),
        format(std::move(its_format)),
        pool_bytes(options.pool_bytes),
        on_progress(options.on_progress) {
    if (!HasKeys(format)) return;
    keys.emplace(session, sender);
    dictionary.ChooseNone();  // Workers read the tar headers of stored samples.
  }

  [[nodiscard]] std::string Label(size_t unit) const {
    return fmt::format("{}-{}", session.request().part(), unit);
  }

  // `now` replaces the unit's earlier counts, also those of a failed attempt.
  void Count(LoadedUnit& unit, const pb::ReadCounts& now) {
    const pb::ReadCounts before = std::exchange(unit.counts, now);
    counts.set_file_bytes_read(counts.file_bytes_read() - before.file_bytes_read() +
                               now.file_bytes_read());
    counts.set_blank_lines_skipped(counts.blank_lines_skipped() - before.blank_lines_skipped() +
                                   now.blank_lines_skipped());
    counts.set_members_skipped(counts.members_skipped() - before.members_skipped() +
                               now.members_skipped());
    counts.set_headers_skipped(counts.headers_skipped() - before.headers_skipped() +
                               now.headers_skipped());
    counts.set_remainder_bytes_skipped(counts.remainder_bytes_skipped() -
                                       before.remainder_bytes_skipped() +
                                       now.remainder_bytes_skipped());
    if (on_progress) on_progress(counts.file_bytes_read());
  }

  UploadSession session;
  Leftovers leftovers;
  BlockSender sender{session, leftovers};
  PartDictionary dictionary{session};
  pb::Format format;
  std::optional<KeyChecker> keys;  // If the format has any.
  std::vector<LoadedUnit> units;
  pb::ReadCounts counts;
  uint64_t pool_bytes;
  std::function<void(uint64_t)> on_progress;
};

class UnitLoader {
 public:
  virtual ~UnitLoader() = default;

  // Counts the units, once the part has its first grant.
  virtual Task<size_t> Plan() = 0;

  // Fills in these units of the part, with all their copies. A unit that was loaded before is read
  // again for the sake of those blocks that have lost their holders.
  virtual Task<> Load(std::vector<size_t> units) = 0;

  // What the units are read from, if this process reads them.
  [[nodiscard]] virtual BatchSource& source() = 0;

  // Notes in the list of all units from where workers can read its blocks again.
  virtual void AddSources(pb::BlockList& /*whole*/) const {}
};

std::unique_ptr<UnitLoader> MakeSourceLoader(PartLoad& part, BatchSource& source);
std::unique_ptr<UnitLoader> MakeFileLoader(PartLoad& part, const Inputs& inputs, bool in_place);

}  // namespace eshuf
