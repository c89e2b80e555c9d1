"""What was confirmed as ended stays ended, whichever machines a restore hears."""

import hashlib
import shutil

import pytest
from restoring import drained, lose_metadata, lose_metadata_while_off

from harness import Team, add_team, logged, wait_until, write_records


def start(start_cluster, tmp_path, workers):
    cluster = start_cluster(workers=workers, coordinators=1)
    team = add_team(cluster, "a")
    team.run("dataset", "add", "text", "-", input=b"one\n")
    job = team.shuffle("text")
    cluster.run("backup", tmp_path / "backup")
    return cluster, team, job


def grow(cluster, workers):
    cluster.flags = [f"--workers={workers}"]
    cluster.up()


def assert_restore_waits_for(cluster, workers, *arguments):
    with cluster.start("restore", *arguments) as restore:
        assert b"must answer" in restore.stderr.readline()
        for worker in workers:
            worker.resume()
        restore.communicate()
    assert restore.returncode == 0


def kill(workers):
    for worker in workers:
        worker.kill()


def test_all_that_ends_is_confirmed_only_once_no_restore_can_miss_it(start_cluster, tmp_path):
    cluster, team, job = start(start_cluster, tmp_path, 4)
    kill(cluster.workers)
    queued = team.json("submit", "text", "--seed=2")["job"]
    other = add_team(cluster, "b")
    cluster.run("backup", tmp_path / "backup")
    requests = [
        ("POST", f"/v1/jobs/{queued}/cancel"),
        ("PUT", "/v1/workers/worker-3/drain"),
        ("DELETE", f"/v1/jobs/{job}"),
        ("DELETE", "/v1/datasets/a%2Ftext"),
        ("DELETE", "/v1/teams/b"),
    ]

    def statuses():
        return [cluster.request(*request).status for request in requests]

    assert statuses() == statuses() == [503] * 5
    assert team.request("GET", f"/v1/jobs/{job}").status == 404
    cluster.up()
    wait_until(lambda: statuses() == [200, 200, 404, 404, 404], "all are confirmed")
    cluster.coordinators[0].wipe()
    lose_metadata_while_off(cluster, cluster.workers[:1])
    cluster.run("restore", tmp_path / "backup", "--machines=3")
    cluster.workers[0].resume()
    assert team.json("jobs")["jobs"] == []
    assert other.request("GET", "/v1/jobs").status == 401
    assert [each["state"] for each in team.json("dataset", "list")["datasets"]] == ["withheld"]
    wait_until(lambda: drained(cluster) == ["worker-3"], "it is shown as drained")


def test_one_worker_of_four_confirms_no_removal_and_no_drain(start_cluster, tmp_path):
    cluster, team, job = start(start_cluster, tmp_path, 4)
    kill(cluster.workers[1:])
    assert team.request("DELETE", f"/v1/jobs/{job}").status == 503
    assert team.request("DELETE", "/v1/datasets/text").status == 503
    assert cluster.request("PUT", "/v1/workers/worker-3/drain").status == 503


def test_one_command_gives_up_any_number_of_dead_machines(start_cluster, tmp_path):
    cluster, team, job = start(start_cluster, tmp_path, 20)
    kill(cluster.workers[1:])
    cluster.run("drain", *(worker.name for worker in cluster.workers[1:]))
    team.run("rm", job)


def test_epochs_end_while_most_machines_of_an_early_backup_are_off(start_cluster, tmp_path):
    cluster, team, old = start(start_cluster, tmp_path, 1)
    grow(cluster, 4)
    team.run("rm", team.shuffle("text", 2))  # The first machine has then recorded the new ones.
    job = team.json("submit", "text", "--seed=3", "--expire-after=3s", "--wait")["job"]
    cluster.workers[0].kill()
    wait_until(lambda: team.request("GET", f"/v1/jobs/{job}").status == 404, "it has expired")
    team.run("rm", old)
    cluster.coordinators[0].wipe()
    lose_metadata_while_off(cluster, cluster.workers[1:])
    assert_restore_waits_for(cluster, cluster.workers[1:], tmp_path / "backup")
    assert team.json("jobs")["jobs"] == []


