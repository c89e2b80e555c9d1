"""Files that are deleted under a running worker do not count as copies."""

import glob
from pathlib import Path

from open_bugs import within
from small_jobs import add

BLOCKS, SEGMENTS = "blobs/*/block-[0-9]*", "blobs/*/s-*"


def files(workers, pattern):
    """Unlike `Path.glob`, this passes over a folder that the healer removes meanwhile."""
    found = (glob.glob(f"{worker.dir}/{pattern}") for worker in workers)  # noqa: PTH207
    return [Path(path) for paths in found for path in paths]


def remove(workers, pattern):
    for path in files(workers, pattern):
        path.unlink(missing_ok=True)


def test_an_epoch_whose_files_have_vanished_does_not_have_all_copies(start_cluster, tmp_path):
    def has_all_copies():
        return cluster.attempt("wait", job, "--all-copies", under=["timeout", "2"]).returncode == 0

    cluster = start_cluster(workers=3, coordinators=1)
    job = cluster.shuffle(add(cluster, tmp_path, "data"), "--seed=1")
    cluster.run("wait", job, "--all-copies")
    remove(cluster.workers, BLOCKS)
    remove(cluster.workers, SEGMENTS)
    assert within(8, lambda: not has_all_copies())


def test_a_commit_counts_no_block_whose_file_has_vanished(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=1)
    cluster.run("wait", cluster.shuffle(add(cluster, tmp_path, "data"), "--seed=1"), "--all-copies")
    remove(cluster.workers[:2], BLOCKS)
    job = cluster.shuffle("data", "--seed=2")
    copies = [len(files(cluster.workers, pattern)) for pattern in (BLOCKS, f"blobs/{job}/s-*")]
    assert max(copies) >= 3
