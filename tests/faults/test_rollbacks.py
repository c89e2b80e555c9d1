"""Metadata disks that go back in time, with no word from an operator."""

import shutil
import signal
import time

import pytest
from nodes import etcd_has, etcd_put, voters
from open_bugs import within
from restoring import confirm_teams, drained, lose_metadata, lose_metadata_while_off, put_back, save

from harness import Process, add_team, logged, wait_until, write_records


def status(who, path="/v1/jobs"):
    return who.request("GET", path).status


def first_answer(ask):
    answers = set()
    wait_until(lambda: answers.add(ask()) or answers != {503}, "the cluster answers")
    return (answers - {503}).pop()


def signed_addresses(cluster, job):
    """At a coordinator, and at a worker."""
    url = cluster.json("urls", job)["urls"][0]
    return url, cluster.request("GET", url, headers={}).headers["location"]


def test_etcds_disks_go_back_and_a_coordinator_that_knows_nothing_accepts_no_token(
    start_cluster, tmp_path
):
    cluster = start_cluster(workers=1)
    team, disks = add_team(cluster, "a"), [member.dir for member in cluster.etcd]
    cluster.down()
    save(disks, tmp_path / "old")
    cluster.up()
    witness, other = cluster.coordinators
    other.kill()
    cluster.run("team", "revoke", "a", team.token)
    for process in cluster.workers[0], witness:
        process.pause()
    for member in cluster.etcd:
        member.kill()
    put_back(disks, tmp_path / "old")
    cluster.up()
    assert first_answer(lambda: status(team, f"http://{other.address}/v1/jobs")) == 401

    for process in cluster.workers[0], witness:
        process.resume()
    confirm_teams(cluster)
    assert status(team) == 401
    cluster.down()
    cluster.up()
    assert not within(3, lambda: cluster.json("team", "list")["teams"][0]["closed"])
    assert cluster.run("events").count(b"teams_closed") == 1


def test_whole_metadata_hosts_go_back_and_teams_wait_for_a_worker(make_nodes, tmp_path):
    def halt(*indices):
        for index in indices:
            nodes.running[index].send_signal(signal.SIGINT)
        for index in indices:
            nodes.running.pop(index).wait()

    def ask():
        return nodes.attempt("jobs", env=nodes.environment | {"ESHUF_TOKEN": token})

    nodes = make_nodes(named=1)
    for index in range(4):
        nodes.launch(index)
    nodes.await_workers(4)
    token = nodes.json("team", "add", "a")["token"]
    wait_until(lambda: nodes.attempt("health").returncode == 0, "the cluster is healthy")
    halt(0)
    save([tmp_path / "n0"], tmp_path / "old")
    nodes.launch(0)
    nodes.await_workers(4)
    nodes.run("team", "revoke", "a", token)
    halt(0, 1, 2, 3)
    put_back([tmp_path / "n0"], tmp_path / "old")
    nodes.launch(0)
    nodes.await_workers(1)
    log = tmp_path / "jobs.log"
    with log.open("wb") as file:
        asking = nodes.start("jobs", env=nodes.environment | {"ESHUF_TOKEN": token}, stderr=file)
    with asking:
        wait_until(lambda: asking.poll() is not None or log.read_text(), "it says why it waits")
        for index in 1, 2, 3:
            nodes.launch(index)
        assert asking.wait() != 0
    assert "waits for a worker" in log.read_text()
    assert ask().returncode != 0
    assert nodes.json("team", "list")["teams"][0]["closed"]


