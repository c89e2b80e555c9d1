#include "sim/stand_in_tasks.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "cluster/protocol/run_sources.h"
#include "cluster/protocol/waves.h"

namespace eshuf::sim {
namespace {

constexpr Duration kStep = 40ms;
constexpr double kDiskSpeed = 2.25;  // Where 1 is a usual link's.
constexpr double kRoundingSlots = 1e-6;

// A label adds to each record.
double BytesOf(const pb::ExchangeJob& job, uint32_t places) {
  return static_cast<double>(job.records()) * (kStandInRecordBytes + 7) * places / job.cells();
}

bool Covers(const std::vector<CellRange>& ranges, CellRange places) {
  return ranges.empty() || std::ranges::any_of(ranges, [places](CellRange range) {
           return range.begin <= places.begin && places.end <= range.end;
         });
}

}  // namespace

void StandInExchange::Wake(StandInTasks& worker) {
  if (!std::exchange(worker.is_awake_, true)) busy_.push_back(&worker);
  if (steps_.running() == 0) steps_.Spawn(TakeSteps());
}

Task<> StandInExchange::TakeSteps() {
  while (!busy_.empty()) {
    co_await host_->Sleep(kStep);
    std::erase_if(busy_,
                  [](StandInTasks* worker) { return !(worker->is_awake_ = worker->Step(kStep)); });
    for (Wave& wave : waves_ | std::views::values) {
      const auto median = wave.receipts.begin() + (std::ssize(wave.receipts) / 2);
      std::ranges::nth_element(wave.receipts, median);
      wave.slots_received = wave.receipts.empty() ? wave.slots_sent : *median;
      wave.receipts.clear();
    }
  }
  waves_.clear();
}

std::pair<uint64_t, uint64_t> StandInExchange::Read(const std::string& packed_list) {
  const auto [entry, is_new] = lists_.try_emplace(packed_list);
  if (is_new) {
    const RunList list = UnpackRuns(packed_list);
    entry->second = {list.version, list.runs.size()};
  }
  return entry->second;
}

void StandInTasks::Live(const Life& life, FleetClock clock) {
  life_ = life;
  clock_ = clock;
}

void StandInTasks::Follow(const pb::FollowTasks& request) {
  Job& job = jobs_[request.job().id()];
  if (job.job.id() == 0) job.job = request.job();
  FollowWaves(job, request);
  for (const pb::RunTask& task : request.started()) Begin(job, task);
  for (const pb::NarrowedTask& narrowed : request.narrowed()) {
    Work* const task = Find({job.job.id(), pb::TaskId::ORDER, TaskRangeOf(narrowed.id())});
    if (task == nullptr || task->status.done() || narrowed.end() >= task->places.end) continue;
    task->status.set_places_end(task->places.end = narrowed.end());
    task->bytes = BytesOf(job.job, task->places.size());
  }
  exchange_->Wake(*this);
}

void StandInTasks::FollowWaves(Job& job, const pb::FollowTasks& request) {
  for (const std::string& packed : request.run_lists())
    job.runs_listed.insert(exchange_->Read(packed));
  if (request.open_waves().serial() > job.waves.serial()) {
    const uint64_t known = job.waves.serial();
    job.waves = request.open_waves();
    std::set<uint32_t> staying;
    for (int index = 0; index < job.waves.open_size(); ++index) {
      const uint64_t opened = job.waves.opened(index);
      if (opened <= known) staying.insert(job.waves.open(index));
      StandInExchange::Wave& wave = exchange_->WaveOf(job.job.id(), job.waves.open(index));
      if (opened > wave.opened) wave = {.opened = opened};
    }
    std::erase_if(job.unsent, [&](const Run& run) { return !staying.contains(run.wave); });
    // A task that began after it was cancelled must not pass for that of its wave's next opening.
    const auto is_past = [&](const Key& key) {
      return key.kind == pb::TaskId::PARTITION &&
             !staying.contains(WaveOf(job.job.waves(), key.range.begin));
    };
    std::erase_if(job.line, is_past);
    std::erase_if(job.tasks, [&](const auto& task) { return is_past(task.first); });
    for (Work& task : job.tasks | std::views::values) {
      std::erase_if(task.misses, [&](const auto& one) { return !staying.contains(one.first); });
    }
  }
  job.listed.clear();
  for (const pb::ReadyWave& ready : job.waves.ready()) {
    const auto runs = job.runs_listed.find(ready.list_version());
    if (runs == job.runs_listed.end()) continue;
    job.listed.push_back({.wave = ready.wave(),
                          .version = runs->first,
                          .runs = runs->second,
                          .shared = &exchange_->WaveOf(job.job.id(), ready.wave())});
  }
}

void StandInTasks::Begin(Job& job, const pb::RunTask& request) {
  const Key key{job.job.id(), request.id().kind(), TaskRangeOf(request.id())};
  const auto [entry, is_new] = job.tasks.try_emplace(key);
  if (!is_new) return;
  job.line.push_back(key);
  Work& task = entry->second;
  task.began = host_->Now();
  const pb::Waves& waves = job.job.waves();
  if (key.kind == pb::TaskId::ORDER) {
    task.places = CellsOf(request.id());
    task.bytes = BytesOf(job.job, task.places.size());
    for (uint32_t wave = 0; wave < std::max(waves.count(), 1U); ++wave) {
      task.slots_lacked.push_back(SlotsInWave(waves, job.job.slots(), wave));
      if (job.job.has_waves()) task.status.add_lacks_wave(true);
    }
    // Those that were there before it have taken their pieces.
    for (const Listed& listed : job.listed) {
      if (job.job.has_waves() && listed.shared->slots_sent > 0) task.misses[listed.wave] = true;
    }
    task.news = 1;
    return;
  }
  for (const pb::BlockSource& source : request.blocks())
    task.bytes += static_cast<double>(source.block().blob().size());
  std::vector<CellRange> wanted = WantedOf(job.job, request);
  uint32_t places = wanted.empty() ? job.job.cells() : 0;
  for (const CellRange range : wanted) places += range.size();
  task.bytes_to_send = task.bytes * places / job.job.cells();
  task.unsent_bytes_max = request.unsent_bytes_max();
  StandInExchange::Wave& wave = exchange_->WaveOf(key.job, WaveOf(waves, key.range.begin));
  if (wave.sent.empty()) wave.places = std::move(wanted);
}

void StandInTasks::Erase(const Key& key) {
  if (!jobs_.contains(key.job)) return;
  jobs_.at(key.job).tasks.erase(key);
  std::erase(jobs_.at(key.job).line, key);
}

void StandInTasks::Release(uint64_t job) { jobs_.erase(job); }

StandInTasks::Work* StandInTasks::Find(const Key& key) {
  const auto job = jobs_.find(key.job);
  if (job == jobs_.end()) return nullptr;
  const auto task = job->second.tasks.find(key);
  return task != job->second.tasks.end() ? &task->second : nullptr;
}

bool StandInTasks::HasLists(uint64_t job) const {
  return jobs_.contains(job) &&
         std::ssize(jobs_.at(job).listed) == jobs_.at(job).waves.ready_size();
}

uint64_t StandInTasks::UnsentBytes(uint64_t job) const {
  double bytes = 0;
  if (jobs_.contains(job)) {
    for (const Run& run : jobs_.at(job).unsent) bytes += run.bytes;
  }
  return static_cast<uint64_t>(bytes);
}

bool StandInTasks::Step(Duration step) {
  const double moment = clock_.MomentOf(host_->Now());
  const double usual = kStandInBytesPerMicrosecond * static_cast<double>(step / 1us);
  const double link = usual * life_.SpeedAt(moment);
  double to_read = link > 0 ? usual * std::min({kDiskSpeed, life_.disk, life_.cores}) : 0;
  double to_send = link;
  double to_receive = link;
  for (Job& job : jobs_ | std::views::values) {
    MakeRuns(job, to_read);
    SendRuns(job, to_send);
    Receive(job, to_receive);
    std::erase_if(job.line, [&](const Key& key) { return job.tasks.at(key).status.done(); });
  }
  const double idle = link > 0 ? Seconds(step) * to_receive / link : 0;
  for (Job& job : jobs_ | std::views::values) {
    for (const Key& key : job.line) {
      pb::TaskStatus& status = job.tasks.at(key).status;
      if (key.kind == pb::TaskId::ORDER) status.set_seconds_idle(status.seconds_idle() + idle);
    }
  }
  return !jobs_.empty();
}

void StandInTasks::Tell(Work& task) {
  ++task.news;
  changed_.NotifyAll();
}

void StandInTasks::MakeRuns(Job& job, double& bytes) {
  for (const Key& key : job.line) {
    if (key.kind != pb::TaskId::PARTITION) continue;
    Work& task = job.tasks.at(key);
    const auto unsent = static_cast<double>(UnsentBytes(key.job));
    const bool is_paced = task.unsent_bytes_max > 0;
    const bool waits =
        is_paced && task.bytes_read == 0 && unsent > 0 &&
        unsent + (task.bytes_to_send / 2) > static_cast<double>(task.unsent_bytes_max);
    if (waits || bytes <= 0) return;
    if (task.bytes_read == 0) task.began = host_->Now() - kStep;
    const bool ends = bytes >= task.bytes - task.bytes_read;
    const double read = std::min(bytes, task.bytes - task.bytes_read);
    bytes -= read;
    task.bytes_read += read;
    task.status.set_fraction(task.bytes_read / task.bytes);
    if (!ends) return;
    task.status.set_done(true);
    task.status.set_seconds(Seconds(host_->Now() - task.began));
    Tell(task);
    if (!job.job.has_waves()) continue;
    job.unsent.push_back({.wave = WaveOf(job.job.waves(), key.range.begin),
                          .slots = {.begin = key.range.begin, .end = key.range.end},
                          .bytes = task.bytes_to_send});
  }
}

void StandInTasks::SendRuns(Job& job, double& bytes) {
  for (Run& run : job.unsent) {
    if (run.bytes_sent == run.bytes || bytes <= 0) continue;
    const double before =
        std::exchange(run.bytes_sent, std::min(run.bytes, run.bytes_sent + bytes));
    bytes -= run.bytes_sent - before;
    StandInExchange::Wave& wave = exchange_->WaveOf(job.job.id(), run.wave);
    const uint32_t stripe = job.job.waves().stripe_slots();
    const uint32_t first =
        (run.slots.begin / stripe / job.job.waves().count() * stripe) + (run.slots.begin % stripe);
    wave.sent.resize(SlotsInWave(job.job.waves(), job.job.slots(), run.wave));
    for (double& sent : std::span(wave.sent).subspan(first, run.slots.size())) {
      const double more = std::max((run.bytes_sent / run.bytes) - sent, 0.0);
      sent += more;
      wave.slots_sent += more;
    }
    run.slots_before = wave.slots_sent;
  }
  std::erase_if(job.unsent, [&](const Run& run) {
    return run.bytes_sent == run.bytes &&
           exchange_->WaveOf(job.job.id(), run.wave).slots_received + kRoundingSlots >=
               run.slots_before;
  });
}

// Tasks in waves share the link by their places, and what one leaves goes to the others. Those of
// other jobs take turns.
void StandInTasks::Receive(Job& job, double& bytes) {
  std::vector<Work*> tasks;
  double places = 0;
  for (const Key& key : job.line) {
    if (key.kind == pb::TaskId::ORDER)
      places += tasks.emplace_back(&job.tasks.at(key))->places.size();
  }
  for (const double all = bytes; Work* const task : tasks) {
    if (job.job.has_waves()) bytes -= Pull(job, *task, all * task->places.size() / places);
  }
  for (Work* const task : tasks) {
    bytes -= Pull(job, *task, bytes);
    task->status.clear_lists_missed();
    for (const Listed& listed : job.listed) {
      const auto misses = task->misses.find(listed.wave);
      if (misses == task->misses.end() || !job.job.has_waves()) continue;
      const double lacked = task->slots_lacked[listed.wave];
      if (!misses->second) {
        listed.shared->receipts.push_back(
            SlotsInWave(job.job.waves(), job.job.slots(), listed.wave) - lacked);
      } else if (lacked > 0) {
        task->status.add_lists_missed(listed.version);
      }
    }
  }
}

// Returns how many of the bytes it has used.
double StandInTasks::Pull(Job& job, Work& task, double bytes) {
  const double slot_bytes = task.bytes / job.job.slots();
  double slots = 0;
  for (const Listed& listed : job.listed) {
    double& lacked = task.slots_lacked[listed.wave];
    if (lacked == 0) continue;
    double sent = SlotsInWave(job.job.waves(), job.job.slots(), listed.wave);
    const double had = sent - lacked;
    if (job.job.has_waves()) sent = listed.shared->slots_sent;
    if (sent == 0) continue;
    auto misses = task.misses.find(listed.wave);
    if (misses == task.misses.end()) {
      misses = task.misses.emplace(listed.wave, !Covers(listed.shared->places, task.places)).first;
    }
    const double more = std::min(sent - had, (bytes / slot_bytes) - slots);
    if (misses->second || more <= 0) continue;
    slots += more;
    lacked -= more;
    if (lacked > kRoundingSlots) continue;
    lacked = 0;
    task.pieces += listed.runs;
    if (job.job.has_waves()) task.status.set_lacks_wave(static_cast<int>(listed.wave), false);
    task.status.set_done(std::ranges::max(task.slots_lacked) == 0);
    Tell(task);
  }
  task.slots_pulled += slots;
  task.status.set_fraction(kFractionPulled * task.slots_pulled / job.job.slots());
  task.status.set_bytes_pulled(task.status.bytes_pulled() +
                               static_cast<uint64_t>(slots * slot_bytes));
  return slots * slot_bytes;
}

}  // namespace eshuf::sim
