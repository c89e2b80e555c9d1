// The status page. It holds no data: its script asks the API, with a token that the visitor types.
#include <string>
#include <string_view>

#include "cluster/coordinator/api/services.h"

namespace eshuf {
namespace {

constexpr std::string_view kPage = R"html(<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>eshuf</title>
<link rel="stylesheet" href="status.css">
<script src="status.js" defer></script>
<header><h1>eshuf</h1><button id="forget" hidden>Forget token</button></header>
<p id="problem" role="alert"></p>
<form id="ask" hidden>
  <label>Token <input id="token" type="password" autocomplete="off" required></label>
  <button>Show</button>
  <p>A read-only token will do. It is kept in this tab alone.</p>
</form>
<main hidden>
  <h2 id="verdict">Health</h2>
  <ul id="problems" class="bad"></ul>
  <table><tbody id="health"></table>
  <h2>Jobs</h2>
  <p id="job-summary"></p>
  <table>
    <thead><tr><th>Job<th>Team<th>Datasets<th>Seed<th>Epoch<th>Size<th>Phase<th>Progress<th>Note
    <tbody id="jobs">
  </table>
  <h2>Workers</h2>
  <p id="worker-summary"></p>
  <table>
    <thead><tr><th>Worker<th>Address<th>State<th>Lateness<th>Peak memory<th>Disk free
    <tbody id="workers">
  </table>
  <h2>Teams</h2>
  <table>
    <thead><tr><th>Team<th>Stored<th>Quota
    <tbody id="teams">
  </table>
</main>
</html>
)html";

constexpr std::string_view kStyle = R"css(:root { color-scheme: light dark; }
body { font: 15px/1.4 system-ui, sans-serif; margin: 1rem auto; max-width: 80rem; padding: 0 1rem; }
header { align-items: center; display: flex; justify-content: space-between; }
h2 { margin-bottom: 0; }
main { overflow-x: auto; }
table { border-collapse: collapse; font-variant-numeric: tabular-nums; width: 100%; }
th, td { border-bottom: 1px solid #8884; padding: .3rem .6rem .3rem 0; text-align: left; }
td { max-width: 22rem; overflow-wrap: break-word; }
#problem, .bad { color: light-dark(#b3261e, #ff8a80); }
)css";

constexpr std::string_view kScript = R"js("use strict";
const ROWS = 50;
const element = (id) => document.getElementById(id);

function size(bytes) {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(bytes, 1)) / 3));
  return `${(bytes / 1000 ** power).toFixed(power ? 1 : 0)}\u00a0${["", ..."kMGTP"][power]}B`;
}

// append() makes a text node of a string, so no name or seed is ever read as markup.
function row(cells, bad) {
  const tr = document.createElement("tr");
  tr.classList.toggle("bad", bad);
  for (const cell of cells) tr.insertCell().append(cell);
  return tr;
}

function paceOf({ pace }) {
  if (!pace) return "";
  const slowest = pace.slowest.map(({ worker, speed }) => `${worker} (${size(speed)}/s)`).join(", ");
  return `, at ${size(pace.rate)}/s of ${size(pace.capacity)}/s${slowest && `; slowest: ${slowest}`}`;
}

function noteOf(job) {
  if (job.waiting_for) return `waits for ${job.waiting_for}`;
  if (job.seconds_left !== undefined) return `${Math.ceil(job.seconds_left)} s left${paceOf(job)}`;
  return job.error ?? (job.state === "committed" ? `took ${job.seconds} s` : "");
}

function showJobs({ jobs, total }) {
  element("job-summary").textContent = `${jobs.length} of ${total}, unfinished and newest first.`;
  element("jobs").replaceChildren(...jobs.map((job) => {
    const bar = Object.assign(document.createElement("progress"), { value: job.progress });
    return row([job.job, job.team, job.datasets.join(", "), job.seed, job.epoch, size(job.bytes),
                job.phase, bar, noteOf(job)], job.state === "failed");
  }));
}