def test_a_lower_count_of_machines_gives_up_no_witness_that_it_counts(start_cluster, tmp_path):
    cluster, team, _ = start(start_cluster, tmp_path, 4)
    kill(cluster.workers[2:])
    cluster.run("team", "revoke", "a", team.token)
    lose_metadata_while_off(cluster, cluster.workers[:2])
    assert_restore_waits_for(cluster, [cluster.workers[1]], tmp_path / "backup", "--machines=3")
    assert team.request("GET", "/v1/jobs").status == 401


def test_a_backup_from_before_growth_and_an_earlier_restore(start_cluster, tmp_path):
    cluster, team, job = start(start_cluster, tmp_path, 1)
    grow(cluster, 2)
    cluster.run("backup", tmp_path / "later")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "later")
    cluster.workers[0].kill()
    team.run("rm", job)
    cluster.run("team", "revoke", "a", team.token)
    cluster.coordinators[0].wipe()
    lose_metadata_while_off(cluster, cluster.workers[1:])
    assert_restore_waits_for(cluster, cluster.workers[1:], tmp_path / "backup")
    assert team.request("GET", "/v1/jobs").status == 401
    assert cluster.json("jobs")["jobs"] == []


@pytest.mark.parametrize("flags", [[], ["--machines=1"]])
def test_a_drained_machine_is_no_witness(start_cluster, tmp_path, flags):
    cluster, team, _ = start(start_cluster, tmp_path, 1)
    grow(cluster, 2)
    cluster.run("drain", "worker-0", "--wait")
    cluster.workers[0].kill()
    cluster.run("team", "revoke", "a", team.token)
    lose_metadata_while_off(cluster, cluster.workers[1:])
    assert_restore_waits_for(cluster, cluster.workers[1:], tmp_path / "backup", *flags)
    assert team.request("GET", "/v1/jobs").status == 401


def test_machines_that_were_given_up_are_no_witnesses(start_cluster, tmp_path):
    cluster, team, _ = start(start_cluster, tmp_path, 3)
    kill(cluster.workers[1:])
    for worker in cluster.workers[1:]:
        cluster.run("drain", worker.name)
    cluster.run("team", "revoke", "a", team.token)
    lose_metadata_while_off(cluster, cluster.workers[:1])
    assert_restore_waits_for(cluster, cluster.workers[:1], tmp_path / "backup")
    assert team.request("GET", "/v1/jobs").status == 401


def test_a_restore_waits_for_the_last_witness_that_kept_its_disk(start_cluster, tmp_path):
    cluster, team, _ = start(start_cluster, tmp_path, 5)
    kill(cluster.workers[3:])
    cluster.run("team", "revoke", "a", team.token)
    for worker in cluster.workers[:2]:
        worker.wipe()
    lose_metadata_while_off(cluster, [cluster.workers[2]])
    assert_restore_waits_for(cluster, [cluster.workers[2]], tmp_path / "backup")
    assert team.request("GET", "/v1/jobs").status == 401


def test_a_drain_that_was_given_while_no_worker_answered(start_cluster, tmp_path):
    cluster, _, _ = start(start_cluster, tmp_path, 1)
    for command in "drain", "undrain":
        cluster.run(command, "worker-0")
    lose_metadata(cluster)
    cluster.workers[0].pause()
    assert cluster.request("PUT", "/v1/workers/worker-0/drain").status == 503
    cluster.workers[0].resume()
    cluster.run("restore", tmp_path / "backup")
    wait_until(lambda: cluster.workers[0].marks() == 3, "the worker knows")
    wait_until(lambda: drained(cluster), "it is shown as drained")


def test_a_job_that_was_cancelled_before_the_backup_stays_removed(start_cluster, tmp_path):
    cluster, team, job = start(start_cluster, tmp_path, 1)
    cluster.run("drain", "worker-0")  # So that the jobs stay queued.
    kept, removed = (team.json("submit", "text", "--seed", seed)["job"] for seed in (2, 3))
    for each in kept, removed:
        team.run("cancel", each)
    cluster.run("backup", tmp_path / "backup")
    team.run("rm", removed)
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup")
    assert {each["job"] for each in team.json("jobs")["jobs"]} == {job, kept}


def test_a_job_from_a_backup_does_not_run_on_a_share_that_has_ended(start_cluster, tmp_path):
    cluster, team, _ = start(start_cluster, tmp_path, 1)
    other = add_team(cluster, "b")
    team.run("share", "dataset", "text", "b")
    cluster.run("drain", "worker-0")
    job = other.json("submit", "a/text", "--seed=1")["job"]
    cluster.run("backup", tmp_path / "backup")
    team.run("unshare", "dataset", "text", "b")
    cluster.run("undrain", "worker-0")
    lose_metadata_while_off(cluster, [])
    cluster.run("restore", tmp_path / "backup")
    refusal = other.fail("wait", job)
    assert "unshared" in refusal or "no job" in refusal