def test_a_restore_ends_the_administrators_signed_addresses(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    cluster.run("dataset", "add", "text", "-", input=b"one\n")
    job = cluster.shuffle("text")
    at_coordinator, at_worker = signed_addresses(cluster, job)
    cluster.run("backup", tmp_path / "backup")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup")
    anew = signed_addresses(cluster, job)[1]
    assert cluster.request("GET", anew, headers={}).status == 200
    at_worker = "/".join([*anew.split("/")[:3], *at_worker.split("/")[3:]])  # Its port is new.
    for address in at_coordinator, at_worker:
        assert cluster.request("GET", address, headers={}).status == 403


def test_a_coordinator_that_missed_a_forced_start_accepts_no_revoked_token(start_cluster, tmp_path):
    """It has missed the revocation too. Its member has that, and is kept when it returns."""
    cluster = start_cluster(workers=1, coordinators=3)
    team = add_team(cluster, "a")
    disks = [process.dir for process in cluster.etcd[:2] + cluster.coordinators[:2]]
    cluster.down()
    save(disks, tmp_path / "old")
    cluster.up()
    absent = cluster.coordinators[2]
    absent.pause()
    cluster.run("team", "revoke", "a", team.token)
    for process in cluster.workers[0], cluster.etcd[2]:
        process.pause()
    for process in cluster.etcd[:2] + cluster.coordinators[:2]:
        process.kill()
    put_back(disks, tmp_path / "old")
    for member in cluster.etcd[:2]:
        (member.dir / "resume-anyway").touch()
    resumed = logged(cluster.folder, "etcd_resuming")
    with cluster.start("cluster", "up", "--dir", cluster.folder) as starting:
        wait_until(lambda: logged(cluster.folder, "etcd_resuming") == resumed + 2, "both start")
        told = cluster.json("cluster", "status", "--dir", cluster.folder)["coordinators"][:2]
        for coordinator in map(Process, told):
            coordinator.pause()
        absent.resume()
        assert first_answer(lambda: status(team, f"http://{absent.address}/v1/jobs")) == 401
        starting.kill()

    cluster.etcd[2].kill()
    cluster.up()
    assert list(cluster.etcd[2].dir.glob("former-*/member/wal/*.wal"))
    assert not list(cluster.etcd[0].dir.glob("former-*"))


@pytest.mark.parametrize("second_is_empty", [False, True])
def test_four_of_five_hosts_wait_for_the_only_one_that_has_a_write(
    make_nodes, tmp_path, second_is_empty
):
    def halt(*indices):
        members = [nodes.processes(index, "etcd")[0] for index in indices]
        for index in indices:
            nodes.running[index].kill()
            nodes.running.pop(index).wait()
        wait_until(lambda: not any(member.alive() for member in members), "they have ended")

    nodes = make_nodes(named=5)
    for index in range(5):
        nodes.launch(index)
    nodes.await_workers(5)
    members = [nodes.processes(index, "etcd")[0] for index in range(5)]
    wait_until(lambda: len(voters(members[0])) == 5, "five members vote")
    halt(3, 4)
    forgetful = [member.dir for member in members[1:3]]
    for member in members[1:3]:
        member.pause()
    save(forgetful, tmp_path / "old")
    for member in members[1:3]:
        member.resume()
    etcd_put(members[0], b"fact")
    halt(0, 1, 2)
    put_back(forgetful, tmp_path / "old")
    if second_is_empty:
        shutil.rmtree(forgetful[1])
    log = tmp_path / "n1.log"
    log.unlink()
    for index in range(1, 5):
        nodes.launch(index)
    wait_until(lambda: "etcd_waiting" in log.read_text(), "they wait")
    time.sleep(12)  # Longer than any wait that ends by itself.
    nodes.launch(0)
    assert all(etcd_has(member, b"fact") for member in members)


def test_a_forced_start_repeats_drains_and_ends_maintenances(start_cluster, tmp_path):
    cluster = start_cluster(workers=2, coordinators=1)
    cluster.run("dataset", "add", "text", "-", input=b"one\n")
    cluster.run("maintain", "worker-0", "--for", "1h")
    cluster.etcd[2].kill()
    cluster.run("maintain", "worker-0", "--for", "0s")
    cluster.run("drain", "worker-1")
    for member in cluster.etcd[:2]:
        member.wipe()
        (member.dir / "vote-empty").touch()
    cluster.up()

    def states():
        return [(w["draining"], w["maintained_until"]) for w in cluster.json("workers")["workers"]]

    wait_until(lambda: states() == [(False, None), (True, None)], "both are as they last were")


def test_a_file_that_no_start_needed_forces_no_later_one(start_cluster):
    cluster = start_cluster(workers=1, coordinators=1)
    for member in cluster.etcd:
        (member.dir / "resume-anyway").touch()
    made = time.time()
    wait_until(lambda: time.time() > made + 1, "a later second has begun")
    team = add_team(cluster, "a")
    assert all(etcd_has(member, b"catalog/team/a") for member in cluster.etcd)
    cluster.etcd[2].pause()
    for member in cluster.etcd[:2]:
        member.kill()
    resumed = logged(cluster.folder, "etcd_resuming")
    with cluster.start("cluster", "up", "--dir", cluster.folder):
        wait_until(
            lambda: (
                logged(cluster.folder, "etcd_waiting")
                or logged(cluster.folder, "etcd_resuming") > resumed
            ),
            "they decide",
        )
        cluster.etcd[2].resume()
    assert first_answer(lambda: status(team)) == 200


def test_workers_that_start_after_a_restore_commit_no_cancelled_job_and_stay_drained(
    start_cluster, tmp_path
):
    cluster = start_cluster(workers=2, coordinators=1)
    cluster.run("dataset", "add", "text", "-", input=b"one\n")
    run = "text", "--seed=1", "--keep-last=1"
    kept = cluster.shuffle(*run)
    for worker in cluster.workers:
        worker.pause()
    cancelled = cluster.json("submit", *run, "--epoch=1")["job"]
    cluster.run("backup", tmp_path / "backup")
    cluster.run("cancel", cancelled)
    for worker in cluster.workers:
        worker.resume()
    cluster.run("drain", "worker-1", "--wait")
    end = (int(cancelled, 16) + 1).to_bytes(8, "little")
    files = [worker.dir / "finished" for worker in cluster.workers]
    wait_until(lambda: all(f.exists() and end in f.read_bytes() for f in files), "they remember")
    wait_until(lambda: all(worker.marks() for worker in cluster.workers), "the drain too")

    lose_metadata_while_off(cluster, cluster.workers)
    cluster.run("restore", tmp_path / "backup")
    for worker in cluster.workers:
        worker.resume()
    wait_until(lambda: status(cluster, f"/v1/jobs/{cancelled}") == 404, "it is removed again")
    assert cluster.run("cat", kept) == b"one\n"
    wait_until(lambda: drained(cluster) == ["worker-1"], "the drain is repeated")


def test_workers_that_start_after_a_restore_stay_undrained(start_cluster, tmp_path):
    cluster = start_cluster(workers=2, coordinators=1)
    cluster.run("drain", "worker-1")
    cluster.run("backup", tmp_path / "backup")
    cluster.run("undrain", "worker-1")
    wait_until(lambda: all(worker.marks() == 2 for worker in cluster.workers), "they remember")
    lose_metadata_while_off(cluster, cluster.workers)
    cluster.run("restore", tmp_path / "backup")
    for worker in cluster.workers:
        worker.resume()
    wait_until(lambda: len(cluster.json("workers")["workers"]) == 2, "both are listed")
    wait_until(lambda: drained(cluster) == [], "the undrain is repeated")


def test_a_late_undrain_ends_no_drain_that_was_given_since_the_restore(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=1)
    names = ["worker-1", "worker-2"]
    for name in names:
        cluster.run("drain", name)
    cluster.run("backup", tmp_path / "backup")
    for name in names:
        cluster.run("undrain", name)
    wait_until(lambda: all(worker.marks() == 4 for worker in cluster.workers), "they remember")
    lose_metadata_while_off(cluster, cluster.workers)
    cluster.run("restore", tmp_path / "backup")
    cluster.run("drain", "worker-2")
    for worker in cluster.workers:
        worker.resume()
    wait_until(lambda: all(worker.marks() == 5 for worker in cluster.workers), "it has a mark")
    wait_until(lambda: drained(cluster) == ["worker-2"], "only the other drain has ended")


def test_a_job_that_fails_after_a_rollback_keeps_the_epoch_that_it_had_committed(
    start_cluster, tmp_path
):
    cluster = start_cluster(workers=1, coordinators=1)
    team, disks = add_team(cluster, "a"), [member.dir for member in cluster.etcd]
    file = write_records(tmp_path / "root/text.txt", [b"one\n"])
    cluster.run("team", "set", "a", "--root", file.parent)
    team.run("dataset", "add", "text", file, "--in-place")
    cluster.workers[0].pause()
    job = team.json("submit", "text", "--seed=1")["job"]
    cluster.coordinators[0].kill()
    for member in cluster.etcd:
        member.kill()
    save(disks, tmp_path / "old")
    cluster.workers[0].resume()
    cluster.up()
    team.run("wait", job)
    cluster.run("backup", tmp_path / "newest")
    cluster.run("team", "set", "a", "--max-jobs=9")  # The folders then know how far etcd has got.
    cluster.down()
    put_back(disks, tmp_path / "old")
    cluster.up()
    wait_until(lambda: cluster.json("team", "list")["teams"][0]["closed"], "it is noticed")
    cluster.run("team", "confirm", "a")
    wait_until(lambda: cluster.json("status", job)["state"] == "failed", "its root has ended")
    assert not within(5, lambda: not any(cluster.folder.glob(f"worker-0/blobs/{job}/*")))
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "newest")
    assert cluster.run("cat", job) == b"one\n"
