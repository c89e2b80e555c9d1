#include "cluster/coordinator/catalog/due_series.h"

#include <set>
#include <utility>

#include "cluster/coordinator/catalog/keys.h"

namespace eshuf {

void NoteSeriesDue(std::string prefix, uint64_t job, MetaTransaction& transaction) {
  transaction.puts.push_back({keys::Of(keys::kDueSeries, job), std::move(prefix)});
}

Task<> DueSeries::TrimEach(std::function<Task<>(std::string)> trim) {
  const std::optional<MetaEntry> restore = co_await meta_->Get(keys::Of(keys::kLastRestore));
  if (const int64_t restored = restore ? restore->revision : 0; all_trimmed_after_ != restored) {
    std::set<std::string> all;
    for (const MetaEntry& entry : (co_await meta_->List(keys::Of(keys::kSeries), 0)).entries) {
      all.insert(entry.key.substr(0, entry.key.rfind('/') + 1));
    }
    for (const std::string& prefix : all) co_await trim(prefix);
    all_trimmed_after_ = restored;
  }
  const MetaListing notes = co_await meta_->List(keys::Of(keys::kDueSeries), 0);
  std::set<std::string> trimmed;
  for (const MetaEntry& note : notes.entries) {
    if (trimmed.insert(note.value).second) co_await trim(note.value);
    MetaTransaction deletion{.conditions = {{note.key, note.revision}}, .deletes = {note.key}};
    co_await meta_->Commit(std::move(deletion));
  }
}

}  // namespace eshuf
