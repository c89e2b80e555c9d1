"""Jobs from submission to removal, also while coordinators and the metadata store fail."""

import json
import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from restoring import restore_and_confirm
from small_jobs import LARGE, RECORDS, add, assert_reads

from harness import add_team, wait_until, write_records


def owners(cluster):
    """The jobs and datasets of which some worker holds blobs."""
    return {path.name for worker in cluster.workers for path in worker.dir.glob("blobs/*")}


def dataset_id(cluster, name):
    return json.loads(cluster.request("GET", f"/v1/datasets/{name}").body)["id"]


def exists(cluster, job):
    return cluster.request("GET", f"/v1/jobs/{job}").status != 404


def status_when(cluster, job, condition, what):
    return wait_until(lambda: condition(s := cluster.json("status", job)) and s, what)


@pytest.mark.sanitized
def test_the_same_request_gives_the_same_job_until_it_is_removed(cluster, tmp_path, name):
    add(cluster, tmp_path, name)
    body = {"datasets": [name], "seed": 42}
    with ThreadPoolExecutor(8) as pool:
        answers = pool.map(lambda _: cluster.request("POST", "/v1/jobs", body), range(16))
        (job,) = {json.loads(answer.body)["job"] for answer in answers}
    assert cluster.shuffle(name, "--seed", "42", "--shards", 1) == job
    assert cluster.shuffle(name, "--seed", "42", "--epoch", 1) != job
    cluster.run("rm", job)
    assert not exists(cluster, job)
    again = cluster.shuffle(name, "--seed", "42")
    assert again != job
    assert_reads(cluster, again, 42)


def test_a_dataset_may_be_named_twice(cluster, tmp_path, name):
    add(cluster, tmp_path, name)
    assert_reads(cluster, cluster.shuffle(name, name, "--seed", 1), 1, records=RECORDS * 2)


@pytest.mark.sanitized
@pytest.mark.parametrize(
    ("change", "status", "cause"),
    [
        ({"seed": None}, 400, "seed is required"),
        ({"seed": 1.5}, 400, "seed is required"),
        ({"seed": "x" * 257}, 400, "seed"),
        ({"epoch": -1}, 400, "epoch"),
        ({"shards": 0}, 400, "shards"),
        ({"shard": 4}, 400, "unknown field 'shard'"),
        ({"datasets": []}, 400, "datasets"),
        ({"datasets": "text"}, 400, "list of strings"),
        ({"datasets": ["a/../b"]}, 400, "no dataset name"),
        ({}, 404, "no dataset named missing"),
    ],
)
def test_a_bad_request_is_refused_with_its_cause(cluster, change, status, cause):
    answer = cluster.request("POST", "/v1/jobs", {"datasets": ["missing"], "seed": 1} | change)
    assert answer.status == status
    assert cause in json.loads(answer.body)["error"]


def test_an_integer_seed_of_any_length_stands_for_its_digits(cluster, tmp_path, name):
    seed = 2**127 + 1
    body = {"datasets": [add(cluster, tmp_path, name)], "seed": seed}
    job = json.loads(cluster.request("POST", "/v1/jobs?wait=60", body).body)
    assert job["seed"] == str(seed)
    assert_reads(cluster, job["job"], seed)


def test_datasets_of_two_formats_are_refused_at_once(cluster, tmp_path, name):
    add(cluster, tmp_path, name)
    cluster.run("dataset", "add", f"{name}-j", write_records(tmp_path / "a.jsonl", [b"{}\n"]))
    assert "cannot be shuffled as one" in cluster.fail("submit", name, f"{name}-j", "--seed", 1)


def test_an_epoch_keeps_its_removed_dataset_and_then_both_free_their_space(cluster, tmp_path, name):
    dataset = dataset_id(cluster, add(cluster, tmp_path, name))
    job, other = (cluster.shuffle(name, "--seed", seed) for seed in (1, 2))
    cluster.run("dataset", "rm", name)
    cluster.run("rm", other)
    wait_until(lambda: other not in owners(cluster), "the removed epoch's space is free")
    assert {dataset, job} <= owners(cluster)
    assert_reads(cluster, job, 1)

    add(cluster, tmp_path, name, RECORDS[:10])
    assert_reads(cluster, cluster.shuffle(name, "--seed", 1), 1, records=RECORDS[:10])
    cluster.run("rm", job)
    wait_until(lambda: not {dataset, job} & owners(cluster), "their space is free")


