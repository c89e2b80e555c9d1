"""Another team's ranks, which resume on a finished epoch again and again while the job runs."""

import argparse
import random
import re
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any

import eshuf
import eshuf.net.api
import eshuf.read.cluster_epoch
from bench.common.report import Figures
from bench.common.workload import Workload
from bench.epoch.cluster import Cluster
from bench.teams.crowd import Api

SEED = "trainers"
RECORDS_FOR_EACH_WORKER = 10_000
RANKS, RANK_RECORDS = 64, 16
STEP_RECORDS = RANKS * RANK_RECORDS
STEP_SECONDS, STEPS = 0.05, 4
SLOW_SECONDS = 0.5


def log_slow_requests() -> None:
    """Says which requests the slowest batches waited for."""
    modules: list[Any] = [eshuf.net.api, eshuf.read.cluster_epoch]
    request = modules[0].request

    def timed(url: str, *arguments: object) -> object:
        began, outcome = time.monotonic(), "failed"
        try:
            outcome = (answer := request(url, *arguments)).status
            return answer
        finally:
            if (seconds := time.monotonic() - began) > SLOW_SECONDS:
                what = re.sub(r"/signed/[^/]*|\?.*", "", url)
                print(f"{time.strftime('%T')} {seconds:.2f} s {outcome} {what}", file=sys.stderr)

    for module in modules:
        module.request = timed


class Trainers:
    def __init__(self, args: argparse.Namespace, cluster: Cluster) -> None:
        shape = {"records": args.workers * RECORDS_FOR_EACH_WORKER, "sizes": "lognormal"}
        data = Workload(argparse.Namespace(**vars(args) | shape))
        data.generate(args.dir / "trainers")
        token = Api(cluster).ask("POST", "/v1/teams", {"name": "trainers"})["token"]
        team = Cluster(cluster.program, cluster.environment | {"ESHUF_TOKEN": token})
        team.call("dataset", "add", "finished", args.dir / "trainers")
        self._job = team.shuffle("finished", SEED, 1)
        team.call("wait", self._job, "--all-copies")
        data.join_shards([team.check_shard(data, self._job, SEED, 0)])
        self._records = [line + b"\n" for line in team.call("cat", self._job).split(b"\n")[:-1]]
        self._address, self._count = (team.environment["ESHUF_URL"], token), args.trainers
        self._waits: dict[str, list[float]] = {"first": [], "later": []}
        log_slow_requests()

    def _resume(self) -> None:
        step = random.randrange(len(self._records) // STEP_RECORDS - STEPS)
        rank, asked = random.randrange(RANKS), time.monotonic()
        epoch = eshuf.Client(*self._address).job(self._job).wait()
        plan = eshuf.Batches(epoch, STEP_RECORDS, tail="drop", rank=rank, ranks=RANKS)
        for turn, batch in zip(range(STEPS), plan.read(step * STEP_RECORDS), strict=False):
            self._waits["later" if turn else "first"].append(time.monotonic() - asked)
            first = (step + turn) * STEP_RECORDS + rank * RANK_RECORDS
            if list(batch) != self._records[first : first + RANK_RECORDS]:
                raise RuntimeError(f"the batch at position {first} is wrong")
            time.sleep(STEP_SECONDS)
            asked = time.monotonic()

    @contextmanager
    def reading(self) -> Iterator[None]:
        over = threading.Event()

        def repeat() -> None:
            while not over.is_set():
                self._resume()

        with ThreadPoolExecutor(self._count) as pool:
            threads = [pool.submit(repeat) for _ in range(self._count)]
            try:
                yield
            finally:
                over.set()
        for thread in threads:
            thread.result()

    def figures(self) -> Figures:
        figures: Figures = {"first_batches": len(self._waits["first"])}
        for which, waits in self._waits.items():
            figures[f"{which}_batch_p99_seconds"] = sorted(waits)[int(0.99 * len(waits))]
            figures[f"{which}_batch_max_seconds"] = max(waits)
        return figures
