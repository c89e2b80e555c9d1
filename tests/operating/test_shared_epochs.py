"""A share gives what was shared and nothing else, and only until it is withdrawn."""

import json
import random
import re

import pytest

from harness import add_team, wait_until, write_records

COUNT = 30_000


def compressible(kind):
    draw = random.Random(kind)
    line = '{"kind": "%s", "id": "%012x", "text": "the same long words stand in each record"}\n'
    return [(line % (kind, draw.getrandbits(48))).encode() for _ in range(COUNT)]


def plan(cluster, team, job, query=""):
    version = cluster.request("GET", "/v1/workers").headers["eshuf-protocol"]
    headers = {"authorization": f"Bearer {team.token}", "eshuf-protocol": version}
    return cluster.request("GET", f"/v1/jobs/{job}/plan{query}", headers=headers)


@pytest.mark.parametrize("embedded", [False, True])
def test_the_reader_of_a_shared_epoch_gets_no_other_record(start_cluster, tmp_path, embedded):
    """An epoch with a part in place has the dictionaries in its own document."""
    cluster = start_cluster(workers=3, coordinators=1)
    owner, reader = add_team(cluster, "owner"), add_team(cluster, "reader")
    cluster.run("team", "set", "owner", "--root", tmp_path)
    long_record = b"a long record " * 200_000 + b"\n"
    files = [write_records(tmp_path / kind, compressible(kind)) for kind in ("private", "public")]
    owner.run("dataset", "add", "web", *files, write_records(tmp_path / "long", [long_record]))
    more = write_records(tmp_path / "more", [b"one more\n"])
    owner.run("dataset", "add", "more", more, *["--in-place"] * embedded)
    takedown = write_records(tmp_path / "takedown", [b"web:%d\n" % i for i in range(COUNT)])
    job = owner.json("submit", "web", "more", "--seed=1", "--exclude", takedown, "--wait")["job"]
    owner.run("share", "job", job, "reader")

    def fetched(team):
        queries = ["", "?input=1", "?failed_at=0&early=1", "?dictionaries_from=0"]
        return [b"private" in plan(cluster, team, job, query).body for query in queries]

    assert fetched(owner) == [embedded, embedded, False, True]
    assert fetched(reader) == [False] * 4

    expected = owner.run("cat", job)
    assert sorted(expected.splitlines(True)) == sorted(
        [*compressible("public"), long_record, b"one more\n"]
    )
    reader.run("verify", job)
    reader.run("get", job, "-o", tmp_path / "out")
    shards = sorted((tmp_path / "out").glob("shard-*"))
    assert b"".join(shard.read_bytes() for shard in shards) == expected
    wait_until(lambda: owner.json("status", job)["all_copies"], "the spares are made")
    cluster.workers[0].kill()
    assert reader.run("cat", job) == expected


@pytest.mark.parametrize("state", ["queued", "running"])
def test_a_withdrawal_ends_the_jobs_that_have_not_committed(start_cluster, tmp_path, state):
    cluster = start_cluster(workers=1, coordinators=1)
    owner, other = add_team(cluster, "owner"), add_team(cluster, "other")
    cluster.run("team", "set", "owner", "--root", tmp_path)
    owner.run("dataset", "add", "text", "-", input=b"a\n")
    owner.run("dataset", "add", "files", write_records(tmp_path / "a.txt", [b"a\n"]), "--in-place")
    owner.run("share", "dataset", "text", "other")
    made = other.shuffle("owner/text")
    revoked, replaced = (cluster.json("team", "token", "owner") for _ in range(2))
    if state == "queued":
        cluster.run("drain", "worker-0")
    else:
        cluster.workers[0].pause()

    def submit(token, dataset, seed):
        body, headers = {"datasets": [dataset], "seed": seed}, {"authorization": f"Bearer {token}"}
        return json.loads(cluster.request("POST", "/v1/jobs", body, headers).body)["job"]

    causes = {
        submit(other.token, "owner/text", 2): "owner/text was unshared with team other",
        submit(revoked["token"], "text", 3): "token .* was revoked",
        submit(owner.token, "files", 4): "not under the roots",
    }
    lasting = [submit(owner.token, "text", 5), submit(replaced["token"], "text", 6)]
    for request in [
        ("DELETE", "/v1/datasets/owner%2Ftext/shares/other"),
        ("DELETE", f"/v1/teams/owner/tokens/{revoked['token_id']}"),
        ("DELETE", f"/v1/teams/owner/tokens/{replaced['token_id']}?keep_made=1"),
        ("PATCH", "/v1/teams/owner", {"roots": []}),
    ]:
        assert cluster.request(*request).status == 200
    owner.run("share", "dataset", "text", "other")
    for job, cause in causes.items():
        assert re.search(cause, cluster.fail("wait", job))

    cluster.workers[0].resume()
    cluster.run("undrain", "worker-0")
    for job in lasting:
        owner.run("wait", job)
    assert other.run("cat", made) == other.run("cat", other.shuffle("owner/text", 2)) == b"a\n"


