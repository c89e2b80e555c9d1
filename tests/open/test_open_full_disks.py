"""Open bugs of workers whose disks are full."""

import collections
import contextlib
import os
import subprocess

from epochs import fetch
from open_bugs import open_bug, state_of, the_bug, within
from test_disks import cluster  # noqa: F401

import made_up
import reference
from harness import wait_until


@contextlib.contextmanager
def kept_full(cluster, worker):  # noqa: F811
    """Another program takes all of the worker's disk, and whatever the worker frees."""
    fill = f"while :; do cat /dev/zero >>{worker.dir}/filler 2>&-; sleep 0.01; done"
    with subprocess.Popen([*cluster.enter, "sh", "-c", fill]) as filler:
        try:
            wait_until(lambda: cluster.free_bytes(worker) == 0, "the disk is full")
            yield
        finally:
            filler.kill()


@open_bug("dictionaries beyond 1/32 of the memory go to a scratch file")
def test_a_full_worker_serves_an_epoch_with_many_dictionaries(cluster):  # noqa: F811
    disk = cluster.folder / "worker-0"
    cluster.shell(f"mkdir {disk}; mount -t tmpfs -o size=200m,mode=700 disk {disk}")
    cluster.flags = ["--memory=32MB", "--workers=1"]
    cluster.up()
    datasets = {f"d{seed}": made_up.prose(1000, seed, words=350) for seed in range(16)}
    for name, records in datasets.items():  # From a pipe, a dataset gets the largest dictionary.
        cluster.run("dataset", "add", name, "-", input=b"".join(records))
    job = cluster.shuffle(*datasets, "--seed=1", "--shards=1")
    expected = b"".join(reference.shuffle([x for each in datasets.values() for x in each], 1))

    # A restart frees the files that the worker keeps for reuse.
    cluster.workers[0].kill()
    cluster.up()
    with kept_full(cluster, cluster.workers[0]):
        response = fetch(cluster, f"/v1/jobs/{job}/shards/shard-00000.txt")
    assert response.status == 200 or b"No space left" in response.body, response.body
    with the_bug():
        assert response.status == 200, response.body
    same = response.body == expected
    assert same


@open_bug("the last copy is left out if it fits nowhere", strict=False)
def test_an_epoch_commits_only_once_it_survives_two_losses(cluster):  # noqa: F811
    def fewest_copies(pattern):
        found = cluster.shell(
            f"find {cluster.folder}/worker-*/blobs -name '{pattern}' -printf '%f '"
        )
        return min(collections.Counter(found.split()).values())

    cluster.add_workers(3, megabytes=60)
    # The small disk will have room for documents, but not for one of these records.
    cluster.run(
        "dataset", "add", "data", "-", "--format=fixed:1500000", input=os.urandom(9_000_000)
    )
    replaced = cluster.workers[0]
    replaced.kill()
    cluster.shell(f"rm -r {replaced.dir}/*; mount -o remount,size=1m {replaced.dir}")
    cluster.up()
    wait_until(lambda: cluster.attempt("health").returncode != 0, "the loss is known")
    job = cluster.json("submit", "data", "--seed=1")["job"]
    committed = within(30, lambda: state_of(cluster, job) == "committed")
    with the_bug():
        assert not committed or max(fewest_copies("s-*"), fewest_copies("block-0*")) == 3


@open_bug(
    "a full machine counts as writable, so the epoch's document waits for a copy on it",
    strict=False,
)
def test_an_epoch_is_rebuilt_beside_one_full_disk(cluster):  # noqa: F811
    def segments(worker):
        return cluster.shell(f"find {worker.dir}/blobs -name 's-*'").split()

    cluster.add_workers(4, megabytes=60)
    records = cluster.load("data", 8)
    job = cluster.shuffle("data", "--seed=1", "--no-spare")
    full, *_, lost = sorted(cluster.workers, key=lambda worker: len(segments(worker)))
    with kept_full(cluster, full):
        lost.kill()
        read = cluster.attempt("cat", job, "--patience=20")
    assert read.returncode == 0 or "no copy of records" in read.stderr, read.stderr
    with the_bug():
        assert read.returncode == 0, read.stderr
    same = read.stdout == b"".join(reference.shuffle(records, 1))
    assert same
