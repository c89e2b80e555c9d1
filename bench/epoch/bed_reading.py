"""The ways in which each machine of a bed reads its share of an epoch. All check what they get."""

import os
import subprocess
import sys
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from bench.common.wire import crc_of_url
from bench.epoch.cluster import Cluster

READERS = os.cpu_count() or 1

OPEN = """
import random, sys, eshuf
epoch = eshuf.Client().job(sys.argv[1]).wait()
"""
RANK = """
rank, ranks = map(int, sys.argv[2:])
batches = eshuf.Batches(epoch, 256 * ranks, tail="drop", rank=rank, ranks=ranks)
assert sum(map(len, batches.read())) == len(epoch) // (256 * ranks) * 256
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

    def _run_python(self, program: str, *numbers: int) -> None:
        subprocess.run(
            [sys.executable, "-c", OPEN + program, self.job, *map(str, numbers)],
            env=self.cluster.environment | {"PYTHONPATH": str(self.python_path)},
            check=True,
        )

    def python(self) -> None:
        """A rank for each core."""
        ranks = range(self.index * READERS, (self.index + 1) * READERS)
        with ThreadPoolExecutor(READERS) as pool:
            list(pool.map(lambda rank: self._run_python(RANK, rank, self.count * READERS), ranks))

    def positions(self) -> None:
        """500 single records, one after another."""
        self._run_python(POSITIONS)


WAYS = {way.__name__: way for way in (Share.cat, Share.http, Share.python, Share.positions)}
