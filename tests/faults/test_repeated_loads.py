"""A repeated load counts its own part's copies anew, and waits for no maintenance to end."""

import base64
import random

import pytest

from harness import wait_until, write_records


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


def copies_of(cluster, part):
    return list(cluster.folder.glob(f"worker-*/blobs/*/block-{part}-*"))


@pytest.mark.parametrize("left", [0, 1])
def test_a_repeated_load_finds_that_files_have_vanished_from_running_workers(start_cluster, left):
    """The job's commit has had the holders show their copies, and none restarts afterwards."""
    cluster = start_cluster(workers=3, coordinators=1)
    cluster.run("dataset", "add", "d", "-", input=b"a\n")
    cluster.run("wait", cluster.shuffle("d", "--seed=1"), "--all-copies")
    for copy in copies_of(cluster, 0)[left:]:
        copy.unlink()
    cluster.run("dataset", "add", "d", "-", input=b"a\n")
    assert len(copies_of(cluster, 0)) == 3
    assert cluster.run("cat", cluster.shuffle("d", "--seed=2")) == b"a\n"


def test_a_stored_part_beside_one_in_place_waits_for_its_copies(start_cluster, tmp_path):
    cluster = start_cluster(workers=3)
    in_place = write_records(tmp_path / "a.txt", [b"a\n"])
    cluster.run("dataset", "add", "d", in_place, "--part=0/2", "--in-place")
    add = ("dataset", "add", "d", write_records(tmp_path / "b.txt", [b"b\n"]), "--part=1/2")
    cluster.run(*add)
    for worker in cluster.workers[1:]:
        worker.wipe()
    with cluster.start(*add) as load:
        try:
            assert b"the load needs" in load.stderr.readline()
            cluster.up()
            assert load.wait() == 0
        finally:
            load.kill()
    assert len(copies_of(cluster, 1)) == 3
