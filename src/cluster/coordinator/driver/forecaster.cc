#include "cluster/coordinator/driver/forecaster.h"

#include <cmath>
#include <utility>

#include "cluster/protocol/task_memory.h"
#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

// A split must gain this share of the whole job's time. It must gain more once splits have wasted
// much, so they become rare before their waste can keep a job from ending.
constexpr double kGainMin = 0.03;

// Reading all waves again takes at least this share of the whole job's time, however quick the
// disks are. Of the time of such reading, so much is lost to the other work.
constexpr double kRescanShareMin = 0.25;
constexpr double kRescanCost = 0.3;

// Tasks are first split for their speed after this share of the work, and each further round waits
// until so many times as much is done, or at most this share more.
constexpr double kFirstRoundShare = 0.18;
constexpr double kRoundGrowth = 2.5;
constexpr double kRoundGapMax = 0.35;

// If the workers do less than this share of what they could, the first round comes early. The first
// pulls wait for connections and end in bunches, so some waves must have been measured even then.
constexpr double kBusyShareMin = 0.85;
constexpr double kEarlyRoundShare = 0.08;
constexpr double kFirstWaves = 2;

// A pull costs about as much as so many bytes do, but on a slow link no more than this time.
constexpr FixedDuration kPullCostTime = 500us;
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

Forecaster::Forecaster(Fleet fleet, JobWorkers& job_workers, Attempts& attempts,
                       const Sizing& sizing, const pb::ExchangeJob& job, uint32_t cells_wanted,
                       double cell_bytes)
    : fleet_(fleet),
      job_workers_(&job_workers),
      attempts_(&attempts),
      job_(&job),
      sizing_(sizing),
      cells_wanted_(cells_wanted),
      cell_bytes_(cell_bytes),
      speeds_(WorkOf(job, sizing)),
      began_(fleet.host.Now()) {}

void Forecaster::Measure(uint32_t cells_made, bool runs_missing) {
  capacity_ = 0;
  for (const Member* worker : job_workers_->Eligible()) capacity_ += speeds_.Of(worker->id()).speed;
  capacity_ = std::max(capacity_, speeds_.median());
  double cells_left = cells_wanted_ - cells_made;
  for (const Attempt* attempt : attempts_->Orders()) {
    cells_left -= speeds_.DoneBy(*attempt) * attempt->places().size();
  }
  cells_left = std::max(cells_left, 0.0);
  horizon_ = cells_left / capacity_;
  const Instant now = fleet_.host.Now();
  const double seen = speeds_.cells_seen() / cells_wanted_;
  if (seen == 0) first_seen_ = now;
  if (seen == 0 && attempts_->Orders().empty()) began_ = now;
  if (const double done = 1 - (cells_left / cells_wanted_); done > most_done_ && seen > 0) {
    most_done_ = done;
    if (done < kMostDone || pass_time_ == 0) pass_time_ = Seconds(now - began_) / seen;
  }
  const auto wait_share = [this](WorkerId worker) {
    return job_workers_->IsLate(worker) ? 1 : job_workers_->WaitShare();
  };
  speeds_.Follow(attempts_->Orders(),
                 {.now = now,
                  .horizon = pass_time_ > 0 ? pass_time_ * (1 - most_done_) : horizon_,
                  .slack = Seconds(fleet_.slack()),
                  .wait_share = wait_share,
                  .crowded = job_workers_->crowded(),
                  .excused = runs_missing && !job_->has_waves()});
}

double Forecaster::PassSeconds() const {
  return std::max(cells_wanted_ / std::max(capacity_, speeds_.median()), pass_time_ * most_done_);
}

void Forecaster::NoteRunEnded(const Attempt& attempt) {
  if (attempt.failure) return;
  scan_seconds_ += attempt.status.seconds();
  slots_scanned_ += attempt.range.size();
}

// Short records lie on every page, so reading a few places takes as long as reading all. Runs that
// are made at once share a disk, and seem to take longer than the job does.
double Forecaster::RescanSeconds() const {
  if (!job_->has_waves() || capacity_ == 0) return 0;
  const double slots_each = 1.0 * job_->slots() / sizing_.workers_on_time;
  const double pass_time = PassSeconds();
  return std::clamp(slots_each * scan_seconds_ / std::max(slots_scanned_, 1.0),
                    kRescanShareMin * pass_time, std::max(pass_time, pass_time_));
}

// A task in waves that waited for memory on its worker would need a pass of its own.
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
    units = most - std::min(most, (*job_workers_)[worker.id()].tasks[pb::TaskId::ORDER]);
  }
  const auto unit_bytes = static_cast<uint64_t>(survey.unit_cells * cell_bytes_);
  const bool is_needed =
      survey.outlook.units_unowned > 0 || !speeds_.stalled().empty();  // A refusal then counts.
  if (units == 0 || (is_needed && !job_workers_->room().Has(worker.id(), unit_bytes))) return 0;
  while (units > 0 &&
         !fleet_.membership.disks().HasRoom(worker.id(), units * unit_bytes, DiskUse::kWork)) {
    units /= 2;
  }
  return static_cast<uint32_t>(units);
}

