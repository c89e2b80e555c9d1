"""Open bugs of teams and of restores."""

import json

from open_bugs import open_bug, the_bug, within
from restoring import drained, lose_metadata, lose_metadata_while_off

from harness import Team, add_team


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


@open_bug("a team's removal revokes its tokens, shares and roots, but leaves no mark of its own")
def test_a_restore_brings_back_no_removed_team(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    add_team(cluster, "a")
    cluster.run("backup", tmp_path / "backup")
    cluster.run("team", "rm", "a")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup")
    with the_bug():
        assert cluster.json("team", "list")["teams"] == []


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


@open_bug("a coordinator's folder does not show that it has missed changes")
def test_a_restore_on_outdated_disks_alone_revives_no_token(start_cluster, tmp_path):
    """Most machines and the coordinator's folder are from before they were given up."""
    cluster = start_cluster(workers=3, coordinators=1)
    team = add_team(cluster, "a")
    cluster.run("backup", tmp_path / "backup")
    kept = cluster.coordinators[0].dir / "witnesses"
    outdated = kept.read_bytes()
    for worker in cluster.workers[1:]:
        worker.kill()
    for worker in cluster.workers[1:]:
        cluster.run("drain", worker.name)
    cluster.run("team", "revoke", "a", team.token)
    cluster.coordinators[0].kill()
    kept.write_bytes(outdated)
    lose_metadata_while_off(cluster, cluster.workers[:1])
    with cluster.start("restore", tmp_path / "backup") as restore:
        within(60, lambda: restore.poll() is not None)
        restore.kill()
    status = team.request("GET", "/v1/jobs").status
    cluster.workers[0].resume()
    with the_bug():
        assert status != 200


@open_bug("with no worker left, only the coordinators record a drain, or the removal of a job")
def test_a_drain_that_no_worker_heard_outlasts_the_coordinators_disks(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    add_team(cluster, "a")
    cluster.run("backup", tmp_path / "backup")
    cluster.workers[0].kill()
    confirmed = cluster.request("PUT", "/v1/workers/worker-0/drain").status == 200
    cluster.coordinators[0].wipe()
    lose_metadata_while_off(cluster, [])
    cluster.run("restore", tmp_path / "backup")
    with the_bug():
        assert not confirmed or within(3, lambda: drained(cluster))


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


@open_bug("any one worker may be all that is left of a removal that the coordinators had recorded")
def test_most_machines_serve_a_restore_after_the_coordinators_disks(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=1)
    add_team(cluster, "a")
    cluster.run("backup", tmp_path / "backup")
    cluster.coordinators[0].wipe()
    lose_metadata_while_off(cluster, cluster.workers[:1])
    with cluster.start("restore", tmp_path / "backup") as restore:
        waits = any(b"only 2 of 3 do" in line for line in restore.stderr)
        restore.kill()
    cluster.workers[0].resume()
    with the_bug():
        assert not waits


@open_bug("the count is filled with the backup's first absent machines, by chance", strict=False)
def test_a_recounted_restore_lists_the_machine_that_is_only_off(start_cluster, tmp_path):
    cluster = start_cluster(workers=10, coordinators=1)
    add_team(cluster, "a")
    cluster.run("backup", tmp_path / "backup")
    cluster.run("drain", "worker-0", "worker-1", "worker-2", "--wait")
    absent = [*cluster.workers[:3], *cluster.workers[7:]]
    lose_metadata_while_off(cluster, absent)
    cluster.run("restore", tmp_path / "backup", "--machines=7")
    names = [worker["name"] for worker in cluster.json("workers")["workers"]]
    for worker in absent:
        worker.resume()
    with the_bug():
        assert {"worker-7", "worker-8", "worker-9"} <= set(names)
