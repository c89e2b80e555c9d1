#include "cluster/coordinator/catalog/withheld.h"

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/teams.h"
#include "cluster/coordinator/catalog/tokens.h"

namespace eshuf {
namespace {

std::string HashOfRemoval(const pb::DatasetRecord& dataset) {
  return HashOfToken(fmt::format("removal:{}:{}", IdText(dataset.id()), dataset.times_kept()));
}

}  // namespace

// A later backup may have a withheld dataset as kept, so its removal takes the next number.
Task<> NoteRemoval(MetaStore& meta, pb::DatasetRecord dataset, MetaTransaction& removal) {
  if (dataset.withheld()) co_await StopWithholding(meta, dataset);
  removal.puts.push_back(Revocation(HashOfRemoval(dataset)));
}

bool WithholdIfRemoved(pb::DatasetRecord& dataset, const std::set<std::string>& revoked) {
  if (dataset.withheld() || dataset.state() == pb::DatasetRecord::REMOVED) return false;
  dataset.set_withheld(revoked.contains(HashOfRemoval(dataset)));
  return dataset.withheld();
}

Task<> StopWithholding(MetaStore& meta, pb::DatasetRecord& dataset) {
  dataset.set_withheld(false);
  do {
    dataset.set_times_kept(dataset.times_kept() + 1);
  } while (co_await meta.Get(keys::Of(keys::kTokens, HashOfRemoval(dataset))));
}

void RequireNotWithheld(const pb::DatasetRecord& dataset) {
  if (!dataset.withheld()) return;
  throw Error(ErrorKind::kConflict,
              "dataset {0}/{1} is withheld: it was removed, and has come back with older metadata, "
              "as from a backup. Run `eshuf dataset rm {0}/{1}`, or have the administrator run "
              "`eshuf dataset keep {0}/{1}`",
              dataset.team(), dataset.name());
}

}  // namespace eshuf
