"""Files that have the size and the modification time of others, and not their bytes."""

import os
import shutil
import subprocess
import threading

import pytest
from cluster_shuffles import stop_after_some_shards
from last_copies import empty, shuffle_and_check
from namespaced import ClusterInNamespace, namespace
from s3_server import KEYS, hold

from harness import assert_output, wait_until, write_records

RECORDS = [b"%07d\n" % number for number in range(20_000)]
OTHERS = [*RECORDS[:10_000], b"another\n", *RECORDS[10_001:]]  # No sample would tell them apart.


def write_at_time_zero(path, records):
    os.utime(write_records(path, records), (0, 0))
    return path


def test_a_resumed_load_has_the_records_that_its_files_have_now(
    start_cluster, proxy, bucket, monkeypatch, tmp_path
):
    for variable, value in KEYS.items():
        monkeypatch.setenv(variable, value)
    cluster = start_cluster(workers=1, coordinators=1)
    (worker,) = cluster.workers
    # The file has a unit of its own, and the object keeps the load from its end.
    bulk = [b"%0999d\n" % number for number in range(13_000)]
    path = write_at_time_zero(tmp_path / "a.txt", OTHERS + bulk)
    bucket.put("last.txt", b"last\n")
    killed = threading.Event()

    def hold_the_last_unit(request):
        if any(worker.dir.glob("blobs/*/block-*")):
            hold(proxy, killed.is_set)

    proxy.meddle = hold_the_last_unit
    add = ("dataset", "add", "data", path, bucket.url("last.txt"), "--cache")
    with cluster.start(*add) as load:
        try:
            wait_until(lambda: any(worker.dir.glob("blobs/*/unit-0-0-*")), "the unit is noted")
        finally:
            load.kill()
            killed.set()
    assert not cluster.json("dataset", "list")["datasets"]
    write_at_time_zero(path, RECORDS + bulk)
    cluster.run(*add)
    shuffle_and_check(cluster, 1, records=[*RECORDS, *bulk, b"last\n"])


@pytest.fixture
def elsewhere(tmp_path):
    """Runs a command for which the folder `scratch` is the folder `mine`."""
    write_at_time_zero(tmp_path / "mine" / "a.txt", RECORDS)
    (tmp_path / "scratch").mkdir()
    with namespace("mount", f"mount --bind {tmp_path}/mine {tmp_path}/scratch") as enter:
        yield enter


def test_a_shuffle_takes_no_other_machines_file_for_its_input(cluster, elsewhere, tmp_path):
    write_at_time_zero(tmp_path / "scratch" / "a.txt", OTHERS)
    out = tmp_path / "out"
    cluster.run(
        "shuffle", tmp_path / "scratch", "-o", out, "--seed=1", "--cluster", under=elsewhere
    )
    assert_output(out, RECORDS, 1)


def image_of(folder, records):
    """Like a squashfs, it has the same inode and change time whatever its file holds."""
    if not shutil.which("debugfs"):
        pytest.skip("needs e2fsprogs")
    write_at_time_zero(folder / "data" / "a.txt", records)
    image, fields = folder.with_suffix(".img"), ("mtime", "ctime", "mtime_extra", "ctime_extra")
    subprocess.run(["mke2fs", "-q", "-t", "ext4", "-d", folder, image, "8M"], check=True)
    script = "".join(f"sif /data/a.txt {each} 0\n" for each in fields)
    subprocess.run(["debugfs", "-w", image], input=script.encode(), check=True)
    return image


@pytest.fixture
def images(tmp_path):
    """Two ways to run a command. For the second, the folder `mounted/data` has other records."""
    (mounted := tmp_path / "mounted").mkdir()
    mine, theirs = (
        f"mount -o loop,ro {image_of(tmp_path / name, records)} {mounted}"
        for name, records in [("mine", RECORDS), ("theirs", OTHERS)]
    )
    with namespace("mount", mine) as here, namespace("mount", theirs) as there:
        yield here, there


def test_images_with_other_records_are_not_taken_for_one(images, tmp_path):
    here, there = images
    cluster = ClusterInNamespace(tmp_path / "cluster", there, workers=1, coordinators=1)
    try:
        cluster.up()
        cluster.enter, out = here, tmp_path / "out"
        cluster.run("shuffle", tmp_path / "mounted/data", "-o", out, "--seed=1", "--cluster")
    finally:
        cluster.down()
    assert_output(out, RECORDS, 1)


def test_a_stopped_shuffle_goes_on_only_with_its_own_image(
    s3_cluster, proxy, bucket, images, tmp_path
):
    here, there = images
    out = "-o", bucket.url("out"), "--shards=8"
    shuffle = "shuffle", tmp_path / "mounted/data", *out, "--seed=1", "--cluster"
    stop_after_some_shards(s3_cluster, proxy, bucket, shuffle, under=here)
    assert "other inputs" in s3_cluster.fail(*shuffle, under=there)
    s3_cluster.run(*shuffle, under=here)
    assert_output(bucket.download("out/", tmp_path / "out"), RECORDS, 1, shard_count=8)


@pytest.mark.parametrize("flag", ["--cache", "--in-place"])
def test_workers_may_have_a_copy_of_a_file_but_no_other_file(
    start_cluster, elsewhere, tmp_path, flag
):
    cluster = start_cluster(workers=1, coordinators=1)
    path = write_at_time_zero(tmp_path / "scratch" / "a.txt", OTHERS)
    add = ("dataset", "add", "data", path, flag)
    assert f"other records at {path}" in cluster.fail(*add, under=elsewhere)
    write_at_time_zero(path, RECORDS)
    cluster.run(*add, under=elsewhere)
    shuffle_and_check(cluster, 1, records=RECORDS)


@pytest.mark.parametrize("folder", ["old", "new"])
def test_a_cache_is_read_again_from_a_file_whose_records_lie_elsewhere(
    start_cluster, tmp_path, folder
):
    cluster = start_cluster(workers=1, coordinators=1)
    records, blanks = [b'{"id": "%0200d"}\n' % number for number in range(130_000)], [b"\n" * 3000]
    for place, lines in [("old", blanks + records), (folder, records + blanks)]:
        path = write_at_time_zero(tmp_path / place / "a.jsonl", lines)
        cluster.run("dataset", "add", "data", path, "--cache")
    empty(cluster, cluster.workers)
    shuffle_and_check(cluster, 1, records=records)
