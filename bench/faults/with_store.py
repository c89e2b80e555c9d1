"""Measures a cluster that works from an object store, which is a MinIO on this machine.

  one-job     a store to an epoch to the store, beside a plain copy
  resume      a load is killed at 90%, and repeated
  many-files  many sources of compressed files are loaded at once, beside a plain download
  tenth       a tenth of the machines are destroyed during a job on a cache
  emptied     every worker is replaced by an empty one, and the metadata hosts restart
  notice      a third of the machines get notice while jobs run on data without a source

Bytes are given for each byte of the records. Those sent are all that cross the loopback device, and
those written are the pages that the workers dirty and do not delete before they reach the disk.
That needs a --dir on a disk. Every epoch is read back and checked.
"""

import argparse
import json
import os
import random
import secrets
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from bench.common import report, workload
from bench.common.workload import Workload
from bench.epoch.cluster import Cluster, Epochs
from checker import racks
from checker.bucket import Bucket
from checker.daemon import Daemon, wait_until
from checker.server import Server

CURL = ["curl", "--silent", "--show-error", "--no-progress-meter", "--fail", "--noproxy", "*"]
CORES = len(os.sched_getaffinity(0))
NOTICE_SECONDS = 120
PATIENCE_SECONDS = 900


def timed(work: Callable[[], object]) -> float:
    start = time.monotonic()
    work()
    return time.monotonic() - start


def bytes_sent() -> int:
    lines = (
        line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()
    )
    return next(int(words[1]) for words in lines if words[0] == "lo")


def io_count(pids: Iterable[int], name: str) -> int:
    counts = (Path(f"/proc/{pid}/io").read_text().split() for pid in pids)
    return sum(int(words[words.index(f"{name}:") + 1]) for words in counts)


def cpu_seconds(pids: Iterable[int]) -> float:
    stats = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def blocks_on(machines: Iterable[Server]) -> list[Path]:
    return [path for machine in machines for path in machine.folder.glob("*/blobs/*/block-[0-9]*")]


def bytes_of(paths: Iterable[Path]) -> int:
    return sum(path.stat().st_size for path in paths)


def transfer(settings: Sequence[str]) -> None:
    """Each is the lines of curl's configuration for one request."""

    def run(lane: int) -> None:
        command = [*CURL, "--parallel", "--parallel-max", "4", "--config", "-"]
        subprocess.run(command, input="\n".join(settings[lane::CORES]).encode(), check=True)

    with ThreadPoolExecutor(CORES) as pool:
        list(pool.map(run, range(min(CORES, len(settings)))))


@dataclass(frozen=True)
class Corpus:
    bucket: Bucket
    store_pid: int
    sources: list[str]
    sizes: dict[str, int]  # Of the objects, by key.
    bytes: int  # Of the records.
    recode_seconds: float  # That all cores need to decode the files, and to compress their records.


def store_corpus(args: argparse.Namespace, folder: Path, stack: ExitStack) -> Corpus:
    host = f"127.{random.randrange(1, 128)}.{random.randrange(256)}.1"
    bucket, minio = Bucket(host, secrets.token_hex(16), listen=host), Daemon(folder, "minio")
    stack.callback(minio.kill)
    bucket.serve(minio, args.minio, folder / "minio")
    data_bytes = Workload(args).generate(folder / "in")
    recode_seconds = 0.0
    if args.gzip:
        names = b"\0".join(bytes(path) for path in (folder / "in").iterdir())
        each = f"-n{1 + min(args.files // (4 * CORES), 500)}"
        subprocess.run(["xargs", "-0", each, f"-P{CORES}", "gzip", "-1"], input=names, check=True)
        recode = [args.data_tool, "recode", folder / "in"]
        recode_seconds = json.loads(subprocess.check_output(recode))["seconds"]
    paths = sorted((folder / "in").iterdir(), key=lambda x: (len(x.name), x.name))
    sources = [f"source-{number:03}" for number in range(args.sources)]
    files = {
        f"{sources[n * len(sources) // len(paths)]}/{n:07}-{x.name}": x for n, x in enumerate(paths)
    }
    transfer([f"url={bucket.storage.url}/{key}\nupload-file={x}" for key, x in files.items()])
    sizes = {key: path.stat().st_size for key, path in files.items()}
    shutil.rmtree(folder / "in")
    return Corpus(bucket, minio.pid() or 0, sources, sizes, data_bytes, recode_seconds)


