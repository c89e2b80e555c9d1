"""The audit trail."""

import json

from harness import Team, add_team, wait_until


def events(client, *flags):
    """Oldest first."""
    return client.json("events", *flags)["events"][::-1]


def test_each_change_is_listed_with_its_token_and_outlasts_a_crash(start_cluster):
    cluster = start_cluster(workers=1)
    team, other = add_team(cluster, "a"), add_team(cluster, "b")
    own = team.json("team", "tokens", "a")["tokens"][0]["token_id"]
    team.run("dataset", "add", "text", "-", input=b"a\nb\n")
    job = team.shuffle("text")
    assert team.shuffle("text") == job
    team.run("share", "job", job, "b")
    team.run("unshare", "job", job, "b")
    team.run("share", "dataset", "text", "b")
    trainer = team.json("team", "token", "a", "--read-only", "--label", "trainers")
    team.run("team", "revoke", "a", trainer["token"])
    cluster.run("team", "set", "a", "--max-jobs", 5)
    cluster.run("rm", job)
    team.run("dataset", "rm", "text")
    for process in cluster.coordinators + cluster.etcd:
        process.kill()
    cluster.up()

    listed = events(team)
    assert [(each["action"], each["subject"], each["by_token"]) for each in listed] == [
        ("team.added", "a", "admin"),
        ("token.made", own, "admin"),
        ("dataset.added", "text", own),
        ("job.submitted", job, own),
        ("job.shared", job, own),
        ("job.unshared", job, own),
        ("dataset.shared", "text", own),
        ("token.made", trainer["token_id"], own),
        ("token.revoked", trainer["token_id"], own),
        ("team.changed", "a", "admin"),
        ("job.removed", job, "admin"),
        ("dataset.removed", "text", own),
    ]
    assert events(cluster, "--team", "a") == listed
    assert events(cluster, "--kind", "job", "--limit", 1) == [listed[-2]]
    assert {each["team"] for each in events(other)} == {"b"}
    assert "administrator" in other.fail("events", "--team", "a")
    shown = cluster.run("events").decode()
    assert f"a/{own}" in shown
    assert team.token not in shown

    cluster.run("team", "rm", "a")
    successor = add_team(cluster, "a")
    assert [each["action"] for each in events(successor)] == ["team.added", "token.made"]


def test_automatic_removals_say_why(cluster, name):
    team = add_team(cluster, name)
    team.run("dataset", "add", "text", "-", input=b"a\nb\n")

    def submit(*flags):
        return team.json("submit", "text", "--seed", 1, "--wait", *flags)["job"]

    expiring = submit("--epoch", 9, "--expire-after", "1s")
    older, _ = (submit("--epoch", epoch, "--keep-last", 1) for epoch in (0, 1))

    def removals():
        removed = [each for each in events(team) if each["action"] == "job.removed"]
        return len(removed) == 2 and removed

    assert {
        (each["subject"], each["detail"].split(";")[0], each["by_token"])
        for each in wait_until(removals, "both are removed")
    } == {(expiring, "expired", ""), (older, "beyond --keep-last", "")}


def test_refusals_are_counted_and_name_a_revoked_token(start_cluster):
    cluster = start_cluster(workers=1, coordinators=1)
    team = add_team(cluster, "a")
    revoked = team.json("team", "token", "a", "--read-only")
    team.run("team", "revoke", "a", revoked["token"])
    for _ in range(100):
        assert Team(cluster, "", revoked["token"]).request("GET", "/v1/jobs").status == 401
    assert Team(cluster, "", "a password").request("GET", "/v1/jobs").status == 401
    assert team.request("GET", "/v1/backup").status == 403

    wait_until(lambda: events(team, "--kind", "request"), "the last refusal is listed")
    refused = events(cluster, "--kind", "request")
    assert len(refused) < 20
    own = team.json("team", "tokens", "a")["tokens"][0]["token_id"]
    assert {(each["team"], each["by_token"], each["subject"]) for each in refused} == {
        ("admin", revoked["token_id"], "GET /v1/jobs"),
        ("admin", "", "GET /v1/jobs"),
        ("a", own, "GET /v1/backup"),
    }


def test_refusals_are_still_recorded_after_a_refused_token_is_revoked(start_cluster):
    def teams_in_trail():
        events = json.loads(cluster.request("GET", "/v1/events?kind=request").body)["events"]
        return {event["team"] for event in events}

    cluster = start_cluster(workers=1, coordinators=1)
    _, other = add_team(cluster, "a"), add_team(cluster, "b")
    for _ in range(3):  # A batch is stored every 5 s, perhaps just before one of the revocations.
        team = Team(cluster, "a", cluster.json("team", "token", "a")["token"])
        assert team.request("GET", "/v1/backup").status == 403
        cluster.run("team", "revoke", "a", team.token)
    assert other.request("GET", "/v1/backup").status == 403
    wait_until(lambda: "b" in teams_in_trail(), "the last refusal is recorded")
