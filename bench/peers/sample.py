"""Real text in place of the generator's: every input file is the same sample of lines."""

import shutil
import zlib
from collections.abc import Iterable
from functools import cached_property
from pathlib import Path
from typing import IO, Any

from bench.common.workload import Workload


def sums_of(lines: IO[bytes]) -> dict[str, Any]:
    records = size = hash_sum = 0
    while some := lines.readlines(1 << 24):
        records += len(some)
        size += sum(map(len, some))
        hash_sum += sum(map(zlib.crc32, some))
    return {"records": records, "bytes": size, "hash_sum": hash_sum}


def total(parts: Iterable[dict[str, Any]]) -> dict[str, Any]:
    listed = list(parts)
    return {key: sum(part[key] for part in listed) for key in ("records", "bytes", "hash_sum")}


class Sample(Workload):
    """Its checks show that every line is there as often as it should be, but not their order."""

    @cached_property
    def expected(self) -> dict[str, Any]:
        return total([self.check_files([self.args.sample])] * self.args.files)

    def generate(self, folder: Path, part: str = "0/1") -> int:
        """One machine's share of the files takes up space. The others are links to those."""
        folder.mkdir()
        files = [folder / f"{number:04}.txt" for number in range(self.args.files)]
        share = len(files) // len(self.args.hosts.split(","))
        for file in files[:share]:
            shutil.copyfile(self.args.sample, file)
        for earlier, file in zip(files, files[share:], strict=False):
            file.hardlink_to(earlier)
        return int(self.expected["bytes"])

    def check_files(self, files: list[Path]) -> dict[str, Any]:
        found = []
        for path in files:
            with path.open("rb") as file:
                found.append(sums_of(file))
        return total(found)

    def check_shard(self, shard: IO[bytes] | None, seed: str) -> dict[str, Any]:
        assert shard
        return sums_of(shard)

    def join_shards(self, checked: Iterable[dict[str, Any]]) -> int:
        if total(checked) != self.expected:
            raise RuntimeError("the output does not have the input's lines")
        return int(self.expected["bytes"])