class Trial:
    """One measurement, on a cluster of its own."""

    def __init__(self, args: argparse.Namespace, corpus: Corpus, nodes: racks.Racks) -> None:
        self.args, self.corpus, self.nodes = args, corpus, nodes
        self.root, self.url = corpus.bucket.storage.root, corpus.bucket.storage.url
        self.cluster = Cluster(args.eshuf, nodes.admin.environment | corpus.bucket.environment)
        self.pids = [pid for machine in nodes.machines for pid in machine.pids()]
        self.seed = workload.fresh_seed()

    def add_words(self, source: str) -> list[str]:
        return ["dataset", "add", source, f"{self.root}/{source}/", "--cache"]

    def load(self) -> None:
        with ThreadPoolExecutor(self.args.loads) as pool:
            list(pool.map(lambda x: self.cluster.call(*self.add_words(x)), self.corpus.sources))

    def submit(self, seed: str, *flags: str) -> str:
        shards = workload.option("--shards", self.args.shards)
        words = [*self.corpus.sources, "--seed", seed, "--no-spare", *shards, *flags]
        return self.cluster.call("submit", *words).decode().strip()

    def check(self, seed: str) -> None:
        Epochs(self.args, self.cluster, Path(), "").stream(self.submit(seed, "--wait"), seed)

    def share_served(self) -> float:
        return io_count([self.corpus.store_pid], "wchar") / sum(self.corpus.sizes.values())

    def cpu_so_far(self) -> dict[str, float]:
        own = os.times()
        return {
            "workers": cpu_seconds(self.pids),
            "store": cpu_seconds([self.corpus.store_pid]),
            "hosts": cpu_seconds(pid for host in self.nodes.hosts for pid in host.pids()),
            "clients": own.children_user + own.children_system,
        }

    def measure(self, name: str, work: Callable[[], object]) -> report.Figures:
        """Its time, and who spent how many CPU-seconds on it."""
        before = self.cpu_so_far()
        return {f"{name}_seconds": timed(work)} | {
            f"{name}_cpu_{who}": now - before[who] for who, now in self.cpu_so_far().items()
        }

    def copy_plainly(self, key: str) -> None:
        headers = ["-H", "Transfer-Encoding:", "-H", f"Content-Length: {self.corpus.sizes[key]}"]
        with subprocess.Popen([*CURL, f"{self.url}/{key}"], stdout=subprocess.PIPE) as download:
            upload = [*CURL, *headers, "--upload-file", "-", f"{self.url}/copy/{key}"]
            subprocess.run(upload, stdin=download.stdout, check=True)

    def delete(self, keys: Iterable[str]) -> None:
        transfer([f"url={self.url}/{key}\nrequest=DELETE" for key in keys])

    def check_object(self, key: str) -> dict[str, Any]:
        with subprocess.Popen([*CURL, f"{self.url}/{key}"], stdout=subprocess.PIPE) as download:
            return Workload(self.args).check_shard(download.stdout, self.seed)

    def one_job(self) -> report.Figures:
        with ThreadPoolExecutor(CORES) as pool:
            figures = self.measure(
                "copy", lambda: list(pool.map(self.copy_plainly, self.corpus.sizes))
            )
        self.delete(f"copy/{key}" for key in self.corpus.sizes)
        steps: dict[str, Callable[[], object]] = {
            "load": self.load,
            "job": lambda: self.submit(self.seed, "--wait"),
            "export": lambda: self.cluster.call(
                "export", self.submit(self.seed), f"{self.root}/{self.seed}"
            ),
        }
        for name, step in steps.items():
            sent = bytes_sent()
            figures |= self.measure(name, step)
            figures[f"{name}_sent"] = (bytes_sent() - sent) / self.corpus.bytes
        figures["sent"] = sum(figures[f"{name}_sent"] for name in steps)
        figures["dirtied"] = io_count(self.pids, "write_bytes") / self.corpus.bytes
        dropped = io_count(self.pids, "cancelled_write_bytes") / self.corpus.bytes
        figures["written"] = figures["dirtied"] - dropped
        seconds = sum(figures[f"{name}_seconds"] for name in steps)
        figures["times_the_copy"] = seconds / figures["copy_seconds"]
        manifest = json.loads(self.cluster.call("manifest", self.submit(self.seed)))
        keys = [f"{self.seed}/{shard['name']}" for shard in manifest["shards"]]
        with ThreadPoolExecutor(CORES) as pool:
            Workload(self.args).join_shards(pool.map(self.check_object, keys))
        self.delete(keys)
        return figures

    def resume(self) -> report.Figures:
        (source,), before = self.corpus.sources, self.share_served()
        command = [self.args.eshuf, *self.add_words(source)]
        with subprocess.Popen(command, env=self.cluster.environment) as load:
            while self.share_served() - before < 0.9:
                time.sleep(0.001)
            load.kill()
        if load.returncode == 0:
            raise RuntimeError("the load ended before it could be killed")
        time.sleep(self.args.pause)
        killed = self.share_served()
        self.load()
        figures = {"share_before": killed - before, "share_again": self.share_served() - killed}
        self.check(self.seed)
        return figures

    def many_files(self) -> report.Figures:
        """The store shares the cores, so the limit is the sum of its time and the libraries'."""
        listings = [f"?list-type=2&prefix={source}/" for source in self.corpus.sources]
        requests = [
            f"url={self.url}/{x}\noutput={os.devnull}" for x in (*listings, *self.corpus.sizes)
        ]
        figures = self.measure("download", lambda: transfer(requests))
        figures |= self.measure("load", self.load)
        figures["limit_seconds"] = figures["download_seconds"] + self.corpus.recode_seconds
        figures["share_of_limit"] = figures["limit_seconds"] / figures["load_seconds"]
        self.check(self.seed)
        return figures

    def tenth(self) -> report.Figures:
        self.load()
        calm_seconds = timed(lambda: self.cluster.call("rm", self.submit("calm", "--wait")))
        machines = self.nodes.machines
        victims = random.sample(machines, -(-len(machines) // 10))
        others = [machine for machine in machines if machine not in victims]
        held = [bytes_of(blocks_on([machine])) for machine in others]
        lost = bytes_of(blocks_on(victims))
        before, start, job = self.share_served(), time.monotonic(), self.submit(self.seed)
        time.sleep(self.args.moment * calm_seconds)
        racks.kill(victims)
        self.cluster.call("wait", job)
        figures = {"calm_seconds": calm_seconds, "seconds": time.monotonic() - start}
        self.check(self.seed)
        wait_until(
            lambda: bytes_of(blocks_on(others)) >= sum(held) + lost,
            "all blocks are back",
            PATIENCE_SECONDS,
        )
        gains = [bytes_of(blocks_on([x])) - had for x, had in zip(others, held, strict=True)]
        return figures | {
            "read_for_each_lost": (self.share_served() - before) * (sum(held) + lost) / lost,
            "busiest_to_mean": max(gains) * len(gains) / sum(gains),
        }

    def emptied(self) -> report.Figures:
        figures = {"load_seconds": timed(self.load)}
        self.submit(self.seed, "--wait")
        racks.kill(self.nodes.hosts)
        racks.destroy(self.nodes.machines)
        self.nodes.start()
        before = self.share_served()
        figures["old_epoch_read_seconds"] = timed(lambda: self.check(self.seed))
        figures["new_epoch_seconds"] = timed(lambda: self.submit("new", "--wait"))
        self.check("new")
        return figures | {"share_again": self.share_served() - before}

    def notice(self) -> report.Figures:
        (source,) = self.corpus.sources
        urls = [f"{self.url}/{key}" for key in self.corpus.sizes]
        with subprocess.Popen([*CURL, *urls], stdout=subprocess.PIPE) as download:
            add = [self.args.eshuf, "dataset", "add", source, "-", "--format=lines"]
            subprocess.check_output(add, stdin=download.stdout, env=self.cluster.environment)
        self.submit(self.seed, "--wait")
        gone = threading.Event()

        def shuffle_meanwhile() -> int:
            jobs = [self.submit("beside-0", "--wait")]
            while not gone.is_set():
                self.cluster.call("rm", jobs[-1])
                jobs.append(self.submit(f"beside-{len(jobs)}", "--wait"))
            self.check(f"beside-{len(jobs) - 1}")
            return len(jobs)

        leaving = random.sample(self.nodes.machines, len(self.nodes.machines) // 3)
        with ThreadPoolExecutor(1) as pool:
            jobs, start = pool.submit(shuffle_meanwhile), time.monotonic()
            figures: report.Figures = {"all_drained": racks.give_notice(leaving)}
            figures["drain_seconds"] = time.monotonic() - start
            gone.set()
        for seed in (self.seed, "after"):
            self.check(seed)
        return figures | {"jobs_meanwhile": jobs.result()}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "cases",
        nargs="+",
        choices=["one-job", "resume", "many-files", "tenth", "emptied", "notice"],
    )
    workload.add_arguments(parser)
    parser.set_defaults(records=6_000_000, content="random", warmups=0)
    parser.add_argument("--minio", type=Path, default=Path(sys.executable).with_name("minio"))
    parser.add_argument("--machines", type=int, default=10, help="of one worker each")
    parser.add_argument("--memory", default="256MB", help="of each worker")
    parser.add_argument("--gzip", action="store_true", help="compress the files")
    parser.add_argument(
        "--sources", type=int, default=1, help="datasets among which the files are divided"
    )
    parser.add_argument("--loads", type=int, default=16, help="that run at once")
    parser.add_argument("--pause", type=float, default=5, help="seconds before a load is repeated")
    parser.add_argument(
        "--moment", type=float, default=0.5, help="of the loss, as a share of a job"
    )
    args = parser.parse_args()
    flags = [f"--memory={args.memory}", f"--drain-on-term={NOTICE_SECONDS}"]
    with ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory("", "eshuf-bench-", args.dir))
        corpus = store_corpus(args, Path(folder), stack)

        def measure_round() -> Iterator[tuple[str, report.Figures]]:
            for case in args.cases:
                place = Path(tempfile.mkdtemp(dir=folder))
                nodes = racks.Racks(
                    args.eshuf, place, [1] * args.machines, flags, corpus.bucket.environment
                )
                with racks.running(nodes):
                    yield case, getattr(Trial(args, corpus, nodes), case.replace("-", "_"))()

        runs = report.repeat(args.warmups, args.runs, measure_round)
    report.summarise(runs, corpus.bytes, args.json)


if __name__ == "__main__":
    main()
