"""A coordinator trusts the copies that a running worker has shown before."""

import glob
from pathlib import Path

from open_bugs import open_bug, the_bug, within
from small_jobs import add

BLOCKS, SEGMENTS = "blobs/*/block-[0-9]*", "blobs/*/s-*"
TRUST = "a file that vanishes does not end the trust in its holder's earlier answer"


def files(workers, pattern):
    """Unlike `Path.glob`, this passes over a folder that the healer removes meanwhile."""
    found = (glob.glob(f"{worker.dir}/{pattern}") for worker in workers)  # noqa: PTH207
    return [Path(path) for paths in found for path in paths]


def remove(workers, pattern):
    for path in files(workers, pattern):
        path.unlink(missing_ok=True)


@open_bug(TRUST, strict=False)
def test_an_epoch_whose_files_have_vanished_does_not_have_all_copies(start_cluster, tmp_path):
    def has_all_copies():
        return cluster.attempt("wait", job, "--all-copies", under=["timeout", "2"]).returncode == 0

    cluster = start_cluster(workers=3, coordinators=1)
    job = cluster.shuffle(add(cluster, tmp_path, "data"), "--seed=1")
    cluster.run("wait", job, "--all-copies")
    remove(cluster.workers, BLOCKS)
    remove(cluster.workers, SEGMENTS)
    with the_bug():
        assert within(8, lambda: not has_all_copies())


@open_bug(TRUST, strict=False)
def test_a_commit_counts_no_block_whose_file_has_vanished(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=1)
    cluster.run("wait", cluster.shuffle(add(cluster, tmp_path, "data"), "--seed=1"), "--all-copies")
    remove(cluster.workers[:2], BLOCKS)
    job = cluster.shuffle("data", "--seed=2")
    copies = [len(files(cluster.workers, pattern)) for pattern in (BLOCKS, f"blobs/{job}/s-*")]
    with the_bug():
        assert max(copies) >= 3
