"""What a restore makes of the states that workers had at the backup."""

from restoring import lose_metadata, lose_metadata_while_the_last_worker_is_off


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


def test_a_restore_expects_no_more_machines_than_it_is_told(start_cluster, tmp_path):
    cluster, path = start_cluster(workers=4, coordinators=1), tmp_path / "backup.json"
    cluster.run("team", "add", "a")
    cluster.run("backup", path)
    lose_metadata_while_the_last_worker_is_off(cluster)
    cluster.run("restore", path, "--machines=3")
    assert [worker["live"] for worker in cluster.json("workers")["workers"]] == [True] * 3
    cluster.workers[-1].resume()
