"""Checks that each way of reading an epoch gives the reference order."""

from epochs import fetch

import eshuf
import reference
from harness import assert_output, write_records

SEED, SHARDS = "7", 7


def add(cluster, name, records, folder, *flags):
    path = write_records(folder / f"{name}-{len(records)}.txt", records)
    return cluster.json("dataset", "add", name, path, *flags)


def read_in_python(cluster, job):
    epoch = eshuf.Client(cluster.url, cluster.token).job(job).wait()
    return [
        record
        for batch in eshuf.Batches(epoch, 1000, rank=0, ranks=1, tail="short").read()
        for record in batch
    ]


def assert_every_reader_gets(cluster, job, records, folder):
    cluster.run("get", job, "-o", folder)
    assert_output(folder, records, SEED, shard_count=SHARDS)
    order = reference.shuffle(records, SEED)
    assert cluster.run("cat", job) == b"".join(order)
    assert read_in_python(cluster, job) == order
    shard = fetch(cluster, f"/v1/jobs/{job}/shards/shard-00003.txt").body
    assert shard == (folder / "shard-00003.txt").read_bytes()
    assert cluster.copies_not_good(job) == 0
    assert cluster.json("audit", job)["ok"]
