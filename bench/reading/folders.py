"""Times one rank that reads its slices from an output folder, for each kind of shard.

The texts are the benchmarks' lines, or ten of them together, which is as long as a web page. Each
batch is compared, after the clock, with the shards as pyarrow reads them whole.
"""

import argparse
import itertools
import json
import multiprocessing
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from bench.common import report, workload
from bench.common.workload import Workload
from bench.reading import rig as rigs

import eshuf  # isort: skip

KINDS = ["jsonl", "jsonl-long", "jsonl-zstd", "parquet", "parquet-long"]
PASSES = 8  # Each as another rank. One alone would be over in a tenth of a second.


def write_input(lines: list[str], kind: str, path: Path) -> None:
    step = 10 if "long" in kind else 1
    texts = ("".join(lines[first : first + step]) for first in range(0, len(lines), step))
    rows = [{"id": text[:7], "size": len(text), "text": text} for text in texts]
    if "parquet" in kind:
        pq.write_table(pa.Table.from_pylist(rows), path, row_group_size=10_000)
    else:
        path.write_text("".join(json.dumps(row) + "\n" for row in rows))


def read_plainly(folder: Path) -> Any:  # noqa: ANN401
    shards = sorted(folder.glob("shard-*"))
    if shards[0].suffix == ".parquet":
        return pa.concat_tables(map(pq.read_table, shards))
    return b"".join(pa.input_stream(shard).read() for shard in shards).splitlines(keepends=True)


def measure(folder: Path, ranks: int, batch: int) -> report.Figures:
    began, cpu_seconds = time.monotonic(), time.process_time()
    epoch, size = eshuf.open_folder(folder), ranks * batch
    shares = {
        rank: [*eshuf.Batches(epoch, size, tail="drop", rank=rank, ranks=ranks).read()]
        for rank in range(0, ranks, -(-ranks // PASSES))
    }
    seconds, cpu_seconds = time.monotonic() - began, time.process_time() - cpu_seconds
    whole = read_plainly(folder)
    for rank, batches in shares.items():
        firsts = range(rank * batch, len(whole) // size * size, size)
        if batches != [whole[first : first + batch] for first in firsts]:
            raise RuntimeError("the batches differ from the shards")
    records = sum(map(len, shares.values())) * batch
    return {"records_a_second": records / seconds, "records_a_cpu_sec": records / cpu_seconds}


def measure_round(args: argparse.Namespace, scratch: Path) -> Iterator[tuple[str, report.Figures]]:
    for kind, shape in itertools.product(args.kinds, args.shapes):
        with multiprocessing.get_context("spawn").Pool(1) as pool:
            figures = pool.apply(measure, (scratch / kind, *map(int, shape.split("x"))))
        yield f"{kind} {shape}", figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    rigs.add_arguments(parser)
    parser.set_defaults(records=2_000_000, files=1)
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--shapes", nargs="+", default=["64x16"], help="ranks x records a step")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory("", "eshuf-bench-", args.dir) as temporary:
        data_bytes = Workload(args).generate((scratch := Path(temporary)) / "in")
        lines = [x for path in scratch.glob("in/*") for x in path.read_text().splitlines()]
        for kind in args.kinds:
            write_input(lines, kind, source := scratch / f"in.{kind.partition('-')[0]}")
            command = [args.eshuf, "shuffle", source, "-o", scratch / kind]
            command += ["--seed", workload.fresh_seed(), *["--compress=zstd"] * ("zstd" in kind)]
            subprocess.run(command, check=True, capture_output=True)
        runs = report.repeat(args.warmups, args.runs, lambda: measure_round(args, scratch))
    report.summarise(runs, data_bytes, args.json)


if __name__ == "__main__":
    main()