def test_no_dataset_is_confirmed_as_removed_until_a_worker_knows(start_cluster, tmp_path):
    cluster, team, _ = start(start_cluster, tmp_path, 1)
    kill(cluster.workers)
    assert team.request("DELETE", "/v1/datasets/text").status == 503


def test_an_epoch_that_expires_does_not_end_the_wait_of_a_restore(start_cluster, tmp_path):
    cluster, team, _ = start(start_cluster, tmp_path, 1)
    job = team.json("submit", "text", "--seed=2", "--expire-after=8s", "--wait")["job"]
    cluster.run("backup", tmp_path / "backup")
    grow(cluster, 2)
    cluster.run("drain", "worker-0")
    cluster.workers[0].kill()
    wait_until(lambda: team.request("GET", f"/v1/jobs/{job}").status == 404, "it has expired")
    cluster.run("team", "revoke", "a", team.token)
    lose_metadata_while_off(cluster, cluster.workers[1:])
    assert_restore_waits_for(cluster, cluster.workers[1:], tmp_path / "backup")
    assert team.request("GET", "/v1/jobs").status == 401


def test_a_restore_on_outdated_disks_alone_revives_no_token(start_cluster, tmp_path):
    """Most machines and the coordinator's folder are from before they were given up."""
    cluster = start_cluster(workers=3, coordinators=1)
    team = add_team(cluster, "a")
    cluster.run("backup", tmp_path / "backup")
    kept = cluster.coordinators[0].dir / "witnesses"
    outdated = kept.read_bytes()
    for worker in cluster.workers[1:]:
        worker.kill()
    for worker in cluster.workers[1:]:
        cluster.run("drain", worker.name)
    cluster.run("team", "revoke", "a", team.token)
    cluster.coordinators[0].kill()
    kept.write_bytes(outdated)
    lose_metadata_while_off(cluster, cluster.workers[:1])
    assert_restore_waits_for(cluster, cluster.workers[:1], tmp_path / "backup")
    assert team.request("GET", "/v1/jobs").status == 401


@pytest.mark.parametrize(
    ("coordinators", "flags"), [(1, []), (1, ["--machines=1"]), (3, [])], ids=str
)
def test_a_restore_on_machines_that_were_cut_off_revives_no_token(
    start_cluster, tmp_path, coordinators, flags
):
    """All coordinators miss the drain too, but for one that then loses its folder."""
    cluster = start_cluster(workers=3, coordinators=coordinators)
    team = add_team(cluster, "a")
    cluster.run("backup", tmp_path / "backup")
    kill(cluster.coordinators[1:])
    for worker in cluster.workers[1:]:
        worker.pause()
    wait_until(
        lambda: sum(worker["live"] for worker in cluster.json("workers")["workers"]) == 1,
        "they are missed",
    )
    cluster.run("drain", "worker-1", "worker-2")
    cluster.run("team", "revoke", "a", team.token)
    cluster.coordinators[0].wipe()
    for worker in cluster.workers[1:]:
        worker.resume()
    lose_metadata_while_off(cluster, cluster.workers[:1])
    assert_restore_waits_for(cluster, cluster.workers[:1], tmp_path / "backup", *flags)
    assert team.request("GET", "/v1/jobs").status == 401


def test_a_restore_waits_beside_a_witness_with_an_old_disk(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=2)
    team = add_team(cluster, "a")
    cluster.run("backup", tmp_path / "backup")
    rolled_back, knowing, unaware = cluster.workers
    unaware.kill()
    cluster.run("team", "revoke", "a", team.token)
    kill([rolled_back, *cluster.coordinators])
    (rolled_back.dir / "revoked").unlink()
    lose_metadata_while_off(cluster, [knowing])
    assert_restore_waits_for(cluster, [knowing], tmp_path / "backup")
    assert team.request("GET", "/v1/jobs").status == 401


