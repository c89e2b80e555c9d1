"""Metadata that has gone back in time gives a team nothing until the administrator confirms it."""

import functools
import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from open_bugs import within
from restoring import lose_metadata, lose_metadata_while_off

from harness import Team, add_team, logged, wait_until, write_records


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(workers=1, coordinators=1)


def status(who, path="/v1/jobs"):
    return who.request("GET", path).status


def teams(cluster):
    return {team["name"]: team for team in cluster.json("team", "list")["teams"]}


def confirm(cluster, name, *flags):
    return Team(cluster, name, cluster.json("team", "confirm", name, *flags)["token"])


def forget_all(cluster):
    """Loses the metadata, and all that the workers remember."""
    cluster.down()
    for path in [*cluster.folder.glob("*/revoked"), *cluster.folder.glob("*/finished")]:
        path.unlink()
    lose_metadata(cluster)


def share_and_back_up(cluster, folder):
    owner, reader = add_team(cluster, "a"), add_team(cluster, "b")
    cluster.run("team", "set", "a", "--root", folder)
    owner.run("dataset", "add", "text", write_records(folder / "a.txt", [b"one\n"]), "--in-place")
    job = owner.shuffle("text")
    owner.run("share", "dataset", "text", "b")
    owner.run("share", "job", job, "b")
    cluster.run("backup", folder / "backup")
    return owner, reader, job


def test_a_restore_brings_back_no_access_even_if_nothing_remembers(cluster, tmp_path):
    owner, reader, job = share_and_back_up(cluster, tmp_path)
    address = owner.request("GET", owner.json("urls", job)["urls"][0]).headers["location"]
    forget_all(cluster)
    cluster.run("restore", tmp_path / "backup")
    assert status(owner) == status(reader) == 401
    assert [(team["closed"], team["roots"]) for team in teams(cluster).values()] == [(True, [])] * 2
    assert b"team confirm" in cluster.attempt("health").stdout
    for gift in ("team", "token", "a"), ("team", "set", "b", "--root=/"):
        assert "team confirm" in cluster.fail(*gift)

    review = cluster.json("team", "confirm", "a", "--dry-run")
    assert (len(review["tokens"]), review["roots"]) == (1, [str(tmp_path)])
    assert {(share["name"], share["with"]) for share in review["shares"]} == {
        ("text", "b"),
        (job, "b"),
    }
    assert review["datasets"] == [{"name": "text", "state": "ready"}]
    assert job.encode() in cluster.run("team", "confirm", "a", "--dry-run", "--keep-access")
    assert status(owner) == 401

    anew = confirm(cluster, "a")
    confirm(cluster, "b", "--keep-access")
    assert (status(owner), status(anew), status(reader)) == (401, 200, 200)
    assert status(reader, f"/v1/jobs/{job}") == status(reader, "/v1/datasets/a%2Ftext") == 404
    assert teams(cluster)["a"]["roots"] == []
    assert anew.run("cat", job) == b"one\n"
    worker = anew.request("GET", anew.json("urls", job)["urls"][0]).headers["location"]
    path = address.split("/", 3)[3]
    assert (
        cluster.request("GET", "/".join([*worker.split("/")[:3], path]), headers={}).status == 403
    )
    assert "open already" in cluster.fail("team", "confirm", "a", "--keep-access")
    assert "administrator" in anew.fail("team", "confirm", "b")
    wait_until(lambda: cluster.attempt("health").returncode == 0, "the cluster is healthy")


def test_keep_access_gives_back_what_the_administrator_has_left(cluster, tmp_path):
    owner, reader, job = share_and_back_up(cluster, tmp_path)
    leaked = Team(cluster, "a", cluster.json("team", "token", "a")["token"])
    cluster.run("backup", tmp_path / "backup")
    cluster.run("team", "revoke", "a", leaked.token)
    forget_all(cluster)
    cluster.run("restore", tmp_path / "backup")
    cluster.run("team", "revoke", "a", leaked.token)
    cluster.run("unshare", "job", job, "b")

    confirm(cluster, "b", "--keep-access")
    assert status(reader, "/v1/datasets/a%2Ftext") == 404  # Its owner is still closed.
    confirm(cluster, "a", "--keep-access")
    assert (status(owner), status(leaked), status(reader, f"/v1/jobs/{job}")) == (200, 401, 404)
    assert reader.run("cat", reader.shuffle("a/text", 2)) == b"one\n"
    cluster.run("restore", tmp_path / "backup")  # Repeating it closes nothing.
    assert status(owner) == 200


