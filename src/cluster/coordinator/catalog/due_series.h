// Finds the series in which `keep_last` may have something to remove. A listing of the keys that
// have changed would not do: etcd reads the whole range for each of its pages, whatever the limit.
// So a commit leaves a note, and the list of the notes is nearly always empty.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/task.h"

namespace eshuf {

// Makes the series under `prefix` due, for the sake of this job.
void NoteSeriesDue(std::string prefix, uint64_t job, MetaTransaction& transaction);

class DueSeries {
 public:
  explicit DueSeries(MetaStore& meta) : meta_(&meta) {}

  // All are also due at first and after a restore, since neither earlier releases nor backups have
  // notes.
  void MakeAllDue() { all_trimmed_after_.reset(); }

  // Awaits `trim` for the prefix of each due series. If that throws, the series stays due.
  Task<> TrimEach(std::function<Task<>(std::string)> trim);

 private:
  MetaStore* meta_;
  std::optional<int64_t> all_trimmed_after_;  // The revision of the last restore, or 0 for none.
};

}  // namespace eshuf
