#include "cluster/coordinator/driver/forecaster.h"

#include <cmath>
#include <utility>

#include "cluster/protocol/task_memory.h"
#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

// A split must gain this share of the whole job's time. It must gain more when it is late, since
// all workers then read more waves again, and once splits have wasted much. So they become rare
// before their waste can keep a job from ending.
constexpr double kGainMin = 0.03;

// Reading all waves again for a few places takes about this share of the whole job's time.
constexpr double kRescanShare = 0.25;

// The first pulls wait for connections, and end in bunches. So no task is split for its speed until
// so many waves have been measured, within these shares of the work.
constexpr double kFirstWaves = 2;
constexpr double kFirstShareMin = 0.06;
constexpr double kFirstShareMax = 0.25;

// A worker must be among the slow ones at two checks in a row, which are this share of the job's
// time apart.
constexpr double kCheckShare = 0.04;
constexpr Duration kCheckIntervalMax = 2 * kDeadAfter;

// A pull costs about as much as so many bytes do, but on a slow link no more than this time.
constexpr Duration kPullCostTime = 500us;
constexpr double kPullCostBytes = 4096;

// Beyond this share of the work, its pace is only that of the last workers.
constexpr double kMostDone = 0.8;

// A worker keeps two descriptors open for each segment that it is making.
constexpr uint64_t kSharesMax = 3;

constexpr uint64_t kWavesInHand = 5;

// A task of one wave sorts and writes only after its pulls. In waves, the pulls of one wave end in
// bunches, and a worker has its own pieces of a few waves at once.
Speeds::Work WorkOf(const pb::ExchangeJob& job, const Sizing& sizing) {
  const double share = 1.0 * job.cells() / sizing.workers_on_time;
  const double waves_at_once = 0.5 + (1.0 * kWavesInHand / sizing.workers_on_time);
  return {.visible_share = job.has_waves() ? 1 : 0.5,
          .step = job.has_waves() ? share / job.waves().count() * waves_at_once : 0,
          .speed_guess = share / Seconds(FirstGuess(sizing)),
          .stall_guess = FirstGuess(sizing)};
}

}  // namespace

Forecaster::Forecaster(Fleet fleet, Crew& crew, Attempts& attempts, const Sizing& sizing,
                       const pb::ExchangeJob& job, uint32_t cells_wanted, double cell_bytes)
    : fleet_(fleet),
      crew_(&crew),
      attempts_(&attempts),
      job_(&job),
      sizing_(sizing),
      cells_wanted_(cells_wanted),
      cell_bytes_(cell_bytes),
      speeds_(WorkOf(job, sizing)),
      began_(fleet.host.Now()) {}

void Forecaster::Measure(uint32_t cells_made, bool runs_missing) {
  capacity_ = 0;
  for (const Member* worker : crew_->Eligible()) capacity_ += speeds_.Of(worker->id()).speed;
  capacity_ = std::max(capacity_, speeds_.median());
  double cells_left = cells_wanted_ - cells_made;
  for (const Attempt* attempt : attempts_->Orders()) {
    cells_left -= speeds_.DoneBy(*attempt) * attempt->places().size();
  }
  cells_left = std::max(cells_left, 0.0);
  horizon_ = cells_left / capacity_;
  const Instant now = fleet_.host.Now();
  const double seen = speeds_.cells_seen() / cells_wanted_;
  if (seen == 0 && attempts_->Orders().empty()) began_ = now;
  if (const double done = 1 - (cells_left / cells_wanted_); done > most_done_ && seen > 0) {
    most_done_ = done;
    if (done < kMostDone || lap_ == 0) lap_ = Seconds(now - began_) / seen;
  }
  const auto wait_share = [this](WorkerId worker) {
    return crew_->IsLate(worker) ? 1 : crew_->WaitShare();
  };
  speeds_.Follow(attempts_->Orders(), {.now = now,
                                       .horizon = lap_ > 0 ? lap_ * (1 - most_done_) : horizon_,
                                       .slack = Seconds(fleet_.slack()),
                                       .wait_share = wait_share,
                                       .crowded = crew_->crowded(),
                                       .excused = runs_missing && !job_->has_waves()});
}

double Forecaster::LapSeconds() const {
  return std::max(cells_wanted_ / std::max(capacity_, speeds_.median()), lap_ * most_done_);
}

// If the receivers are mostly idle, it is reading the waves that takes the time.
double Forecaster::RescanSeconds() const {
  if (!job_->has_waves() || capacity_ == 0) return 0;
  const double busy = cells_wanted_ / capacity_;
  return std::max(kRescanShare * busy, most_done_ * (lap_ - (2 * busy)));
}

// A task in waves that waited for memory on its worker would need a lap of its own.
uint32_t Forecaster::RoomOf(const Survey& survey, const Member& worker,
                            uint64_t memory_taken) const {
  uint64_t units = 0;
  if (job_->has_waves()) {
    const uint64_t most = job_->waves().order_bytes_each_max();
    const uint64_t tasks = std::max<uint64_t>(
        (most - std::min(most, memory_taken)) / OrderBytesMin(), memory_taken == 0 ? 1 : 0);
    // A task usually gets several neighbouring units.
    const uint64_t share = DivideUp(job_->waves().segments(), sizing_.workers_on_time);
    units = std::min(tasks * DivideUp(share, 4), kSharesMax * share);
  } else {
    const uint32_t most = sizing_.order_tasks_at_once + 2;
    units = most - std::min(most, (*crew_)[worker.id()].tasks[pb::TaskId::ORDER]);
  }
  const auto unit_bytes = static_cast<uint64_t>(survey.unit_cells * cell_bytes_);
  const bool is_needed =
      survey.outlook.units_unowned > 0 || !speeds_.stalled().empty();  // A refusal then counts.
  if (units == 0 || (is_needed && !crew_->room().Has(worker.id(), unit_bytes))) return 0;
  while (units > 0 &&
         !fleet_.roster.disks().HasRoom(worker.id(), units * unit_bytes, DiskUse::kWork)) {
    units /= 2;
  }
  return static_cast<uint32_t>(units);
}

