"""The tokens of monitors and of further administrators."""

import json

import pytest
from restoring import lose_metadata

from harness import Team, add_team, write_records


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(workers=1, coordinators=1)


def add(cluster, name, role):
    return Team(cluster, name, cluster.json("team", "add", name, "--role", role)["token"])


def add_job(team, folder):
    team.run("dataset", "add", "text", write_records(folder / "in.txt", [b"one\n"]))
    return team.shuffle("text")


@pytest.mark.parametrize("role", ["monitor", "admin"])
def test_a_monitor_sees_the_whole_cluster_and_can_do_nothing_else(cluster, tmp_path, role):
    job = add_job(add_team(cluster, "a"), tmp_path)
    monitor = add(cluster, "watch", role)
    if role == "admin":
        token = cluster.json("team", "token", "watch", "--read-only")["token"]
        monitor = Team(cluster, "watch", token)
    assert [each["job"] for each in monitor.json("jobs")["jobs"]] == [job]
    assert b"text" in monitor.run("dataset", "list")
    assert b"healthy" in monitor.attempt("health", "--json").stdout
    for command in ("workers",), ("team", "list"), ("status", job):
        monitor.run(*command)
    metrics = monitor.request("GET", "/metrics").body
    assert b"eshuf_healthy" in metrics
    assert b'team="a"' in metrics

    answered = set()
    for route in json.loads(monitor.request("GET", "/v1").body)["routes"]:
        method, path = route["method"], route["path"].replace("{}", job)
        is_open = cluster.request(method, path, headers={}).status != 401
        if not is_open and monitor.request(method, path).status != 403:
            answered.add(f"{method} {route['path']}")
    lists = "health", "healing", "capacity", "workers", "teams", "datasets", "jobs", "jobs/{}"
    assert answered == {"GET /v1", "GET /metrics", *(f"GET /v1/{each}" for each in lists)}


def test_a_further_administrator_works_until_its_token_is_revoked(cluster, tmp_path):
    ops = add(cluster, "ops", "admin")
    token = ops.json("team", "add", "a")["token"]
    job = add_job(Team(cluster, "a", token), tmp_path)
    assert ops.run("cat", job) == b"one\n"
    assert cluster.json("status", add_job(ops, tmp_path))["team"] == "admin"
    ops.run("backup", tmp_path / "backup")
    address = ops.json("urls", job)["urls"][0]
    assert cluster.request("GET", address, headers={}).status < 400
    (listed,) = cluster.json("team", "tokens", "ops")["tokens"]
    assert listed["token_id"].encode() in cluster.run("events", "--team=a")

    cluster.run("team", "revoke", "ops", ops.token)
    assert ops.request("GET", "/v1/teams").status == 401
    assert cluster.request("GET", address, headers={}).status == 403
    assert Team(cluster, "a", token).datasets() == ["text"]


def test_only_the_secrets_token_makes_administrators(cluster):
    ops, team = add(cluster, "ops", "admin"), add_team(cluster, "a")
    for command in ("add", "more", "--role=admin"), ("token", "ops"):
        assert "eshuf token" in ops.fail("team", *command)
    ops.run("team", "add", "watch", "--role=monitor")
    assert team.code("team", "add", "b", "--role=monitor") == "needs_admin"
    assert b"cannot change" in cluster.request("PATCH", "/v1/teams/a", {"role": "admin"}).body
    assert cluster.request("POST", "/v1/teams", {"name": "c", "role": "root"}).status == 400


def test_a_restore_brings_back_neither_even_if_nothing_remembers(cluster, tmp_path):
    holders = add(cluster, "ops", "admin"), add(cluster, "watch", "monitor")
    cluster.run("backup", tmp_path / "backup")
    for holder in holders:
        cluster.run("team", "revoke", holder.name, holder.token)
    cluster.down()
    for path in cluster.folder.glob("*/revoked"):
        path.unlink()
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup")
    for holder in holders:
        assert holder.request("GET", "/v1/healing").status == 401
        anew = Team(cluster, holder.name, cluster.json("team", "confirm", holder.name)["token"])
        assert holder.request("GET", "/v1/healing").status == 401
        assert anew.request("GET", "/v1/healing").status == 200


def test_confirming_a_removed_team_gives_its_role_to_no_namesake(cluster, tmp_path):
    roles = {"ops": "admin", "watch": "monitor"}
    for name, role in roles.items():
        add(cluster, name, role)
    cluster.run("backup", tmp_path / "backup")
    for name in roles:
        cluster.run("team", "rm", name)
        add_team(cluster, name)
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup")
    for name in roles:
        assert f"eshuf team rm {name}" in cluster.fail("team", "confirm", name)
        cluster.fail("team", "token", name)
        cluster.run("team", "rm", name)
        assert add_team(cluster, name).request("GET", "/v1/healing").status == 403
