"""A repeated load waits only for its own part's copies, and not for a maintenance to end."""

import base64
import random

import pytest

from harness import wait_until


@pytest.mark.parametrize("part", ["--part=0/1", "--part=0/2"])
def test_a_load_can_be_repeated_while_a_holder_is_in_maintenance(start_cluster, part):
    cluster = start_cluster(workers=4)
    cluster.run("dataset", "add", "d", "-", part, input=b"a\n")
    holder = next(one for one in cluster.workers if any(one.dir.glob("blobs/*/block-0*")))
    cluster.run("maintain", holder.name, "--for=1h")
    holder.kill()
    wait_until(lambda: not all(x["live"] for x in cluster.json("workers")["workers"]), "it is off")
    cluster.run("dataset", "add", "d", "-", part, input=b"a\n")
    assert all(any(one.dir.glob("blobs/*/block-0*")) for one in cluster.workers)


def test_each_part_of_a_damaged_dataset_can_be_repeated(start_cluster):
    def add_all():
        for index, part in enumerate(parts):
            cluster.run("dataset", "add", "d", "-", f"--part={index}/3", input=part)

    cluster = start_cluster(workers=3)
    parts = [base64.encodebytes(random.randbytes(100_000)) for _ in range(3)]
    add_all()
    for worker in cluster.workers:
        worker.kill()
    for block in list(cluster.folder.glob("worker-*/blobs/*/block-[0-9]*")):
        block.unlink()
    cluster.up()
    wait_until(lambda: b"damaged" in cluster.run("dataset", "list"), "the loss is known")
    add_all()
    job = cluster.shuffle("d", "--seed=1")
    assert sorted(cluster.run("cat", job).split()) == sorted(b"".join(parts).split())
