"""Metadata that was lost, or has gone back in time, gives no false answer and confirms nothing."""

import subprocess
from urllib.parse import urlsplit

import pytest
from held_exports import hold_an_export
from open_bugs import within
from restoring import lose_metadata, lose_metadata_while_off, restore_and_confirm

from harness import PATIENCE_S, add_team, wait_until


@pytest.mark.parametrize("ids", ["kept", "missing, as under 0.5.0"])
def test_lost_metadata_answers_503_until_it_is_restored(start_cluster, tmp_path, ids):
    cluster = start_cluster(workers=1, coordinators=1)
    team = add_team(cluster, "a")
    team.run("dataset", "add", "text", "-", input=b"one\n")
    job = team.shuffle("text")
    signed = [urlsplit(who.json("urls", job)["urls"][0]).path for who in (team, cluster)]
    signed += [team.request("GET", url).headers["location"] for url in signed]
    cluster.run("backup", tmp_path / "backup")
    if ids != "kept":
        cluster.workers[0].kill()
        cluster.coordinators[0].kill()
        for path in cluster.folder.glob("*/cluster-*"):
            path.unlink()
    lose_metadata_while_off(cluster, [])
    worker = urlsplit(cluster.json("workers")["workers"][0]["url"]).netloc
    signed[2:] = [urlsplit(url)._replace(netloc=worker).geturl() for url in signed[2:]]

    def statuses():
        paths = [f"/v1/jobs/{job}", "/v1/jobs", "/v1/datasets/a%2Ftext", "/v1/teams"]
        answers = [who.request("GET", path) for path in paths for who in (team, cluster)]
        answers += [cluster.request("GET", url, headers={}) for url in signed]
        return {answer.status for answer in answers}

    assert statuses() == {503}
    for path, body in ("/v1/teams", {"name": "b"}), ("/v1/uploads", None):
        answer = cluster.request("POST", path, body)
        assert (answer.status, b"eshuf restore" in answer.body) == (503, True)
    restore_and_confirm(cluster, tmp_path / "backup")
    assert {cluster.request("GET", url, headers={}).status for url in signed} == {403}
    signed = [urlsplit(who.json("urls", job)["urls"][0]).path for who in (team, cluster)]
    signed += [team.request("GET", url).headers["location"] for url in signed]
    assert max(statuses()) < 400


def test_a_cluster_that_had_only_teams_is_begun_afresh_on_purpose(start_cluster):
    cluster = start_cluster(workers=1, coordinators=1)
    team = add_team(cluster, "a")
    wait_until(lambda: any(cluster.workers[0].dir.glob("cluster-*")), "the worker knows of the use")
    lose_metadata(cluster)
    assert team.request("GET", "/v1/jobs").status == 503
    assert b"lost its metadata" in cluster.attempt("health").stdout
    assert "FILE" in cluster.attempt("restore").stderr
    cluster.run("restore", "--afresh")
    assert team.request("GET", "/v1/jobs").status == 401
    add_team(cluster, "a")


def test_no_load_goes_into_an_upload_that_was_removed(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    cluster.run("dataset", "add", "web", "-", "--part=0/2", input=b"wrong\n")
    cluster.run("backup", tmp_path / "backup")
    cluster.run("dataset", "rm", "web")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup")
    assert "withheld" in cluster.fail("dataset", "add", "web", "-", "--part=1/2", input=b"new\n")
    cluster.run("dataset", "rm", "web")
    cluster.run("dataset", "add", "web", "-", input=b"new\n")
    assert cluster.run("cat", cluster.shuffle("web", "--seed=1")) == b"new\n"


def test_a_load_ends_if_its_upload_is_withheld_meanwhile(start_cluster, tmp_path):
    """The only disk that knows of the removal comes back during the last part."""
    cluster = start_cluster(workers=1, coordinators=1)
    add = "dataset", "add", "web", "-", "--format=lines"
    cluster.run(*add, "--part=0/2", input=b"wrong\n")
    cluster.run("backup", tmp_path / "backup")
    cluster.run("dataset", "rm", "web")
    cluster.down()
    aside = (cluster.workers[0].dir / "revoked").rename(tmp_path / "aside")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup")
    with cluster.start(*add, "--part=1/2", stdin=subprocess.PIPE) as load:
        load.stdin.write(b"a record\n" * 500_000)
        load.stdin.flush()
        cluster.workers[0].kill()
        aside.rename(cluster.workers[0].dir / "revoked")
        cluster.up()
        try:
            wait_until(lambda: b"withheld" in cluster.run("dataset", "list"), "the disk is heard")
            assert b"was removed" in load.communicate(timeout=PATIENCE_S)[1]
        finally:
            load.kill()


@pytest.mark.parametrize("later", ["load", "part", "job"])
def test_a_backup_replaces_none_in_which_more_had_finished(start_cluster, tmp_path, later):
    cluster = start_cluster(workers=1, coordinators=1)
    older, newer = tmp_path / "older", tmp_path / "newer"
    add = "dataset", "add", "web", "-", "--format=lines"
    if later == "load":
        with cluster.start(*add, stdin=subprocess.PIPE) as load:
            load.stdin.write(b"a record\n" * 500_000)
            load.stdin.flush()
            wait_until(lambda: cluster.json("dataset", "list")["uploads"], "the load has begun")
            cluster.run("backup", older)
            load.communicate()
        assert load.returncode == 0
    elif later == "part":
        cluster.run(*add, "--part=0/3", input=b"one\n")
        cluster.run("backup", older)
        cluster.run(*add, "--part=1/3", input=b"two\n")
    else:
        cluster.run(*add, input=b"one\n")
        cluster.workers[0].pause()
        job = cluster.json("submit", "web", "--seed=1")["job"]
        cluster.run("backup", older)
        cluster.workers[0].resume()
        cluster.run("wait", job)
        cluster.run("drain", "worker-0")  # So that it does not run again.
    cluster.run("backup", newer)
    lose_metadata(cluster)
    cluster.run("restore", older)
    assert "not replaced" in cluster.fail("backup", newer)
    cluster.run("backup", older)


def test_a_backup_of_empty_metadata_does_not_hide_its_loss(start_cluster, tmp_path):
    cluster = start_cluster(workers=2, coordinators=1)
    team = add_team(cluster, "a")
    cluster.run("backup", tmp_path / "backup")
    for process in cluster.coordinators[0], cluster.workers[0]:
        process.wipe()
    lose_metadata_while_off(cluster, cluster.workers[1:])
    assert "not replaced" in cluster.fail("backup", tmp_path / "backup")
    cluster.workers[1].resume()
    wait_until(lambda: len(cluster.json("workers")["workers"]) == 2, "the other is heard")
    assert team.request("GET", "/v1/jobs").status == 503


def test_lost_metadata_withdraws_no_root(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    team, job = hold_an_export(cluster, tmp_path)
    for member in cluster.etcd:
        member.kill()
    for member in cluster.etcd:
        member.wipe()
    cluster.up()
    log = cluster.folder / "logs" / "coordinator-0.log"
    refused = within(5, lambda: "not under the roots" in log.read_text())
    cluster.workers[0].resume()
    assert not refused
    restore_and_confirm(cluster, tmp_path / "backup")
    team.run("export", job, tmp_path / "out")
