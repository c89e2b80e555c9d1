"""Work goes round a worker that is heard, but gets nothing done because of its disk."""

import os

import pytest
from hanging_mount import RECORDS, assert_shuffled

from harness import assert_output, logged, wait_until, write_records
from stored_cluster import tar_of


@pytest.fixture
def start_ailing(flag, start_cluster):
    """Starts a cluster whose first `count` workers have that fault of hanging_mount.c."""

    def start(fault, count=1, workers=5):
        cluster = start_cluster(workers=workers)
        for worker in cluster.workers[:count]:
            worker.kill()
        sound = cluster.environment
        cluster.environment = sound | {fault: "1"}
        cluster.up()
        cluster.environment = sound
        return cluster

    yield start
    flag.unlink(missing_ok=True)


@pytest.fixture
def cluster(start_ailing):
    cluster = start_ailing("HANGING_THREADS")
    yield cluster
    cluster.workers[0].kill()


def wait_until_named(cluster):
    wait_until(lambda: b"disk: worker-0" in cluster.attempt("health").stdout, "health names it")


def shuffle_with_spares(cluster):
    cluster.run("dataset", "add", "data", "-", input=b"".join(RECORDS))
    job = cluster.shuffle("data", "--seed=1", "--shards=100")
    cluster.run("wait", job, "--all-copies")
    return job


def add_tars(cluster):
    for name in "ab":
        archive = tar_of(f"{name}{number}" for number in range(9))
        cluster.run("dataset", "add", name, "-", "--format=webdataset", input=archive)


def shuffle_tars(cluster):
    """So many times that each worker is likely to get some job's keys to compare."""
    for job in [cluster.json("submit", "a", "b", "--seed", seed)["job"] for seed in range(25)]:
        cluster.run("wait", job)


def test_a_last_part_reads_the_keys_on_a_disk_that_takes_no_writes(flag, start_cluster):
    def add_part(index):
        archive = tar_of(f"{index}-{number}" for number in range(9))
        add = "dataset", "add", "tars", "-", "--format=webdataset"
        cluster.run(*add, f"--part={index}/2", input=archive)

    cluster = start_cluster(workers=1, copies=1)
    add_part(0)
    cluster.workers[0].kill()
    sound = cluster.environment
    cluster.environment = sound | {"HANGING_READ_ONLY": "1"}
    cluster.up()
    cluster.environment, cluster.flags = sound, ["--copies=1", "--workers=2"]
    cluster.up()
    flag.touch()
    try:
        wait_until_named(cluster)
        add_part(1)
    finally:
        flag.unlink()


def test_an_export_leaves_a_worker_whose_disk_hangs(cluster, flag, tmp_path):
    job = shuffle_with_spares(cluster)
    flag.touch()
    cluster.run("export", job, tmp_path / "out")
    assert_output(tmp_path / "out", RECORDS, seed=1, shard_count=100)
    wait_until_named(cluster)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
def test_an_export_waits_for_its_only_writer(flag, start_cluster, tmp_path):
    cluster, target = start_cluster(workers=2), tmp_path / "shared"
    target.mkdir()
    cluster.workers[0].kill()
    cluster.environment |= {"HANGING_FOLDER": str(cluster.workers[0].dir)}
    cluster.up()
    cluster.workers[1].kill()
    protect = f'mount -o bind,ro {target} {target} && exec "$@"'
    under = "unshare", "--mount", "sh", "-c", protect, "sh"
    cluster.run("cluster", "up", "--dir", cluster.folder, *cluster.flags, under=under)
    cluster.up()
    job = shuffle_with_spares(cluster)
    flag.touch()
    try:
        wait_until(lambda: logged(cluster.folder, "disk_stalls"), "its disk has long hung")
        wait_until_named(cluster)
        export = cluster.start("export", job, target / "out")
        wait_until(lambda: logged(cluster.folder, "export_refused"), "the other has refused")
    finally:
        flag.unlink()
    with export:
        assert export.wait() == 0
    assert_output(target / "out", RECORDS, seed=1, shard_count=100)


def test_a_load_in_place_leaves_a_worker_whose_disk_hangs(cluster, flag, tmp_path):
    """The parts begin at different workers, so that each worker gets one to read."""
    flag.touch()
    size = len(RECORDS) // 10
    loads = []
    for part in range(10):
        path = write_records(tmp_path / f"{part}.txt", RECORDS[part * size : (part + 1) * size])
        loads.append(cluster.start("dataset", "add", "d", path, "--in-place", f"--part={part}/10"))
    try:
        wait_until(lambda: all(load.poll() is not None for load in loads), "the loads have ended")
    finally:
        for load in loads:
            load.kill()
    for load in loads:
        errors = load.communicate()[1]
        assert load.returncode == 0, errors
    wait_until_named(cluster)
    assert_shuffled(cluster, cluster.shuffle("d", "--seed=1"), tmp_path / "out")


def test_no_download_is_sent_to_a_worker_whose_disk_hangs(start_ailing, flag):
    """With two machines, healing cannot move its copies."""
    cluster = start_ailing("HANGING_THREADS", workers=2)
    job = shuffle_with_spares(cluster)
    path = f"/v1/jobs/{job}/shards/shard-00000.txt"

    def servers():
        return {cluster.request("GET", path).headers["Location"].split("/")[2] for _ in range(99)}

    assert len(servers()) == 2
    flag.touch()
    wait_until_named(cluster)
    assert len(servers()) == 1
    cluster.workers[0].kill()
    assert cluster.request("GET", cluster.request("GET", path).headers["Location"]).status == 200


def test_an_export_goes_on_while_no_disk_takes_writes(start_cluster, flag, tmp_path, monkeypatch):
    monkeypatch.setenv("HANGING_ONLY_WRITES", "1")
    cluster = start_cluster()
    for worker in cluster.workers:
        worker.kill()
    cluster.environment["HANGING_FOLDER"] = f"{cluster.folder}/worker-"
    cluster.up()
    job = shuffle_with_spares(cluster)
    flag.touch()
    try:
        wait_until(lambda: cluster.attempt("health").stdout.count(b"hang") >= 3, "all disks hang")
        cluster.run("export", job, tmp_path / "out")
    finally:
        flag.unlink()
    assert_output(tmp_path / "out", RECORDS, seed=1, shard_count=100)


def test_keys_are_compared_beside_a_disk_that_hangs(cluster, flag):
    add_tars(cluster)
    flag.touch()
    shuffle_tars(cluster)


def test_keys_are_compared_beside_read_only_disks(start_ailing, flag):
    cluster = start_ailing("HANGING_READ_ONLY", count=3, workers=7)
    add_tars(cluster)
    flag.touch()
    shuffle_tars(cluster)
