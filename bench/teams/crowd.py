"""A cluster's users, for benchmarks: teams that submit jobs, and trainers that read an epoch."""

import argparse
import itertools
import json
import math
import random
import re
import subprocess
import threading
import time
import urllib.error
import urllib.request
import zlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from http import HTTPStatus
from typing import Any

from bench.common import workload
from bench.common.workload import Workload
from bench.epoch.cluster import COUNTER_DELAY_SECONDS, Cluster

PATIENCE_SECONDS = 120


@dataclass(frozen=True)
class Dataset:
    name: str
    data: Workload

    @staticmethod
    def of(args: argparse.Namespace, records: int, name: str | None = None) -> "Dataset":
        name = name or f"{args.content}-{args.sizes}-{args.data_seed}-{records}"
        return Dataset(name, Workload(argparse.Namespace(**vars(args) | {"records": records})))


@dataclass(frozen=True)
class Done:
    dataset: Dataset
    job: dict[str, Any]
    submitted: float
    committed: float

    @property
    def seconds(self) -> float:
        return self.committed - self.submitted


class Api:
    """Goes round the coordinators, and repeats what one of them could not answer."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self._urls = itertools.cycle(cluster.environment["ESHUF_URL"].split(","))

    def ask(self, method: str, path: str, body: object = None, token: str = "") -> dict[str, Any]:
        headers = {"Authorization": f"Bearer {token or self.cluster.environment['ESHUF_TOKEN']}"}
        data = None if body is None else json.dumps(body).encode()
        deadline = time.monotonic() + PATIENCE_SECONDS
        while True:
            request = urllib.request.Request(next(self._urls) + path, data, headers, method=method)
            try:
                with urllib.request.urlopen(request, timeout=70) as response:
                    return dict(json.load(response))
            except OSError as error:
                answered = isinstance(error, urllib.error.HTTPError)
                if isinstance(error, urllib.error.HTTPError):
                    error.add_note(f"{method} {path}: {error.read().decode()}")
                    answered = error.code != HTTPStatus.SERVICE_UNAVAILABLE
                if answered or time.monotonic() > deadline:
                    raise
            time.sleep(0.05)

    def tallies(self) -> dict[str, float]:
        """The useful and extra work so far, such as "extra_pulls". Old builds have none."""
        time.sleep(COUNTER_DELAY_SECONDS)
        token = {"Authorization": f"Bearer {self.cluster.environment['ESHUF_TOKEN']}"}
        request = urllib.request.Request(next(self._urls) + "/metrics", headers=token)
        with urllib.request.urlopen(request, timeout=70) as response:
            series = re.findall(r'eshuf_(\w+)_total{kind="(\w+)"} (\S+)', response.read().decode())
        return {f"{kind}_{what}": float(value) for what, kind, value in series}

    def check(self, done: Done, bytes_max: float) -> None:
        """The workers check every copy against the manifest. Unless the job is a mixture, about
        `bytes_max` of it is also read and compared with the generator and the seed's order."""
        job, data = done.job, done.dataset.data
        command = [str(self.cluster.program), "verify", job["job"]]
        subprocess.run(command, env=self.cluster.environment, check=True, capture_output=True)
        if data.args.repeat != 1:
            return
        share = min(1, bytes_max / job["bytes"])
        count = math.ceil(job["shards"] * share)
        head = ["head", f"--lines={math.ceil(job['records'] * share)}"]
        checked = []
        for shard in sorted(random.sample(range(job["shards"]), count)):
            with (
                self.cluster.open_shard(job["job"], shard) as reader,
                subprocess.Popen(head, stdin=reader.stdout, stdout=subprocess.PIPE) as start,
            ):
                checked.append(data.check_shard(start.stdout, job["seed"]))
        if share == 1:
            data.join_shards(checked)
        if job["records"] != data.args.records:
            raise RuntimeError(f"job {job['job']} has {job['records']} records")

    def remove(self, done: Done) -> None:
        self.ask("DELETE", f"/v1/jobs/{done.job['job']}")


@dataclass(frozen=True)
class Team:
    api: Api
    token: str
    dataset: Dataset

    def shuffle(self) -> Done:
        if done := self.shuffle_unless_cancelled():
            return done
        raise RuntimeError("the job was cancelled")

    def shuffle_unless_cancelled(self) -> Done | None:
        request = {"datasets": [f"admin/{self.dataset.name}"], "seed": workload.fresh_seed()}
        if (repeat := self.dataset.data.args.repeat) != 1:
            request["repeat"] = [repeat]
        submitted = time.monotonic()
        job = self.api.ask("POST", "/v1/jobs?wait=60", request, self.token)
        while job["state"] in ("queued", "running"):
            job = self.api.ask("GET", f"/v1/jobs/{job['job']}?wait=60", token=self.token)
        if job["state"] == "cancelled":
            return None
        if job["state"] != "committed":
            raise RuntimeError(f"not committed: {job}")
        return Done(self.dataset, job, submitted, time.monotonic())


@contextmanager
def team_of(api: Api, dataset: Dataset) -> Iterator[Team]:
    """A new team, with which the administrator's dataset is shared. Its jobs go with it."""
    name = f"bench-{workload.fresh_seed()}"
    token = api.ask("POST", "/v1/teams", {"name": name})["token"]
    share = f"/v1/datasets/{dataset.name}/shares/{name}"
    api.ask("PUT", share)
    try:
        yield Team(api, token, dataset)
    finally:
        for job in api.ask("GET", "/v1/jobs", token=token)["jobs"]:
            api.ask("DELETE", f"/v1/jobs/{job['job']}")
        api.ask("DELETE", share)
        api.ask("DELETE", f"/v1/teams/{name}")


class Readers:
    """Trainers that read an epoch's shards over and over, and compare them with its manifest."""

    def __init__(self, api: Api, job: str, count: int) -> None:
        self._cluster = api.cluster
        self._job = job
        self._shards = api.ask("GET", f"/v1/jobs/{job}/manifest")["shards"]
        self._bytes = [0] * count
        self._stop = threading.Event()
        self.longest_wait = 0.0  # For one piece, the start of a shard's `cat` included.

    @property
    def bytes_read(self) -> int:
        return sum(self._bytes)

    @contextmanager
    def reading(self, bytes_a_second: float = math.inf) -> Iterator[None]:
        """Together they read no faster than that, and make up for at most a second's delay."""
        self._stop.clear()
        count = max(1, len(self._bytes))
        with ThreadPoolExecutor(count) as pool:
            ends = pool.map(partial(self._read, bytes_a_second / count), range(len(self._bytes)))
            try:
                time.sleep(1)  # Until each has its stream open.
                self.longest_wait = 0
                yield
            finally:
                self._stop.set()
            list(ends)

    def _read(self, bytes_a_second: float, reader: int) -> None:
        due = time.monotonic()
        while not self._stop.is_set():
            shard, crc, asked = random.randrange(len(self._shards)), 0, time.monotonic()
            with self._cluster.open_shard(self._job, shard) as process:
                while process.stdout and (piece := process.stdout.read(1 << 20)):
                    now = time.monotonic()
                    self.longest_wait = max(self.longest_wait, now - asked)
                    crc = zlib.crc32(piece, crc)
                    self._bytes[reader] += len(piece)
                    due = max(due, now - 1) + len(piece) / bytes_a_second
                    self._stop.wait(due - now)
                    asked = time.monotonic()
            if f"{crc:08x}" != self._shards[shard]["crc32"]:
                raise RuntimeError(f"shard {shard} of job {self._job} was read wrong")
