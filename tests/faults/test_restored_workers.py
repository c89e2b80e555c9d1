"""What a restore makes of the states that workers had at the backup."""

from restoring import (
    lose_metadata,
    lose_metadata_while_off,
)

from harness import add_team


def test_a_restore_revives_no_maintenance(start_cluster, tmp_path):
    cluster, path = start_cluster(workers=2, coordinators=1), tmp_path / "backup.json"
    cluster.run("maintain", "worker-0", "--for=1d")
    cluster.run("backup", path)
    cluster.run("maintain", "worker-0", "--for=0s")
    lose_metadata(cluster)
    cluster.run("restore", path)
    cluster.run("maintain", "worker-1", "--for=1h")  # The coordinator has then read all of them.
    workers = cluster.json("workers")["workers"]
    assert [bool(worker["maintained_until"]) for worker in workers] == [False, True]


def test_a_restore_lists_the_machine_that_is_only_off(start_cluster, tmp_path):
    cluster = start_cluster(workers=10, coordinators=1)
    add_team(cluster, "a")
    cluster.run("backup", tmp_path / "backup")
    cluster.run("drain", "worker-0", "worker-1", "worker-2", "--wait")
    absent = [*cluster.workers[:3], *cluster.workers[7:]]
    lose_metadata_while_off(cluster, absent)
    cluster.run("restore", tmp_path / "backup")
    names = [worker["name"] for worker in cluster.json("workers")["workers"]]
    for worker in absent:
        worker.resume()
    assert {"worker-7", "worker-8", "worker-9"} <= set(names)
