"""Small datasets, and what their epochs must hold."""

import made_up
import reference
from harness import write_records

RECORDS = [b"record %d\n" % i for i in range(1000)]

LARGE = made_up.with_sizes([401] * 20_000)  # Large for three workers of 64 MB.


def add(cluster, folder, name, records=RECORDS):
    cluster.run("dataset", "add", name, write_records(folder / f"{name}.txt", records))
    return name


def assert_reads(cluster, job, seed, epoch=0, records=RECORDS):
    assert cluster.run("cat", job) == b"".join(reference.shuffle(records, seed, epoch))