def test_keep_last_removes_only_older_epochs_that_asked_for_it(cluster, tmp_path, name):
    add(cluster, tmp_path, name)
    kept = cluster.shuffle(name, "--seed", 1, "--epoch", 9)
    jobs = [cluster.shuffle(name, "--seed", 1, "--epoch", e, "--keep-last", 2) for e in range(4)]
    wait_until(lambda: not any(exists(cluster, job) for job in jobs[:2]), "old epochs are gone")
    for job, epoch in ((kept, 9), (jobs[2], 2), (jobs[3], 3)):
        assert_reads(cluster, job, 1, epoch)


def test_keep_last_counts_only_later_epochs_that_were_submitted_later(cluster, tmp_path, name):
    add(cluster, tmp_path, name)

    def commit(epoch, *flags, seed=1):
        return cluster.shuffle(name, "--seed", seed, "--epoch", epoch, "--keep-last", 2, *flags)

    jobs = {epoch: commit(epoch) for epoch in (5, 6, 3, 4)}
    commit(4, "--shards", 7)
    commit(6, "--shards", 7)
    wait_until(lambda: not exists(cluster, jobs[3]), "epoch 3 has two successors")
    first, *_ = [commit(epoch, seed=2) for epoch in range(3)]
    wait_until(lambda: not exists(cluster, first), "the janitor has looked again")
    for epoch in (4, 5, 6):
        assert_reads(cluster, jobs[epoch], 1, epoch)


def test_keep_last_leaves_the_epochs_of_another_seed_alone(cluster, tmp_path, name):
    add(cluster, tmp_path, name)
    jobs = {
        (seed, epoch): cluster.shuffle(name, "--seed", seed, "--epoch", epoch, "--keep-last", 2)
        for seed, epoch in ((1, 0), (1, 1), (2, 0), (2, 1), (2, 2), (2, 3))
    }
    old = [jobs.pop((2, 0)), jobs.pop((2, 1))]
    wait_until(lambda: not any(exists(cluster, job) for job in old), "old epochs are gone")
    for (seed, epoch), job in jobs.items():
        assert_reads(cluster, job, seed, epoch)


def test_an_epoch_expires_only_when_its_time_has_come(cluster, tmp_path, name):
    add(cluster, tmp_path, name)
    lasting = cluster.shuffle(name, "--seed", 1, "--expire-after", "1d")
    brief = cluster.json("submit", name, "--seed", 1, "--expire-after", "1s")["job"]
    wait_until(lambda: not exists(cluster, brief), "the epoch has expired")
    assert_reads(cluster, lasting, 1)


