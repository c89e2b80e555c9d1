"""A job goes on for as long as one of its tokens, and all its shares, stand."""

import pytest
from restoring import lose_metadata_while_off, restore_and_confirm

from harness import Team, add_team


def start(start_cluster):
    """Its jobs stay queued until the worker is undrained."""
    cluster = start_cluster(workers=1, coordinators=1)
    team = add_team(cluster, "a")
    team.run("dataset", "add", "text", "-", input=b"one\n")
    cluster.run("drain", "worker-0")
    return cluster, team


def test_a_job_goes_on_while_one_token_that_submitted_it_is_valid(start_cluster, tmp_path):
    cluster, first = start(start_cluster)
    second, third = (Team(cluster, "a", cluster.json("team", "token", "a")["token"]) for _ in "12")
    reader = Team(cluster, "a", cluster.json("team", "token", "a", "--read-only")["token"])
    first.run("submit", "text", "--seed=1")
    cluster.run("backup", tmp_path / "backup")
    [job] = {x.json("submit", "text", "--seed=1")["job"] for x in (first, second, third)}
    [ending] = {x.json("submit", "text", "--seed=2")["job"] for x in (first, second, reader)}
    for team in first, second:
        cluster.run("team", "revoke", "a", team.token)
    assert third.json("status", ending)["state"] == "failed"
    cluster.run("undrain", "worker-0")
    third.run("wait", job)
    lose_metadata_while_off(cluster, [])
    restore_and_confirm(cluster, tmp_path / "backup")
    third.run("wait", job)


def submit_twice_around_a_backup(start_cluster, tmp_path):
    cluster, first = start(start_cluster)
    job = first.json("submit", "text", "--seed=1")["job"]
    cluster.run("backup", tmp_path / "backup")
    second = Team(cluster, "a", cluster.json("team", "token", "a")["token"])
    second.run("submit", "text", "--seed=1")
    return cluster, first, second, job


@pytest.mark.parametrize("then", ["commits", "waits", "loses both"])
def test_a_restore_knows_of_a_second_token_that_its_backup_lacks(start_cluster, tmp_path, then):
    cluster, first, second, job = submit_twice_around_a_backup(start_cluster, tmp_path)
    cluster.run("team", "revoke", "a", first.token)
    if then == "commits":
        cluster.run("undrain", "worker-0")
        second.run("wait", job)
    elif then == "loses both":
        cluster.run("team", "revoke", "a", second.token)
    lose_metadata_while_off(cluster, [])
    restore_and_confirm(cluster, tmp_path / "backup")
    cluster.run("undrain", "worker-0")
    (cluster.fail if then == "loses both" else cluster.run)("wait", job)


def test_a_token_that_a_restore_has_lost_outweighs_no_later_revocation(start_cluster, tmp_path):
    cluster, first, _, job = submit_twice_around_a_backup(start_cluster, tmp_path)
    cluster.run("team", "set", "a", "--no-roots")  # The worker then has all marks.
    for turn in range(2):
        lose_metadata_while_off(cluster, [])
        restore_and_confirm(cluster, tmp_path / "backup")
        if turn == 0:
            cluster.run("team", "revoke", "a", first.token)
            cluster.run("undrain", "worker-0")
        assert "was revoked" in cluster.fail("wait", job)


def test_the_removal_of_a_dataset_fails_only_the_jobs_of_other_teams(start_cluster):
    cluster, owner = start(start_cluster)
    other = add_team(cluster, "b")
    owner.run("share", "dataset", "text", "b")
    own, theirs = (team.json("submit", "a/text", "--seed=1")["job"] for team in (owner, other))
    assert owner.json("dataset", "rm", "text")["held_by_others"] == 0
    assert "a/text was removed" in other.json("status", theirs)["error"]
    cluster.run("undrain", "worker-0")
    owner.run("wait", own)


@pytest.mark.parametrize("end", ["revoke", "unshare", "rm"])
def test_a_job_from_a_backup_runs_only_if_it_had_outrun_the_withdrawal(
    start_cluster, tmp_path, end
):
    cluster, owner = start(start_cluster)
    other = add_team(cluster, "b")
    owner.run("share", "dataset", "text", "b")
    job = other.json("submit", "a/text", "--seed=1")["job"]
    cluster.run("backup", tmp_path / "first")
    cluster.run("undrain", "worker-0")
    other.run("wait", job)
    cluster.run("drain", "worker-0")
    late = other.json("submit", "a/text", "--seed=2")["job"]
    cluster.run("backup", tmp_path / "second")
    commands = {
        "revoke": ("team", "revoke", "b", other.token),
        "unshare": ("unshare", "dataset", "a/text", "b"),
        "rm": ("dataset", "rm", "a/text"),
    }
    cluster.run(*commands[end])
    cluster.run("undrain", "worker-0")
    for backup in "second", "first":
        lose_metadata_while_off(cluster, [])
        restore_and_confirm(cluster, tmp_path / backup)
        cluster.fail("wait", late)
        cluster.run("wait", job)
        assert cluster.run("cat", job) == b"one\n"
