"""Times thousands of ranks that start, or resume, at the same moment with `Client.epochs`.

Each rank is a process that checks its first batch. With --replay only a few are. For the others,
the requests that one rank made up to its first batch are sent again, on connections of their own
and for their own slices, which are checked too. Refused ones are repeated as the package does it.
"""

import argparse
import asyncio
import itertools
import json
import os
import random
import re
import struct
import time
import urllib.parse
import uuid
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from bench.common import report
from bench.reading import rig as rigs
from bench.reading.rig import Rig

import eshuf  # isort: skip

REAL_RANKS = 8
REPLAYERS = min(16, len(os.sched_getaffinity(0)))
GIVE_UP_SECONDS = 90


@dataclass(frozen=True)
class Run:
    rig: Rig
    ranks: int
    batch: int
    step: int  # At which it starts.

    def check(self, rank: int, records: bytes) -> float:
        if not self.rig.lines.are(
            records, (self.step * self.ranks + rank) * self.batch, self.batch
        ):
            raise RuntimeError(f"the first batch of rank {rank} is wrong")
        return time.monotonic()

    def start_rank(self, rank: int) -> list[float]:
        """Returns when it had its batch."""
        epoch = next(self.rig.client().epochs(rigs.DATASET, range(2), **self.rig.request))
        size = self.ranks * self.batch
        batches = eshuf.Batches(epoch, size, tail="drop", rank=rank, ranks=self.ranks)
        return [self.check(rank, b"".join(next(batches.read(self.step * size))))]

    def record(self, rank: int) -> list[tuple[Any, ...]]:
        """The arguments of a rank's requests to coordinators, up to its first listing."""
        calls: list[tuple[Any, ...]] = []
        rigs.watch_requests(lambda arguments, _: calls.append(arguments))
        self.start_rank(rank)
        calls = [call for call in calls if not call[0].endswith("/readyz")]
        return calls[: 1 + next(n for n, call in enumerate(calls) if "/segments?" in call[0])]


class ReplayedRank:
    def __init__(self, run: Run, rank: int) -> None:
        self._run, self._rank = run, rank
        urls = run.rig.processes["urls"]
        self._coordinators = random.SystemRandom().sample(urls, len(urls))
        self._open: dict[str, tuple[asyncio.StreamReader, asyncio.StreamWriter]] = {}

    async def start(self, calls: list[tuple[Any, ...]]) -> float:
        run = self._run
        first, stride = (run.step * run.ranks + self._rank) * run.batch, run.ranks * run.batch
        job = ""
        for url, _, headers, body, method in calls:
            path = re.sub(r"position=\d+", f"position={first}", url[url.index("/v1/") :])
            path = re.sub(r"(?<=/jobs/)\w+", job, path)
            answer = await self._call(self._coordinators, f"{method} {path}", headers, body or b"")
            job = job or json.loads(answer).get("job", "")
        listing = json.loads(answer)
        segment = listing["segments"][0]
        query = f"begin={first}&end={segment['end']}&offset={first}&run={run.batch}&stride={stride}"
        holders = random.SystemRandom().sample(segment["holders"], len(segment["holders"]))
        answer = await self._call(holders, f"GET {listing['path']}?{query}", {}, b"")
        strides, rest = divmod(segment["end"] - first, stride)
        if (count := strides * run.batch + min(rest, run.batch)) < run.batch:
            return (await asyncio.to_thread(run.start_rank, self._rank))[
                0
            ]  # It needs two segments.
        size = sum(struct.unpack_from(f"<{run.batch}I", answer))
        return run.check(self._rank, answer[4 * count : 4 * count + size])

    async def _call(
        self, urls: list[str], line: str, headers: dict[str, str], body: bytes
    ) -> bytes:
        name, attempt, pause = uuid.uuid4().hex, 1, 0.05
        while True:
            for url in [*urls]:
                own = {"Host": "eshuf", "Content-Length": len(body)}
                own |= {"Eshuf-Attempt": f"{name}/{attempt}"} if body else {}
                fields = "".join(f"{key}: {value}\r\n" for key, value in (headers | own).items())
                message = f"{line} HTTP/1.1\r\n{fields}\r\n".encode() + body
                status, answer = await self._exchange(url, message)
                if status == 200:
                    urls.sort(key=url.__ne__)
                    return answer
                if status not in (429, 503):
                    raise RuntimeError(f"{line}: {answer!r}")
                attempt += status == 503
            await asyncio.sleep(random.uniform(pause / 2, pause))
            pause = min(2 * pause, 1)

    async def _exchange(self, url: str, message: bytes) -> tuple[int, bytes]:
        if url not in self._open:
            address = urllib.parse.urlsplit(url)
            self._open[url] = await asyncio.open_connection(address.hostname, address.port)
        reader, writer = self._open[url]
        writer.write(message)
        head = (await reader.readuntil(b"\r\n\r\n")).lower()
        body = await reader.readexactly(int(head.split(b"content-length:")[1].split()[0]))
        if b"connection: close" in head:
            self._open.pop(url)[1].close()
        return int(head.split()[1]), body


def replay(run: Run, ranks: range, calls: list[tuple[Any, ...]]) -> list[float]:
    """Those that have no batch when it gives up are left out."""

    async def start_all() -> list[float]:
        replayed = [ReplayedRank(run, rank) for rank in ranks]
        starts = [asyncio.create_task(each.start(calls)) for each in replayed]
        done, _ = await asyncio.wait(starts, timeout=GIVE_UP_SECONDS)
        return [start.result() for start in done]

    return asyncio.run(start_all())


def measure(run: Run, replays: bool) -> report.Figures:
    rig = run.rig
    [calls] = rigs.in_processes(run.record, 1)
    for number in (1,) if run.step else (0, 1):
        rig.client().submit(rigs.DATASET, epoch=number, **rig.request).remove()

    def work(number: int) -> tuple[float, list[float]]:
        if replays and number >= REAL_RANKS:
            return time.monotonic(), replay(run, range(number, run.ranks, REPLAYERS), calls)
        return time.monotonic(), run.start_rank(number)

    with rig.metered() as spent:
        before = rig.etcd_requests()
        parts = rigs.in_processes(work, REAL_RANKS + REPLAYERS if replays else run.ranks)
        requests = rig.etcd_requests() - before
    began = min(began for began, _ in parts)
    waits = sorted(end - began for _, ends in parts for end in ends)
    return {
        "median_seconds": waits[len(waits) // 2],
        "last_seconds": waits[-1],
        "unserved": run.ranks - len(waits),
        "etcd_requests": requests,
    } | {f"{role}_cpu": seconds for role, seconds in spent.items()}


def measure_round(args: argparse.Namespace, rig: Rig) -> Iterator[tuple[str, report.Figures]]:
    for ranks, name in itertools.product(args.ranks, args.kinds):
        step = args.records // args.batch // ranks // 2 if name == "resume" else 0
        yield f"{ranks} {name}", measure(Run(rig, ranks, args.batch, step), args.replay)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    rigs.add_arguments(parser)
    parser.set_defaults(shards=65536)  # As 12 TB have.
    parser.add_argument("--ranks", type=int, nargs="+", default=[4096])
    parser.add_argument("--batch", type=int, default=8, help="records, for each rank")
    parser.add_argument("--replay", action="store_true")
    kinds = ["start", "resume"]
    help_text = "a start includes the first epoch's shuffle; both have the next one shuffled"
    parser.add_argument("--kinds", nargs="+", choices=kinds, default=kinds, help=help_text)
    rigs.run_rounds(parser.parse_args(), measure_round)


if __name__ == "__main__":
    main()
