"""The promises hold under load through drains, maintenance, restores, and losses at a commit."""

import shutil
from dataclasses import replace

from trial import SHAPE, admin_of, blobs, recorded, under_load

from checker import history
from harness import wait_until


def destroy(workers):
    """All at one instant, as far as the others can tell."""
    for worker in workers:
        worker.pause()
    for worker in workers:
        worker.wipe()


def test_drained_workers_and_two_more_are_lost_at_once(start_cluster, tmp_path):
    cluster = start_cluster(workers=8)
    with under_load(admin_of(cluster), tmp_path) as trial:
        trial.go_on(commits=15)
        listed = {worker["name"]: worker for worker in cluster.json("workers")["workers"]}
        assert all(blobs(worker.dir) for worker in cluster.workers[:3])
        trial.strike("drain")
        assert trial.administrator.drain([listed[x.name]["machine"] for x in cluster.workers[:3]])
        trial.count_copies("drain")
        destroy(cluster.workers[:5])
        trial.go_on()
    assert trial.counts["workers drained"] == 3


def test_a_disk_is_replaced_in_maintenance(start_cluster, tmp_path):
    cluster = start_cluster(workers=5)
    worker = cluster.workers[0]
    (listed,) = (x for x in cluster.json("workers")["workers"] if x["name"] == worker.name)
    with under_load(admin_of(cluster), tmp_path) as trial:
        assert trial.administrator.maintain([listed["machine"]], 3600)
        wait_until(lambda: blobs(worker.dir), "it holds data")
        trial.strike("a disk replaced in maintenance")
        worker.wipe()
        cluster.up()
        trial.go_on()


def test_two_machines_lost_between_a_commit_and_its_spares(start_cluster, tmp_path):
    cluster = start_cluster(workers=5)

    def commits_without_spares():
        session = trial.teams[0].session
        for job in [job for job in trial.teams[0].jobs if job.state in ("queued", "running")]:
            got = session.status(job.name, wait_seconds=5).got
            if got.get("state") == "committed" and not got["all_copies"]:
                return job in trial.teams[0].jobs
        return False

    with under_load(admin_of(cluster), tmp_path) as trial:
        trial.strike("two machines about to be lost")
        wait_until(commits_without_spares, "a job commits on one copy")
        trial.recorder.note_fault("two machines lost", history.now())
        destroy(cluster.workers[:2])
        trial.go_on()


def test_metadata_restored_after_the_data_has_moved(start_cluster, tmp_path):
    cluster = start_cluster(workers=6)
    admin, backup = admin_of(cluster), tmp_path / "backup.json"
    with under_load(admin, tmp_path) as trial:
        trial.go_on(commits=15)
        trial.strike("restore")
        admin.gate.close()
        assert trial.administrator.back_up(backup)
        for worker in cluster.workers[:3]:
            cluster.run("drain", worker.name)
        for worker in cluster.workers[:3]:
            cluster.run("drain", worker.name, "--wait")
        cluster.down()
        for process in cluster.workers[:3] + cluster.etcd:
            shutil.rmtree(process.dir)
        cluster.up()
        assert trial.administrator.restore(backup)
        admin.gate.open()
        trial.go_on()
    assert trial.counts["restores"] == 1


def test_metadata_lost_and_restored_under_load(start_cluster, tmp_path):
    cluster = start_cluster(workers=4)
    admin, backup = admin_of(cluster), tmp_path / "backup.json"

    def wait_for(kind, status):
        since = history.now()

        def has_come():
            events = (x for x in recorded(trial.recorder.path) if x["begin"] > since and x["team"])
            return any((x["kind"], x["status"]) == (kind, status) for x in events)

        wait_until(has_come, f"a team's {kind} gets a {status}")

    with under_load(admin, tmp_path, replace(SHAPE, unheld=True)) as trial:
        trial.strike("restore")
        admin.gate.close()
        assert trial.administrator.back_up(backup)
        wait_for("remove-dataset", 200)
        wait_for("submit", 200)
        for process in cluster.coordinators + cluster.etcd:
            process.kill()
        for member in cluster.etcd:
            member.wipe()
        trial.administrator.note_loss()
        admin.gate.open()
        cluster.up()
        wait_for("status", 503)
        assert trial.administrator.restore(backup)
        trial.go_on()
    assert trial.counts["jobs forgotten by a restore"] > 0
