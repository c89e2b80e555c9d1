"""What the benchmarks of trainers share: a cluster with a checked epoch, and ranks that read it.

With another release's package in PYTHONPATH and its program in --eshuf, they measure that release.
"""

import argparse
import itertools
import json
import mmap
import multiprocessing
import os
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from array import array
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NoReturn, TypeVar

from bench.common import report, workload
from bench.common.etcd import etcd_requests
from bench.common.workload import Workload
from bench.epoch.cluster import Cluster
from bench.epoch.wide_cluster import cpu_seconds
from bench.reading import tls

sys.path.append(str(workload.ROOT / "python"))

import eshuf
import eshuf.net.api
import eshuf.read.cluster_epoch

T = TypeVar("T")

DATASET = "bench"
MADV_POPULATE_READ = 22


def add_arguments(parser: argparse.ArgumentParser) -> None:
    workload.add_arguments(parser)
    parser.set_defaults(records=1 << 22, warmups=0)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--memory", default="4GB", help="of each worker")
    parser.add_argument("--tls", type=int, metavar="PORT", help="one node with an RSA certificate")


class Lines:
    """Those of a file, in memory that forks share."""

    def __init__(self, path: Path) -> None:
        with path.open("rb") as file:
            self.text = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
            self._offsets = array("Q", itertools.accumulate(map(len, file), initial=0))

    def part(self, first: int, count: int) -> bytes:
        return self.text[self._offsets[first] : self._offsets[first + count]]

    def are(self, text: bytes, first: int, count: int) -> bool:
        expected = memoryview(self.text)[self._offsets[first] : self._offsets[first + count]]
        return len(text) == len(expected) and text.startswith(expected)  # This copies nothing.

    def map_all(self) -> None:
        """A fork would otherwise do that page by page, within its timed loop."""
        self.text.madvise(MADV_POPULATE_READ)


@dataclass(frozen=True)
class Rig:
    cluster: Cluster  # With a team's token.
    processes: dict[str, Any]  # As `cluster up` lists them.
    request: dict[str, Any]  # For the epoch.
    lines: Lines  # The epoch, checked record by record.

    def client(self) -> eshuf.Client:
        settings = self.cluster.environment
        return eshuf.Client(settings["ESHUF_URL"], settings["ESHUF_TOKEN"])

    def job(self) -> eshuf.Job:
        return self.client().submit(DATASET, **self.request)

    def listing(self) -> dict[str, Any]:
        job = self.job()
        return dict(json.loads(job._api.call(f"{job._path}/segments?limit=4096&relay=0")))

    def cpu_seconds(self) -> dict[str, float]:
        roles = "workers", "coordinators", "etcd"
        return {role: sum(cpu_seconds(x["pid"]) for x in self.processes[role]) for role in roles}

    def etcd_requests(self) -> int:
        return sum(etcd_requests(x["address"], Path(x["dir"])) for x in self.processes["etcd"])

    @contextmanager
    def metered(self) -> Iterator[dict[str, float]]:
        """Fills in the CPU-seconds of each role at the end."""
        before, spent = self.cpu_seconds(), dict[str, float]()
        yield spent
        spent |= {role: now - before[role] for role, now in self.cpu_seconds().items()}


def run_rounds(
    args: argparse.Namespace,
    measure_round: Callable[[argparse.Namespace, Rig], Iterator[tuple[str, report.Figures]]],
) -> None:
    """Sets up a rig, and prints the figures of its rounds."""
    with (
        tempfile.TemporaryDirectory("", "eshuf-bench-", args.dir) as scratch,
        (node_with_tls if args.tls else local_cluster)(args, Path(scratch)) as up,
    ):
        rig = with_epoch(args, up, Path(scratch))
        runs = report.repeat(args.warmups, args.runs, lambda: measure_round(args, rig))
        report.summarise(runs, len(rig.lines.text), args.json)


@contextmanager
def local_cluster(args: argparse.Namespace, scratch: Path) -> Iterator[dict[str, Any]]:
    launcher, place = Cluster(args.eshuf, dict(os.environ)), ["--dir", scratch / "cluster"]
    shape = ["--workers", args.workers, "--memory", args.memory, "--coordinators", 3]
    up = json.loads(launcher.call("cluster", "up", *place, *shape, "--json"))
    try:
        yield up
    finally:
        launcher.call("cluster", "down", *place)


@contextmanager
def node_with_tls(args: argparse.Namespace, scratch: Path) -> Iterator[dict[str, Any]]:
    tls.make_credentials(scratch)
    shape = f"--workers={args.workers}", f"--memory={args.memory}"
    with tls.node(args.eshuf, args.tls, scratch, "https", *shape) as node:
        up = json.loads(node.call("cluster", "status", "--dir", scratch / "node", "--json"))
        settings = node.environment
        yield up | {"urls": [settings["ESHUF_URL"]], "token": settings["ESHUF_TOKEN"]}


def with_epoch(args: argparse.Namespace, up: dict[str, Any], scratch: Path) -> Rig:
    admin = {"Authorization": f"Bearer {up['token']}"}
    adding = urllib.request.Request(f"{up['urls'][0]}/v1/teams", b'{"name": "trainers"}', admin)
    with urllib.request.urlopen(adding) as answer:
        address = {"ESHUF_URL": ",".join(up["urls"]), "ESHUF_TOKEN": json.load(answer)["token"]}
    request: dict[str, Any] = {"seed": (seed := workload.fresh_seed()), "keep_last": 2}
    request |= {"shards": args.shards} if args.shards else {}
    cluster = Cluster(args.eshuf, os.environ | address)
    Workload(args).generate(scratch / "in")
    cluster.call("dataset", "add", DATASET, scratch / "in")
    job = eshuf.Client(address["ESHUF_URL"], address["ESHUF_TOKEN"]).submit(DATASET, **request)
    job.wait(all_copies=True)
    (scratch / "out").mkdir()
    with (scratch / "out/all").open("wb") as file:
        subprocess.run(
            [args.eshuf, "cat", job.name], env=cluster.environment, stdout=file, check=True
        )
    Workload(args).check_folder(scratch / "out", seed)
    return Rig(cluster, up, request, Lines(scratch / "out/all"))


def watch_requests(note: Callable[[tuple[Any, ...], bytes], None]) -> None:
    """Tells of the arguments and the answer of each request that this process's package makes."""
    modules: list[Any] = [eshuf.net.api, eshuf.read.cluster_epoch]
    request = modules[0].request

    def watched(*arguments: object) -> object:
        answer = request(*arguments)
        note(arguments, answer.body)
        return answer

    for module in modules:
        module.request = watched


def in_processes(work: Callable[[int], T], count: int) -> list[T]:
    """Runs work(0) to work(count - 1) at once, each in a fork. All begin and end together."""
    results: multiprocessing.SimpleQueue[tuple[int, T | Exception]] = multiprocessing.SimpleQueue()
    start = os.pipe()

    def run(number: int) -> NoReturn:
        try:
            os.close(start[1])
            os.read(start[0], 1)
            try:
                results.put((number, work(number)))
            except Exception as error:
                results.put((number, error))
            signal.pause()
        finally:
            os._exit(0)

    children = [os.fork() or run(number) for number in range(count)]
    time.sleep(0.5)
    os.close(start[1])
    found: dict[int, T] = {}
    try:
        while len(found) < count:
            number, result = results.get()
            if isinstance(result, Exception):
                raise result
            found[number] = result
    finally:
        for child in children:
            os.kill(child, signal.SIGKILL)
        for child in children:
            os.waitpid(child, 0)
        os.close(start[0])
    return [found[number] for number in range(count)]
