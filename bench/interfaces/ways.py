"""One program's turn at each of eshuf's ways in and out."""

import argparse
import json
import os
import subprocess
import sys
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from bench.common import workload
from bench.interfaces.inputs import Lines, remove
from bench.interfaces.limits import CORES, DOWNLOADS, download
from bench.interfaces.meter import Table, measure

ON_A_CLUSTER = ["add", "job", "export", "s3", "get", "cat", "verify", "audit", "download", "python"]
WAYS = ["shuffle", *ON_A_CLUSTER, "downloads"]

# The slow ways read only this share of an epoch, and their seconds are scaled up.
ONE_STREAM_SHARE = 8

PYTHON_LOOP = """import sys, time, eshuf
job, records, start = sys.argv[1], int(sys.argv[2]), time.monotonic()
source = eshuf.Client().job(job).wait().records(0, records)
if sys.argv[3:]:
    sys.stdout.buffer.writelines(source)
else:
    print(sum(len(record) for record in source), time.monotonic() - start)
"""


@dataclass
class Turn:
    args: argparse.Namespace
    label: str
    program: Path
    source: Lines
    table: Table
    seed: str = field(default_factory=workload.fresh_seed)
    environment: dict[str, str] = field(default_factory=os.environ.copy)
    workers: Sequence[int] = ()

    @property
    def output(self) -> Path:
        return self.source.folder.with_name("out")

    def run(self) -> None:
        for memory in self.args.memory * ("shuffle" in self.args.only):
            flags = ["--seed", self.seed, *["--memory", memory] * (memory != "ample")]
            self._write(f"shuffle {memory}", "shuffle", self.source.folder, *flags, "-o")
        if set(ON_A_CLUSTER) & set(self.args.only):
            with self._cluster(self.args.workers, self.args.worker_memory, copies=2):
                self._first_epoch()
        if "downloads" in self.args.only and self.source.kind != "parquet":
            with self._cluster(1, self.args.lone_memory, copies=1, cores=self.args.lone_cores):
                self._call("dataset", "add", "data", self.source.folder)
                job = self._call("submit", "data", "--seed", self.seed, "--shards=32", "--wait")
                self._download("downloads", job, DOWNLOADS, share=1)

    def _first_epoch(self) -> None:
        self._time("add", "dataset", "add", "data", self.source.folder)
        job = self._time("job", "submit", "data", "--seed", self.seed, "--wait")
        self._time("job's spares", "wait", job, "--all-copies")
        ways: dict[str, Callable[[], object]] = {
            "export": lambda: self._write("export", "export", job),
            "get": lambda: self._write("get", "get", job, "-o"),
            "cat": lambda: self._cat(job),
            "verify": lambda: self._time("verify", "verify", job),
            "audit": lambda: self._time("audit", "audit", job),
        }
        if self.args.s3:
            ways["s3"] = lambda: self._export_to_s3(job)
        if self.source.kind != "parquet":
            ways["download"] = lambda: self._download("download", job, 1, ONE_STREAM_SHARE)
            ways["python"] = lambda: self._python(job)
        for name, way in ways.items():
            if name in self.args.only:
                way()

    @contextmanager
    def _cluster(
        self, workers: int, memory: str, copies: int, cores: int | None = None
    ) -> Iterator[None]:
        folder = self.output.with_name("cluster")
        allowed = ",".join(map(str, sorted(os.sched_getaffinity(0))[:cores]))
        shape = [f"--workers={workers}", f"--memory={memory}", f"--copies={copies}", "--json"]
        start = ["taskset", "-c", allowed, str(self.program), "cluster", "up", f"--dir={folder}"]
        up = json.loads(subprocess.check_output([*start, *shape]))
        try:
            self.environment |= {"ESHUF_URL": up["url"], "ESHUF_TOKEN": up["token"]}
            self.workers = [worker["pid"] for worker in up["workers"]]
            yield
        finally:
            self.workers = ()
            self._call("cluster", "down", "--dir", folder)
            remove(folder)

    def _call(self, *words: object) -> str:
        return measure([self.program, *words], self.environment)[1].strip()

    def _time(self, name: str, *words: object, keeps_output: bool = True) -> str:
        figures, said = measure(
            [self.program, *words], self.environment, self.workers, keeps_output
        )
        self.table.add(name + self.label, figures)
        return said.strip()

    def _add_scaled(self, name: str, figures: dict[str, float], read_bytes: int) -> None:
        scale = self.source.bytes / read_bytes
        scaled = {key: figures[key] * scale for key in ("seconds", "cpu_seconds")}
        self.table.add(name + self.label, figures | scaled)

    def _write(self, name: str, *words: object) -> None:
        self._time(name, *words, self.output)
        if name == "export" and "verify" in self.args.only:
            self._time("verify a folder", "verify", self.output)
        self.source.check(self.output, self.seed)
        remove(self.output)

    def _export_to_s3(self, job: str) -> None:
        folder = f"{self.args.s3}/{job}"
        self._time("export to S3", "export", job, folder)
        self._time("verify in S3", "verify", folder)

    def _check_stream(self, words: Sequence[object]) -> dict[str, Any]:
        """What is timed into /dev/null is read once more, so that the check does not slow it."""
        command = list(map(str, words))
        with subprocess.Popen(command, env=self.environment, stdout=subprocess.PIPE) as reader:
            return self.source.data.check_shard(reader.stdout, self.seed)

    def _cat(self, job: str) -> None:
        """It compares what it has read with the manifest, which `get` and `export` put to proof."""
        self._time("cat", "cat", job, keeps_output=False)

    def _download(self, name: str, job: str, at_once: int, share: int) -> None:
        shards = json.loads(self._call("manifest", job))["shards"]
        shards = shards[: -(-len(shards) // share)]
        urls = self._call("urls", job).split()[: len(shards)]
        figures, _ = measure(download(urls, at_once), None, self.workers, keeps_output=False)
        self._add_scaled(name, figures, sum(shard["bytes"] for shard in shards))
        with ThreadPoolExecutor(CORES) as pool:
            found = list(pool.map(lambda url: self._check_stream(download([url], 1)), urls))
        if [shard["records"] for shard in found] != [shard["records"] for shard in shards]:
            raise RuntimeError("a download lacks records")

    def _python(self, job: str) -> None:
        records = min(-(-self.source.records // ONE_STREAM_SHARE), 3_000_000)
        self.environment["PYTHONPATH"] = str(self.args.package)
        command = [sys.executable, "-c", PYTHON_LOOP, job, records]
        figures, said = measure(command, self.environment, self.workers)
        read_bytes, seconds = said.split()
        self._add_scaled("python", figures | {"seconds": float(seconds)}, int(read_bytes))
        found = self._check_stream([*command, "print"])
        if (found["records"], found["bytes"]) != (records, int(read_bytes)):
            raise RuntimeError("Python has read other records")
