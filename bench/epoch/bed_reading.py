"""The ways in which each machine of a bed reads its share of an epoch. All check what they get."""

import os
import subprocess
import sys
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

from bench.common.wire import crc_of_url
from bench.epoch.cluster import Cluster

READERS = os.cpu_count() or 1
PERMITS_MAX = 60_000  # Each is for 128 steps. A pipe has room for so many.

OPEN = """
import random, sys, eshuf
epoch = eshuf.Client().job(sys.argv[1]).wait()
"""
RANK = """
rank, ranks = map(int, sys.argv[2:])
batches = eshuf.Batches(epoch, 256 * ranks, tail="drop", rank=rank, ranks=ranks)
steps = 0
for steps, batch in enumerate(batches.read(), 1):
    assert len(batch) == 256
    if steps % 128 == 0:
        print(flush=True)
        sys.stdin.readline()
assert steps == len(epoch) // (256 * ranks)
"""
POSITIONS = """
for position in random.sample(range(len(epoch)), 500):
    assert len(list(epoch.records(position, position + 1))) == 1
"""


@dataclass(frozen=True)
class Share:
    cluster: Cluster
    job: str
    shards: list[dict[str, Any]]  # Of the manifest.
    index: int  # Among the machines that read.
    count: int
    python_path: Path
    gather: Callable[[object], list[Any]]  # As `Machines.gather`.

    def _check_shards(self, crc_of: Callable[[int], str]) -> None:
        mine = range(self.index, len(self.shards), self.count)
        with ThreadPoolExecutor(READERS) as pool:
            if list(pool.map(crc_of, mine)) != [self.shards[index]["crc32"] for index in mine]:
                raise RuntimeError(f"a shard of job {self.job} is wrong")

    def cat(self) -> None:
        def crc_of(index: int) -> str:
            crc = 0
            with self.cluster.open_shard(self.job, index) as reader:
                assert reader.stdout
                while chunk := reader.stdout.read(1 << 20):
                    crc = zlib.crc32(chunk, crc)
            return "" if reader.returncode else f"{crc:08x}"

        self._check_shards(crc_of)

    def http(self) -> None:
        urls = self.cluster.call("urls", self.job).decode().split()
        self._check_shards(lambda index: crc_of_url(urls[index]))

    @contextmanager
    def _python(self, program: str, *numbers: int) -> Iterator[tuple[IO[bytes], IO[bytes]]]:
        """Its input and its output."""
        with subprocess.Popen(
            [sys.executable, "-c", OPEN + program, self.job, *map(str, numbers)],
            env=self.cluster.environment | {"PYTHONPATH": str(self.python_path)},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        ) as process:
            assert process.stdin
            assert process.stdout
            yield process.stdin, process.stdout
            process.communicate()
        if process.returncode:
            raise RuntimeError(f"a reader of job {self.job} has failed")

    @contextmanager
    def _ranks(self) -> Iterator[list[tuple[IO[bytes], IO[bytes]]]]:
        ranks = range(max(0, self.index) * READERS, (self.index + 1) * READERS)
        with ExitStack() as stack:
            yield [stack.enter_context(self._python(RANK, x, self.count * READERS)) for x in ranks]

    def python(self) -> None:
        """A rank for each core, each at its own pace."""
        with self._ranks() as ranks:
            for permits, _ in ranks:
                permits.write(b"\n" * PERMITS_MAX)

    def python_in_step(self) -> None:
        """As in training, no rank gets more than 256 steps ahead. All machines must call it."""
        with self._ranks() as ranks:
            ended = False
            while not ended:
                for permits, _ in ranks:
                    with suppress(BrokenPipeError):  # It has ended.
                        permits.write(b"\n")
                ended = any(self.gather(any(not steps.readline() for _, steps in ranks)))

    def positions(self) -> None:
        """500 single records, one after another."""
        with self._python(POSITIONS):
            pass


WAYS = {
    way.__name__: way
    for way in (Share.cat, Share.http, Share.python, Share.python_in_step, Share.positions)
}