def test_a_restore_waits_for_each_worker_of_a_machine(make_nodes, tmp_path):
    nodes = make_nodes(1)
    nodes.launch(0, "--workers=0")
    nodes.launch(1, "--listen", nodes.host(1), "--workers=2")
    nodes.await_workers(2)
    token = nodes.json("team", "add", "a")["token"]
    nodes.run("backup", tmp_path / "backup")
    knowing, unaware = nodes.processes(1, "workers")
    unaware.pause()
    nodes.run("team", "revoke", "a", token)
    nodes.running[0].terminate()
    nodes.running[0].wait()
    shutil.rmtree(tmp_path / "n0/etcd-0")
    unaware.kill()  # Its node starts it again.
    knowing.pause()
    try:
        nodes.launch(0, "--workers=0")
        nodes.await_workers(1)
        assert_restore_waits_for(nodes, [knowing], tmp_path / "backup")
    finally:
        knowing.resume()
    assert "token" in nodes.fail("jobs", env=nodes.environment | {"ESHUF_TOKEN": token})


@pytest.mark.parametrize("other", ["new", "drained"])
def test_no_other_worker_of_its_machine_speaks_for_an_absent_one(make_nodes, tmp_path, other):
    def start_workers(*indexes):
        for index in indexes:
            port = f"--port={7400 + 20 * index}"
            nodes.launch(index, "--listen", nodes.host(1), port, "--machine=m")

    def stop(*indexes):
        for index in indexes:
            nodes.running[index].terminate()
            nodes.running[index].wait()

    knowing, unaware, third = 1, 2, 3
    nodes = make_nodes(1)
    nodes.hosts = [f"{nodes.hosts[0]}:7400"]  # The workers' nodes have other ports.
    nodes.launch(0, "--workers=0")
    start_workers(knowing, unaware)
    nodes.await_workers(2)
    token = nodes.json("team", "add", "a")["token"]
    if other == "drained":
        start_workers(third)
        nodes.await_workers(3)
        nodes.run("drain", f"{nodes.host(1)}:7460-worker-0", "--wait")
        stop(third)
    nodes.run("backup", tmp_path / "backup")
    stop(unaware)
    nodes.run("team", "revoke", "a", token)
    stop(0, knowing)
    shutil.rmtree(tmp_path / "n0/etcd-0")
    nodes.launch(0, "--workers=0")
    start_workers(unaware, third)
    nodes.await_workers(2)
    with nodes.start("restore", tmp_path / "backup") as restore:
        assert b"must answer" in restore.stderr.readline()
        start_workers(knowing)
        restore.communicate()
    assert restore.returncode == 0
    assert "token" in nodes.fail("jobs", env=nodes.environment | {"ESHUF_TOKEN": token})


def test_a_workers_earlier_disk_does_not_speak_for_its_later_one(start_cluster, tmp_path):
    def swap_disks(away, back):
        cluster.workers[0].kill()
        knowing.dir.rename(tmp_path / away)
        (tmp_path / back).rename(knowing.dir)

    def list_of(worker):
        path = worker.dir / "witnesses"
        return path.exists() and path.read_bytes()

    cluster = start_cluster(workers=2, coordinators=1)
    knowing, unaware = cluster.workers
    team = add_team(cluster, "a")
    wait_until(lambda: list_of(knowing), "the first disk has the list")
    (tmp_path / "later").mkdir()
    swap_disks("earlier", "later")
    cluster.up()
    wait_until(lambda: list_of(knowing) and list_of(knowing) == list_of(unaware), "both have it")
    cluster.run("backup", tmp_path / "backup")
    unaware.kill()
    cluster.run("team", "revoke", "a", team.token)
    cluster.coordinators[0].kill()
    swap_disks("later", "earlier")
    lose_metadata_while_off(cluster, [])
    with cluster.start("restore", tmp_path / "backup") as restore:
        assert b"must answer" in restore.stderr.readline()
        swap_disks("earlier", "later")
        cluster.up()
        restore.communicate()
    assert restore.returncode == 0
    assert team.request("GET", "/v1/jobs").status == 401


def test_most_machines_serve_a_restore_that_is_given_their_number(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=1)
    add_team(cluster, "a")
    cluster.run("backup", tmp_path / "backup")
    cluster.coordinators[0].wipe()
    lose_metadata_while_off(cluster, cluster.workers[:1])
    result = cluster.attempt("restore", tmp_path / "backup", "--machines=3")
    cluster.workers[0].resume()
    assert result.returncode == 0, result.stderr


