"""Nothing of a job can be read before its commit, and a death on the way changes no byte."""

import json
import time
import urllib.parse

import pytest

import made_up
import reference
from harness import assert_output, wait_until

pytestmark = pytest.mark.sanitized

SHARD = "shard-00000.txt"


@pytest.fixture(scope="module")
def records():
    return made_up.typical(300_000)


@pytest.fixture
def loaded(start_cluster, records, tmp_path):
    """A cluster of four that holds the records as `text`."""
    cluster = start_cluster(workers=4, memory="32MB")
    cluster.run("dataset", "add", "text", made_up.write_split(tmp_path / "input", records, 3))
    return cluster


def status_of(cluster, job):
    return json.loads(cluster.request("GET", f"/v1/jobs/{job}").body)


def freeze_in_phase(cluster, phase):
    """Submits `text` with the seed 42, and lets the workers run a moment at a time up to `phase`.

    Returns the job, with all workers paused. If a moment was too long, it begins again.
    """

    def submit():
        return json.loads(
            cluster.request("POST", "/v1/jobs", {"datasets": ["text"], "seed": 42}).body
        )["job"]

    def step():
        nonlocal job
        for worker in cluster.workers:
            worker.resume()
        time.sleep(0.001)
        for worker in cluster.workers:
            worker.pause()
        status = status_of(cluster, job)
        assert status["state"] in ("queued", "running", "committed"), status
        if status["state"] == "committed":
            cluster.run("rm", job)
            job = submit()
        return status["phase"] == phase and job

    for worker in cluster.workers:
        worker.pause()
    job = submit()
    return wait_until(step, f"a job is {phase}")


def assert_refused(cluster, job, status, folder):
    for method, path in [
        ("GET", "manifest"),
        ("GET", f"shards/{SHARD}"),
        ("HEAD", f"shards/{SHARD}"),
    ]:
        response = cluster.request(method, f"/v1/jobs/{job}/{path}")
        assert (response.status, response.getheader("Location")) == (status, None)
    for command in (
        ["cat"],
        ["manifest"],
        ["verify"],
        ["audit"],
        ["get", "-o", folder],
        ["locate", 0],
    ):
        result = cluster.attempt(command[0], job, *command[1:])
        assert (result.returncode, result.stdout) == (1, b""), command
    assert not folder.exists()


@pytest.mark.parametrize("phase", ["partitioning", "exchanging"])
def test_a_worker_killed_on_the_way_changes_no_byte(loaded, records, tmp_path, phase):
    job = freeze_in_phase(loaded, phase)
    victim, *others = loaded.workers
    victim.kill()
    status = status_of(loaded, job)
    assert (status["state"], status["phase"]) == ("running", phase)
    for worker in others:
        worker.resume()
    assert loaded.json("wait", job)["state"] == "committed"
    loaded.run("get", job, "-o", tmp_path / "out")
    assert not victim.alive()
    assert_output(tmp_path / "out", records, "42")


def test_every_way_of_reading_is_refused_until_the_commit(loaded, records, tmp_path):
    job = freeze_in_phase(loaded, "exchanging")
    assert_refused(loaded, job, 409, tmp_path / "out")
    for worker in loaded.workers:
        worker.resume()
    loaded.run("wait", job)
    same = loaded.run("cat", job) == b"".join(reference.shuffle(records, "42"))
    assert same
    loaded.run("rm", job)
    assert_refused(loaded, job, 404, tmp_path / "out")


def test_workers_serve_nothing_of_a_job_that_never_committed(loaded, tmp_path):
    committed = loaded.shuffle("text", "--seed", "another")
    signed = loaded.request("GET", f"/v1/jobs/{committed}/shards/{SHARD}").getheader("Location")

    job = freeze_in_phase(loaded, "exchanging")
    loaded.run("cancel", job)
    for worker in loaded.workers:
        worker.resume()
    assert status_of(loaded, job)["state"] == "cancelled"
    assert_refused(loaded, job, 409, tmp_path / "out")

    url = urllib.parse.urlsplit(signed)
    other_job = url.path.replace(str(int(committed, 16)), str(int(job, 16)))
    assert other_job != url.path
    for worker in json.loads(loaded.request("GET", "/v1/workers").body)["workers"]:
        for path in (other_job, f"/v1/jobs/{job}/shards/{SHARD}"):
            for headers in ({}, None):
                response = loaded.request("GET", worker["url"] + path, headers=headers)
                assert response.status in (401, 403, 404)
        assert loaded.request("HEAD", worker["url"] + url.path, headers={}).status == 200


@pytest.mark.parametrize("headers", [{}, {"Authorization": "Bearer wrong"}])
def test_every_request_needs_the_token(cluster, tmp_path, name, headers):
    cluster.run("dataset", "add", name, "-", input=b"secret\n")
    job = cluster.shuffle(name, "--seed", "42")
    for path in ("", "/manifest", f"/shards/{SHARD}"):
        assert cluster.request("GET", f"/v1/jobs/{job}{path}", headers=headers).status == 401
    submission = {"datasets": [name], "seed": "1"}
    assert cluster.request("POST", "/v1/jobs", submission, headers).status == 401
