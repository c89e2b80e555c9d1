"""Losing the blocks of the dataset `data`, and checking what comes back."""

import made_up
import reference
from harness import wait_until

RECORDS = made_up.prose(120_000)  # 30 MB, in about 25 blocks that are compressed.


def blocks(workers):
    return [path for worker in workers for path in worker.dir.glob("blobs/*/block-[0-9]*")]


def names(paths):
    return {path.name for path in paths}


def empty(cluster, workers):
    for worker in workers:
        worker.wipe()
    cluster.up()


def fullest(cluster, count=1):
    return sorted(cluster.workers, key=lambda worker: -len(blocks([worker])))[:count]


def assert_epoch(user, job, seed, records=RECORDS):
    same = user.run("cat", job) == b"".join(reference.shuffle(records, seed))
    assert same


def shuffle_and_check(user, seed, *flags, records=RECORDS):
    job = user.json("submit", "data", "--seed", seed, "--wait", *flags)["job"]
    assert_epoch(user, job, seed, records)
    return job


def state(cluster):
    (dataset,) = cluster.json("dataset", "list")["datasets"]
    return dataset["state"]


def problems(cluster):
    return cluster.attempt("health").stdout.decode()


def wait_until_healthy(cluster):
    wait_until(lambda: cluster.attempt("health").returncode == 0, "the cluster is healthy")
