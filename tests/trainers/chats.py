"""Tokenised chats in Parquet. A chat's first token is its number plus 1."""

import random

import pytest

from eshuf import open_folder

pa = pytest.importorskip("pyarrow")
pq = pytest.importorskip("pyarrow.parquet")


def chats(count, longest, seed=0):
    dice = random.Random(seed)
    sizes = [min(longest, 1 + int(longest * dice.random() ** 2)) for _ in range(count)]
    return [
        {
            "input_ids": [number + 1, *(dice.randrange(1, 100) for _ in range(size - 1))],
            "loss_mask": [dice.random() < 0.7 for _ in range(size)],
            "text": str(number),
        }
        for number, size in enumerate(sizes)
    ]


def shuffled_rows(eshuf, folder, rows, *flags, schema=None):
    folder.mkdir(exist_ok=True)
    pq.write_table(pa.Table.from_pylist(rows, schema), folder / "in.parquet")
    eshuf.run("shuffle", folder / "in.parquet", "-o", folder / "out", "--seed=7", *flags)
    return open_folder(folder / "out")
