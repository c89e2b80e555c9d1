#include "cluster/coordinator/driver/plan.h"

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "cluster/coordinator/driver/wave_sizing.h"
#include "records/input/holdout.h"
#include "records/input/input.h"
#include "records/order/job_key.h"
#include "records/order/mixture.h"

namespace eshuf {

pb::Format JoinedFormat(const ShuffleSpec& spec) {
  pb::Format format = spec.datasets.at(0)->rest().format();
  for (const auto& dataset : spec.datasets) format = JoinFormats(format, dataset->rest().format());
  return format;
}

Task<Plan> MakePlan(Fleet fleet, const ShuffleSpec& spec, ShuffleProgress& progress) {
  JobBlocks slots =
      co_await JobBlocks::Of(fleet.host, spec.datasets, spec.mix, spec.long_lists, spec.cells);
  while (fleet.membership.Usable().empty()) {
    progress.waiting_for = "a live worker";
    co_await fleet.membership.changed().Wait();
  }
  Plan plan{.slots = std::move(slots),
            .coding = JobCoding(spec.datasets, spec.mix),
            .reread = spec.reread,
            .find_document = spec.find_document,
            .caches = spec.caches,
            .for_export = spec.for_export};
  const bool mixes = !spec.mix.sources().empty();
  const pb::Amount& input = plan.slots.input();
  const uint64_t records =
      mixes ? spec.records.value_or(MixedRecordsMax(spec.mix)) : input.records();
  uint64_t bytes = mixes ? plan.slots.likely_output().bytes() : input.bytes();
  if (spec.records) bytes = records * DivideUp(input.bytes(), input.records());
  plan.sizing = SizeJob(fleet.membership, records, bytes, spec.crowded);
  if (bytes < input.bytes()) {
    // A small sample of a large dataset is a long scan.
    const Sizing scan = SizeJob(fleet.membership, input.records(), input.bytes(), spec.crowded);
    plan.sizing.share_bytes = scan.share_bytes;
  }

  pb::ExchangeJob& job = plan.job;
  job.set_id(spec.job);
  job.set_owner(spec.job);
  job.set_key(MakeJobKey(spec.seed, spec.epoch));
  job.set_records(records);
  job.set_bytes(bytes);
  job.set_cells(spec.cells);
  job.set_slots(plan.slots.size());
  job.set_pulling_tasks(plan.sizing.pulling_tasks);
  job.set_team(spec.team);
  job.set_attempt(spec.attempt);
  plan.coding.AddTo(job);
  if (mixes) {
    // Only a key column depends on more than the kind of format.
    const pb::Format format = spec.mix.holdout_column().empty()
                                  ? spec.datasets.front()->rest().format()
                                  : JoinedFormat(spec);
    *job.mutable_mix() = MixRulesFor(spec.mix, spec.seed, spec.epoch, format);
  }
  co_return plan;
}

void PlanWaves(Fleet fleet, std::span<WorkerSurvey> surveys, Plan& plan) {
  const auto begun = std::ranges::find_if(surveys, [](const WorkerSurvey& survey) {
    return !survey.found.running().empty() || !survey.found.runs().empty() ||
           (survey.found.waves().count() > 0 && !survey.found.segments().empty());
  });
  const uint64_t bytes_ahead = fleet.scheduler.wave_line().BytesLeft();
  const bool is_wanted = begun != surveys.end()
                             ? begun->found.waves().count() > 0
                             : IsWorthWaves(plan.job, plan.slots.sizes(), plan.sizing, bytes_ahead);
  if (const auto sized =
          is_wanted ? SizeWaves(plan.job, plan.slots.sizes(), plan.sizing) : std::nullopt) {
    const bool goes_on = begun != surveys.end() && begun->found.waves().order_bytes_each_max() ==
                                                       sized->waves.order_bytes_each_max();
    *plan.job.mutable_waves() = goes_on ? begun->found.waves() : sized->waves;
    if (!goes_on) plan.job.mutable_waves()->set_undealt(plan.for_export);
    plan.sizing = sized->sizing;
    plan.sizing.order_tasks = plan.job.waves().tasks();
  }
  const std::string waves = plan.job.waves().SerializeAsString();
  for (WorkerSurvey& survey : surveys) {
    if (survey.found.waves().SerializeAsString() == waves) continue;
    survey.found.clear_runs();
    survey.found.clear_running();
  }
}

}  // namespace eshuf
