// /metrics, /v1/health and the workers' /readyz. A job counts at the one coordinator that has it,
// so sums over coordinators are right.
#include "cluster/coordinator/api/health.h"
#include "cluster/coordinator/api/readiness.h"
#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/jobs/dispatcher.h"

namespace eshuf {
namespace {

constexpr Metric kJobs{"eshuf_jobs", "phase", "Unfinished jobs of this coordinator."};
constexpr Metric kJobBytes{"eshuf_job_bytes", "phase", "Record bytes of those jobs."};
constexpr Metric kJobSeconds{"eshuf_job_seconds_total", "phase",
                             "Time that jobs have spent here, sampled ten times a second."};
constexpr Metric kLive{"eshuf_worker_live", "worker", "1 while its heartbeats arrive."};
constexpr Metric kDiskFree{"eshuf_worker_disk_free_bytes", "worker", "Free space on its disk."};
constexpr Metric kDiskSize{"eshuf_worker_disk_size_bytes", "worker", "The size of its disk."};
constexpr Metric kPeakRss{"eshuf_worker_peak_rss_bytes", "worker", "Its peak resident memory."};
constexpr Metric kPace{"eshuf_worker_task_seconds_per_byte", "worker", "Of its recent tasks."};
constexpr Metric kLateness{"eshuf_worker_lateness", "worker",
                           "How much it has lately held jobs up."};
constexpr Metric kSent{"eshuf_worker_sent_bytes_total", "worker", "Records and blobs sent."};
constexpr Metric kCpu{"eshuf_worker_cpu_seconds_total", "worker", "CPU time used."};
constexpr Metric kDamaged{"eshuf_worker_damaged_blobs_total", "worker", "Copies found damaged."};
constexpr Metric kTasks{"eshuf_tasks_total", "kind", "Tasks begun on workers: useful or extra."};
constexpr Metric kPulls{"eshuf_pulls_total", "kind", "Pulls between workers: useful or extra."};
constexpr Metric kConnections{"eshuf_connections_total", "kind",
                              "Connections that workers opened: useful or extra."};

// Over every worker ever heard of, so that the sums fall only when one restarts.
void AddTallies(const Membership& membership, Metrics& metrics) {
  for (const auto& [id, member] : membership.members()) {
    const auto add = [&](const Metric& metric, const pb::Tally& tally) {
      metrics.Add(metric, "", "useful", static_cast<double>(tally.useful()));
      metrics.Add(metric, "", "extra", static_cast<double>(tally.extra()));
    };
    add(kTasks, member.heartbeat.tasks());
    add(kPulls, member.heartbeat.pulls());
    add(kConnections, member.heartbeat.connections());
  }
}

void AddWorkers(const Membership& membership, Metrics& metrics) {
  for (const auto& [name, member] : membership.ByName()) {
    const auto add = [&](const Metric& metric, auto value) {
      metrics.Add(metric, "", name, static_cast<double>(value));
    };
    add(kLive, member->live);
    add(kDiskFree, member->heartbeat.disk_free_bytes());
    add(kDiskSize, member->heartbeat.disk_total_bytes());
    add(kPeakRss, member->heartbeat.peak_rss_bytes());
    add(kPace, member->heartbeat.task_seconds_per_byte());
    add(kLateness, membership.ScoreOf(member->id()));
    add(kSent, member->heartbeat.bytes_sent());
    add(kCpu, member->heartbeat.cpu_seconds());
    add(kDamaged, member->heartbeat.blobs_damaged());
  }
}

Task<HttpResponse> Scrape(CoordinatorContext& coordinator, const Dispatcher& dispatcher,
                          HealthCheck& check, const ApiCall& call) {
  const nlohmann::json health = co_await check.For(call.caller);
  Metrics metrics = coordinator.counters;
  AddHealthMetrics(health, metrics);
  // An autoscaler takes a sum of no series for an error.
  for (const char* phase :
       {"queued", "planning", "waiting", "partitioning", "exchanging", "committing"}) {
    metrics.Add(kJobs, call.caller.team.name(), phase, 0);
    metrics.Add(kJobBytes, call.caller.team.name(), phase, 0);
  }
  for (const auto& [job, phase] : dispatcher.Phases()) {
    metrics.Add(kJobs, job->team(), phase, 1);
    metrics.Add(kJobBytes, job->team(), phase, static_cast<double>(job->bytes()));
  }
  if (call.caller.admin) {
    AddWorkers(coordinator.fleet.membership, metrics);
    AddTallies(coordinator.fleet.membership, metrics);
  }
  co_return HttpResponse{.headers = {{"content-type", "text/plain; version=0.0.4; charset=utf-8"}},
                         .body = metrics.Text(call.caller.admin ? "" : call.caller.team.name())};
}

Task<HttpResponse> GetHealth(HealthCheck& check, const ApiCall& call) {
  co_return JsonResponse(co_await check.For(call.caller));
}

}  // namespace

Task<> ServeMetrics(CoordinatorContext& coordinator, const Board& board,
                    const Dispatcher& dispatcher) {
  RiskWatch risks(coordinator, board);
  HealthCheck check(coordinator, risks);
  ReadinessService readiness(coordinator, risks);
  coordinator.router.Add("GET", "/v1/health", Access::kRead, check, GetHealth);
  coordinator.router.Add("GET", "/metrics", Access::kRead, [&](const ApiCall& call) {
    return Scrape(coordinator, dispatcher, check, call);
  });
  for (;;) {
    const Instant before = coordinator.host.Now();
    co_await coordinator.host.Sleep(kFastPoll);
    const double seconds = Seconds(coordinator.host.Now() - before);
    for (const auto& [job, phase] : dispatcher.Phases()) {
      coordinator.counters.NoteTeam(job->team(), job->team_id());
      coordinator.counters.Add(kJobSeconds, job->team(), phase, seconds);
    }
  }
}

}  // namespace eshuf
