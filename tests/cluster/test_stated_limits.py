"""What the manual says of its limits and of `cluster up` holds."""

import json

import made_up
import reference
from harness import add_team, write_records


def test_an_epoch_has_up_to_a_million_shards(cluster, name):
    cluster.run("dataset", "add", name, "-", input=b"a record\n")
    assert "1000000" in cluster.fail("submit", name, "--shards=1000001").replace(",", "")
    cluster.run("submit", name, "--shards=1000000", "--dry-run")


def test_the_other_parts_stay_if_the_quota_refuses_one(cluster, name, tmp_path):
    team = add_team(cluster, name)
    records = made_up.with_sizes([1000] * 18_000)
    first = write_records(tmp_path / "0.txt", records[:3000])
    second = write_records(tmp_path / "1.txt", records[3000:])
    cluster.run("team", "set", name, "--max-stored=5MB")
    team.run("dataset", "add", "data", first, "--part=0/2")
    assert "quota" in team.fail("dataset", "add", "data", second, "--part=1/2")
    cluster.run("team", "set", name, "--max-stored=19MB")
    assert team.json("dataset", "add", "data", second, "--part=1/2")["state"] == "ready"


def test_up_returns_once_all_members_vote_and_all_workers_are_heard(start_cluster):
    cluster = start_cluster(workers=4)
    for process in cluster.workers[0], cluster.etcd[0], cluster.coordinators[0]:
        process.kill()
    cluster.up()
    for url in cluster.json("cluster", "status", "--dir", cluster.folder)["urls"]:
        workers = json.loads(cluster.request("GET", f"{url}/v1/workers").body)["workers"]
        assert [worker["live"] for worker in workers] == [True] * 4
    members = json.loads(cluster.attempt("health", "--json").stdout)["metadata"]["members"]
    assert {member["state"] for member in members} == {"voting"}


def test_large_records_stay_usable_when_a_smaller_worker_joins(make_nodes, tmp_path):
    nodes = make_nodes(1)
    nodes.memory = "256MB"
    nodes.launch(0, "--listen", nodes.host(0), "--machine", "m0")
    nodes.await_workers(1)
    records = made_up.with_sizes([12_000_000] * 2 + [100] * 1000)
    nodes.run("dataset", "add", "data", write_records(tmp_path / "a.txt", records))
    nodes.memory = "32MB"
    nodes.launch(1, "--listen", nodes.host(1), "--machine", "m1")
    nodes.await_workers(2)
    job = nodes.shuffle("data", "--seed=1")
    is_right = nodes.run("cat", job) == b"".join(reference.shuffle(records, "1"))
    assert is_right
