"""A worker whose own disk hangs while its heartbeats go on."""

import os
import signal

import pytest
from hanging_mount import RECORDS, assert_shuffled

from harness import logged, wait_until


@pytest.fixture
def cluster(flag, start_cluster):
    """Three machines with a dataset. The first one's disk hangs while the flag exists."""
    cluster = start_cluster()
    cluster.workers[0].kill()
    cluster.environment["HANGING_FOLDER"] = f"{cluster.workers[0].dir}/"
    cluster.up()
    cluster.run("dataset", "add", "data", "-", input=b"".join(RECORDS))
    yield cluster
    flag.unlink(missing_ok=True)


def submit_on_a_hanging_disk(cluster, flag):
    flag.touch()
    os.utime(flag, (0, 0))
    job = cluster.json("submit", "data", "--seed=1")["job"]
    wait_until(lambda: flag.stat().st_mtime > 0, "the worker waits for its disk")
    return job


def test_a_job_commits_while_one_of_three_disks_hangs(cluster, flag, tmp_path):
    job = submit_on_a_hanging_disk(cluster, flag)
    cluster.run("wait", job)
    assert_shuffled(cluster, job, tmp_path / "out")
    assert b"failing or read-only disk: worker-0" in cluster.attempt("health").stdout

    flag.unlink()
    wait_until(lambda: cluster.attempt("health").returncode == 0, "the disk counts again")


def test_a_worker_whose_disk_hangs_ends_at_sigterm(cluster, flag):
    submit_on_a_hanging_disk(cluster, flag)
    worker = cluster.workers[0]
    os.kill(worker.pid, signal.SIGTERM)
    wait_until(lambda: not worker.alive(), "the worker has ended")


def test_health_fails_while_all_disks_hang(flag, start_cluster):
    cluster = start_cluster()
    for worker in cluster.workers:
        worker.kill()
    cluster.environment["HANGING_FOLDER"] = f"{cluster.folder}/worker-"
    cluster.up()
    flag.touch()
    try:
        wait_until(lambda: logged(cluster.folder, "disk_stalls") >= 3, "all disks stall")

        def names_all():
            return cluster.attempt("health").stdout.count(b"hang") >= 3

        wait_until(names_all, "health names the disks")
    finally:
        flag.unlink()