def test_a_restore_on_none_but_replaced_machines_revives_no_token(cluster, tmp_path):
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
    cluster.run("restore", tmp_path / "backup")
    assert status(team) == 401
    confirm(cluster, "a")
    assert status(team) == 401


def test_a_restore_needs_no_worker_and_the_review_names_the_silent(cluster, tmp_path):
    add_team(cluster, "a")
    cluster.run("backup", tmp_path / "backup")
    lose_metadata_while_off(cluster, cluster.workers)
    cluster.run("restore", tmp_path / "backup")
    assert "worker-0" in cluster.attempt("team", "confirm", "a", "--dry-run").stderr
    assert status(confirm(cluster, "a")) == 200


def test_nothing_of_a_closed_team_runs_or_expires(cluster, tmp_path):
    def state(job):
        return json.loads(cluster.request("GET", f"/v1/jobs/{job}").body).get("state")

    team, borrower = add_team(cluster, "a"), add_team(cluster, "b")
    team.run("dataset", "add", "text", "-", input=b"one\n")
    team.run("share", "dataset", "text", "b")
    expiring = team.json("submit", "text", "--seed=1", "--expire-after=8s", "--wait")["job"]
    cluster.workers[0].pause()
    unfinished = [who.json("submit", "a/text", "--seed=2")["job"] for who in (team, borrower)]
    cluster.run("backup", tmp_path / "backup")
    lose_metadata_while_off(cluster, cluster.workers)
    cluster.workers[0].resume()
    cluster.run("restore", tmp_path / "backup")
    confirm(cluster, "b", "--keep-access")

    later = cluster.json("submit", "a/text", "--seed=3", "--expire-after=8s", "--wait")["job"]
    wait_until(lambda: state(later) is None, "the administrator's later epoch has expired")
    assert state(expiring) == "committed"
    for job in unfinished:
        assert "team confirm a" in cluster.json("status", job)["waiting_for"]
    [listed] = cluster.json("team", "confirm", "a", "--dry-run")["jobs"]
    assert listed["job"] == unfinished[0]

    confirm(cluster, "a", "--keep-access")
    for job in unfinished:
        cluster.run("wait", job)
    wait_until(lambda: state(expiring) is None, "the epoch has expired")


def test_a_job_outlasts_the_tokens_that_a_confirmation_drops(cluster, tmp_path):
    team = add_team(cluster, "a")
    team.run("dataset", "add", "text", "-", input=b"one\n")
    cluster.run("drain", "worker-0")
    job = team.json("submit", "text", "--seed=1")["job"]
    cluster.run("backup", tmp_path / "backup")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup")
    anew = confirm(cluster, "a")
    cluster.run("undrain", "worker-0")
    anew.run("wait", job)


def test_a_drain_waits_for_no_job_of_a_closed_team(start_cluster, tmp_path):
    cluster = start_cluster(workers=4, coordinators=1)
    team = add_team(cluster, "a")
    team.run("dataset", "add", "text", "-", input=b"one\n")
    for worker in cluster.workers:
        worker.pause()
    assert team.json("submit", "text", "--seed=1")["state"] == "running"
    cluster.run("backup", tmp_path / "backup")
    lose_metadata_while_off(cluster, cluster.workers)
    for worker in cluster.workers:
        worker.resume()
    cluster.run("restore", tmp_path / "backup")
    cluster.run("drain", "worker-0", "--wait")


def test_jobs_on_a_closed_teams_data_hold_up_no_other_job_and_no_drain(start_cluster, tmp_path):
    cluster = start_cluster(workers=4, coordinators=1)
    share_and_back_up(cluster, tmp_path)
    borrower = Team(cluster, "b", cluster.json("team", "token", "b")["token"])
    borrower.run("dataset", "add", "own", "-", input=b"two\n")
    for worker in cluster.workers:
        worker.pause()
    requests = [{"datasets": ["a/text"], "seed": seed} for seed in range(60)]
    jobs = [json.loads(borrower.request("POST", "/v1/jobs", one).body)["job"] for one in requests]
    cluster.run("backup", tmp_path / "backup")
    lose_metadata_while_off(cluster, cluster.workers)
    for worker in cluster.workers:
        worker.resume()
    cluster.run("restore", tmp_path / "backup")
    confirm(cluster, "b", "--keep-access")
    jobs.append(cluster.json("submit", "a/text", "--seed=1")["job"])  # It needs the team's root.

    assert borrower.run("cat", borrower.shuffle("own")) == b"two\n"
    cluster.run("drain", "worker-0", "--wait")
    for job in jobs[0], jobs[-1]:
        assert "team confirm a" in cluster.json("status", job)["waiting_for"]
    confirm(cluster, "a", "--keep-access")
    for job in jobs[0], jobs[-2], jobs[-1]:
        cluster.run("wait", job)
        assert cluster.run("cat", job) == b"one\n"


