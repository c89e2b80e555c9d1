"""Open bugs of teams and of restores."""

import json

from open_bugs import open_bug, the_bug
from restoring import lose_metadata, lose_metadata_while_off

from harness import Team, add_team, wait_until


@open_bug("counters go by a team's name, and are never dropped")
def test_a_later_team_gets_no_metrics_of_its_namesake(start_cluster):
    cluster = start_cluster(workers=1, coordinators=1)
    team = add_team(cluster, "a")
    team.run("dataset", "add", "text", "-", input=b"one\n")
    team.run("rm", team.shuffle("text"))
    team.run("dataset", "rm", "text")
    cluster.run("team", "rm", "a")
    metrics = add_team(cluster, "a").request("GET", "/metrics").body
    with the_bug():
        assert b"eshuf_jobs_ended_total{" not in metrics


@open_bug("`cluster up` and load balancers wait for /readyz, and a restore must get through them")
def test_readyz_fails_during_an_unfinished_restore(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    add_team(cluster, "a")
    backup = json.loads(cluster.request("GET", "/v1/backup").body)
    lose_metadata(cluster)
    step = {"sha256": backup["sha256"], "entries": backup["entries"][:1]}
    assert cluster.request("POST", "/v1/restore", step).status == 200
    with the_bug():
        assert cluster.request("GET", "/readyz").status == 503


@open_bug("a job names only the first token that submitted it")
def test_a_job_goes_on_while_one_token_that_submitted_it_is_valid(start_cluster):
    cluster = start_cluster(workers=1, coordinators=1)
    old = add_team(cluster, "a")
    new = Team(cluster, "a", cluster.json("team", "token", "a")["token"])
    old.run("dataset", "add", "text", "-", input=b"one\n")
    cluster.run("drain", "worker-0")
    [job] = {team.json("submit", "text", "--seed=1")["job"] for team in (old, new)}
    cluster.run("team", "revoke", "a", old.token)
    with the_bug():
        assert new.json("status", job)["state"] != "failed"


@open_bug("a removed dataset is left to the jobs that it has, and can no longer be unshared")
def test_an_owner_can_stop_the_jobs_of_others_after_removing_a_dataset(start_cluster):
    cluster = start_cluster(workers=1, coordinators=1)
    owner, other = add_team(cluster, "a"), add_team(cluster, "b")
    owner.run("dataset", "add", "text", "-", input=b"one\n")
    owner.run("share", "dataset", "text", "b")
    cluster.run("drain", "worker-0")
    job = other.json("submit", "a/text", "--seed=1")["job"]
    owner.run("dataset", "rm", "text")
    owner.attempt("unshare", "dataset", "text", "b")
    with the_bug():
        assert other.json("status", job)["state"] == "failed"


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
