"""Removals wait for no worker, and a restore leaves out what any worker remembers of them."""

from restoring import (
    confirm_teams,
    drained,
    lose_metadata,
    lose_metadata_while_off,
    restore_and_confirm,
)

from harness import Team, add_team, wait_until


def start(start_cluster, tmp_path, workers):
    cluster = start_cluster(workers=workers, coordinators=1)
    team = add_team(cluster, "a")
    team.run("dataset", "add", "text", "-", input=b"one\n")
    job = team.shuffle("text")
    cluster.run("backup", tmp_path / "backup")
    return cluster, team, job


def kill(workers):
    for worker in workers:
        worker.kill()


def test_all_ends_while_no_worker_answers_and_one_late_worker_remembers(start_cluster, tmp_path):
    cluster, team, job = start(start_cluster, tmp_path, 4)
    kill(cluster.workers)
    queued = team.json("submit", "text", "--seed=2")["job"]
    other, revoked = add_team(cluster, "b"), add_team(cluster, "c")
    cluster.run("backup", tmp_path / "backup")
    team.run("cancel", queued)
    cluster.run("drain", "worker-3")
    team.run("rm", job)
    team.run("dataset", "rm", "text")
    cluster.run("team", "rm", "b")
    cluster.run("team", "revoke", "c", revoked.token)

    cluster.up()
    knowing = cluster.workers[0]
    wait_until(lambda: knowing.marks() == 5 and (knowing.dir / "finished").exists(), "it is told")
    lose_metadata_while_off(cluster, cluster.workers[1:])
    cluster.run("restore", tmp_path / "backup")
    confirm_teams(cluster)
    assert team.json("jobs")["jobs"] == []
    assert [one.request("GET", "/v1/jobs").status for one in (other, revoked)] == [401, 401]
    assert [each["state"] for each in team.json("dataset", "list")["datasets"]] == ["withheld"]
    cluster.workers[3].resume()
    wait_until(lambda: drained(cluster) == ["worker-3"], "it is shown as drained")


def test_an_epoch_expires_while_most_machines_are_off(start_cluster, tmp_path):
    cluster, team, _ = start(start_cluster, tmp_path, 7)
    job = team.json("submit", "text", "--seed=2", "--expire-after=3s", "--wait")["job"]
    kill(cluster.workers[3:])
    wait_until(lambda: team.request("GET", f"/v1/jobs/{job}").status == 404, "it has expired")


def test_one_command_gives_up_any_number_of_dead_machines(start_cluster, tmp_path):
    cluster, team, job = start(start_cluster, tmp_path, 20)
    kill(cluster.workers[1:])
    cluster.run("drain", *(worker.name for worker in cluster.workers[1:]))
    team.run("rm", job)


def test_a_removed_team_stays_closed_and_a_namesake_inherits_nothing(start_cluster, tmp_path):
    cluster, team, job = start(start_cluster, tmp_path, 1)
    team.run("rm", job)
    team.run("dataset", "rm", "text")
    cluster.run("team", "rm", "a")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup")
    review = cluster.json("team", "confirm", "a", "--dry-run")
    assert (review["was_removed"], review["tokens"]) == (True, [])
    assert review["datasets"] == [{"name": "text", "state": "withheld"}]
    assert "already exists" in cluster.fail("team", "add", "a")
    cluster.run("dataset", "rm", "a/text")
    cluster.run("team", "rm", "a")
    heir = add_team(cluster, "a")
    assert heir.datasets() == []
    cluster.run("backup", tmp_path / "backup")
    lose_metadata(cluster)
    restore_and_confirm(cluster, tmp_path / "backup")
    assert heir.datasets() == []


def test_a_team_that_was_removed_in_older_metadata_can_have_its_data_back(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    team = add_team(cluster, "a")
    cluster.run("backup", tmp_path / "older")
    cluster.run("team", "set", "a", "--root", tmp_path)
    team.run("dataset", "add", "text", "-", input=b"one\n")
    job = team.shuffle("text")
    cluster.run("backup", tmp_path / "newer")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "older")
    cluster.run("team", "rm", "a")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "newer")
    again = Team(cluster, "a", cluster.json("team", "confirm", "a", "--keep-access")["token"])
    assert team.request("GET", "/v1/jobs").status == 401
    assert again.json("team", "list")["teams"][0]["roots"] == []
    assert again.run("cat", job) == again.run("cat", again.shuffle("text", 2)) == b"one\n"


def test_a_drain_that_was_given_while_no_worker_answered(start_cluster, tmp_path):
    cluster, _, _ = start(start_cluster, tmp_path, 1)
    for command in "drain", "undrain":
        cluster.run(command, "worker-0")
    lose_metadata(cluster)
    cluster.workers[0].pause()
    assert cluster.request("PUT", "/v1/workers/worker-0/drain").status == 200
    cluster.workers[0].resume()
    restore_and_confirm(cluster, tmp_path / "backup")
    wait_until(lambda: cluster.workers[0].marks() == 3, "the worker knows")
    wait_until(lambda: drained(cluster), "it is shown as drained")


def test_a_job_that_was_cancelled_before_the_backup_stays_removed(start_cluster, tmp_path):
    cluster, team, job = start(start_cluster, tmp_path, 1)
    cluster.run("drain", "worker-0")  # So that the jobs stay queued.
    kept, removed = (team.json("submit", "text", "--seed", seed)["job"] for seed in (2, 3))
    for each in kept, removed:
        team.run("cancel", each)
    cluster.run("backup", tmp_path / "backup")
    team.run("rm", removed)
    lose_metadata(cluster)
    restore_and_confirm(cluster, tmp_path / "backup")
    assert {each["job"] for each in team.json("jobs")["jobs"]} == {job, kept}


def test_a_job_from_a_backup_does_not_run_on_a_share_that_has_ended(start_cluster, tmp_path):
    cluster, team, _ = start(start_cluster, tmp_path, 1)
    other = add_team(cluster, "b")
    team.run("share", "dataset", "text", "b")
    cluster.run("drain", "worker-0")
    job = other.json("submit", "a/text", "--seed=1")["job"]
    cluster.run("backup", tmp_path / "backup")
    team.run("unshare", "dataset", "text", "b")
    cluster.run("undrain", "worker-0")
    lose_metadata_while_off(cluster, [])
    restore_and_confirm(cluster, tmp_path / "backup")
    refusal = other.fail("wait", job)
    assert "unshared" in refusal or "no job" in refusal
