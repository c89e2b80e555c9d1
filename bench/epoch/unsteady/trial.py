"""One first job on a new cluster, from the load to the last byte. `__main__` starts it."""

import argparse
import faulthandler
import json
import os
import pickle
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from functools import partial
from math import inf
from typing import Any

from bench.common.report import Figures
from bench.common.workload import Workload
from bench.epoch.bed import WIRE_BYTES_FOR_EACH
from bench.epoch.bed_machine import children
from bench.epoch.unsteady import fleets, network
from bench.epoch.unsteady.ideal import Life, ideal_seconds
from bench.epoch.unsteady.lab import Lab
from bench.epoch.unsteady.trainers import Trainers
from bench.faults.with_store import CORES, CURL, timed, transfer
from bench.interfaces.meter import busy_seconds
from checker.bucket import Bucket
from checker.daemon import Daemon

RECORD_BYTES = 300  # The generator's mean.
PARTS = 4  # Of a stored dataset. Only one of them lies in memory three times over.


@contextmanager
def spinning(count: int) -> Iterator[None]:
    command = ["sh", "-c", "while :; do :; done"]
    spinners = [subprocess.Popen(command, start_new_session=True) for _ in range(count)]
    yield
    for spinner in spinners:
        spinner.kill()


class Trial:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args = args
        args.records = int(args.workers * args.mb_each * 1e6 / RECORD_BYTES)
        self.data = Workload(args, args.corpus, record_bytes_max=args.record_bytes_max)
        self.bucket = Bucket(network.ROUTER, "benchmark")
        environment = {"PATH": os.environ["PATH"], "HOME": str(args.dir)} | self.bucket.environment
        environment["AWS_EC2_METADATA_DISABLED"] = "true"
        drains = any(life.notice < inf for life in self.plan(args.records * RECORD_BYTES))
        self.lab = Lab(args, environment, [f"--drain-on-term={fleets.NOTICE_SECONDS - 2}"] * drains)
        self.cluster = self.lab.cluster

    def wire_bytes(self, data_bytes: int) -> float:
        return float(WIRE_BYTES_FOR_EACH * data_bytes * (1 - 1 / self.args.workers))

    def plan(self, data_bytes: int) -> list[Life]:
        args, speed = self.args, self.args.mbit * 1e6 / 8
        steady_seconds = self.wire_bytes(data_bytes) / args.workers / speed
        setting = fleets.Setting(args.workers, speed, steady_seconds, args.timeout, args.seed)
        return fleets.plan(args.fleet, setting)

    def load(self) -> tuple[int, float]:
        """Returns the bytes of the records, and the seconds."""
        args, folder = self.args, self.args.dir / "in"
        if args.cap_load or args.dataset != "stored":
            self.lab.cap(self.plan(args.records * RECORD_BYTES))
        add = partial(self.cluster.call, "dataset", "add", "data")
        if args.dataset == "stored":
            data_bytes, seconds = 0, 0.0
            for part in (f"{index}/{PARTS}" for index in range(PARTS)):
                data_bytes += self.data.generate(folder, part)
                seconds += timed(partial(add, folder, "--part", part))
                shutil.rmtree(folder)
                self.lab.share_copies()
            return data_bytes, seconds
        data_bytes, source = self.data.generate(folder), str(folder)
        if args.dataset == "cached-s3":
            self.bucket.serve(Daemon(args.logs, "minio"), args.minio, args.dir / "minio")
            url, source = self.bucket.storage.url, f"{self.bucket.storage.root}/in/"
            transfer([f"url={url}/in/{x.name}\nupload-file={x}" for x in folder.iterdir()])
            shutil.rmtree(folder)
        return data_bytes, 0 if args.one_command else timed(partial(add, source, "--cache"))

    def commit(self) -> str | None:
        """Returns the job, unless the time runs out."""
        request = [
            "data",
            f"--seed={self.args.seed}",
            f"--shards={self.args.shards}",
            "--wait",
            "--json",
        ]
        request += ["--no-spare"] * self.args.export
        try:
            answer = subprocess.check_output(
                [self.args.eshuf, "submit", *request],
                env=self.cluster.environment,
                timeout=self.args.timeout,
            )
        except subprocess.TimeoutExpired:
            return None
        return str(json.loads(answer)["job"])

    def read_back(self, job: str) -> None:
        check = partial(self.cluster.check_shard, self.data, job, str(self.args.seed))
        with ThreadPoolExecutor(min(self.args.shards, 2 * CORES)) as pool:
            self.data.join_shards(pool.map(check, range(self.args.shards)))

    def after_commit(self, job: str, submitted: float) -> Figures:
        """Readers begin at once, so they share the links with the spare copies."""
        if self.args.quick:
            self.lab.uncap()
            self.read_back(job)
            return {}

        def await_copies() -> float:
            self.cluster.call("wait", job, "--all-copies")
            return time.monotonic() - submitted

        with ThreadPoolExecutor(1) as pool:
            copies = pool.submit(await_copies)
            self.read_back(job)
            last_byte = time.monotonic() - submitted
            return {"all_copies_seconds": copies.result(), "last_byte_seconds": last_byte}

    def export(self, *command: object) -> float:
        """Returns its seconds. The objects are checked."""
        seconds = timed(partial(self.cluster.call, *command, f"{self.bucket.storage.root}/out"))

        def check(shard: dict[str, Any]) -> dict[str, Any]:
            url = f"{self.bucket.storage.url}/out/{shard['name']}"
            with subprocess.Popen([*CURL, url], stdout=subprocess.PIPE) as download:
                return self.data.check_shard(download.stdout, str(self.args.seed))

        with ThreadPoolExecutor(CORES) as pool:
            manifest = [*CURL, f"{self.bucket.storage.url}/out/_manifest.json"]
            shards = json.loads(subprocess.check_output(manifest))["shards"]
            self.data.join_shards(pool.map(check, shards))
        return seconds

    def run(self) -> Figures:
        args, lab = self.args, self.lab
        trainers = Trainers(args, self.cluster) if args.trainers else None
        data_bytes, load_seconds = self.load()
        fleet = self.plan(data_bytes)
        # A cache of files is read again without a link.
        cache_bytes_each = data_bytes / args.workers if args.dataset == "cached-s3" else 0
        ideal = ideal_seconds(self.wire_bytes(data_bytes), fleet, cache_bytes_each)
        limit = ideal + 2 * data_bytes / sum(life.speed for life in fleet[: args.workers])
        if args.one_command:
            order = [f"--seed={args.seed}", f"--shards={args.shards}"]
            source = f"{self.bucket.storage.root}/in/"
            with lab.playing(fleet, None):
                seconds = self.export("shuffle", source, *order, "--cluster", "-o")
            return {"times_the_ideal": seconds / limit, "seconds": seconds, "limit_seconds": limit}
        held = [(x.block_bytes(), fleet[index].speed) for index, x in lab.machines.items()]
        mean_seconds = sum(size for size, _ in held) / sum(speed for _, speed in held)
        fullest = max(size / speed for size, speed in held) / mean_seconds
        if args.load_only:
            return {"times_the_ideal": fullest, "load_seconds": load_seconds}
        lab.cap(fleet)
        staying = [x for index, x in lab.machines.items() if fleet[index].destroyed == inf]
        pids = [children(machine.node.pid) for machine in staying]
        with (
            spinning(args.spinners * CORES if args.fleet == "busy" else 0),
            trainers.reading() if trainers else nullcontext(),
        ):
            before, busy, submitted = lab.counters(), busy_seconds(), time.monotonic()
            with lab.playing(fleet, args.kill_driver and args.kill_driver * ideal):
                job = self.commit()
                seconds = time.monotonic() - submitted
            used, busy = lab.counters() - before, busy_seconds() - busy
        figures = {"times_the_ideal": seconds / ideal if job else inf}
        figures |= {"commit_seconds": seconds if job else inf, "ideal_seconds": ideal}
        figures |= {name: used[name] / data_bytes for name in ("sent", "read", "written")}
        figures |= {"busy_share_of_cores": busy / seconds / CORES, "load_seconds": load_seconds}
        figures["fullest_for_its_link"] = fullest
        if job and args.export:
            figures["export_seconds"] = self.export("export", job)
            figures["times_the_ideal"] = (
                load_seconds + seconds + figures["export_seconds"]
            ) / limit
        elif job:
            figures |= self.after_commit(job, submitted)
        if pids != [children(machine.node.pid) for machine in staying]:
            raise RuntimeError("a worker has ended by itself; --logs keeps what it said")
        if args.kill_driver:
            figures["drivers_killed"] = lab.drivers_killed
        figures["peak_rss_mb"] = max(x["peak_rss_bytes"] for x in self.cluster.workers()) / 1e6
        return figures | (trainers.figures() if trainers else {})


def main() -> None:
    args = pickle.load(sys.stdin.buffer)
    faulthandler.dump_traceback_later(4 * args.timeout + 300, exit=True)
    # Workers make copies only where they see room for them.
    size = f"size={10 * args.workers * args.mb_each + 2000:.0f}m"
    subprocess.run(["mount", "-t", "tmpfs", "-o", size, "unsteady", args.dir], check=True)
    args.logs.mkdir(parents=True, exist_ok=True)
    network.start_router()
    print(json.dumps(Trial(args).run()))


if __name__ == "__main__":
    main()
