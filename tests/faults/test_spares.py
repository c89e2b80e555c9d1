"""An epoch is committed on one copy, and its spare follows, unless nothing can stand in for it."""

import json

import pytest
from epochs import fetch, make_records

import eshuf
import reference
from harness import Team, write_records


@pytest.fixture(scope="module")
def records():
    return make_records(50_000)


def holder_counts(cluster, job):
    listing = json.loads(fetch(cluster, f"/v1/jobs/{job}/segments").body)
    return {len(segment["holders"]) for segment in listing["segments"]}


def test_waiting_for_all_copies(cluster, tmp_path, name, records):
    cluster.run("dataset", "add", name, write_records(tmp_path / "a.txt", records))
    job = cluster.run("submit", name, "--seed", 1).decode().strip()
    status = cluster.json("wait", job, "--all-copies")
    assert (status["copies"], status["all_copies"]) == (2, True)
    assert holder_counts(cluster, job) == {2}
    assert b"2, and all exist" in cluster.run("status", job)

    other = eshuf.Client(cluster.url, cluster.token).submit(name, seed=2)
    other.wait(all_copies=True)
    assert holder_counts(cluster, other.name) == {2}


def test_files_left_in_place_get_all_copies_before_the_commit(cluster, tmp_path, name, records):
    cluster.run("dataset", "add", name, write_records(tmp_path / "a.txt", records), "--in-place")
    status = cluster.json("submit", name, "--seed", 1, "--wait")
    assert status["all_copies"]
    assert holder_counts(cluster, status["job"]) == {2}


@pytest.mark.parametrize("flags", [[], ["--no-spare"]], ids=["usual", "no-spare"])
def test_so_does_a_cache_whose_root_is_withdrawn(cluster, tmp_path, name, records, flags):
    team = Team(cluster, name, cluster.json("team", "add", name, "--root", tmp_path)["token"])
    team.run("dataset", "add", "data", write_records(tmp_path / "a.txt", records), "--cache")
    cluster.run("team", "set", name, "--no-roots")
    status = team.json("submit", "data", "--seed", 1, "--wait", *flags)
    cluster.run("team", "set", name, "--root", tmp_path)
    assert (status["copies"], status["all_copies"]) == (2, True)
    assert holder_counts(cluster, status["job"]) == {2}


def test_no_spare_is_a_request_of_its_own(cluster, tmp_path, name):
    cluster.run("dataset", "add", name, write_records(tmp_path / "a.txt", [b"a\n"]))
    single = cluster.json("submit", name, "--seed", 1, "--no-spare", "--wait")
    assert (single["copies"], single["all_copies"]) == (1, True)
    client = eshuf.Client(cluster.url, cluster.token)
    assert client.submit(name, seed=1, spare=False).name == single["job"]
    usual = client.submit(name, seed=1)
    usual.wait(all_copies=True)
    assert [holder_counts(cluster, job) for job in (single["job"], usual.name)] == [{1}, {2}]
    refusal = cluster.request("POST", "/v1/jobs", {"datasets": [name], "seed": 1, "spare": "no"})
    assert (refusal.status, b"spare" in refusal.body) == (400, True)


def test_one_copy_outlives_two_machines_and_its_datasets_name(start_cluster, tmp_path, records):
    cluster = start_cluster(workers=5)
    cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", records))
    job = cluster.shuffle("data", "--seed", 7, "--no-spare")
    cluster.run("dataset", "rm", "data")
    for worker in cluster.workers[:2]:
        worker.wipe()
    assert cluster.run("cat", job) == b"".join(reference.shuffle(records, 7))


def test_files_left_in_place_keep_their_spares(start_cluster, tmp_path, records):
    cluster = start_cluster(workers=3)
    path = write_records(tmp_path / "a.txt", records)
    cluster.run("dataset", "add", "placed", path, "--in-place")
    cluster.run("dataset", "add", "stored", write_records(tmp_path / "b.txt", [b"b\n"]))
    status = cluster.json("submit", "stored", "placed", "--seed", 7, "--no-spare", "--wait")
    assert (status["copies"], status["all_copies"]) == (2, True)
    write_records(path, [*records, b"one more\n"])
    cluster.workers[0].wipe()
    assert cluster.run("cat", status["job"]) == b"".join(reference.shuffle([b"b\n", *records], 7))
