"""A cache whose files move, beside restarts, restores and its own removal."""

import shutil
from pathlib import Path

import pytest
from last_copies import assert_epoch, blocks, empty, problems, shuffle_and_check
from restoring import lose_metadata

from harness import wait_until, write_records

RECORDS = [b"%d\n" % number for number in range(20_000)]


@pytest.fixture
def cached(start_cluster, tmp_path):
    """A cluster and an epoch of its cache, whose folder has then moved from `old` to `new`."""
    cluster = start_cluster()
    write_records(tmp_path / "old" / "a.txt", RECORDS)
    cluster.run("dataset", "add", "data", tmp_path / "old", "--cache")
    job = shuffle_and_check(cluster, 1, records=RECORDS)
    (tmp_path / "old").rename(tmp_path / "new")
    return cluster, job


def test_a_reader_names_the_missing_file_after_a_whole_restart(cached):
    cluster, job = cached
    for worker in cluster.workers:
        worker.wipe()
    cluster.down()
    cluster.up()
    assert "old/a.txt" in cluster.fail("cat", job, "--patience=20")


@pytest.mark.parametrize("settled", [False, True])
def test_a_backup_from_before_the_move_loses_no_cache(cached, tmp_path, settled):
    """While the backup's own document is still there, a restore returns to the old path."""
    cluster, job = cached
    cluster.run("backup", tmp_path / "backup.json")
    old = [path for path in cluster.folder.glob("*/blobs/*/d-*") if path.parent.name != job]
    cluster.run("dataset", "add", "data", tmp_path / "new", "--cache")
    empty(cluster, cluster.workers)
    if settled:
        wait_until(lambda: not any(path.exists() for path in old), "that document is gone")
    for worker in cluster.workers:
        worker.wipe()
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup.json")
    if not settled:
        cluster.run("dataset", "add", "data", tmp_path / "new", "--cache")
    assert_epoch(cluster, job, 1, RECORDS)


def test_a_removed_cache_is_watched_and_follows_a_link(cached, tmp_path):
    cluster, job = cached
    cluster.run("dataset", "rm", "data")
    wait_until(lambda: "old/a.txt" in problems(cluster), "health names the file")
    (tmp_path / "old").symlink_to(tmp_path / "new")
    empty(cluster, cluster.workers)
    assert_epoch(cluster, job, 1, RECORDS)


@pytest.mark.parametrize("removed", [False, True])
def test_the_same_bytes_at_the_old_path_bring_an_epoch_back(cached, tmp_path, removed):
    cluster, job = cached
    if removed:
        cluster.run("dataset", "rm", "data")
    write_records(tmp_path / "old" / "a.txt", RECORDS)  # As a restore of the file server does.
    empty(cluster, cluster.workers)
    cluster.run("dataset", "add", "data", tmp_path / "old", "--cache")
    assert_epoch(cluster, job, 1, RECORDS)


def test_a_backup_from_before_its_last_part_loses_no_cache(start_cluster, tmp_path):
    def restore(backup):
        lose_metadata(cluster)
        cluster.run("restore", tmp_path / backup)

    cluster = start_cluster(coordinators=1)
    cluster.run("dataset", "add", "other", write_records(tmp_path / "o.txt", [b"o\n"]), "--cache")
    (document,) = cluster.coordinators[0].dir.glob("blobs/*/d-*")
    for part, records in enumerate([RECORDS[:9000], RECORDS[9000:]]):
        cluster.run("backup", tmp_path / f"{part}-parts.json")
        file = write_records(tmp_path / f"{part}.txt", records)
        cluster.run("dataset", "add", "data", file, "--cache", f"--part={part}/2")
    job = cluster.shuffle("data", "--seed=1")
    cluster.run("backup", tmp_path / "newest.json")
    for worker in cluster.workers:
        worker.wipe()
    restore("1-parts.json")
    wait_until(lambda: len(blocks(cluster.workers)) >= 2, "the first part is back")
    stray = Path(shutil.copy(document, document.with_name("d-0")))
    wait_until(lambda: not stray.exists(), "the shelf has deleted its strays")
    restore("newest.json")
    assert_epoch(cluster, job, 1, RECORDS)


def test_the_same_bytes_behind_a_turned_link_serve_if_the_old_file_is_reused(
    start_cluster, tmp_path
):
    cluster, link = start_cluster(workers=1, coordinators=1), tmp_path / "current"
    link.symlink_to(write_records(tmp_path / "old" / "a.txt", RECORDS).parent)
    cluster.run("dataset", "add", "data", link / "a.txt", "--cache")
    link.unlink()
    link.symlink_to(write_records(tmp_path / "new" / "a.txt", RECORDS).parent)
    write_records(tmp_path / "old" / "a.txt", RECORDS[::-1])
    empty(cluster, cluster.workers)
    shuffle_and_check(cluster, 1, records=RECORDS)
