"""Times how a busy cluster recovers from an overload of its coordinators and etcd.

While the teams' jobs run, those processes are paused for 0.9 s of each second, for 15 s. From 5 s
after that until the last job has been checked, every coordinator is asked for `health` and `jobs`.
A job that fails ends the benchmark.
"""

import argparse
import json
import os
import signal
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from bench.common import report, workload
from bench.epoch.cluster import Cluster, local_cluster
from bench.teams.burst import span_seconds
from bench.teams.crowd import Api, Dataset, Done, Team, team_of

OVERLOAD_SECONDS = 15
RECOVERY_SECONDS = 5
WORKERS_PAUSE_SECONDS = 5


@contextmanager
def paused(processes: list[dict[str, Any]]) -> Iterator[None]:
    for process in processes:
        os.kill(process["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        for process in processes:
            os.kill(process["pid"], signal.SIGCONT)


def overload(status: dict[str, Any], pause_workers: bool) -> None:
    if pause_workers:
        with paused(status["workers"][::3]):
            time.sleep(WORKERS_PAUSE_SECONDS)
    for _ in range(OVERLOAD_SECONDS):
        with paused(status["coordinators"] + status["etcd"]):
            time.sleep(0.9)
        time.sleep(0.1)


def ask_once(cluster: Cluster, url: str) -> tuple[float, bool]:
    """Returns the seconds that it took, and whether the request was served."""
    token = {"Authorization": f"Bearer {cluster.environment['ESHUF_TOKEN']}"}
    start = time.monotonic()
    try:
        with urllib.request.urlopen(urllib.request.Request(url, headers=token), timeout=30) as body:
            body.read()
    except OSError:
        return time.monotonic() - start, False
    return time.monotonic() - start, True


def answers(cluster: Cluster, jobs: list[Future[Done]]) -> report.Figures:
    urls = [
        f"{coordinator}/v1/{route}"
        for coordinator in cluster.environment["ESHUF_URL"].split(",")
        for route in ("health", "jobs")
    ]
    asked: list[tuple[float, bool]] = []
    while not asked or not all(job.done() for job in jobs):
        asked += [ask_once(cluster, url) for url in urls]
        time.sleep(0.5)
    return {
        "requests": len(asked),
        "not_served": sum(not served for _, served in asked),
        "slowest_at_first": max(seconds for seconds, _ in asked[: len(urls)]),
        "slowest_answer": max(seconds for seconds, _ in asked),
    }


def run(args: argparse.Namespace, api: Api, teams: list[Team], folder: Path) -> report.Figures:
    def epoch(team: Team) -> Done:
        done = team.shuffle()
        with checking:
            api.check(done, args.check_bytes)
        api.remove(done)
        return done

    checking = threading.Semaphore(4)
    status = json.loads(api.cluster.call("cluster", "status", "--dir", folder, "--json"))
    with ThreadPoolExecutor(len(teams) * args.seeds) as pool:
        jobs = [pool.submit(epoch, team) for team in teams * args.seeds]
        time.sleep(1)
        overload(status, args.pause_workers)
        end = time.monotonic()
        time.sleep(RECOVERY_SECONDS)
        figures = answers(api.cluster, jobs)
    done = [job.result() for job in jobs]
    return figures | {
        "commits_afterwards": sum(job.committed > end for job in done),
        "last_commit_seconds": span_seconds(done),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    workload.add_arguments(parser)
    parser.add_argument("--workers", type=int, default=600)
    parser.add_argument("--memory", default="64MB", help="of each worker")
    parser.add_argument("--teams", type=int, default=30)
    parser.add_argument("--seeds", type=int, default=1, help="of each team")
    parser.add_argument("--pause-workers", action="store_true", help="first a third of them, 5 s")
    parser.add_argument("--check-bytes", type=float, default=2e7, help="of each job, read back")
    parser.set_defaults(files=4, records=2_000_000, content="random", copies=None, repeat=1)
    args = parser.parse_args()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory("", "eshuf-", args.dir)))
        api = Api(stack.enter_context(local_cluster(args, folder / "cluster")))
        dataset = Dataset.of(args, args.records)
        data_bytes = dataset.data.generate(folder / "in")
        api.cluster.call("dataset", "add", dataset.name, folder / "in")
        teams = [stack.enter_context(team_of(api, dataset)) for _ in range(args.teams)]
        runs = report.repeat(
            0, args.runs, lambda: [("overload", run(args, api, teams, folder / "cluster"))]
        )
    report.summarise(runs, data_bytes * args.teams * args.seeds, args.json)


if __name__ == "__main__":
    main()
