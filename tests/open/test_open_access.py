"""Open bugs of restores."""

from open_bugs import open_bug, the_bug
from restoring import lose_metadata_while_off

from harness import add_team, wait_until


@open_bug("machines that were cut off look like those that have outlived the rest of the cluster")
def test_a_restore_on_machines_that_were_cut_off_revives_no_token(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=1)
    team = add_team(cluster, "a")
    cluster.run("backup", tmp_path / "backup")
    for worker in cluster.workers[1:]:
        worker.pause()
    wait_until(
        lambda: sum(worker["live"] for worker in cluster.json("workers")["workers"]) == 1,
        "they are missed",
    )
    cluster.run("drain", "worker-1", "worker-2")
    cluster.run("team", "revoke", "a", team.token)
    cluster.coordinators[0].wipe()
    for worker in cluster.workers[1:]:
        worker.resume()
    lose_metadata_while_off(cluster, cluster.workers[:1])
    with cluster.start("restore", tmp_path / "backup") as restore:
        restore.stderr.readline()
        restore.kill()
    status = team.request("GET", "/v1/jobs").status
    cluster.workers[0].resume()
    with the_bug():
        assert status != 200
