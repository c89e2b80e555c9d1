"""A file that only one worker at a time can read, and that no worker's disk can hold."""

import gzip

from small_disks import cluster_on_small_disks  # noqa: F401

import made_up
from harness import assert_output, write_records


def test_a_cache_takes_a_compressed_file_that_is_larger_than_one_disk(cluster, tmp_path):
    cluster.environment["ESHUF_TEST_OUTAGE_PERCENT"] = "20"
    cluster.add_workers(4, megabytes=40)
    text = b"".join(made_up.with_sizes([10_000] * 4500))
    path = write_records(tmp_path / "a.txt.gz", [gzip.compress(text, 0)])
    for _ in "loaded", "compared":
        cluster.run("dataset", "add", "a", path, "--cache")
    assert cluster.json("dataset", "list")["datasets"][0]["bytes"] == len(text)


def test_such_a_file_is_shuffled(cluster, tmp_path):
    cluster.add_workers(8, megabytes=40)
    records = made_up.with_sizes([10_000] * 4500)
    path = write_records(tmp_path / "a.txt.gz", [gzip.compress(b"".join(records), 0)])
    cluster.run("shuffle", path, "-o", tmp_path / "out", "--seed=1", "--cluster")
    assert_output(tmp_path / "out", records, 1)
