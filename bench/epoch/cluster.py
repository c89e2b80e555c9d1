"""Times epochs on a cluster: one that it starts on this machine, or the one in ESHUF_URL.

CPU-seconds and bytes are those of all workers between submit and commit, so nothing else should
be running there. Peak RSS is the largest worker's since it started.
"""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from bench.common import report, workload
from bench.common.workload import Workload, option

# Workers report their counters twice a second.
COUNTER_DELAY_SECONDS = 1.2


@dataclass(frozen=True)
class Cluster:
    program: Path
    environment: dict[str, str]

    def call(self, *words: object) -> bytes:
        return subprocess.check_output([self.program, *map(str, words)], env=self.environment)

    def shuffle(self, dataset: str, seed: str, shards: int | None) -> str:
        """Returns the committed job."""
        request = [dataset, "--seed", seed, *option("--shards", shards), "--wait", "--json"]
        return str(json.loads(self.call("submit", *request))["job"])

    def open_shard(self, job: str, shard: int) -> subprocess.Popen[bytes]:
        command = [str(self.program), "cat", job, "--shard", str(shard)]
        return subprocess.Popen(command, env=self.environment, stdout=subprocess.PIPE)

    def check_shard(self, data: Workload, job: str, seed: str, shard: int) -> dict[str, Any]:
        with self.open_shard(job, shard) as reader:
            return data.check_shard(reader.stdout, seed)

    def workers(self) -> list[dict[str, Any]]:
        time.sleep(COUNTER_DELAY_SECONDS)
        url = self.environment["ESHUF_URL"].split(",")[0].rstrip("/")
        token = {"Authorization": f"Bearer {self.environment['ESHUF_TOKEN']}"}
        request = urllib.request.Request(f"{url}/v1/workers", headers=token)
        with urllib.request.urlopen(request, timeout=60) as response:
            return list(json.load(response)["workers"])


@contextmanager
def local_cluster(args: argparse.Namespace, folder: Path) -> Iterator[Cluster]:
    launcher = Cluster(args.eshuf, dict(os.environ))
    shape = ["--workers", args.workers, "--memory", args.memory, *option("--copies", args.copies)]
    up = json.loads(launcher.call("cluster", "up", "--dir", folder, *shape, "--json"))
    try:
        address = {"ESHUF_URL": up["url"], "ESHUF_TOKEN": up["token"]}
        yield Cluster(args.eshuf, launcher.environment | address)
    finally:
        launcher.call("cluster", "down", "--dir", folder)


@dataclass(frozen=True)
class Epochs:
    args: argparse.Namespace
    cluster: Cluster
    folder: Path
    dataset: str

    def load(self) -> report.Figures:
        source = self.folder / "in"
        Workload(self.args).generate(source)
        start = time.monotonic()
        self.cluster.call(
            "dataset", "add", self.dataset, source, *["--in-place"] * self.args.in_place
        )
        seconds = time.monotonic() - start
        if not self.args.in_place:
            shutil.rmtree(source)
        return {"load_seconds": seconds}

    def run(self) -> tuple[report.Figures, int]:
        """Also returns the bytes of the epoch."""
        seed = workload.fresh_seed()
        before = self.cluster.workers()
        start = time.monotonic()
        job = self.cluster.shuffle(self.dataset, seed, self.args.shards)
        commit_seconds = time.monotonic() - start
        after = self.cluster.workers()

        def growth(counter: str) -> float:
            return float(sum(w[counter] for w in after) - sum(w[counter] for w in before))

        read_seconds, data_bytes = (self.stream if self.args.stream else self._get)(job, seed)
        self.cluster.call("rm", job)
        return {
            "commit_seconds": commit_seconds,
            "read_seconds": read_seconds,
            "cpu_seconds": growth("cpu_seconds"),
            "cpu_seconds_per_gb": growth("cpu_seconds") / data_bytes * 1e9,
            "peak_rss_mb": max(worker["peak_rss_bytes"] for worker in after) / 1e6,
            "sent_gb": growth("bytes_sent") / 1e9,
            "spilled_gb": growth("bytes_spilled") / 1e9,
        }, data_bytes

    def _get(self, job: str, seed: str) -> tuple[float, int]:
        output = self.folder / "out"
        start = time.monotonic()
        self.cluster.call("get", job, "-o", output)
        seconds = time.monotonic() - start
        data_bytes = Workload(self.args).check_folder(output, seed)
        shutil.rmtree(output)
        return seconds, data_bytes

    def stream(self, job: str, seed: str) -> tuple[float, int]:
        data = Workload(self.args)
        check = partial(self.cluster.check_shard, data, job, seed)
        start = time.monotonic()
        shards = len(json.loads(self.cluster.call("manifest", job))["shards"])
        with ThreadPoolExecutor(os.cpu_count()) as pool:
            data_bytes = data.join_shards(pool.map(check, range(shards)))
        return time.monotonic() - start, data_bytes


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    workload.add_arguments(parser)
    parser.add_argument("--existing", action="store_true", help="use ESHUF_URL and ESHUF_TOKEN")
    parser.add_argument("--workers", type=int, default=160)
    parser.add_argument("--memory", default="64MB", help="of each worker")
    parser.add_argument("--copies", type=int)
    parser.add_argument("--in-place", action="store_true")
    parser.add_argument("--dataset", help="one that was generated with these same data options")
    parser.add_argument("--stream", action="store_true", help="check while reading; store nothing")
    return parser.parse_args()


def main() -> None:
    args = parse_arguments()
    runs: dict[str, list[report.Figures]] = {}
    with ExitStack() as stack:
        folder = Path(
            stack.enter_context(tempfile.TemporaryDirectory("", "eshuf-bench-", args.dir))
        )
        if args.existing:
            cluster = Cluster(args.eshuf, dict(os.environ))
        else:
            cluster = stack.enter_context(local_cluster(args, folder / "cluster"))
        epochs = Epochs(args, cluster, folder, args.dataset or f"bench-{workload.fresh_seed()}")
        if not args.dataset:
            runs["load"] = [epochs.load()]
            stack.callback(cluster.call, "dataset", "rm", epochs.dataset)
            report.log_run("load", runs["load"][0], warmup=False)
        for round_number in range(-args.warmups, args.runs):
            figures, data_bytes = epochs.run()
            report.log_run("epoch", figures, warmup=round_number < 0)
            runs.setdefault("warm-up" if round_number < 0 else "epoch", []).append(figures)
    report.summarise(runs, data_bytes, args.json)


if __name__ == "__main__":
    main()
