"""`drain --wait` returns only when nothing confirmed, or still being written, needs the worker."""

import subprocess

import pytest
from answers import healing
from epochs import commit, make_records
from nodes import etcd_has, etcd_put

import reference
from harness import wait_until


@pytest.fixture(scope="module")
def records():
    return make_records(60_000)


def wait_for_reason(cluster, worker, words):
    def said():
        report = healing(cluster)
        assert worker.name not in report.get("drained", [])
        return words in report.get("draining", {}).get(worker.name, "")

    wait_until(said, f"the drain waits for {words}")


def assert_whole(cluster, dataset, records):
    job = cluster.shuffle(dataset, "--seed", 7)
    assert cluster.run("cat", job) == b"".join(reference.shuffle(records, 7))


@pytest.mark.parametrize("parts", [1, 2])
def test_a_drain_waits_for_a_load_that_began_earlier(start_cluster, records, parts):
    cluster = start_cluster(workers=6)
    leaving = cluster.workers[:3]
    add = ("dataset", "add", "data", "-")
    with cluster.start(*add, f"--part=0/{parts}", stdin=subprocess.PIPE) as load:
        load.stdin.write(b"".join(records[:20_000]))
        load.stdin.flush()
        wait_until(lambda: list(cluster.folder.glob("*/blobs/*/block-*")), "a block is stored")
        for worker in leaving:
            cluster.run("drain", worker.name)
        for worker in leaving:
            wait_for_reason(cluster, worker, "a load of admin/data")
        load.communicate(b"".join(records[20_000:]))
        assert load.returncode == 0

    for worker in leaving:
        cluster.run("drain", worker.name, "--wait")
    for worker in leaving:
        worker.wipe()
    if parts == 2:
        cluster.run(*add, "--part=1/2")
    assert_whole(cluster, "data", records)


def test_an_earlier_drain_says_nothing_about_a_later_one(start_cluster, tmp_path, records):
    cluster = start_cluster(workers=2, copies=1)
    worker = cluster.workers[0]
    cluster.run("drain", worker.name, "--wait")
    cluster.run("undrain", worker.name)
    commit(cluster, tmp_path, "data", records)
    assert list(worker.dir.glob("blobs/*/block-*"))
    cluster.run("drain", worker.name, "--wait")
    worker.wipe()
    assert_whole(cluster, "data", records)


def test_a_worker_that_is_off_with_the_last_copies_is_not_drained(start_cluster, tmp_path, records):
    cluster = start_cluster(workers=3, copies=1)
    commit(cluster, tmp_path, "data", records)
    worker = cluster.workers[0]
    worker.kill()
    cluster.run("drain", worker.name)
    wait_until(lambda: healing(cluster).get("troubled"), "the grace period is over")
    wait_for_reason(cluster, worker, "it to answer")
    cluster.up()
    cluster.run("drain", worker.name, "--wait")
    cluster.workers[0].wipe()
    assert_whole(cluster, "data", records)


def test_waiting_fails_if_the_worker_is_undrained(start_cluster, tmp_path, records):
    cluster = start_cluster(workers=1)
    commit(cluster, tmp_path, "data", records[:10])
    worker = cluster.workers[0]
    with cluster.start("drain", worker.name, "--wait") as drain:
        wait_for_reason(cluster, worker, "its data to be copied")
        cluster.run("undrain", worker.name)
        assert b"undrained" in drain.communicate()[1]
        assert drain.returncode == 1


def test_a_new_worker_inherits_no_drain_of_an_earlier_release(start_cluster):
    cluster = start_cluster(workers=2)
    by_name = b"catalog/board/draining/worker-2"
    etcd_put(cluster.etcd[0], by_name)
    cluster.flags.append("--workers=3")
    cluster.flags.remove("--workers=2")
    cluster.up()
    wait_until(lambda: not etcd_has(cluster.etcd[0], by_name), "the healer has seen to it")
    assert [worker["draining"] for worker in cluster.json("workers")["workers"]] == [False] * 3
