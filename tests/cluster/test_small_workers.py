"""Datasets stay usable, within the workers' memory, however small those are or become."""

import os
import random
import shutil
import tarfile

import pytest

import made_up
import reference
from harness import wait_until, write_records


def assert_shuffles(cluster, dataset, records):
    job = cluster.shuffle(dataset, "--seed", 1)
    same = cluster.run("cat", job) == b"".join(reference.shuffle(records, 1))
    assert same, f"the shuffle of {dataset} differs from the reference"
    return job


def restart_with(cluster, memory):
    cluster.down()
    cluster.flags = [f"--memory={memory}"]
    cluster.up()


def assert_within(cluster, limit_bytes):
    peaks = {worker.name: worker.peak_rss_bytes() for worker in cluster.workers}
    assert max(peaks.values()) <= limit_bytes, peaks


@pytest.mark.parametrize("flags", [[], ["--in-place"]])
def test_blocks_that_were_cut_for_large_workers_are_shuffled_by_small_ones(
    start_cluster, tmp_path, flags
):
    records = made_up.typical(150_000) + [b"%07x\n" % n for n in range(1_000_000)]
    cluster = start_cluster(workers=2, memory="2GB")
    cluster.run("dataset", "add", "data", write_records(tmp_path / "data.txt", records), *flags)
    restart_with(cluster, "32MB")
    assert_shuffles(cluster, "data", records)
    assert_within(cluster, 32_000_000)


def test_many_small_files_with_long_names_can_be_left_in_place(start_cluster, tmp_path):
    records = [b"%06d\n" % n for n in range(40_000)]
    folder = tmp_path / ("long" * 50)
    for number, record in enumerate(records):
        write_records(folder / f"{number:06}{'x' * 100}.txt", [record])
    cluster = start_cluster(workers=2, memory="64MB")
    cluster.run("dataset", "add", "data", folder, "--in-place")
    assert_shuffles(cluster, "data", records)
    assert_within(cluster, 64_000_000)


def test_the_smallest_workers_load_shuffle_and_export_within_their_memory(start_cluster, tmp_path):
    records = []
    for blank_lines in (1, 666_000, 129_000) * 4:
        records += [b"\n"] * blank_lines + [random.randbytes(2_000_000).hex().encode()[1:] + b"\n"]
    path = write_records(tmp_path / "data.txt", records)
    cluster = start_cluster(workers=2, memory="32MB")
    for dataset, flags in (("stored", []), ("in-place", ["--in-place"])):
        cluster.run("dataset", "add", dataset, path, *flags)
        job = assert_shuffles(cluster, dataset, records)
        cluster.run("export", job, tmp_path / dataset, "--compress", "zstd")
    assert_within(cluster, 32_000_000)


@pytest.mark.parametrize("compressed", [False, True])
def test_segments_of_large_workers_are_rebuilt_by_small_ones(start_cluster, tmp_path, compressed):
    """The keys of one segment's records are more than a small worker can sort at once."""
    datasets = {"short": [b"%d\n" % (n % 1000) for n in range(4_000_000)]}
    if compressed:
        datasets["text"] = [b"%d %s\n" % (n, b"the same words " * 40) for n in range(20_000)]
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [max(cores)])  # More cores would make smaller segments.
    try:
        cluster = start_cluster(workers=1, memory="2GB")
    finally:
        os.sched_setaffinity(0, cores)
    for name, records in datasets.items():
        cluster.run("dataset", "add", name, write_records(tmp_path / f"{name}.txt", records))
    job = cluster.shuffle(*datasets, "--seed", 1)
    before = cluster.run("cat", job)
    cluster.down()
    segments = list(cluster.folder.glob(f"worker-0/blobs/{job}/s-*"))
    assert 4_000_000 / len(segments) * 32 > 8_000_000
    segments[0].unlink()
    restart_with(cluster, "32MB")
    same = cluster.run("cat", job) == before
    assert same
    assert_within(cluster, 32_000_000)


def test_the_largest_records_stay_usable_in_place_when_memory_is_lowered(start_cluster, tmp_path):
    records = [random.randbytes(4_000_000) for _ in range(6)]
    cluster = start_cluster(workers=1, memory="1GB")
    path = write_records(tmp_path / "rows.bin", records)
    cluster.run("dataset", "add", "data", path, "--format=fixed:4000000", "--in-place")
    restart_with(cluster, "32MB")
    assert_shuffles(cluster, "data", records)
    assert_within(cluster, 32_000_000)


def write_samples(path, keys):
    with tarfile.open(path, "w", format=tarfile.USTAR_FORMAT) as tar:
        for key in keys:
            tar.addfile(tarfile.TarInfo(f"{'x' * 140}/{key:090}.txt"))
    return path


def test_keys_that_were_cut_for_large_workers_are_compared_by_small_ones(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, memory="2GB")
    for name, keys in {"many": range(40_000), "other": [40_000], "twin": [39_000]}.items():
        cluster.run("dataset", "add", name, write_samples(tmp_path / f"{name}.tar", keys))
    restart_with(cluster, "32MB")
    assert cluster.json("status", cluster.shuffle("many", "other"))["records"] == 40_001
    assert f"{39_000:090}" in cluster.fail("submit", "many", "twin", "--wait")
    assert_within(cluster, 32_000_000)


def test_very_many_small_blocks_stay_within_a_workers_memory(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, memory="32MB")
    parts = [[b"%d\n" % part] * 2 for part in range(10)]
    for part, records in enumerate(parts):
        path = write_records(tmp_path / f"{part}.txt", records)
        cluster.run("dataset", "add", "data", path, f"--part={part}/10")
    job = cluster.shuffle(*["data"] * 1500, "--seed", 1)
    records = [record for part in parts for record in part] * 1500
    assert cluster.run("cat", job) == b"".join(reference.shuffle(records, 1))
    assert_within(cluster, 32_000_000)


def test_many_blocks_with_a_wide_header_can_be_left_in_place(start_cluster, tmp_path):
    header = b",".join(b"column_number_%04d" % n for n in range(1000)) + b"\n"
    row = b"1," * 999 + b"1\n"
    cluster = start_cluster(workers=1, memory="32MB")
    path = write_records(tmp_path / "wide.csv", [header, row])
    cluster.run("dataset", "add", "data", path, "--in-place")
    assert cluster.run("cat", cluster.shuffle(*["data"] * 300)) == header + row * 300
    assert_within(cluster, 32_000_000)


def test_a_worker_lists_more_blobs_than_it_can_hold_names(start_cluster):
    """So many blocks are 66 GB on this worker. These are strays, which only a listing finds."""
    cluster = start_cluster(workers=1, memory="32MB")
    cluster.run("dataset", "add", "data", "-", input=b"a\nb\n")
    cluster.workers[0].kill()
    [block] = cluster.workers[0].dir.glob("blobs/*/block-0*")
    for number in range(100_000):
        stray = block.with_name(f"block-1-{number}-{number:024x}")
        if number % 50_000 == 0:  # A file may have only so many links.
            linked = shutil.copy(block, stray)
        else:
            stray.hardlink_to(linked)
    cluster.up()
    [worker] = cluster.workers
    wait_until(lambda: not (worker.alive() and stray.exists()), "the last stray is deleted")
    assert worker.alive()
    assert worker.peak_rss_bytes() <= 24_000_000
    assert_shuffles(cluster, "data", [b"a\n", b"b\n"])
