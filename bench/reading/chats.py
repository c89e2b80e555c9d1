"""Times each way to read an epoch of tokenised chats in Parquet, from a folder and from a cluster.

The chats' lengths are log-normal. Each way's tokens are summed, and compared with the shards' after
the clock. `cpu_seconds` are those of the reader and its child processes. Needs transformers.
"""

import argparse
import itertools
import json
import os
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import torch
from torch.utils.data import DataLoader
from transformers import TrainingArguments

from bench.common import report, workload
from bench.epoch.cluster import Cluster
from bench.reading import rig as rigs

import eshuf  # isort: skip
from eshuf.torch import EpochDataset, EpochLoader  # isort: skip
from eshuf.transformers import EpochTrainer  # isort: skip

LENGTH = 2048
BATCH = 16  # Of one rank.
SHOWN = 100


def write_chats(count: int, path: Path) -> None:
    draw = np.random.default_rng()
    ends = np.append(0, draw.lognormal(6.2, 0.8, count).clip(8, LENGTH).astype(np.int32).cumsum())
    ids = (draw.zipf(1.2, ends[-1]) % 50_000).astype(np.int32)
    lists = {"input_ids": ids, "loss_mask": np.arange(ends[-1]) // 200 % 2 > 0}
    columns = {name: pa.ListArray.from_arrays(ends, each) for name, each in lists.items()}
    pq.write_table(pa.table(columns), path, row_group_size=10_000)


def total(table: pa.Table) -> int:
    return int(pc.sum(pc.list_flatten(table["input_ids"])).as_py() or 0)


def by_index(epoch: Any) -> int:  # noqa: ANN401
    loader = DataLoader(epoch, BATCH, collate_fn=list)
    return sum(sum(row["input_ids"]) for rows in loader for row in rows)


def as_rank(epoch: eshuf.Epoch, ranks: int) -> int:
    batches = eshuf.Batches(epoch, BATCH * ranks, tail="short", rank=0, ranks=ranks)
    return sum(map(total, batches.read()))


def in_workers(epoch: eshuf.Epoch) -> int:
    return sum(EpochLoader(EpochDataset(epoch, BATCH, tail="short"), total, num_workers=2))


def packed(epoch: eshuf.Epoch) -> int:
    batches = eshuf.Batches(epoch.packed(LENGTH), BATCH, tail="short").read()
    return sum(int(batch.columns["input_ids"].sum()) for batch in batches)


def for_trainer(epoch: eshuf.Epoch) -> int:
    """Steps of one row, which leave no tail to pad."""
    options: Any = {"num_train_epochs": 1, "per_device_train_batch_size": 1, "use_cpu": True}
    with tempfile.TemporaryDirectory() as folder:
        arguments, model = TrainingArguments(folder, **options), torch.nn.Linear(1, 1)
        trainer = EpochTrainer(model, arguments, epochs=[epoch], samples=lambda e: e.packed(LENGTH))
        return sum(int(inputs["input_ids"].sum()) for inputs in trainer.get_train_dataloader())


WAYS: dict[str, Callable[[eshuf.Epoch], int]] = {
    "iter": lambda epoch: sum(sum(row["input_ids"]) for row in epoch),
    "index": by_index,
    "batches": partial(as_rank, ranks=1),
    "1of64": partial(as_rank, ranks=64),
    "workers": in_workers,
    "packed": packed,
    "trainer": for_trainer,
}


def timed(work: Callable[[], int], records: int, expected: int) -> report.Figures:
    began, cpu_seconds = time.monotonic(), sum(os.times()[:4])
    found = work()
    seconds, cpu_seconds = time.monotonic() - began, sum(os.times()[:4]) - cpu_seconds
    if found != expected:
        raise RuntimeError("the tokens differ from the shards'")
    return {"seconds": seconds, "cpu_seconds": cpu_seconds, "records_a_second": records / seconds}


def measure_round(
    args: argparse.Namespace, cluster: Cluster, job: str, folder: Path
) -> Iterator[tuple[str, report.Figures]]:
    def show(source: object) -> int:
        shown = json.loads(cluster.call("show", source, f"{middle}:{middle + SHOWN}", "--json"))
        lines = (each["text"].partition("\n")[0] for each in shown["records"])
        return sum(sum(json.loads(line.removeprefix("input_ids: "))) for line in lines)

    whole = pa.concat_tables(map(pq.read_table, sorted(folder.glob("shard-*"))))
    middle, step = len(whole) // 2, 64 * BATCH
    sizes = ((first, min(step, len(whole) - first) // 64) for first in range(0, len(whole), step))
    share = pa.concat_tables(itertools.starmap(whole.slice, sizes))
    rows = eshuf.open_folder(folder).packed(LENGTH)
    yield f"{len(whole)}: rows", {"full": rows.tokens / len(rows) / LENGTH}
    for place, source in ("folder", folder), ("cluster", job):
        for way in args.ways:
            epoch = eshuf.Client().job(job).wait() if source is job else eshuf.open_folder(folder)
            table = share if way == "1of64" else whole
            figures = timed(partial(WAYS[way], epoch), len(table), total(table))
            yield f"{len(whole)}: {place}, {way}", figures
        figures = timed(partial(show, source), SHOWN, total(whole.slice(middle, SHOWN)))
        yield f"{len(whole)}: {place}, show", figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    rigs.add_arguments(parser)
    parser.set_defaults(workers=2, memory="1GB")
    parser.add_argument("--chats", nargs="+", type=int, default=[1000, 100_000])
    parser.add_argument("--ways", nargs="+", choices=[*WAYS], default=[*WAYS])
    args = parser.parse_args()
    with (
        tempfile.TemporaryDirectory("", "eshuf-bench-", args.dir) as temporary,
        rigs.local_cluster(args, scratch := Path(temporary)) as up,
    ):
        address = {"ESHUF_URL": ",".join(up["urls"]), "ESHUF_TOKEN": up["token"]}
        os.environ.update(address, ESHUF_PROGRAM=str(args.eshuf))
        cluster = Cluster(args.eshuf, dict(os.environ))
        for count in args.chats:
            write_chats(count, source := scratch / f"{count}.parquet")
            cluster.call("dataset", "add", f"chats{count}", source)
            (job := eshuf.Client().submit(f"chats{count}", seed=workload.fresh_seed())).wait()
            cluster.call("get", job.name, "-o", folder := scratch / str(count))
            measure = partial(measure_round, args, cluster, job.name, folder)
            runs = report.repeat(args.warmups, args.runs, measure)
            report.summarise(runs, source.stat().st_size, args.json)


if __name__ == "__main__":
    main()