// An heir makes as many pulls as a whole task does, which slows its worker and all senders. So each
// one raises what the next split must gain.
void Forecaster::CountHeirs(Survey& survey, double pass_time) const {
  Outlook& outlook = survey.outlook;
  const auto workers = static_cast<double>(sizing_.workers_on_time);
  const double pulls = workers * job_->waves().count();
  const double cost = std::min({pulls * kPullCostBytes * workers / (cell_bytes_ * cells_wanted_),
                                pulls * Seconds(kPullCostTime) / pass_time, 1.0});
  const auto heirs = static_cast<double>(std::ranges::count(survey.tasks, true, &Attempt::extra));
  outlook.heir_cost = cost * cells_wanted_ / workers / survey.unit_cells;
  outlook.gain_min += pass_time * cost * heirs / workers;
}

// Where the senders' links bind, workers that have joined only take their speed from the others. So
// they count as far as the whole job has become quicker.
double Forecaster::ShareOfCapacityShown() const {
  const size_t workers = job_workers_->Eligible().size();
  if (!job_->has_waves() || workers <= sizing_.workers_on_time || capacity_ == 0) return 1;
  return std::clamp(speeds_.rate() / capacity_, 1.0 * sizing_.workers_on_time / workers, 1.0);
}

Forecaster::Survey Forecaster::LookAhead(double unit, size_t units_unowned) {
  const double pass_time = PassSeconds();
  Survey survey{.workers = job_workers_->Eligible(), .unit_cells = unit};
  const size_t eligible = survey.workers.size();
  Outlook& outlook = survey.outlook;
  outlook.units_unowned = units_unowned;
  outlook.narrows = job_->has_waves();
  outlook.rescan = RescanSeconds();
  outlook.unread = 1 - most_done_;
  outlook.gain_min = Seconds(kLateMargin + speeds_.usual_stall()) +
                     (kRescanCost * most_done_ * outlook.rescan) +
                     (pass_time * (kGainMin + (2 * std::pow(cells_wasted_ / cells_wanted_, 2))));
  boost::unordered_flat_map<uint64_t, size_t> indexes(eligible);
  for (const Member* worker : survey.workers) indexes.emplace(worker->id(), indexes.size());
  std::vector<uint64_t>& memory_taken = survey.memory_taken;
  memory_taken.resize(eligible);
  for (const Attempt* attempt : attempts_->Orders()) {
    const auto [entry, is_new] = indexes.emplace(attempt->worker, indexes.size());
    if (is_new) survey.workers.push_back(fleet_.membership.Find(attempt->worker));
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
  if (job_->has_waves()) CountHeirs(survey, pass_time);
  // What a worker without any task would add does not rest on a gap between measurements.
  survey.any_is_new =
      job_->has_waves() && std::ranges::any_of(job_workers_->Eligible(), [&](const Member* one) {
        return !speeds_.Knows(one->id()) && RoomOf(survey, *one, 0) > 0;
      });
  outlook.end_min = survey.any_is_new ? horizon_ : horizon_ / ShareOfCapacityShown();
  const bool all_stall = std::ranges::all_of(job_workers_->Eligible(), [this](const Member* one) {
    return speeds_.stalled().contains(one->id());
  });
  const bool all_may_give = !job_->has_waves() || IsRoundDue(survey);
  for (size_t index = 0; const Member* worker : survey.workers) {
    auto [capacity, speed, speed_max, delay] = speeds_.Of(worker->id());
    if (survey.any_is_new) speed_max = std::clamp(speeds_.median(), speed, speed_max);
    outlook.workers.push_back({.speed = speed / unit,
                               .speed_max = speed_max / unit,
                               .delay = delay,
                               .room = index < eligible && (delay == 0 || all_stall)
                                           ? RoomOf(survey, *worker, memory_taken[index])
                                           : 0,
                               .may_give = all_may_give || delay > 0});
    ++index;
  }
  MakeRoomForStalledTasks(outlook);
  return survey;
}

std::string Forecaster::WhySplit(const Survey& survey, size_t worker) const {
  const Outlook& outlook = survey.outlook;
  const Speeds::Forecast forecast = speeds_.Of(survey.workers[worker]->id());
  return fmt::format(
      "it {}, and would need {:.1f} s where all need {:.1f}; a split had to gain {:.1f} s, and "
      "reading the input again takes {:.1f}",
      forecast.delay > 0
          ? "stalls"
          : fmt::format("has {:.2f} of the median speed", forecast.capacity / speeds_.median()),
      EndsOf(outlook)[worker], horizon_, outlook.gain_min, outlook.rescan);
}

// Speeds are told better the longer they are watched, and while the others are busy, waiting costs
// only what a slow worker pulls in vain. Each round makes the waves come again, so rounds are few.
bool Forecaster::IsRoundDue(const Survey& survey) const {
  const bool much_is_idle = survey.any_is_new || speeds_.rate() < kBusyShareMin * capacity_;
  const double early =
      std::clamp(kFirstWaves / job_->waves().count(), kEarlyRoundShare, kFirstRoundShare);
  return Age() >= early && Progress() >= (much_is_idle ? early : kFirstRoundShare) &&
         (survey.any_is_new ||
          Progress() >= std::min(kRoundGrowth * last_round_, last_round_ + kRoundGapMax));
}

// A slow worker may be why nothing gets done, so time counts too.
double Forecaster::Age() const {
  if (speeds_.cells_seen() == 0) return 0;
  return std::max(speeds_.cells_seen(), Seconds(fleet_.host.Now() - first_seen_) * capacity_) /
         cells_wanted_;
}

}  // namespace eshuf
