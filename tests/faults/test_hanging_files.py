"""One team's files that never answer hold up no worker and no other team."""

import os

from hanging_mount import RECORDS, assert_shuffled

from harness import Team, assert_output, logged, wait_until, write_records


def add_datasets(cluster, tmp_path):
    """Returns the file of the dataset `placed`. The dataset `stored` does not need it."""
    (tmp_path / "mount").mkdir()
    path = tmp_path / "mount" / "a.txt"
    write_records(path, RECORDS)
    cluster.run("dataset", "add", "stored", path)
    cluster.run("dataset", "add", "placed", path, "--in-place")
    return path


def test_a_pipe_in_the_place_of_a_file_fails_the_job_by_name(start_cluster, tmp_path):
    cluster = start_cluster()
    path = add_datasets(cluster, tmp_path)
    path.unlink()
    os.mkfifo(path)
    error = cluster.fail("submit", "placed", "--seed", 1, "--wait")
    assert str(path) in error
    assert "no longer a plain file" in error
    assert_shuffled(cluster, cluster.shuffle("stored", "--seed", 1), tmp_path / "out")


def test_a_job_waits_for_a_mount_that_hangs_and_others_go_on(start_cluster, tmp_path, flag):
    cluster = start_cluster()
    path = add_datasets(cluster, tmp_path)

    flag.touch()
    jobs = [cluster.json("submit", "placed", "--seed", seed)["job"] for seed in range(1, 13)]
    assert_shuffled(cluster, cluster.shuffle("stored", "--seed", 1), tmp_path / "stored")
    wait_until(
        lambda: str(path) in cluster.json("status", jobs[0]).get("waiting_for", ""),
        "the job names the file that it waits for",
    )
    logs = "".join(log.read_text() for log in cluster.folder.rglob("coordinator*log"))
    assert "worker_failed" in logs
    assert "worker_silent" not in logs
    assert "worker_suspect" not in logs

    flag.unlink()
    cluster.run("wait", jobs[0])
    assert_shuffled(cluster, jobs[0], tmp_path / "placed")


def test_a_root_that_hangs_stops_nothing_under_another(start_cluster, tmp_path, flag, monkeypatch):
    sound, silent = tmp_path / "sound", tmp_path / "mount"
    monkeypatch.setenv("HANGING_NAME", str(silent))
    cluster = start_cluster()
    added = cluster.json("team", "add", "t", "--root", silent, "--root", sound)
    team = Team(cluster, "t", added["token"])
    team.run("dataset", "add", "placed", write_records(sound / "a.txt", RECORDS), "--in-place")

    flag.touch()
    job = team.shuffle("placed")
    team.run("export", job, sound / "out")
    assert_output(sound / "out", RECORDS, seed=1)
    export = f"/v1/jobs/{job}/export"
    assert team.request("POST", export, {"path": str(tmp_path / "outside")}).status == 403
    assert team.request("POST", export, {"path": str(silent / "out")}).status == 503
    flag.unlink()


def test_a_folder_that_hangs_stops_nothing_beside_it(start_cluster, tmp_path, flag, monkeypatch):
    def export_status(folder):
        return team.request("POST", f"/v1/jobs/{old}/export", {"path": str(folder)}).status

    def names_its_file(job, path):
        return str(path) in team.json("status", job).get("waiting_for", "")

    sound, silent = tmp_path / "sound", tmp_path / "mount"
    monkeypatch.setenv("HANGING_NAME", str(silent))
    cluster = start_cluster(workers=1, coordinators=1)
    team = Team(cluster, "t", cluster.json("team", "add", "t", "--root", tmp_path)["token"])
    paths = {name: write_records(silent / name / "a.txt", RECORDS) for name in "abc"}
    for name, path in paths.items():
        team.run("dataset", "add", name, path, "--in-place")
    old = team.shuffle("a", seed=2)

    flag.touch()
    try:
        jobs = {team.json("submit", name, "--seed=1")["job"]: paths[name] for name in paths}
        assert [export_status(silent / f"out-{name}") for name in paths] == [503] * 3
        wait_until(lambda: all(names_its_file(*each) for each in jobs.items()), "the jobs wait")
        team.run("dataset", "add", "placed", write_records(sound / "a.txt", RECORDS), "--in-place")
        team.run("export", team.shuffle("placed"), tmp_path / "out")
        assert_output(tmp_path / "out", RECORDS, seed=1)
    finally:
        flag.unlink()


def test_jobs_that_wait_for_a_mount_do_not_fill_the_window(start_cluster, tmp_path, flag):
    cluster = start_cluster(workers=2, memory="32MB")
    path = add_datasets(cluster, tmp_path)
    flag.touch()
    # Each is as large as half of the window, and so is the job on stored data.
    jobs = [cluster.json("submit", *["placed"] * 400, "--seed", seed)["job"] for seed in range(2)]
    cluster.shuffle(*["stored"] * 400, "--seed", 1)
    for job in jobs:
        assert str(path) in cluster.json("status", job)["waiting_for"]
    flag.unlink()
    cluster.run("wait", jobs[0])


def test_a_rebuild_that_waits_for_a_mount_holds_up_no_other(start_cluster, tmp_path, flag):
    def segments_of(job):
        return list(cluster.folder.glob(f"worker-*/blobs/{job}/s-*"))

    def lose(job):
        for worker in cluster.workers:
            worker.kill()
        for segment in segments_of(job):
            segment.unlink()
        cluster.up()

    cluster = start_cluster(workers=2)
    add_datasets(cluster, tmp_path)
    placed, stored = (cluster.shuffle(x, "--seed", 1, "--no-spare") for x in ("placed", "stored"))
    flag.touch()
    lose(placed)
    wait_until(lambda: logged(cluster.folder, "rebuild_begun") > 0, "the rebuild begins")
    lose(stored)
    wait_until(lambda: segments_of(stored), "the other epoch is rebuilt without a reader")
    flag.unlink()
    assert_shuffled(cluster, placed, tmp_path / "placed")