// An heir makes as many pulls as a whole task does, which slows its worker and all senders. So each
// one raises what the next split must gain.
void Forecaster::CountHeirs(Survey& survey, double lap) const {
  Outlook& outlook = survey.outlook;
  const auto workers = static_cast<double>(sizing_.workers_on_time);
  const double pulls = workers * job_->waves().count();
  const double cost = std::min({pulls * kPullCostBytes * workers / (cell_bytes_ * cells_wanted_),
                                pulls * Seconds(kPullCostTime) / lap, 1.0});
  const auto heirs = static_cast<double>(std::ranges::count(survey.tasks, true, &Attempt::extra));
  outlook.heir_cost = cost * cells_wanted_ / workers / survey.unit_cells;
  outlook.gain_min += lap * cost * heirs / workers;
}

Forecaster::Survey Forecaster::LookAhead(double unit, size_t units_unowned) {
  const double lap = LapSeconds();
  Survey survey{.workers = crew_->Eligible(), .unit_cells = unit};
  const size_t eligible = survey.workers.size();
  Outlook& outlook = survey.outlook;
  outlook.units_unowned = units_unowned;
  outlook.narrows = job_->has_waves();
  outlook.end_min = horizon_;
  outlook.rescan = RescanSeconds();
  outlook.gain_min = Seconds(kLateMargin + speeds_.usual_stall()) +
                     (lap * ((kGainMin * (1 + (2 * most_done_))) +
                             (2 * std::pow(cells_wasted_ / cells_wanted_, 2))));
  boost::unordered_flat_map<uint64_t, size_t> indexes(eligible);
  for (const Member* worker : survey.workers) indexes.emplace(worker->id(), indexes.size());
  std::vector<uint64_t>& memory_taken = survey.memory_taken;
  memory_taken.resize(eligible);
  for (const Attempt* attempt : attempts_->Orders()) {
    const auto [entry, is_new] = indexes.emplace(attempt->worker, indexes.size());
    if (is_new) survey.workers.push_back(fleet_.roster.Find(attempt->worker));
    if (entry->second < eligible && job_->has_waves()) {
      memory_taken[entry->second] +=
          OrderTaskBytes(*job_, attempt->range.size(), sizing_.memory,
                         attempt->extra ? memory_taken[entry->second] : 0);
    }
    if (attempt->places().size() == 0 || attempt->status.done()) continue;
    survey.tasks.push_back(attempt);
    const double units = std::max(std::round(attempt->places().size() / unit), 1.0);
    outlook.tasks.push_back({.worker = entry->second,
                             .units = static_cast<uint32_t>(units),
                             .done = speeds_.DoneAtMostBy(*attempt)});
  }
  if (job_->has_waves()) CountHeirs(survey, lap);
  // What a worker without any task would add does not rest on a gap between measurements.
  survey.any_is_new =
      job_->has_waves() && std::ranges::any_of(crew_->Eligible(), [this](const Member* one) {
        return !speeds_.Knows(one->id());
      });
  const bool all_stall = std::ranges::all_of(crew_->Eligible(), [this](const Member* one) {
    return speeds_.stalled().contains(one->id());
  });
  for (size_t index = 0; const Member* worker : survey.workers) {
    auto [speed, speed_max, delay] = speeds_.Of(worker->id());
    if (survey.any_is_new) speed_max = std::clamp(speeds_.median(), speed, speed_max);
    outlook.workers.push_back({.speed = speed / unit,
                               .speed_max = speed_max / unit,
                               .delay = delay,
                               .room = index < eligible && (delay == 0 || all_stall)
                                           ? RoomOf(survey, *worker, memory_taken[index])
                                           : 0});
    ++index;
  }
  if (job_->has_waves()) DoubtPassingGaps(survey);
  return survey;
}

// In waves, a gap in speed must last before a task is split for it. A stall has done so already.
void Forecaster::DoubtPassingGaps(Survey& survey) {
  const Instant now = fleet_.host.Now();
  const double first_share =
      std::clamp(kFirstWaves / job_->waves().count(), kFirstShareMin, kFirstShareMax);
  Outlook& outlook = survey.outlook;
  for (Outlook::Worker& worker : outlook.workers) worker.may_give = worker.delay > 0;
  const double seen = speeds_.cells_seen() / cells_wanted_;
  if (now < next_check_ || seen < first_share / 2) return;
  next_check_ = now + std::chrono::duration_cast<Duration>(
                          1s * std::min(kCheckShare * lap_, Seconds(kCheckIntervalMax)));
  const std::set<WorkerId> before = std::exchange(slow_, {});
  const std::vector<double> ends = EndsOf(outlook);
  for (size_t index = 0; index < ends.size(); ++index) {
    if (ends[index] <= horizon_ + (outlook.gain_min / 2)) continue;
    const WorkerId worker = survey.workers[index]->id();
    slow_.insert(worker);
    outlook.workers[index].may_give |=
        seen >= first_share && (survey.any_is_new || before.contains(worker));
  }
}

}  // namespace eshuf