def test_jobs_say_why_they_wait_can_be_cancelled_and_find_a_driver(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=3, memory="256MB")
    add(cluster, tmp_path, "large", LARGE)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda worker: cluster.run("drain", worker.name), cluster.workers))
    assert all(worker["draining"] for worker in cluster.json("workers")["workers"])
    jobs = [cluster.json("submit", "large", "--seed", seed)["job"] for seed in range(9)]
    for process in cluster.coordinators:
        status = json.loads(
            cluster.request("GET", f"http://{process.address}/v1/jobs/{jobs[0]}").body
        )
        assert status["state"] == "queued"
        assert "workers" in status["waiting_for"]

    cancelled = jobs.pop()
    assert cluster.json("cancel", cancelled)["state"] == "cancelled"
    assert "cancelled" in cluster.fail("wait", cancelled)
    jobs.append(cluster.json("submit", "large", "--seed", 8)["job"])
    assert jobs[-1] != cancelled
    cluster.run("rm", cancelled)
    assert cluster.json("submit", "large", "--seed", 8)["job"] == jobs[-1]

    cluster.run("undrain", cluster.workers[0].name)
    for seed, job in enumerate(jobs):
        cluster.run("wait", job)
        assert_reads(cluster, job, seed, records=LARGE)
    assert "already committed" in cluster.fail("cancel", jobs[0])

    # Once all coordinators know of the worker, one of them drives all large jobs. A small job
    # stays where it was submitted.
    add(cluster, tmp_path, "small", LARGE[:10])
    urls = [f"http://{process.address}/readyz" for process in cluster.coordinators]
    wait_until(lambda: {cluster.request("GET", url).status for url in urls} == {200}, "all know")
    large = []
    for process in cluster.coordinators:
        cluster.environment["ESHUF_URL"] = process.address
        job = cluster.shuffle("small", "--seed", process.name)
        assert cluster.json("status", job)["coordinator"] == process.name
        large.append(cluster.json("submit", "large", "--seed", process.name, "--wait"))
    for epoch, process in enumerate(3 * cluster.coordinators):  # Also when they come together.
        cluster.environment["ESHUF_URL"] = process.address
        large.append(cluster.json("submit", "large", "--seed", "crowd", "--epoch", epoch))
    assert len({cluster.json("wait", job["job"])["coordinator"] for job in large}) == 1


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_another_coordinator_finishes_the_job(start_cluster, tmp_path, fault):
    cluster = start_cluster(coordinators=3, copies=1)
    add(cluster, tmp_path, "large", LARGE)
    cluster.workers[0].pause()  # It has the only copy of some blocks, so the job cannot end yet.
    job = cluster.json("submit", "large", "--seed", 7)["job"]
    first = status_when(cluster, job, lambda s: "coordinator" in s, "the job runs")["coordinator"]
    (victim,) = (process for process in cluster.coordinators if process.name == first)
    getattr(victim, fault)()
    others = [process.address for process in cluster.coordinators if process is not victim]
    cluster.environment["ESHUF_URL"] = ",".join(others)
    status_when(cluster, job, lambda s: s.get("coordinator", first) != first, "another has the job")

    if fault == "pause":
        victim.resume()
    cluster.workers[0].resume()
    assert cluster.json("wait", job)["attempts"] > 1
    assert_reads(cluster, job, 7, records=LARGE)


