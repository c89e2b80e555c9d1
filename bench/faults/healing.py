"""Times healing on a local cluster that keeps very many small epochs, after one worker is wiped.

The clock runs from the start of the emptied worker until each block and segment that it held has
as many copies on the disks as before. sim/heal_times.cc measures how healing uses the links.
"""

import argparse
import json
import os
import shutil
import signal
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from bench.common import report, workload
from bench.common.workload import Workload
from bench.epoch.cluster import local_cluster
from bench.teams.control import Job, TinyJobs

CLIENTS = 16
PATTERNS = ("blobs/*/s-*", "blobs/*/block-[0-9]*")


def blobs_of(folder: Path) -> list[Path]:
    return [path.relative_to(folder) for pattern in PATTERNS for path in folder.glob(pattern)]


def healing_report(jobs: TinyJobs) -> Job:
    with jobs.connect(0) as connection:
        return jobs.ask(connection, "/v1/healing")


def wait_until_idle(jobs: TinyJobs) -> None:
    """Until the healer has seen every epoch, and has had nothing to do for ten seconds."""
    quiet_since = time.monotonic()
    while time.monotonic() - quiet_since < 10:
        found = healing_report(jobs)
        unchecked = found.get("checked", 0) < jobs.args.jobs + jobs.args.datasets
        if unchecked or found.get("to_check") or found["copies_missing"] or found["copies_away"]:
            quiet_since = time.monotonic()
        time.sleep(0.5)


def wipe_and_heal(jobs: TinyJobs, index: int) -> report.Figures:
    wait_until_idle(jobs)
    status = jobs.cluster.call("cluster", "status", "--dir", jobs.folder, "--json")
    workers = json.loads(status)["workers"]
    folders = [Path(worker["dir"]) for worker in workers]
    copies = Counter(blob for folder in folders for blob in blobs_of(folder))
    lost = blobs_of(folders[index])
    os.kill(workers[index]["pid"], signal.SIGKILL)
    time.sleep(0.5)
    shutil.rmtree(folders[index])
    start = time.monotonic()
    jobs.cluster.call("cluster", "up", "--dir", jobs.folder)
    for blob in lost:
        wanted = min(copies[blob], 2 if blob.name.startswith("s-") else 3)
        while sum((folder / blob).exists() for folder in folders) < wanted:
            time.sleep(0.05)
    figures = {"seconds": time.monotonic() - start, "copies": len(lost)}
    report.log_run("one worker wiped", figures, warmup=False)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    workload.add_arguments(parser)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--jobs", type=int, default=40_000, help="that are kept")
    parser.add_argument("--datasets", type=int, default=1, help="all jobs are on the first")
    parser.set_defaults(records=1000, files=1, content="random", memory="64MB", copies=None)
    args = parser.parse_args()
    with (
        tempfile.TemporaryDirectory("", "eshuf-bench-", args.dir) as name,
        local_cluster(args, Path(name) / "cluster") as cluster,
    ):
        folder = Path(name)
        data_bytes = Workload(args).generate(folder / "in")
        names = ["tiny", *(f"other-{number}" for number in range(1, args.datasets))]
        with ThreadPoolExecutor(CLIENTS) as pool:
            list(pool.map(lambda name: cluster.call("dataset", "add", name, folder / "in"), names))
        address = urlsplit(cluster.environment["ESHUF_URL"].split(",")[0]).netloc
        jobs = TinyJobs(args, cluster, folder / "cluster", "tiny", [address])
        with ThreadPoolExecutor(CLIENTS) as pool:
            counts = [-(-args.jobs // CLIENTS)] * CLIENTS
            list(pool.map(jobs.one_after_another, range(CLIENTS), counts))
        runs = [wipe_and_heal(jobs, run % args.workers) for run in range(args.runs)]
    report.summarise({"one worker wiped": runs}, data_bytes, args.json)


if __name__ == "__main__":
    main()