def test_a_restore_brings_back_no_removed_team(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    add_team(cluster, "a")
    cluster.run("backup", tmp_path / "backup")
    cluster.run("team", "rm", "a")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup")
    assert cluster.json("team", "list")["teams"] == []


def test_a_namesake_inherits_no_dataset_that_a_restore_withholds(start_cluster, tmp_path):
    cluster, team, job = start(start_cluster, tmp_path, 1)
    team.run("rm", job)
    team.run("dataset", "rm", "text")
    cluster.run("team", "rm", "a")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup")
    assert "of the removed team a" in cluster.fail("team", "add", "a")
    cluster.run("dataset", "rm", "a/text")
    heir = add_team(cluster, "a")
    cluster.run("backup", tmp_path / "backup")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup")
    assert heir.datasets() == []


def test_a_team_that_was_removed_in_older_metadata_can_have_its_data_back(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    team = add_team(cluster, "a")
    cluster.run("team", "set", "a", "--root", tmp_path)
    cluster.run("backup", tmp_path / "older")
    team.run("dataset", "add", "text", write_records(tmp_path / "a.txt", [b"one\n"]), "--in-place")
    job = team.shuffle("text")
    cluster.run("backup", tmp_path / "newer")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "older")
    cluster.run("team", "rm", "a")
    assert "no team named a" in cluster.fail("team", "token", "a")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "newer")
    assert "eshuf team token a" in cluster.fail("team", "add", "a")
    again = Team(cluster, "a", cluster.json("team", "token", "a")["token"])
    assert team.request("GET", "/v1/jobs").status == 401
    assert "not under the roots" in again.fail("submit", "text", "--seed=2", "--wait")
    cluster.run("team", "set", "a", "--root", tmp_path)
    assert again.run("cat", job) == again.run("cat", again.shuffle("text", 2)) == b"one\n"


def test_rm_removes_all_its_jobs_while_it_waits_for_witnesses(start_cluster, tmp_path):
    cluster, team, job = start(start_cluster, tmp_path, 1)
    other = team.shuffle("text", 2)
    kill(cluster.workers)
    with team.start("rm", job, other) as rm:
        wait_until(lambda: not team.json("jobs")["jobs"] or rm.poll(), "both are gone")
        cluster.up()
        rm.communicate()
    assert rm.returncode == 0


def test_an_expiry_that_must_wait_leaves_no_mark(start_cluster, tmp_path):
    """With `--keep-last`, the epoch may be wanted again before the machines are back."""
    cluster, team, _ = start(start_cluster, tmp_path, 1)
    job = team.json("submit", "text", "--seed=2", "--expire-after=10s", "--wait")["job"]
    cluster.workers[0].pause()
    grow(cluster, 4)
    wait_until(lambda: logged(cluster.folder, "could bring it back"), "the expiry waits")
    backup = cluster.request("GET", "/v1/backup").body.decode()
    assert f"catalog/job/a/{job}" in backup
    assert hashlib.sha256(f"end-of:{job}".encode()).hexdigest() not in backup


@pytest.mark.parametrize("then", ["restore", "rm"])
def test_keep_last_removes_an_epoch_only_once_that_is_recorded(start_cluster, tmp_path, then):
    """The worker counts as live, but cannot record anything."""
    cluster, team, _ = start(start_cluster, tmp_path, 1)
    submit = "submit", "text", "--seed=2", "--keep-last=1", "--expire-after=7d", "--wait"
    first = team.json(*submit)["job"]
    cluster.run("backup", tmp_path / "backup")
    finished = cluster.workers[0].dir / "finished"
    finished.unlink(missing_ok=True)
    finished.mkdir()
    second = team.json(*submit, "--epoch=1")["job"]

    def is_gone():
        return team.request("GET", f"/v1/jobs/{first}").status == 404

    wait_until(lambda: is_gone() or logged(cluster.folder, "could bring it back"), "it is tried")
    assert "expires" in team.json("status", first)
    if then == "restore":
        cluster.down()
        finished.rmdir()
        lose_metadata(cluster)
        cluster.run("restore", tmp_path / "backup")
        assert team.run("cat", first) == b"one\n"
    else:
        assert team.request("DELETE", f"/v1/jobs/{second}").status == 503
        finished.rmdir()
        wait_until(is_gone, "a removal that has begun ends")
        assert b"beyond --keep-last" in cluster.run("events")
        lose_metadata(cluster)
        cluster.run("restore", tmp_path / "backup")
        assert is_gone()
