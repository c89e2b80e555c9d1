"""Large workers shuffle in waves, and no reader can tell."""

import pytest
from test_compressed import SEED, SHARDS, add, assert_every_reader_gets
from test_formats import tar
from test_read import files_of

import made_up
from harness import logged, write_records

# The least on which a job goes in waves is about 440 MB. Blocks are a 48th of it.
MEMORY = "480MB"


def woven(cluster, job):
    """The job's files of segments that were written in several parts."""
    paths = cluster.folder.glob(f"worker-*/blobs/{job}/s-*")
    return [path for path in paths if path.read_bytes().endswith(b"ESW3")]


def shuffle_in_waves(cluster, *arguments):
    """Without spares, so that every reader reads the woven files."""
    job = cluster.shuffle(*arguments, "--seed", SEED, "--shards", SHARDS, "--no-spare")
    assert woven(cluster, job)
    return job


@pytest.mark.sanitized
def test_every_reader_gets_the_order_and_a_lost_segment_is_rebuilt_alike(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, memory=MEMORY)
    plain = made_up.with_sizes([2000] * 30_000 + [1, 3_000_000] * 3)
    text = made_up.prose(20_000, words=300)
    add(cluster, "plain", plain, tmp_path)
    add(cluster, "text", text, tmp_path)
    job = shuffle_in_waves(cluster, "plain", "text")
    assert logged(cluster.folder, "job_in_waves") == 1
    assert_every_reader_gets(cluster, job, plain + text, tmp_path / "out")

    woven(cluster, job)[0].unlink()
    cluster.run("get", job, "-o", tmp_path / "again")
    assert files_of(tmp_path / "again") == files_of(tmp_path / "out")


@pytest.mark.parametrize("flags", [(), ("--in-place",)], ids=["stored", "in-place"])
def test_a_mixture_of_repeated_samples_is_that_of_one_machine(start_cluster, tmp_path, flags):
    cluster = start_cluster(workers=2, memory=MEMORY)
    images = made_up.with_sizes([20_000] * 3000)
    path = write_records(tmp_path / "a.tar", [tar((f"{n}.jpg", x) for n, x in enumerate(images))])
    cluster.run("dataset", "add", "images", path, *flags)
    mixture = ["--repeat", 1.5, "--holdout", 0.1, "--holdout-by", "content"]
    job = shuffle_in_waves(cluster, "images", *mixture)
    cluster.run("get", job, "-o", tmp_path / "got")
    order = ["--seed", SEED, "--shards", SHARDS]
    cluster.run("shuffle", path, "-o", tmp_path / "local", *order, *mixture)
    assert files_of(tmp_path / "got") == files_of(tmp_path / "local")
