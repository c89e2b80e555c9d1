"""Measures what a dataset costs from its load to its last byte, on a cluster that it starts.

For each file it gives seconds, CPU-seconds for each GB of records (the client's and the workers'
together), and the disk that all copies of the dataset and of one epoch take. Every way of reading
must give the CRCs that `eshuf shuffle` does. `bench.common.real_text` makes files to try.
"""

import argparse
import http.client
import json
import os
import resource
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.parse
import zlib
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from bench.common import report, workload
from bench.epoch.cluster import Cluster, local_cluster

sys.path.insert(0, str(workload.ROOT / "python"))

import eshuf

CHUNK_BYTES = 1 << 20


def cpu_seconds(workers: list[int]) -> float:
    """Of those processes, and of the commands that have ended."""
    commands = resource.getrusage(resource.RUSAGE_CHILDREN)
    stats = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in workers]
    ticks = sum(int(fields[11]) + int(fields[12]) for fields in stats)
    return ticks / os.sysconf("SC_CLK_TCK") + commands.ru_utime + commands.ru_stime


def crc_of(read: Callable[[int], bytes], crc: int = 0) -> int:
    while chunk := read(CHUNK_BYTES):
        crc = zlib.crc32(chunk, crc)
    return crc


def read_by_cat(cluster: Cluster, job: str) -> int:
    command = [str(cluster.program), "cat", job]
    with subprocess.Popen(command, env=cluster.environment, stdout=subprocess.PIPE) as reader:
        assert reader.stdout is not None
        return crc_of(reader.stdout.read)


def get(url: str, headers: dict[str, str]) -> http.client.HTTPResponse:
    parts = urllib.parse.urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc)
    connection.request("GET", parts.path, headers=headers)
    return connection.getresponse()


def read_by_http(cluster: Cluster, job: str) -> int:
    url = cluster.environment["ESHUF_URL"].split(",")[0]
    token = {"Authorization": f"Bearer {cluster.environment['ESHUF_TOKEN']}"}
    crc = 0
    for shard in json.loads(cluster.call("manifest", job))["shards"]:
        redirect = get(f"{url}/v1/jobs/{job}/shards/{shard['name']}", token)
        crc = crc_of(get(redirect.headers["Location"], {}).read, crc)
    return crc


def read_in_python(cluster: Cluster, job: str) -> int:
    client = eshuf.Client(cluster.environment["ESHUF_URL"], cluster.environment["ESHUF_TOKEN"])
    crc = 0
    for batch in eshuf.Batches(client.job(job).wait(), 256, tail="short", rank=0, ranks=1).read():
        crc = zlib.crc32(b"".join(batch), crc)
    return crc


def read_by_get(cluster: Cluster, job: str) -> Path:
    folder = Path(tempfile.mkdtemp(prefix="eshuf-bench-", dir="/dev/shm"))
    cluster.call("get", job, "-o", folder)
    return folder


def crc_of_shards(folder: Path) -> int:
    """Also removes them."""
    crc = 0
    for path in sorted(folder.glob("shard-*")):
        with path.open("rb") as shard:
            crc = crc_of(shard.read, crc)
    shutil.rmtree(folder)
    return crc


# Each gives the CRC of what it read, or the folder that holds it.
READERS: dict[str, Callable[[Cluster, str], int | Path]] = {
    "cat": read_by_cat,
    "get": read_by_get,
    "http": read_by_http,
    "python": read_in_python,
}


def expected_crc(cluster: Cluster, inputs: list[object], seed: str, folder: Path) -> int:
    cluster.call("shuffle", *inputs, "-o", folder, "--seed", seed, "--shards", 1)
    [shard] = json.loads((folder / "_manifest.json").read_text())["shards"]
    shutil.rmtree(folder)
    return int(shard["crc32"], 16)


def measure(args: argparse.Namespace, path: Path, folder: Path) -> report.Figures:
    inputs: list[object] = [
        *[path] * args.times,
        *["--format=fixed:8192"] * (path.suffix == ".bin"),
    ]
    gigabytes = args.times * path.stat().st_size / 1e9
    seed = workload.fresh_seed()
    figures = {}
    with local_cluster(args, folder / "cluster") as cluster:
        status = json.loads(
            cluster.call("cluster", "status", "--dir", folder / "cluster", "--json")
        )
        workers = [worker["pid"] for worker in status["workers"]]

        def timed(name: str, work: Callable[[], object]) -> object:
            cpu_before, began = cpu_seconds(workers), time.monotonic()
            result = work()
            figures[f"{name}_seconds"] = time.monotonic() - began
            figures[f"{name}_cpu_a_gb"] = (cpu_seconds(workers) - cpu_before) / gigabytes
            return result

        timed("load", partial(cluster.call, "dataset", "add", "data", *inputs))
        job = str(timed("epoch", partial(cluster.shuffle, "data", seed, None)))
        while json.loads(cluster.call("status", job, "--json")).get("all_copies") is False:
            time.sleep(0.1)
        blobs = (folder / "cluster").glob("worker-*/blobs/*/*")
        figures["disk_times_input"] = sum(x.stat().st_size for x in blobs) / 1e9 / gigabytes
        expected = expected_crc(cluster, inputs, seed, folder / "expected")
        for name in [step for step in args.only or READERS if step in READERS] or ["cat"]:
            read = timed(name, partial(READERS[name], cluster, job))
            if (crc_of_shards(read) if isinstance(read, Path) else read) != expected:
                raise RuntimeError(f"{name} read other bytes than `eshuf shuffle` writes")
        if args.only:
            return {name: x for name, x in figures.items() if name.split("_")[0] in args.only}
        figures["python_mb_a_second"] = 1000 * gigabytes / figures["python_seconds"]
        figures["worker_peak_rss_mb"] = max(x["peak_rss_bytes"] for x in cluster.workers()) / 1e6
    return figures


def measure_round(args: argparse.Namespace) -> Iterator[tuple[str, report.Figures]]:
    for path in args.files:
        with tempfile.TemporaryDirectory(dir=args.dir) as folder:
            yield path.name, measure(args, path, Path(folder))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+", help="a .bin has rows of 8,192 bytes")
    parser.add_argument("--times", type=int, default=10, help="how often a dataset has its file")
    parser.add_argument("--only", nargs="+", choices=["load", "epoch", *READERS], help="steps")
    parser.add_argument("--eshuf", type=Path, default=workload.ROOT / "build/eshuf")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--memory", default="1GB")
    parser.add_argument("--copies", type=int)
    parser.add_argument("--dir", type=Path, help="where the cluster keeps its data")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--json", action="store_true")
    args = parser.parse_args()
    runs = report.repeat(0, args.rounds, partial(measure_round, args))
    report.summarise(runs, args.times * sum(x.stat().st_size for x in args.files), args.json)


if __name__ == "__main__":
    main()
