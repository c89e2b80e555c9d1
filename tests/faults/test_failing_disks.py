"""Disks that fail their test, while their workers can still list what is on them."""

import collections
import random
import re
import subprocess

from small_disks import cluster_on_small_disks  # noqa: F401

from harness import wait_until

ADD = ["dataset", "add", "data", "-", "--format=fixed:1000"]


def blocks_on(cluster, worker):
    return cluster.shell(f"find {worker.dir}/blobs -name 'block-0-*' -printf '%f '").split()


def fail_a_holder(cluster):
    worker = cluster.workers[0]
    wait_until(lambda: blocks_on(cluster, worker), "it has a block")
    cluster.shell(f"mount -o bind,ro {worker.dir} {worker.dir}")


def fewest_sound_copies(cluster):
    sound = (name for worker in cluster.workers[1:] for name in blocks_on(cluster, worker))
    return min(collections.Counter(sound).values())


def test_a_load_counts_no_copy_on_a_failing_disk(cluster):
    cluster.flags.append("--workers=4")
    cluster.up()
    with cluster.start(*ADD, stdin=subprocess.PIPE) as load:
        load.stdin.write(random.randbytes(30_000_000))
        load.stdin.flush()
        fail_a_holder(cluster)
        said = load.communicate()
    assert load.returncode == 0, said
    assert fewest_sound_copies(cluster) == 3


def test_the_healer_misses_the_copies_on_a_failing_disk(cluster):
    def misses_copies():
        return re.search(rb'"copies_missing": ?[1-9]', cluster.attempt("health", "--json").stdout)

    cluster.add_workers(3, megabytes=20)
    cluster.load("data", 1)
    fail_a_holder(cluster)
    wait_until(lambda: b"read-only disk" in cluster.attempt("health").stdout, "the fault is known")
    wait_until(misses_copies, "the healer misses the copies")


def test_an_epoch_lacks_copies_once_a_holders_disk_fails(cluster):
    def all_copies():
        return {cluster.json("status", job)["all_copies"] for _ in range(10)}

    cluster.add_workers(2, megabytes=200)
    cluster.load("data", 1)
    job = cluster.shuffle("data")
    wait_until(lambda: all_copies() == {True}, "the coordinators have counted all copies")
    fail_a_holder(cluster)
    wait_until(lambda: all_copies() == {False}, "they miss those on the failing disk")