def test_a_job_that_waits_for_a_closed_team_keeps_what_a_newer_backup_needs(cluster, tmp_path):
    owner, borrower = add_team(cluster, "a"), add_team(cluster, "b")
    owner.run("dataset", "add", "text", "-", input=b"one\n")
    owner.run("share", "dataset", "text", "b")
    cluster.workers[0].pause()
    job = borrower.json("submit", "a/text", "--seed=1")["job"]
    cluster.run("backup", tmp_path / "older")
    cluster.workers[0].resume()
    borrower.run("wait", job)
    cluster.run("backup", tmp_path / "newer")
    blobs = set(cluster.workers[0].dir.rglob(f"*{job}*/*"))
    assert blobs
    lose_metadata_while_off(cluster, [])
    cluster.run("restore", tmp_path / "older")
    confirm(cluster, "b", "--keep-access")
    wait_until(lambda: logged(cluster.folder, "job_stands_aside"), "the job stands aside")
    assert not within(5, lambda: not all(blob.exists() for blob in blobs))
    lose_metadata_while_off(cluster, [])
    cluster.run("restore", tmp_path / "newer")
    assert confirm(cluster, "b").run("cat", job) == b"one\n"


def test_keep_last_goes_on_after_one_of_several_confirmations(cluster, tmp_path):
    def submit(epoch, *flags):
        arguments = "text", "--seed=1", f"--epoch={epoch}", "--keep-last=1", *flags
        return team.json("submit", *arguments)["job"]

    team = add_team(cluster, "a")
    team.run("dataset", "add", "text", "-", input=b"one\n")
    first = submit(0, "--wait")
    cluster.workers[0].pause()
    second = submit(1)
    cluster.run("backup", tmp_path / "backup")
    lose_metadata_while_off(cluster, cluster.workers)
    cluster.workers[0].resume()
    cluster.run("restore", tmp_path / "backup")
    cluster.run("backup", tmp_path / "closed")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "closed")
    assert (status(team), status(cluster, f"/v1/jobs/{first}")) == (401, 200)

    with ThreadPoolExecutor() as pool:
        send = functools.partial(cluster.request, "POST", "/v1/teams/a/confirm")
        answers = list(pool.map(send, [{"keep_access": True}] * 4))
    assert sorted(answer.status for answer in answers) == [200, 409, 409, 409]
    team.run("wait", second)
    wait_until(lambda: status(team, f"/v1/jobs/{first}") == 404, "the older epoch is removed")


@pytest.mark.parametrize("word", ["vote-empty", "resume-anyway"])
def test_a_forced_start_of_etcd_closes_the_teams(start_cluster, tmp_path, word):
    """The members that go on have missed a revocation and a removal."""
    cluster = start_cluster(workers=1)
    team = add_team(cluster, "a")
    team.run("dataset", "add", "text", "-", input=b"one\n")
    kept, removed = team.shuffle("text", 1), team.shuffle("text", 2)
    revoked = Team(cluster, "a", cluster.json("team", "token", "a")["token"])
    cluster.down()
    for member in cluster.etcd:
        shutil.copytree(member.dir, tmp_path / member.dir.name)
    cluster.up()
    cluster.run("team", "revoke", "a", revoked.token)
    team.run("rm", removed)
    cluster.etcd[2].pause()
    for member in cluster.etcd[: 3 if word == "vote-empty" else 2]:
        member.kill()
    wait_until(lambda: status(team) == 503, "the quorum is missed")
    older = cluster.etcd[2:] if word == "vote-empty" else cluster.etcd[:2]
    for member in older:
        shutil.rmtree(member.dir)
        (tmp_path / member.dir.name).rename(member.dir)
    for member in cluster.etcd[:2]:
        if word == "vote-empty":
            member.wipe()
        (member.dir / word).touch()
    with cluster.start("cluster", "up", "--dir", cluster.folder):
        seen = set()
        wait_until(lambda: seen.add(status(team)) or seen != {503}, "the metadata is back")
    assert seen - {503} == {401}
    assert b"teams_closed" in cluster.run("events")

    confirm(cluster, "a", "--keep-access")
    assert (status(team), status(revoked)) == (200, 401)
    assert [job["job"] for job in team.json("jobs")["jobs"]] == [kept]
    cluster.coordinators[0].kill()
    cluster.up()
    assert not within(1, lambda: teams(cluster)["a"]["closed"])
