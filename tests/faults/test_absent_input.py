"""Jobs whose input is out of reach wait for it, and leave their turns and their room to others."""

import pytest
from small_disks import cluster_on_small_disks  # noqa: F401

import reference
from harness import logged, wait_until, write_records


def waiting_for(cluster, job):
    return cluster.json("status", job).get("waiting_for", "")


def test_jobs_that_wait_for_a_mount_leave_room_for_others(flag, cluster, tmp_path):
    cluster.add_workers(4, megabytes=40)
    records = cluster.load("stored", 5)
    path = write_records(tmp_path / "mount" / "a.bin", records)
    cluster.run("dataset", "add", "placed", path, "--in-place", "--format=fixed:1000")
    other = cluster.json("team", "add", "other")["token"]
    cluster.run("share", "dataset", "stored", "other")
    flag.touch()
    try:
        jobs = [cluster.json("submit", "placed", "--seed", seed)["job"] for seed in range(16)]
        wait_until(lambda: cluster.logged("job_started") >= 2, "they begin to take the room")
        wait_until(
            lambda: cluster.waits_for_space(jobs[-1]) or cluster.logged("job_stands_aside"),
            "they have taken all that they will",
        )
        as_other = cluster.environment | {"ESHUF_TOKEN": other}
        cluster.run("submit", "admin/stored", "--seed=1", "--wait", env=as_other)
        wait_until(lambda: str(path) in waiting_for(cluster, jobs[0]), "a job names the file")
        for job in jobs[1:]:
            cluster.run("rm", job)
    finally:
        flag.unlink()
    cluster.run("wait", jobs[0])
    same = cluster.attempt("cat", jobs[0]).stdout == b"".join(reference.shuffle(records, 0))
    assert same


def test_a_job_stands_aside_until_a_holder_of_its_input_is_back(start_cluster):
    cluster = start_cluster(workers=7)
    records = [b"a\n", b"b\n"]
    cluster.run("dataset", "add", "data", "-", input=b"".join(records))
    holders = [worker for worker in cluster.workers if any(worker.dir.glob("blobs/*/block-0*"))]
    for worker in holders:
        worker.pause()
    job = cluster.json("submit", "data", "--seed=2")["job"]
    wait_until(lambda: logged(cluster.folder, "job_stands_aside") > 0, "the job stands aside")
    wait_until(lambda: "a worker that holds" in waiting_for(cluster, job), "it says why")
    assert any(worker.name in waiting_for(cluster, job) for worker in holders)

    for coordinator in cluster.coordinators:
        coordinator.kill()
    for worker in holders:
        worker.resume()
    cluster.up()
    cluster.run("wait", job)
    assert cluster.attempt("cat", job).stdout == b"".join(reference.shuffle(records, 2))


@pytest.mark.parametrize(
    ("files", "records", "mode"),
    [(1, 50_000, 0o1644), (1, 3000, 0o1644), (2, 10, 0o4644)],
    ids=["in the middle", "at the end", "the only one"],
)
@pytest.mark.usefixtures("flag")
def test_a_job_fails_on_a_file_with_an_unreadable_sector(
    start_cluster, tmp_path, files, records, mode
):
    cluster = start_cluster()
    paths = [write_records(tmp_path / f"{n}.txt", [b"%d\n" % n] * records) for n in range(files)]
    cluster.run("dataset", "add", "placed", *paths, "--in-place")
    paths[-1].chmod(mode)
    assert f"{paths[-1]}: Input/output error" in cluster.fail(
        "submit", "placed", "--seed=1", "--wait"
    )


def test_a_job_fails_on_many_files_with_unreadable_sectors(flag, start_cluster, tmp_path):
    cluster = start_cluster(workers=6)
    paths = [write_records(tmp_path / f"{n}.txt", [b"%099d\n" % n] * 15_000) for n in range(12)]
    cluster.run("dataset", "add", "placed", *paths, "--in-place")
    for path in paths:
        path.chmod(0o1644)
    assert "Input/output error" in cluster.fail("submit", "placed", "--seed=1", "--wait")


def test_a_job_fails_on_a_bad_sector_behind_many_sound_blocks(flag, start_cluster, tmp_path):
    """The sound blocks can be read again and again, which says nothing of the bad one."""
    cluster = start_cluster(workers=1)
    sound = write_records(tmp_path / "a.txt", [b"%099d\n" % 0] * 300_000)
    bad = write_records(tmp_path / "b.txt", [b"%099d\n" % 1] * 1000)
    cluster.run("dataset", "add", "placed", sound, bad, "--in-place")
    bad.chmod(0o1644)
    assert f"{bad}: Input/output error" in cluster.fail("submit", "placed", "--seed=1", "--wait")


def test_a_job_keeps_no_segments_however_often_it_stands_aside(flag, start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    path = write_records(tmp_path / "a.txt", [b"a\n"] * 3000)
    cluster.run("dataset", "add", "placed", path, "--in-place")
    other = cluster.shuffle("placed", "--seed=0")
    [segment] = cluster.workers[0].dir.glob(f"blobs/{other}/s-*")
    path.chmod(0o4644)
    job = cluster.json("submit", "placed", "--seed=1")["job"]
    wait_until(lambda: logged(cluster.folder, "job_stands_aside") == 1, "it stands aside")

    folder = cluster.workers[0].dir / "blobs" / job
    for cells in range(1, 40):
        write_records(folder / f"s-{cells}-0-1", [segment.read_bytes()])
    wait_until(lambda: len(list(folder.glob("s-*"))) == 1, "only that of its next try is kept")
    path.chmod(0o1644)
    wait_until(lambda: logged(cluster.folder, "job_started") > 2, "it starts again")
    path.chmod(0o4644)
    wait_until(lambda: not any(folder.glob("s-*")), "that is deleted too")
    assert cluster.json("status", job)["state"] == "running"


def test_workers_that_lack_the_mount_fail_no_job_and_no_rebuild(cluster, tmp_path):
    """The last three of four workers start again where the files' folder is empty."""
    cluster.add_workers(4, megabytes=100)
    records = cluster.load("stored", 8)
    path = write_records(tmp_path / "mount" / "a.bin", records)
    cluster.run("dataset", "add", "placed", path, "--in-place", "--format=fixed:1000")
    old = cluster.shuffle("placed", "--seed=0", "--no-spare")
    for worker in cluster.workers[1:]:
        worker.kill()
        cluster.shell(f"rm -f {worker.dir}/blobs/{old}/s-*")
    cluster.up_without(path.parent)

    for seed, job in enumerate([old, cluster.shuffle("placed", "--seed=1")]):
        same = cluster.attempt("cat", job).stdout == b"".join(reference.shuffle(records, seed))
        assert same
    assert cluster.logged("files_refused") > 0

    cluster.workers[0].pause()
    waits = cluster.logged("job_stands_aside")
    job = cluster.json("submit", "placed", "--seed=3")["job"]
    wait_until(lambda: cluster.logged("job_stands_aside") > waits, "it waits for the silent worker")
    cluster.workers[0].resume()
    cluster.run("wait", job)

    path.unlink()
    assert str(path) in cluster.fail("submit", "placed", "--seed=2", "--wait")