function showWorkers({ workers }) {
  const live = workers.filter((worker) => worker.live).length;
  element("worker-summary").textContent =
    `${live} of ${workers.length} live; silent and slowest first, at most ${ROWS}.`;
  workers.sort((a, b) => a.live - b.live || b.lateness - a.lateness);
  element("workers").replaceChildren(...workers.slice(0, ROWS).map((worker) => {
    const state = worker.live ? (worker.draining ? "draining" : "live") : "silent";
    return row([worker.name, worker.address, state, worker.lateness.toFixed(1),
                size(worker.peak_rss_bytes), size(worker.disk_free_bytes)], !worker.live);
  }));
}

function showHealth({ healthy, problems, metadata, coordinators, versions, healing, teams }) {
  element("verdict").textContent = healthy ? "Healthy" : "Not healthy";
  element("problems").replaceChildren(
    ...problems.map((textContent) => Object.assign(document.createElement("li"), { textContent })));
  const count = (all, state) =>
    `${all.filter((each) => each.state === state).length} of ${all.length} ${state}`;
  const copies = healing && `${healing.copies_missing} missing (${size(healing.bytes_missing)}), ` +
    `${healing.copies_away} away, ${healing.blobs_lost} blobs lost, ` +
    `${size(healing.bytes_copied)} healed`;
  element("health").replaceChildren(
    row(["etcd", `${metadata.quorum ? "" : "no "}quorum, ${count(metadata.members, "voting")}`], false),
    row(["Coordinators", count(coordinators, "ready")], false),
    row(["Versions", Object.keys(versions).join(", ")], false),
    row(["Copies", copies ?? "unknown"], false));
  element("teams").replaceChildren(...teams.map(({ name, stored_bytes, stored_bytes_max }) =>
    row([name, size(stored_bytes), stored_bytes_max ? size(stored_bytes_max) : "none"],
        stored_bytes_max > 0 && stored_bytes > 0.9 * stored_bytes_max)));
}

async function ask(path, token) {
  const headers = { Authorization: `Bearer ${token}` };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(10000) });
  // Another token may have been typed since this one was sent.
  if (response.status === 401 && sessionStorage.getItem("token") === token) {
    sessionStorage.removeItem("token");
  }
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

async function refresh() {
  const token = sessionStorage.getItem("token");
  try {
    if (token) {
      showHealth(await ask("v1/health", token));
      showWorkers(await ask("v1/workers", token));
      showJobs(await ask(`v1/jobs?limit=${ROWS}`, token));
      element("problem").textContent = "";
    }
  } catch (error) {
    element("problem").textContent = `Not up to date: ${error.message}`;
  }
  const known = sessionStorage.getItem("token") !== null;
  element("ask").hidden = known;
  element("forget").hidden = document.querySelector("main").hidden = !known;
}

element("ask").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", element("token").value.trim());
  event.target.reset();
  refresh();
});
element("forget").addEventListener("click", () => {
  sessionStorage.removeItem("token");
  location.reload();
});
(async function keepRefreshing() {
  if (!document.hidden) await refresh();
  setTimeout(keepRefreshing, 1000);
})();
)js";

Task<HttpResponse> Serve(std::string_view type, std::string_view body) {
  co_return HttpResponse{
      .headers =
          {{"content-type", fmt::format("text/{}; charset=utf-8", type)},
           {"content-security-policy",
            "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"},
           {"x-content-type-options", "nosniff"}},
      .body = std::string(body)};
}

}  // namespace

void AddStatusPage(Router& router) {
  const auto add = [&router](std::string_view path, std::string_view type, std::string_view body) {
    router.Add("GET", path, Access::kOpen, [=](const ApiCall&) { return Serve(type, body); });
  };
  add("/", "html", kPage);
  add("/status.css", "css", kStyle);
  add("/status.js", "javascript", kScript);
}

}  // namespace eshuf
