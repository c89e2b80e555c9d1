"""Epochs to test with, and the batches that a plain list gives."""

import itertools

from eshuf import Client
from harness import write_records


def client_of(cluster, **options):
    return Client(cluster.url, cluster.token, **options)


def shuffled_folder(eshuf, tmp_path, records, *flags):
    source = write_records(tmp_path / "in.txt", records)
    eshuf.run("shuffle", source, "-o", tmp_path / "out", "--seed", 7, "--shards", 3, *flags)
    return tmp_path / "out"


def plain_batches(order, size, tail, consumed=0):
    batches = [order[start : start + size] for start in range(consumed, len(order), size)]
    if batches and len(batches[-1]) < size and tail != "short":
        last = batches.pop()
        padding = itertools.islice(itertools.cycle(order), size - len(last))
        batches += [[*last, *padding]] * (tail == "pad")
    return batches
