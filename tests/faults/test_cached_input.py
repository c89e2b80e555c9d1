"""Cached bytes of an in-place file do not show that its mount answers."""

import stat

import pytest
from hanging_mount import RECORDS, assert_shuffled

from harness import logged, wait_until, write_records


@pytest.mark.usefixtures("flag")
def test_a_job_waits_for_a_mount_whose_first_page_is_cached(start_cluster, tmp_path):
    def has_probed_or_restarted():
        return not path.stat().st_mode & stat.S_ISGID or logged(cluster.folder, "job_started") > 1

    cluster = start_cluster(workers=1)
    path = write_records(tmp_path / "a.txt", RECORDS)
    cluster.run("dataset", "add", "placed", path, "--in-place")
    path.chmod(0o6644)
    job = cluster.json("submit", "placed", "--seed=1")["job"]
    wait_until(has_probed_or_restarted, "the page is evicted, or the job starts again")
    wait_until(lambda: "Input/output error" in str(cluster.json("status", job)), "it says why")
    assert logged(cluster.folder, "job_started") == 1

    path.chmod(0o644)
    cluster.run("wait", job)
    assert_shuffled(cluster, job, tmp_path / "out")


@pytest.mark.usefixtures("flag")
def test_a_job_waits_for_a_mount_whose_first_page_is_mapped(start_cluster, tmp_path):
    def has_probed_or_restarted():
        return not path.stat().st_mode & stat.S_ISGID or logged(cluster.folder, "job_started") > 1

    cluster = start_cluster(workers=1)
    path = write_records(tmp_path / "a.txt", RECORDS)
    cluster.run("dataset", "add", "placed", path, "--in-place")
    path.chmod(0o6645)
    job = cluster.json("submit", "placed", "--seed=1")["job"]
    for _ in range(4):  # A probe evicts at most twice, and each time that clears the setgid bit.
        wait_until(has_probed_or_restarted, "the file is probed, or the job starts again")
        path.chmod(0o6645)
    assert logged(cluster.folder, "job_started") == 1

    path.chmod(0o644)
    cluster.run("wait", job)
    assert_shuffled(cluster, job, tmp_path / "out")
