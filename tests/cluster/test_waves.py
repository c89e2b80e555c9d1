"""A job that is larger than its workers' memory goes in waves, and no reader can tell."""

import os

import pytest
from every_reader import SEED, SHARDS, add, assert_every_reader_gets
from format_files import tar

import made_up
from harness import flip_a_bit, logged, write_records

ORDER = ["--seed", SEED, "--shards", SHARDS]


def files_of(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


def woven(cluster, job):
    """The job's files of segments that were written in several parts."""
    paths = cluster.folder.glob(f"worker-*/blobs/{job}/s-*")
    return sorted(path for path in paths if path.read_bytes().endswith(b"ESW1"))


def shuffle_in_waves(cluster, *arguments):
    """Without spares, so that every reader reads the woven files."""
    job = cluster.shuffle(*arguments, *ORDER, "--no-spare")
    assert logged(cluster.folder, "job_in_waves")
    assert woven(cluster, job)
    return job


@pytest.mark.sanitized
def test_every_reader_gets_the_order_and_damaged_segments_are_rebuilt_alike(
    start_cluster, tmp_path
):
    cluster = start_cluster(workers=3, memory="32MB")
    plain = made_up.with_sizes([2000] * 15_000 + [1, 300_000] * 3)
    text = made_up.prose(10_000, words=300)
    add(cluster, "plain", plain, tmp_path)
    add(cluster, "text", text, tmp_path)
    job = shuffle_in_waves(cluster, "plain", "text")
    assert_every_reader_gets(cluster, job, plain + text, tmp_path / "out")

    lost, in_strands, in_weave, *_ = woven(cluster, job)
    lost.unlink()
    flip_a_bit(in_strands, 1000)
    flip_a_bit(in_weave, int.from_bytes(in_weave.read_bytes()[-16:-8], "little") + 9)
    cluster.run("get", job, "-o", tmp_path / "again")
    assert files_of(tmp_path / "again") == files_of(tmp_path / "out")


def test_large_workers_which_write_past_the_caches_make_the_shards_of_one_machine(
    start_cluster, tmp_path
):
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [max(cores)])  # More cores would make the writes too short for that.
    try:
        cluster = start_cluster(workers=2, memory="600MB")
    finally:
        os.sched_setaffinity(0, cores)
    records = made_up.with_sizes([40, 300, 5000, 70_000] * 1500)
    path = write_records(tmp_path / "a.txt", records)
    cluster.run("dataset", "add", "a", path)
    cluster.run("get", shuffle_in_waves(cluster, "a", "--repeat", 4), "-o", tmp_path / "got")
    cluster.run("shuffle", path, "-o", tmp_path / "local", *ORDER, "--repeat", 4)
    assert files_of(tmp_path / "got") == files_of(tmp_path / "local")


@pytest.mark.parametrize("flags", [(), ("--in-place",)], ids=["stored", "in-place"])
def test_a_mixture_of_repeated_samples_is_that_of_one_machine(start_cluster, tmp_path, flags):
    cluster = start_cluster(workers=2, memory="64MB")
    images = made_up.with_sizes([20_000] * 2000)
    path = write_records(tmp_path / "a.tar", [tar((f"{n}.jpg", x) for n, x in enumerate(images))])
    cluster.run("dataset", "add", "images", path, *flags)
    mixture = ["--repeat", 1.5, "--holdout", 0.1, "--holdout-by", "content"]
    job = shuffle_in_waves(cluster, "images", *mixture)
    cluster.run("get", job, "-o", tmp_path / "got")
    cluster.run("shuffle", path, "-o", tmp_path / "local", *ORDER, *mixture)
    assert files_of(tmp_path / "got") == files_of(tmp_path / "local")


def test_one_very_long_record_does_not_cost_a_job_its_waves(start_cluster, tmp_path):
    cluster = start_cluster(workers=2, memory="64MB")
    records = made_up.with_sizes([2000] * 15_000 + [7_900_000] + [2000] * 15_000)
    path = write_records(tmp_path / "a.txt", records)
    cluster.run("dataset", "add", "a", path)
    cluster.run("get", shuffle_in_waves(cluster, "a"), "-o", tmp_path / "got")
    cluster.run("shuffle", path, "-o", tmp_path / "local", *ORDER)
    assert files_of(tmp_path / "got") == files_of(tmp_path / "local")


@pytest.mark.parametrize("memory", ["32MB", "100MB"])
def test_a_job_leaves_its_memory_to_the_reading_of_blocks_that_it_lacks(
    start_cluster, tmp_path, memory
):
    """A file with so long a record cannot be read beside the order tasks."""
    cluster = start_cluster(workers=3, memory=memory)
    sizes = [2000] * 1500 + [2_700_000]
    paths = [
        write_records(tmp_path / f"{n:02}.txt", made_up.with_sizes(sizes, n)) for n in range(36)
    ]
    cluster.run("dataset", "add", "cache", *paths, "--cache")
    cluster.workers[0].pause()
    job = cluster.shuffle("cache", *ORDER)
    # Two tasks on each of two workers would otherwise give way twice for each of its six files.
    assert logged(cluster.folder, "range_lets_go") <= 24
    assert logged(cluster.folder, "range_begun_afresh") == 0
    cluster.workers[0].resume()
    cluster.run("get", job, "-o", tmp_path / "got")
    cluster.run("shuffle", *paths, "-o", tmp_path / "local", *ORDER)
    assert files_of(tmp_path / "got") == files_of(tmp_path / "local")
