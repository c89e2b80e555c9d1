"""After a restore, no drain releases the only copies of what a newer backup knows."""

import base64
import os

from harness import wait_until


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
    for index, data in enumerate([b"b\n", base64.encodebytes(os.urandom(15_000_000))]):
        if index == part:
            cluster.run("backup", folder / "older")
        cluster.run("dataset", "add", "d", "-", f"--part={index}/2", input=data)
    cluster.run("backup", folder / "newer")
    restore(cluster, folder / "older")
    block = next(cluster.folder.glob("worker-*/blobs/*/block-1-*")).name
    return [one for one in cluster.workers if any(one.dir.glob(f"blobs/*/{block}"))]


def retire_and_restore(cluster, workers, backup):
    cluster.run("drain", *(one.name for one in workers), "--wait")
    for worker in workers:
        worker.wipe()
    restore(cluster, backup)
    cluster.shuffle("d", "--seed=1")


def test_a_drain_moves_a_part_that_arrived_after_the_backup(start_cluster, tmp_path):
    cluster = start_cluster(workers=7)
    holders = restore_a_backup_from_before(1, cluster, tmp_path)
    retire_and_restore(cluster, holders, tmp_path / "newer")


def test_the_drain_of_silent_workers_waits_while_there_are_orphans(start_cluster, tmp_path):
    def all_are_awaited():
        report = cluster.request("GET", "/v1/healing").body
        return report.count(b"it to answer") == 2 * len(holders)  # By name, and by id.

    cluster = start_cluster(workers=7)
    holders = restore_a_backup_from_before(0, cluster, tmp_path)
    for worker in holders:
        worker.kill()
    cluster.run("drain", *(one.name for one in holders))
    wait_until(all_are_awaited, "the drains wait for their workers")
    cluster.up()
    retire_and_restore(cluster, holders, tmp_path / "newer")
