"""Measures the CPU time that reading images, or Parquet token lists, costs in Python.

It counts the ranks, their decoders and the workers of a cluster that it starts. The timed reading
looks at no record. A second one checks that every record of the input arrives once.
"""

import argparse
import array
import collections
import io
import json
import multiprocessing
import os
import random
import sys
import tarfile
import tempfile
import time
import zlib
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from bench.common import report, workload
from bench.epoch.cluster import local_cluster
from bench.epoch.compression import cpu_seconds

sys.path.insert(0, str(workload.ROOT / "python"))

import eshuf

BATCH = 64
VOCABULARY = 50_000


class Made(NamedTuple):
    data_bytes: int
    crcs: collections.Counter[int]  # Of the records.


def make_images(path: Path, megabytes: int) -> Made:
    """A WebDataset of incompressible pictures of about 110 kB, with labels."""
    dice, crcs = random.Random(1), collections.Counter[int]()
    with tarfile.open(path, "w", format=tarfile.USTAR_FORMAT) as archive:
        for number in range(megabytes * 9):
            picture = dice.randbytes(dice.randrange(20_000, 200_000))
            crcs[zlib.crc32(picture)] += 1
            for extension, content in (("jpg", picture), ("cls", b"%d" % (number % 1000))):
                member = tarfile.TarInfo(f"{number:08}.{extension}")
                member.size = len(content)
                archive.addfile(member, io.BytesIO(content))
    return Made(path.stat().st_size, crcs)


def make_tokens(path: Path, megabytes: int) -> Made:
    """Lists of about 1,000 ids of 32 bits, the low ones far more often. Their bytes are counted."""
    dice = np.random.default_rng(1)
    offsets = np.cumsum([0, *dice.integers(50, 1950, megabytes * 250)], dtype=np.int32)
    ids = (VOCABULARY ** dice.random(offsets[-1], np.float32)).astype(np.int32)
    table = pa.table({"input_ids": pa.ListArray.from_arrays(offsets, ids)})
    pq.write_table(table, path, row_group_size=10_000)
    return Made(ids.nbytes, collections.Counter(crcs_of_lists(table)))


def crcs_of_lists(table: pa.Table) -> Iterator[int]:
    return (zlib.crc32(row.values.to_numpy()) for row in table["input_ids"])


def batches_of(epoch: eshuf.Epoch, ranks: int, rank: int) -> Iterator[Any]:
    return eshuf.Batches(epoch, BATCH * ranks, tail="short", rank=rank, ranks=ranks).read()


def count_records(epoch: eshuf.Epoch, ranks: int, rank: int) -> int:
    return sum(map(len, batches_of(epoch, ranks, rank)))


def count_dicts(epoch: eshuf.Epoch, ranks: int, rank: int) -> int:
    return sum(1 for _ in share_of(epoch, ranks, rank))


def share_of(epoch: eshuf.Epoch, ranks: int, rank: int) -> Iterator[Any]:
    return epoch.records(len(epoch) * rank // ranks, len(epoch) * (rank + 1) // ranks)


def crcs_of_dicts(epoch: eshuf.Epoch, ranks: int, rank: int) -> list[int]:
    return [zlib.crc32(array.array("i", row["input_ids"])) for row in share_of(epoch, ranks, rank)]


def crcs_of_rank(epoch: eshuf.Epoch, ranks: int, rank: int) -> list[int]:
    batches = batches_of(epoch, ranks, rank)
    if epoch.format == "parquet":
        return [crc for table in batches for crc in crcs_of_lists(table)]
    return [zlib.crc32(epoch.decode(sample)["jpg"]) for batch in batches for sample in batch]


def on_ranks(work: Callable[..., Any], epoch: eshuf.Epoch, ranks: int) -> list[Any]:
    with multiprocessing.Pool(ranks) as pool:
        return pool.map(partial(work, epoch, ranks), range(ranks), chunksize=1)


def measure(
    count: Callable[..., int], epoch: eshuf.Epoch, ranks: int, workers: list[int], gigabytes: float
) -> Iterator[tuple[str, report.Figures]]:
    ranks_before, all_before, began = cpu_seconds([]), cpu_seconds(workers), time.monotonic()
    if sum(on_ranks(count, epoch, ranks)) != len(epoch):
        raise RuntimeError("the batches have another number of records than the epoch")
    figures = {
        "gb_a_second": gigabytes / (time.monotonic() - began),
        "ranks_cpu_a_gb": (cpu_seconds([]) - ranks_before) / gigabytes,
        "all_cpu_a_gb": (cpu_seconds(workers) - all_before) / gigabytes,
    }
    yield f"{ranks} ranks", figures


KINDS = {
    "images": (make_images, "in.tar", 2000, count_records, crcs_of_rank),
    "token-tables": (make_tokens, "in.parquet", 800, count_records, crcs_of_rank),
    "token-dicts": (make_tokens, "in.parquet", 400, count_dicts, crcs_of_dicts),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=KINDS)
    parser.add_argument("--megabytes", type=int)
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--eshuf", type=Path, default=workload.ROOT / "build/eshuf")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--memory", default="3GB")
    parser.add_argument("--copies", type=int, default=1)
    parser.add_argument("--dir", type=Path, help="where the input and the cluster's data go")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--json", action="store_true")
    args = parser.parse_args()
    os.environ["ESHUF_PROGRAM"] = str(args.eshuf)
    make, name, megabytes, count, crcs_of = KINDS[args.kind]
    with (
        tempfile.TemporaryDirectory(dir=args.dir) as scratch,
        local_cluster(args, folder := Path(scratch, "cluster")) as cluster,
    ):
        made = make(Path(scratch, name), args.megabytes or megabytes)
        cluster.call("dataset", "add", "data", Path(scratch, name))
        client = eshuf.Client(cluster.environment["ESHUF_URL"], cluster.environment["ESHUF_TOKEN"])
        epoch = client.submit("data", seed=workload.fresh_seed()).wait()
        status = json.loads(cluster.call("cluster", "status", "--dir", folder, "--json"))
        workers = [worker["pid"] for worker in status["workers"]]
        one_round = partial(measure, count, epoch, args.ranks, workers, made.data_bytes / 1e9)
        runs = report.repeat(0, args.rounds, one_round)
        read = on_ranks(crcs_of, epoch, args.ranks)
        if collections.Counter(crc for crcs in read for crc in crcs) != made.crcs:
            raise RuntimeError("the batches have other records than the input")
    report.summarise(runs, made.data_bytes, args.json)


if __name__ == "__main__":
    main()
