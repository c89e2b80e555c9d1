"""Times loading and reading on the cluster in ESHUF_URL, beside raw TCP on the same links.

Run it on every machine at once, with the same options and each machine's own index. The last of
the hosts runs no worker: it is the one client, and prints the figures. Rates are of record bytes,
for each machine that loads or reads. Every dataset is shuffled, read back and checked.
"""

import argparse
import json
import os
import shutil
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from bench.common import report, wire, workload
from bench.common.wire import crc_of_url
from bench.common.workload import Workload
from bench.epoch.cluster import Cluster

RAW_STREAMS = 16
RAW_SECONDS = 3.0

Runs = Iterator[tuple[str, report.Figures]]


class Machines:
    """Keeps the machines in step."""

    def __init__(self, hosts: list[str], index: int, port: int, device: str | None) -> None:
        self.hosts, self.index, self.port, self.device = hosts, index, port, device
        self.nodes = range(len(hosts) - 1)
        self.client = range(len(hosts) - 1, len(hosts))
        self.server = socket.create_server(("", port + index), backlog=4096)
        if index in self.client:
            self.links = [self.server.accept()[0].makefile("rw") for _ in self.nodes]
        else:
            self.links = [wire.connect(hosts[-1], port + len(self.nodes)).makefile("rw")]

    def gather(self, own: list[Any]) -> list[Any]:
        """Waits for all machines, and returns their lists joined, in no order."""
        if self.index in self.client:
            own = own + [item for link in self.links for item in json.loads(link.readline())]
        for link in self.links:
            print(json.dumps(own), file=link, flush=True)
        return own if self.index in self.client else json.loads(self.links[0].readline())

    def on(self, who: range, work: Callable[[], Any]) -> list[Any]:
        return self.gather([work()] if self.index in who else [])

    def link_bytes(self) -> list[int]:
        """Received and sent so far."""
        for line in Path("/proc/net/dev").read_text().splitlines():
            name, _, counts = line.partition(":")
            if name.strip() == self.device:
                return [int(counts.split()[column]) for column in (0, 8)]
        return [0, 0]

    def time(self, who: range, work: Callable[[], Any], data_bytes: int) -> report.Figures:
        """`crossings` is how often a byte crossed the wire. `busiest_mb_s` is of the link and the
        direction that carried most: at the wire's rate, nothing could have ended sooner."""
        before = self.link_bytes()
        self.gather([])
        start = time.monotonic()
        self.on(who, work)
        seconds = time.monotonic() - start
        links = self.gather([[b - a for a, b in zip(before, self.link_bytes(), strict=True)]])
        figures = {"seconds": seconds, "mb_s": data_bytes / len(who) / seconds / 1e6}
        if self.device:
            figures["crossings"] = sum(received for received, _ in links) / data_bytes
            figures["busiest_mb_s"] = max(map(max, links)) / seconds / 1e6
        return figures

    def raw(self, senders: range, receivers: range) -> report.Figures:
        """The rate of a machine on the narrower side."""
        repeats = -(-RAW_STREAMS // max(len(senders), len(receivers)))
        pairs = [(a, b) for a in senders for b in receivers if a != b] * repeats
        self.gather([])
        out = [wire.connect(self.hosts[b], self.port + b) for a, b in pairs if a == self.index]
        into = [self.server.accept()[0] for _, b in pairs if b == self.index]
        counts = [0] * len(into)
        self.gather([])
        for number, peer in enumerate(into):
            threading.Thread(target=wire.receive, args=(peer, counts, number), daemon=True).start()
        for peer in out:
            threading.Thread(target=wire.send, args=([peer],), daemon=True).start()
        time.sleep(1)
        before = sum(counts)
        time.sleep(RAW_SECONDS)
        received = sum(self.gather([sum(counts) - before]))
        for peer in out:
            peer.shutdown(socket.SHUT_WR)
        time.sleep(1)
        return {"mb_s": received / min(len(senders), len(receivers)) / RAW_SECONDS / 1e6}


class Side:
    """The loads and reads of some of the machines, each with `--records` of its own."""

    def __init__(
        self, args: argparse.Namespace, machines: Machines, who: range, folder: Path
    ) -> None:
        self.machines, self.who, self.folder = machines, who, folder
        self.cluster = Cluster(args.eshuf, dict(os.environ))
        self.data = Workload(
            argparse.Namespace(**vars(args) | {"records": args.records * len(who)})
        )
        self.part = f"{machines.index - who.start}/{len(who)}"
        self.source = folder / "in"
        self.bytes = sum(machines.on(who, lambda: self.data.generate(self.source, self.part)))
        if args.gzip and machines.index in who:
            files = b"\0".join(bytes(path) for path in self.source.iterdir())
            subprocess.run(["xargs", "-0", "-n1", "-P0", "gzip", "-1"], input=files, check=True)
        first = (machines.index - who.start) * args.shards_each
        self.shards = range(first, first + args.shards_each)
        self.turns = min(args.turns, len(who))
        total = args.shards_each * len(who)
        self.timed_shards = [(first + n) % total for n in range(args.shards_each * self.turns)]

    def measure_round(self, only: tuple[str, ...]) -> Runs:
        machines, call = self.machines, self.cluster.call
        add = partial(call, "dataset", "add", "bench", self.source, "--part", self.part)
        yield "add", machines.time(self.who, lambda: len(add()), self.bytes)
        (seed,) = machines.on(machines.client, workload.fresh_seed)
        shuffle = partial(self.cluster.shuffle, "bench", seed, len(self.shards) * len(self.who))
        (job,) = machines.on(machines.client, shuffle)
        for name, read in self.ways(job).items():
            if name.startswith(only):
                yield name, machines.time(self.who, read, self.bytes * self.turns)
        checked = machines.on(self.who, partial(self.check, job, seed))
        self.data.join_shards(shard for _, shards in sorted(checked) for shard in shards)
        machines.on(machines.client, lambda: len(call("rm", job) + call("dataset", "rm", "bench")))

    def ways(self, job: str) -> dict[str, Callable[[], None]]:
        def run(*words: object) -> None:
            command = [str(self.cluster.program), *map(str, words)]
            subprocess.run(command, stdout=subprocess.DEVNULL, check=True)

        def cat_shards() -> None:
            for shard in self.timed_shards:
                run("cat", job, "--shard", shard)

        urls = self.cluster.call("urls", job).decode().split()
        entries = json.loads(self.cluster.call("manifest", job))["shards"]

        def download(at_once: int) -> None:
            with ThreadPoolExecutor(at_once) as pool:
                crcs = list(pool.map(crc_of_url, [urls[shard] for shard in self.timed_shards]))
            if crcs != [entries[shard]["crc32"] for shard in self.timed_shards]:
                raise RuntimeError("a shard differs from the manifest")

        ways: dict[str, Callable[[], None]] = {"cat": cat_shards}
        if len(self.who) == 1:
            ways["cat"] = partial(run, "cat", job)
            ways["get"] = partial(run, "get", job, "-o", self.folder / "out")
        return ways | {f"HTTP, {n} at once": partial(download, n) for n in (len(self.shards), 1)}

    def check(self, job: str, seed: str) -> tuple[int, list[dict[str, Any]]]:
        if (output := self.folder / "out").exists():
            self.data.check_folder(output, seed)
            shutil.rmtree(output)
        check_shard = partial(self.cluster.check_shard, self.data, job, seed)
        with ThreadPoolExecutor(4) as pool:
            return self.machines.index, list(pool.map(check_shard, self.shards))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    workload.add_arguments(parser)
    parser.set_defaults(records=2_000_000, data_seed=1, warmups=0)
    parser.add_argument("--hosts", required=True, help="all machines, with commas")
    parser.add_argument("--index", type=int, required=True, help="this machine's place in them")
    parser.add_argument("--port", type=int, default=7100, help="plus the machine's index")
    parser.add_argument("--device", help="this machine's link, to count the bytes on it")
    parser.add_argument("--shards-each", type=int, default=4, help="for a reader")
    parser.add_argument("--turns", type=int, default=1, help="readers' shares that each one reads")
    parser.add_argument("--gzip", action="store_true", help="compress the input files")
    parser.add_argument("--only", nargs="+", default=[""], help="the reads whose names begin so")
    parser.add_argument("--raw", action=argparse.BooleanOptionalAction, default=True)
    args = parser.parse_args()

    machines = Machines(args.hosts.split(","), args.index, args.port, args.device)
    client, nodes = machines.client, machines.nodes
    patterns = {"client out": (client, nodes), "client in": (nodes, client), "all": (nodes, nodes)}
    runs = {f"raw: {name}": [machines.raw(*ends)] for name, ends in patterns.items() if args.raw}
    with tempfile.TemporaryDirectory("", "eshuf-bench-", args.dir) as scratch:
        sides = {
            "one client": Side(args, machines, client, Path(scratch)),
            "every machine": Side(args, machines, nodes, Path(scratch)),
        }

        def measure_round() -> Runs:
            for who, side in sides.items():
                for name, figures in side.measure_round(tuple(args.only)):
                    yield f"{who}: {name}", figures

        runs |= report.repeat(args.warmups, args.runs, measure_round)
    if args.index in client:
        report.summarise(runs, sides["one client"].bytes, args.json)


if __name__ == "__main__":
    main()
