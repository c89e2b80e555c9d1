"""Times jobs on a few large workers that share this machine's cores and memory, and on many small.

There is one copy of everything, and all files lie in memory. A worker takes its own pieces without
a socket, so one of two sends only half of its bytes. `loop` is the share of the time for which the
busiest worker's event loop ran. The last line is the GB/s of each worker of the first layout.
"""

import argparse
import json
import os
import statistics
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from bench.common import report, workload
from bench.common.workload import Workload
from bench.epoch.cluster import Cluster, Epochs, local_cluster
from bench.interfaces.meter import measure

CORES = len(os.sched_getaffinity(0))
FREEING_SECONDS = 1  # A file's pages outlast its name.


def wait_until_deleted(folder: str) -> None:
    """Workers delete an epoch seconds after `rm`, which would count against the next job."""
    while any(name.startswith("s-") for _, _, names in os.walk(folder) for name in names):
        time.sleep(0.1)
    time.sleep(FREEING_SECONDS)


def one_job(args: argparse.Namespace, cluster: Cluster, pids: list[int]) -> report.Figures:
    seed, sent_before = workload.fresh_seed(), sum(x["bytes_sent"] for x in cluster.workers())
    submit = [args.eshuf, "submit", "data", "--seed", seed, "--wait"]
    submit += workload.option("--shards", args.shards)
    used, job = measure(submit, cluster.environment, pids)
    sent = sum(worker["bytes_sent"] for worker in cluster.workers()) - sent_before
    gigabytes = Epochs(args, cluster, Path(), "").stream(job.strip(), seed)[1] / 1e9
    cluster.call("rm", job.strip())
    return {
        "seconds": used["seconds"],
        "gb_a_second_each": gigabytes / len(pids) / used["seconds"],
        "sent": sent / 1e9 / gigabytes,
        "cpu_a_gb": used["cpu_seconds"] / gigabytes,
        "loop": used["loop"],
    }


def run_layout(args: argparse.Namespace, source: Path, workers: int) -> list[report.Figures]:
    args.workers, args.memory = workers, f"{args.memory_gb * 1000 / workers:.0f}MB"
    with (
        tempfile.TemporaryDirectory(dir=source.parent) as folder,
        local_cluster(args, Path(folder)) as cluster,
    ):
        status = json.loads(cluster.call("cluster", "status", "--dir", folder, "--json"))
        cluster.call("dataset", "add", "data", source, "--cache")

        def measure_round() -> Iterator[tuple[str, report.Figures]]:
            yield str(workers), one_job(args, cluster, [x["pid"] for x in status["workers"]])
            wait_until_deleted(folder)

        return report.repeat(args.warmups, args.runs, measure_round)[str(workers)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    workload.add_arguments(parser)
    parser.add_argument("--layouts", nargs="+", type=int, default=[2, 1, CORES], help="of workers")
    parser.add_argument("--memory-gb", type=float, default=CORES, help="of all workers together")
    parser.set_defaults(records=CORES * 833_333, content="random", warmups=2, copies=1)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory("", "eshuf-bench-", args.dir) as folder:
        data_bytes = Workload(args).generate(source := Path(folder, "in"))
        runs = {f"workers: {count}": run_layout(args, source, count) for count in args.layouts}
    report.summarise(runs, data_bytes, args.json)
    first = next(iter(runs.values()))
    print(f"{statistics.median(run['gb_a_second_each'] for run in first):.2f}")


if __name__ == "__main__":
    main()
