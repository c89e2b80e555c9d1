"""Priorities and weights in each interface. The simulator checks what they do to the order."""

import pytest

from eshuf import Client
from harness import add_team, wait_until, write_records


@pytest.fixture
def cluster(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    cluster.run("dataset", "add", "text", write_records(tmp_path / "in.txt", [b"a\n", b"b\n"]))
    return cluster


def test_a_priority_is_no_part_of_what_makes_a_request_the_same(cluster):
    job = cluster.json("submit", "text", "--seed=1", "--priority", "-3", "--wait")
    assert job["priority"] == -3
    assert cluster.json("submit", "text", "--seed=1", "--priority=9")["job"] == job["job"]
    other = Client(cluster.url, cluster.token).submit("text", seed=2, priority=7)
    assert other.status()["priority"] == 7
    for bad in 1001, -1001, 2**64 - 1, 1.5, "1":
        body = {"datasets": ["text"], "seed": 3, "priority": bad}
        assert b"from -1000 to 1000" in cluster.request("POST", "/v1/jobs", body).body


def test_status_shows_the_wait_of_a_job_that_was_raised_in_the_queue(cluster):
    worker = cluster.workers[0]
    worker.kill()
    wait_until(lambda: not cluster.json("workers")["workers"][0]["live"], "it is missed")
    job = cluster.json("submit", "text", "--seed=1")["job"]
    raised = cluster.json("submit", "text", "--seed=1", "--priority=5")
    assert (raised["job"], raised["state"], raised["priority"]) == (job, "queued", 5)
    wait_until(lambda: cluster.json("status", job)["seconds_queued"] >= 2, "it has waited")
    cluster.up()
    seconds = cluster.json("wait", job)["seconds_queued"]
    assert f"waited {seconds} s, then took" in cluster.run("status", job).decode()


def test_only_an_administrator_sets_a_weight(cluster):
    team = add_team(cluster, "a")
    assert team.json("team", "list")["teams"][0]["weight"] == 1
    assert team.code("team", "set", "a", "--weight=3") == "needs_admin"
    assert "from 1 to 1000" in cluster.fail("team", "set", "a", "--weight=1001")
    cluster.run("team", "set", "a", "--weight=3")
    assert cluster.json("team", "set", "a", "--max-jobs=5")["weight"] == 3
