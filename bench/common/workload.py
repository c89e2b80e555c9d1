"""The benchmarks' data: its options, and the program that makes and checks it."""

import argparse
import json
import secrets
import subprocess
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import IO, Any

ROOT = Path(__file__).resolve().parents[2]
BUILD = ROOT / "build"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--eshuf", type=Path, default=BUILD / "eshuf")
    parser.add_argument("--data-tool", type=Path, default=BUILD / "eshuf-bench-data")
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="for all files")
    parser.add_argument("--records", type=int, default=32_000_000)
    parser.add_argument("--files", type=int, default=64)
    parser.add_argument("--content", choices=["text", "random"], default="text")
    parser.add_argument("--sizes", choices=["lognormal", "heavy", "tiny"], default="lognormal")
    parser.add_argument("--uneven", action="store_true", help="60%% of the data in one file")
    parser.add_argument("--data-seed", type=int, default=secrets.randbits(32))
    parser.add_argument("--shards", type=int)
    parser.add_argument("--runs", type=int, default=3, help="timed runs")
    parser.add_argument("--warmups", type=int, default=1)
    parser.add_argument("--json", action="store_true", help="print every run's figures as JSON")


def fresh_seed() -> str:
    return str(secrets.randbits(31))


def option(name: str, value: object) -> list[str]:
    return [] if value is None else [name, str(value)]


@dataclass(frozen=True)
class Workload:
    args: argparse.Namespace
    corpus: Path | None = None  # Its lines then give the records' content and sizes.
    record_bytes_max: int | None = None

    def generate(self, folder: Path, part: str = "0/1") -> int:
        """Returns the bytes written."""
        layout = ["--files", str(self.args.files), "--part", part] + ["--uneven"] * self.args.uneven
        return int(self._run("generate", [folder, *layout])["bytes"])

    def check_folder(self, folder: Path, seed: str | None) -> int:
        """Raises unless each record is there once, in the seed's order if there is one."""
        files = sorted(p for p in folder.iterdir() if p.name[0] not in "._" and p.suffix != ".json")
        return int(self._run("check", [*files, *option("--seed", seed)])["bytes"])

    def check_files(self, files: list[Path]) -> dict[str, Any]:
        """For some of the records, in any order."""
        return self._run("check", [*files, "--partial"])

    def check_shard(self, shard: IO[bytes] | None, seed: str) -> dict[str, Any]:
        return self._run("check", ["-", "--partial", "--seed", seed], shard)

    def join_shards(self, checked: Iterable[dict[str, Any]]) -> int:
        """Raises unless the results of check_shard, in order, make a right whole."""
        shards = [shard for shard in checked if shard["records"]]
        if any(a["last_key"] >= b["first_key"] for a, b in pairwise(shards)):
            raise RuntimeError("the shards are out of order")
        if sum(shard["records"] for shard in shards) != self.args.records:
            raise RuntimeError("records are missing")
        return sum(int(shard["bytes"]) for shard in shards)

    def _run(
        self, verb: str, arguments: list[str | Path], stdin: IO[bytes] | None = None
    ) -> dict[str, Any]:
        args = self.args
        spec = [f"--records={args.records}", f"--data-seed={args.data_seed}"]
        spec += [f"--content={args.content}", f"--sizes={args.sizes}"]
        spec += option("--record-bytes-max", self.record_bytes_max)
        command = [args.data_tool, verb, *spec, *option("--corpus", self.corpus), *arguments]
        return dict(json.loads(subprocess.check_output(command, stdin=stdin)))