def test_a_crowd_of_small_jobs_takes_turns_and_lets_another_team_in(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    add(cluster, tmp_path, "text")
    token = {"Authorization": f"Bearer {cluster.json('team', 'add', 'other')['token']}"}
    cluster.run("share", "dataset", "text", "other")

    def submit(seed, headers=None):
        body = {"datasets": ["admin/text"], "seed": seed}
        return json.loads(cluster.request("POST", "/v1/jobs", body, headers).body)

    cluster.workers[0].pause()  # So that no job ends.
    with ThreadPoolExecutor(40) as pool:
        jobs = list(pool.map(submit, range(40)))
    jobs.append(submit(40, token))
    assert sum(job["state"] == "running" for job in jobs[:40]) <= 16
    assert "its turn" not in jobs[40].get("waiting_for", "")
    cluster.workers[0].resume()
    for seed, job in enumerate(jobs):
        cluster.run("wait", job["job"])
        assert_reads(cluster, job["job"], seed)


def test_a_waiting_client_outlives_its_only_coordinator_and_the_quorum(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=2)
    add(cluster, tmp_path, "text")
    cluster.environment["ESHUF_URL"] = cluster.coordinators[0].address
    cluster.workers[0].pause()
    with cluster.start("submit", "text", "--seed", 5, "--wait") as client:
        assert b"Waiting for job" in client.stderr.readline()
        cluster.coordinators[0].kill()
        for member in cluster.etcd[:2]:
            member.kill()
        cluster.workers[0].resume()
        assert (
            cluster.request("GET", f"http://{cluster.coordinators[1].address}/readyz").status == 503
        )
        assert client.poll() is None
        cluster.up()
        assert client.wait() == 0
        assert_reads(cluster, client.stdout.read().decode().strip(), 5)


def test_what_was_added_after_a_backup_is_listed_and_removed_on_request(start_cluster, tmp_path):
    """Some of it has an issuer that the backup knows, and some has not."""
    cluster = start_cluster(coordinators=1)
    add(cluster, tmp_path, "text")
    job = cluster.shuffle("text", "--seed", 1)
    backup = tmp_path / "backup.json"
    cluster.run("backup", backup)
    kept = owners(cluster)
    later = {cluster.shuffle("text", "--seed", seed) for seed in (2, 3)}
    cluster.down()
    cluster.up()
    later |= {cluster.shuffle("text", "--seed", 4)}
    assert cluster.json("orphans")["orphans"] == []

    for member in cluster.etcd:
        member.wipe()
    cluster.up()
    assert "restore a backup first" in cluster.fail("orphans", "--remove")
    content = json.loads(backup.read_text())
    begun = {"sha256": content["sha256"], "entries": content["entries"][:1], "last": False}
    assert cluster.request("POST", "/v1/restore", begun).status == 200
    assert "unfinished" in cluster.fail("orphans")
    assert cluster.request("DELETE", "/v1/orphans").status == 503
    cluster.run("restore", backup)

    new = cluster.shuffle("text", "--seed", 5)
    assert {orphan["id"] for orphan in cluster.json("orphans")["orphans"]} == later
    assert owners(cluster) == kept | later | {new}
    cluster.run("orphans", "--remove")
    wait_until(lambda: owners(cluster) == kept | {new}, "the orphans are deleted")
    assert cluster.json("orphans")["orphans"] == []
    assert_reads(cluster, job, 1)
    assert_reads(cluster, new, 5)


def test_lost_metadata_deletes_nothing_and_a_backup_brings_it_back(start_cluster, tmp_path):
    cluster = start_cluster()
    add(cluster, tmp_path, "text")
    job = cluster.shuffle("text", "--seed", 1)
    token = cluster.json("team", "add", "vision")["token"]
    backup = tmp_path / "backup.json"
    cluster.run("backup", backup)
    assert "only into empty" in cluster.fail("restore", backup)
    cluster.shuffle("text", "--seed", 2)  # The backup knows nothing of this one.
    before = owners(cluster)

    for member in cluster.etcd:
        member.wipe()
    cluster.up()
    assert cluster.request("GET", f"/v1/jobs/{job}").status == 503
    time.sleep(3)  # For several rounds of collection.
    cut = tmp_path / "cut.json"
    content = json.loads(backup.read_text())
    cut.write_text(json.dumps(content | {"entries": content["entries"][1:]}))
    assert "damaged" in cluster.fail("restore", cut)
    restore_and_confirm(cluster, backup)

    later = cluster.shuffle("text", "--seed", 3)
    cluster.run("rm", later)
    wait_until(lambda: later not in owners(cluster), "workers collect garbage again")
    assert owners(cluster) == before
    assert_reads(cluster, job, 1)
    answer = cluster.request("GET", "/v1/jobs", headers={"Authorization": f"Bearer {token}"})
    assert answer.status == 200


def test_status_tells_of_exclusions_and_of_an_expiry(cluster, name, tmp_path):
    takedown = write_records(tmp_path / "takedown", [f"{name}:{n}\n".encode() for n in range(137)])
    flags = ["--seed=1", "--repeat=0.5", "--exclude", takedown, "--expire-after=7d"]
    job = cluster.shuffle(add(cluster, tmp_path, name), *flags, "--keep-last=3")
    status = cluster.run("status", job).decode()
    expires = time.gmtime(cluster.json("status", job)["expires"])
    assert re.search(time.strftime("expires +%F %T UTC", expires), status)
    assert "until 3 later" in status
    for text in status, cluster.run("submit", name, *flags, "--dry-run").decode():
        assert re.search("EXCLUDED\n.* 137\n", text)


def test_a_shared_job_is_listed_for_the_team_that_got_it(cluster, name, tmp_path):
    def listed(team, *filters):
        return [job["job"] for job in team.json("jobs", *filters)["jobs"]]

    owner, reader, other = (add_team(cluster, f"{name}-{each}") for each in "abc")
    job = owner.shuffle(add(owner, tmp_path, "web"))
    owner.shuffle("web", seed=2)
    owner.run("share", "job", job, reader.name)
    assert listed(reader) == listed(reader, "--team", owner.name) == [job]
    assert listed(reader, "--team", reader.name) == listed(other) == []
    owner.run("unshare", "job", job, reader.name)
    assert listed(reader) == []
