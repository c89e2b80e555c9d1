"""Open bugs of what follows a restore."""

from open_bugs import open_bug, the_bug
from restoring import lose_metadata_while_off

from harness import add_team


@open_bug("the disks that answer are just as they would be if nothing had followed the backup")
def test_a_restore_on_none_but_replaced_machines_revives_no_token(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    team = add_team(cluster, "a")
    cluster.run("backup", tmp_path / "backup")
    cluster.workers[0].pause()
    cluster.flags = ["--workers=2"]
    cluster.up()
    cluster.workers[0].kill()
    cluster.run("drain", "worker-0")
    cluster.run("team", "revoke", "a", team.token)
    cluster.coordinators[0].wipe()
    lose_metadata_while_off(cluster, cluster.workers[1:])
    cluster.attempt("restore", tmp_path / "backup")
    status = team.request("GET", "/v1/jobs").status
    cluster.workers[1].resume()
    with the_bug():
        assert status == 401


@open_bug("sweeps go by name, and `restore --afresh` cannot wait for workers that it does not know")
def test_a_worker_that_missed_a_fresh_start_ends_no_new_root(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    add_team(cluster, "a")
    cluster.run("backup", tmp_path / "backup")
    lose_metadata_while_off(cluster, [])
    cluster.run("restore", tmp_path / "backup")
    cluster.run("team", "set", "a", "--no-roots")
    lose_metadata_while_off(cluster, cluster.workers)
    cluster.run("restore", "--afresh")
    cluster.run("team", "add", "a", "--root=/data")
    cluster.workers[0].resume()
    token = add_team(cluster, "b").token
    cluster.run("team", "revoke", "b", token)  # It hears the worker.
    with the_bug():
        assert cluster.json("team", "list")["teams"][0]["roots"] == ["/data"]
