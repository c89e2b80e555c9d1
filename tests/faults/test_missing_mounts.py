"""In-place files that only some workers see, or not at every moment."""

import subprocess
import time

import pytest
from small_disks import cluster_on_small_disks  # noqa: F401

import made_up
import reference
from harness import wait_until, write_records


def hiding(folder):
    """The beginning of a command for which `folder` is empty."""
    return ["unshare", "--mount", "sh", "-c", f'mount -t tmpfs none {folder} && exec "$@"', "sh"]


def restart_without(cluster, workers, folder):
    for worker in workers:
        worker.kill()
    enter = cluster.enter
    cluster.enter = enter + hiding(folder)
    cluster.up()
    cluster.enter = enter


def test_a_worker_whose_mount_is_back_is_asked_before_the_job_fails(cluster, tmp_path):
    cluster.add_workers(2, megabytes=100)
    records = made_up.typical(1000)
    path = write_records(tmp_path / "mount" / "a.txt", records)
    cluster.run("dataset", "add", "placed", path, "--in-place")
    for index in range(2):
        restart_without(cluster, [cluster.workers[index]], path.parent)
    first, second = cluster.workers

    second.pause()
    job = cluster.json("submit", "placed", "--seed=1")["job"]
    wait_until(lambda: cluster.logged("files_refused") > 0, "the first refuses the file")
    subprocess.check_call(["nsenter", f"--target={first.pid}", "--mount", "umount", path.parent])
    second.resume()
    cluster.run("wait", job)
    assert cluster.run("cat", job) == b"".join(reference.shuffle(records, 1))


def test_workers_that_lack_different_files_read_them_for_each_other(cluster, tmp_path):
    cluster.add_workers(2, megabytes=100)
    parts = [[b"%d %d\n" % (part, number) for number in range(1000)] for part in range(2)]
    paths = [write_records(tmp_path / f"mount-{n}" / "a.txt", parts[n]) for n in range(2)]
    for index, path in enumerate(paths):
        cluster.run("dataset", "add", "placed", path, "--in-place", f"--part={index}/2")
    for index, path in enumerate(paths):
        restart_without(cluster, [cluster.workers[index]], path.parent)
    job = cluster.shuffle("placed", "--seed=1")
    assert cluster.run("cat", job) == b"".join(reference.shuffle(parts[0] + parts[1], 1))


def test_a_missing_mount_leaves_the_job_to_more_than_the_largest_worker(make_nodes, tmp_path):
    records = [b"%0999d\n" % number for number in range(60_000)]
    path = write_records(tmp_path / "mount" / "a.txt", records)
    if subprocess.call([*hiding(path.parent), "true"]) != 0:
        pytest.skip("needs a mount namespace")
    nodes = make_nodes(named=1)
    for index, memory in enumerate(["64MB", "64MB", "65MB"]):
        nodes.memory = memory
        nodes.launch(index)
    nodes.await_workers(3)
    nodes.run("dataset", "add", "placed", path, "--in-place")
    nodes.memory = "64MB"
    nodes.launch(3, under=hiding(path.parent))
    nodes.await_workers(4)

    job = nodes.shuffle("placed", "--seed=1", "--no-spare")
    assert any(tmp_path.glob(f"n[013]/worker-*/blobs/{job}/s-*")), "no smaller one made a segment"
    same = nodes.run("cat", job) == b"".join(reference.shuffle(records, 1))
    assert same


def test_a_job_waits_for_the_only_machine_that_has_the_mount_until_it_is_drained(cluster, tmp_path):
    def names_both(job):
        awaited = cluster.json("status", job).get("waiting_for", "")
        return str(path) in awaited and reader.name in awaited

    cluster.add_workers(3, megabytes=100)
    records = made_up.typical(1000)
    path = write_records(tmp_path / "mount" / "a.txt", records)
    cluster.run("dataset", "add", "placed", path, "--in-place")
    reader, *others = cluster.workers
    restart_without(cluster, others, path.parent)

    reader.pause()
    try:
        job = cluster.json("submit", "placed", "--seed=1")["job"]
        time.sleep(75)  # Longer than any restart is waited for.
        assert cluster.json("status", job)["state"] != "failed"
        wait_until(lambda: names_both(job), "it names the file and the worker")
    finally:
        reader.resume()
    cluster.run("wait", job)
    assert cluster.run("cat", job) == b"".join(reference.shuffle(records, 1))

    reader.kill()
    job = cluster.json("submit", "placed", "--seed=2")["job"]
    wait_until(lambda: names_both(job), "the next job waits too")
    cluster.run("drain", reader.name)
    assert str(path) in cluster.fail("wait", job)


@pytest.mark.parametrize("fate", ["back", "drained"])
def test_so_does_a_job_on_a_cache(cluster, tmp_path, fate):
    def awaits_the_mount():
        status = cluster.json("status", job)
        assert status["state"] != "failed"
        return f"{reader.name} may have its mount" in status.get("waiting_for", "")

    cluster.add_workers(4, megabytes=100)
    records = made_up.typical(1000)
    path = write_records(tmp_path / "mount" / "a.txt", records)
    cluster.run("dataset", "add", "cached", path, "--cache")
    reader, *others = cluster.workers
    restart_without(cluster, others, path.parent)
    reader.kill()
    cluster.shell(f"rm -f {cluster.folder}/worker-*/blobs/*/block-0-*")
    job = cluster.json("submit", "cached", "--seed=1")["job"]
    wait_until(awaits_the_mount, "it names the worker")
    if fate == "drained":
        cluster.run("drain", reader.name)
        assert str(path) in cluster.fail("wait", job)
    else:
        cluster.up()
        cluster.run("wait", job)
        assert cluster.run("cat", job) == b"".join(reference.shuffle(records, 1))
