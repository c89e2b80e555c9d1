"""Open bugs of restores and of retention."""

from open_bugs import open_bug, the_bug, within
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


@open_bug("no job that is still listed shows that the earlier epoch is of the same branch")
def test_keep_last_removes_an_epoch_with_after_once_its_run_goes_on_without(cluster, name):
    def epoch(number, *after):
        flags = "--seed=1", "--repeat=0.5", "--keep-last=1"
        return cluster.shuffle(name, *flags, "--epoch", number, *after)

    cluster.run("dataset", "add", name, "-", input=b"".join(b"%d\n" % i for i in range(1000)))
    resumed = epoch(1, "--after", epoch(0))
    epoch(2)
    with the_bug():
        assert within(3, lambda: cluster.request("GET", f"/v1/jobs/{resumed}").status == 404)
