"""Times healing on a local cluster that keeps very many small datasets and epochs.

One worker loses its folder. It is either started again at once, or stays away, so that the healer
first waits out its grace of 15 s. The clock runs from the loss until each block and segment that
it held has as many copies on the disks as before, and then until the healer reports nothing left.
sim/heal_times.cc measures how healing uses the links.
"""

import argparse
import itertools
import json
import os
import shutil
import signal
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from urllib.parse import urlsplit

from bench.common import report, workload
from bench.common.workload import Workload
from bench.epoch.cluster import local_cluster
from bench.teams.control import Job, TinyJobs

CLIENTS = 16
LOSSES = {True: "one worker wiped", False: "one worker gone"}
PATTERNS = ("blobs/*/s-*", "blobs/*/block-[0-9]*")


def blobs_of(folder: Path) -> list[Path]:
    return [path.relative_to(folder) for pattern in PATTERNS for path in folder.glob(pattern)]


def healing_report(jobs: TinyJobs) -> Job:
    with jobs.connect(0) as connection:
        return jobs.ask(connection, "/v1/healing")


def is_idle(jobs: TinyJobs) -> bool:
    found = healing_report(jobs)
    unchecked = found.get("checked", 0) < jobs.args.jobs + jobs.args.datasets
    return not (
        unchecked or found.get("to_check") or found["copies_missing"] or found["copies_away"]
    )


def wait_until_idle(jobs: TinyJobs) -> None:
    """Until the healer has seen every epoch, and has had nothing to do for ten seconds."""
    quiet_since = time.monotonic()
    while time.monotonic() - quiet_since < 10:
        if not is_idle(jobs):
            quiet_since = time.monotonic()
        time.sleep(0.5)


def lose_and_heal(jobs: TinyJobs, index: int, returns: bool) -> report.Figures:
    wait_until_idle(jobs)
    status = jobs.cluster.call("cluster", "status", "--dir", jobs.folder, "--json")
    workers = json.loads(status)["workers"]
    folders = [Path(worker["dir"]) for worker in workers]
    copies = Counter(blob for folder in folders for blob in blobs_of(folder))
    lost = blobs_of(folders[index])
    start = time.monotonic()
    os.kill(workers[index]["pid"], signal.SIGKILL)
    time.sleep(0.5)
    shutil.rmtree(folders[index])
    if returns:
        jobs.cluster.call("cluster", "up", "--dir", jobs.folder)
    for blob in lost:
        wanted = min(copies[blob], 2 if blob.name.startswith("s-") else 3)
        while sum((folder / blob).exists() for folder in folders) < wanted:
            time.sleep(0.05)
    figures = {"copies": len(lost), "seconds": time.monotonic() - start}
    while not is_idle(jobs):
        time.sleep(0.1)
    figures["seconds_until_idle"] = time.monotonic() - start
    report.log_run(LOSSES[returns], figures, warmup=False)
    jobs.cluster.call("cluster", "up", "--dir", jobs.folder)
    return figures


def keep_epochs(jobs: TinyJobs, names: list[str]) -> None:
    """Shuffles each dataset in turn."""

    def shuffle(client: int) -> None:
        with jobs.connect(client) as connection:
            for number in range(client, jobs.args.jobs, CLIENTS):
                replace(jobs, dataset=names[number % len(names)]).submit(connection, wait=60)

    with ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(shuffle, range(CLIENTS)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    workload.add_arguments(parser)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--jobs", type=int, default=3000, help="that are kept")
    parser.add_argument("--datasets", type=int, default=3000)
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
        keep_epochs(jobs, names)
        victims = itertools.cycle(range(args.workers))
        runs = {
            name: [lose_and_heal(jobs, next(victims), returns) for _ in range(args.runs)]
            for returns, name in LOSSES.items()
        }
    report.summarise(runs, data_bytes, args.json)


if __name__ == "__main__":
    main()
