#include <vector>

#include "local/first_pass.h"
#include "runtime/base/memory.h"
#include "runtime/base/thread_team.h"

namespace eshuf {

void CountSources(const FirstPass& pass, bool all) {
  Inputs counted = pass.inputs;
  std::erase_if(counted.files, [&](const pb::InputFile& file) {
    return !all && !pass.mixer->NeedsCount(file.source());
  });
  const std::vector<pb::InputUnit> units = PlanUnits(counted, kLoadUnitBytes);
  const Layout layout = pass.budget.ForLoading();
  const ReadLimits limits = pass.budget.LoadingLimits();
  SharedInput input(counted, pass.budget, pass.scratch_folder, pass.progress);
  std::vector<Digest> digests(units.size());
  ThreadTeam team(units.size());
  team.Run(layout.threads, [&](unsigned /*thread*/) {
    const Pages buffer(limits.BufferBytes());
    const SharedInput::Reader reader{.limits = limits,
                                     .buffer = buffer.bytes(),
                                     .take = [&](const Block&, uint64_t) { team.StopIfFailed(); },
                                     .hashes = pass.mixer->NeedsHashes()};
    while (const std::optional<size_t> unit = team.NextJob()) {
      digests[*unit] = input.Read(units[*unit], reader);
    }
  });
  for (size_t unit = 0; unit < units.size(); ++unit) {
    pass.mixer->Count(SourceOf(units[unit]), digests[unit]);
  }
  pass.mixer->Settle();
}

}  // namespace eshuf
