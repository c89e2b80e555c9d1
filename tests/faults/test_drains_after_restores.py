"""After a restore, no drain releases the only copies of what a newer backup knows."""

import base64
import json
import random

import pytest
from restoring import lose_metadata_while_off

from harness import Process, wait_until


def restore(cluster, backup):
    for coordinator in cluster.coordinators:
        coordinator.kill()
    for member in cluster.etcd:
        member.wipe()
    cluster.up()
    cluster.run("restore", backup)


def restore_a_backup_from_before(part, cluster, folder):
    """Returns the holders of a block that is newer."""
    cluster.run("dataset", "add", "earlier", "-", input=b"a\n")
    for index, data in enumerate([b"b\n", base64.encodebytes(random.randbytes(15_000_000))]):
        if index == part:
            cluster.run("backup", folder / "older")
        cluster.run("dataset", "add", "d", "-", f"--part={index}/2", input=data)
    cluster.run("backup", folder / "newer")
    restore(cluster, folder / "older")
    block = next(cluster.folder.glob("worker-*/blobs/*/block-1-*")).name
    return [one for one in cluster.workers if any(one.dir.glob(f"blobs/*/{block}"))]


def retire_and_restore(cluster, workers, backup):
    names = [one.name for one in workers]
    cluster.run("drain", *names, "--wait")
    for worker in cluster.workers:  # They may have been restarted.
        if worker.name in names:
            worker.wipe()
    restore(cluster, backup)
    cluster.shuffle("d", "--seed=1")


def holders_of(cluster, dataset, blobs):
    datasets = cluster.json("dataset", "list")["datasets"]
    (owner,) = (one["id"] for one in datasets if one["name"] == dataset)
    return [one for one in cluster.workers if any(one.dir.glob(f"blobs/{owner}/{blobs}"))]


def switch_off_and_drain(cluster, workers):
    def all_are_awaited():
        report = json.loads(cluster.request("GET", "/v1/healing").body)
        assert not report.get("drained")
        waits = report.get("draining", {})
        return all("it to answer" in waits.get(one.name, "") for one in workers)

    for worker in filter(Process.alive, workers):
        worker.kill()
    cluster.run("drain", *(one.name for one in workers))
    wait_until(all_are_awaited, "the drains wait for their workers")


def test_a_drain_moves_a_part_that_arrived_after_the_backup(start_cluster, tmp_path):
    cluster = start_cluster(workers=7)
    holders = restore_a_backup_from_before(1, cluster, tmp_path)
    retire_and_restore(cluster, holders, tmp_path / "newer")


def test_the_drain_of_silent_workers_waits_while_there_are_orphans(start_cluster, tmp_path):
    cluster = start_cluster(workers=7)
    holders = restore_a_backup_from_before(0, cluster, tmp_path)
    switch_off_and_drain(cluster, holders)
    cluster.up()
    retire_and_restore(cluster, holders, tmp_path / "newer")


@pytest.mark.parametrize(("part", "blobs"), [(0, "*"), (1, "block-1-*")], ids=["dataset", "part"])
def test_so_it_does_if_only_they_hold_newer_data(start_cluster, tmp_path, part, blobs):
    cluster = start_cluster(workers=7 if part else 13)
    cluster.run("dataset", "add", "earlier", "-", input=b"a\n")
    if part:
        cluster.run("dataset", "add", "d", "-", "--part=0/2", input=b"b\n")
    cluster.run("backup", tmp_path / "older")
    cluster.run("dataset", "add", "d", "-", f"--part={part}/{part + 1}", input=b"c\n")
    cluster.run("backup", tmp_path / "newer")
    holders = holders_of(cluster, "d", blobs)
    restore(cluster, tmp_path / "older")
    switch_off_and_drain(cluster, holders)
    cluster.up()
    retire_and_restore(cluster, holders, tmp_path / "newer")


@pytest.mark.parametrize("afresh", [False, True])
def test_removing_orphans_releases_a_worker_that_is_gone(start_cluster, tmp_path, afresh):
    cluster = start_cluster(workers=4)
    cluster.run("backup", tmp_path / "empty")
    cluster.run("dataset", "add", "d", "-", input=b"a\n")
    gone = holders_of(cluster, "d", "*")[0]
    restore(cluster, "--afresh" if afresh else tmp_path / "empty")
    switch_off_and_drain(cluster, [gone])
    wait_until(lambda: b"does not know" in cluster.attempt("health").stdout, "health says so")
    cluster.run("orphans", "--remove")
    cluster.run("drain", gone.name, "--wait")


@pytest.mark.parametrize("since", ["nothing", "undrained"])
def test_a_drain_that_had_ended_before_the_backup_stays_so(start_cluster, tmp_path, since):
    cluster = start_cluster(workers=6, coordinators=1)
    cluster.run("dataset", "add", "d", "-", input=b"a\n")
    retired = cluster.workers[-1]
    cluster.run("drain", retired.name, "--wait")
    cluster.run("backup", tmp_path / "backup")
    if since == "undrained":
        for command in "undrain", "drain":
            cluster.run(command, retired.name)
    lose_metadata_while_off(cluster, [retired])
    retired.kill()
    cluster.run("restore", tmp_path / "backup")
    if since == "undrained":
        switch_off_and_drain(cluster, [retired])
    else:
        cluster.run("drain", retired.name, "--wait")
