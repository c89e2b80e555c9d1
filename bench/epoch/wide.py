"""The wide test: times jobs on one machine with a flow between every two workers. Needs root.

A host gives tasks to only one worker for each core, so `eshuf cluster up` never makes a wide
exchange. Here each worker is a node with an address of its own. The defaults give 640,000 flows,
and need 65 GB of memory. Run it under `taskset` for fewer cores. Every epoch is read back and
checked. Cores bind here, so the roofline is what the primitives would cost on the workers' cores.
"""

import argparse
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from bench.common import report, workload
from bench.common.workload import Workload
from bench.epoch.wide_cluster import WideCluster, enter_own_network, wide_cluster, worker_cores
from bench.teams.crowd import Api

RECORD_BYTES = 300  # The mean of the generator's.
PARTS = 4  # Only one lies in memory at a time.

# The sum for files, the cipher, sorting, TCP and checksums, on a core of 3.3 GHz.
LEAST_CPU_SECONDS_A_GB = 1.2


def load(cluster: WideCluster, data: Workload, folder: Path) -> int:
    """Returns the dataset's bytes."""
    data_bytes = 0
    for part in (f"{index}/{PARTS}" for index in range(PARTS)):
        data_bytes += data.generate(folder, part)
        cluster.call("dataset", "add", "wide", folder, "--part", part)
        shutil.rmtree(folder)
    return data_bytes


def epoch(cluster: WideCluster, data: Workload, data_bytes: int) -> report.Figures:
    api, seed, shards = Api(cluster), workload.fresh_seed(), data.args.shards
    tallies, before, start = api.tallies(), cluster.counters(), time.monotonic()
    job = cluster.shuffle("wide", seed, shards)
    seconds = time.monotonic() - start
    used = {name: value - before[name] for name, value in cluster.counters().items()}
    used |= {name: value - tallies[name] for name, value in api.tallies().items()}
    roofline_seconds = LEAST_CPU_SECONDS_A_GB * data_bytes / 1e9 / len(worker_cores())
    figures = {
        "seconds": seconds,
        "roofline_seconds": roofline_seconds,
        "cpu_a_gb": 1e9 * used["workers_cpu"] / data_bytes,
        "metadata_cpu": used["metadata_cpu"],
        "pull_kb": data_bytes / used["useful_pulls"] / 1e3,
        "extra_pulls_percent": 100 * used["extra_pulls"] / used["useful_pulls"],
    } | cluster.levels()
    with ThreadPoolExecutor(8) as pool:
        data.join_shards(pool.map(partial(cluster.check_shard, data, job, seed), range(shards)))
    cluster.call("rm", job)
    time.sleep(data.args.rest)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    workload.add_arguments(parser)
    parser.add_argument("--hosts", type=int, default=800)
    parser.add_argument("--bytes-each", type=float, default=20e6, help="of data, for each host")
    parser.add_argument("--memory", default="64MB", help="of each worker")
    parser.add_argument("--copies", type=int, default=1)
    parser.add_argument("--rest", type=float, default=4, help="seconds between jobs")
    parser.set_defaults(content="random", runs=1, files=16, shards=16)
    args = parser.parse_args()
    args.records = int(args.hosts * args.bytes_each / RECORD_BYTES)
    enter_own_network()
    data = Workload(args)
    with (
        tempfile.TemporaryDirectory("", "eshuf-wide-", args.dir) as folder,
        wide_cluster(args, Path(folder)) as cluster,
    ):
        data_bytes = load(cluster, data, Path(folder) / "in")
        runs = report.repeat(0, 1, lambda: [("first job", epoch(cluster, data, data_bytes))])
        runs |= report.repeat(
            0, args.runs, lambda: [("later job", epoch(cluster, data, data_bytes))]
        )
    report.summarise(runs, data_bytes, args.json)


if __name__ == "__main__":
    main()