def leave_an_epoch_on_the_roots(cluster, name, tmp_path, flag):
    owner, other = add_team(cluster, f"{name}-a"), add_team(cluster, f"{name}-b")
    cluster.run("team", "set", owner.name, "--root", tmp_path)
    owner.run("dataset", "add", "web", write_records(tmp_path / "a.txt", [b"a\n"]), flag)
    owner.run("share", "dataset", "web", other.name)
    job = other.shuffle(f"{owner.name}/web")
    owner.run("dataset", "rm", "web")
    assert job in cluster.fail("team", "rm", owner.name)
    return owner, other, job


@pytest.mark.parametrize("flag", ["--cache", "--in-place"])
def test_the_removal_of_a_team_without_roots_costs_others_no_epoch(start_cluster, tmp_path, flag):
    """As after the withdrawal alone, the epoch can be read, and rebuilt once the root is back."""
    cluster = start_cluster(workers=1, coordinators=1)
    owner, other, job = leave_an_epoch_on_the_roots(cluster, "team", tmp_path, flag)
    cluster.run("team", "set", owner.name, "--no-roots")
    cluster.run("team", "rm", owner.name)
    assert other.run("cat", job) == b"a\n"
    cluster.workers[0].kill()
    lost = [*cluster.workers[0].dir.rglob("s-*"), *cluster.workers[0].dir.rglob("block-*")]
    assert lost
    for path in lost:
        path.unlink()
    cluster.up()
    cluster.run("team", "add", owner.name, "--root", tmp_path)
    assert other.run("cat", job) == b"a\n"


@pytest.mark.parametrize("flag", ["--cache", "--in-place"])
def test_a_team_stays_while_the_epochs_of_others_rest_on_its_roots(cluster, name, tmp_path, flag):
    owner, other, job = leave_an_epoch_on_the_roots(cluster, name, tmp_path, flag)
    other.run("rm", job)
    cluster.run("team", "rm", owner.name)


def test_signed_addresses_count_against_the_rate_of_their_team(cluster, name):
    team = add_team(cluster, name)
    team.run("dataset", "add", "text", "-", input=b"a\n")
    [url] = team.json("urls", team.shuffle("text"))["urls"]
    cluster.run("team", "set", name, "--max-rate=1")
    assert 429 in {cluster.request("HEAD", url, headers={}).status for _ in range(100)}


def test_a_later_team_gets_no_metrics_of_its_namesake(start_cluster):
    cluster = start_cluster(workers=1, coordinators=1)
    team = add_team(cluster, "a")
    team.run("dataset", "add", "text", "-", input=b"one\n")
    team.run("rm", team.shuffle("text"))
    team.run("dataset", "rm", "text")
    cluster.run("team", "rm", "a")
    metrics = add_team(cluster, "a").request("GET", "/metrics").body
    assert b"eshuf_jobs_ended_total{" not in metrics
