"""Folders and disks that hang stop only their own work, which says what it waits for."""

import os
import time
from pathlib import Path

import pytest
from hanging_mount import RECORDS, assert_shuffled
from open_bugs import state_of, within

from harness import Team, wait_until, write_records


def test_three_folders_that_hang_stop_nothing_beside_them(
    start_cluster,
    tmp_path,
    flag,
):
    def names_its_file(job, path):
        return str(path) in team.json("status", job).get("waiting_for", "")

    one = start_cluster(workers=1, coordinators=1)
    team = Team(one, "t", one.json("team", "add", "t", "--root", tmp_path)["token"])
    # Reads hang in every folder whose name begins with `mount`.
    silent = ["mount-a", "mount-b", "mount-c"]
    paths = {name: write_records(tmp_path / name / "a.txt", RECORDS) for name in [*silent, "sound"]}
    for name, path in paths.items():
        team.run("dataset", "add", name, path, "--in-place")

    flag.touch()
    try:
        jobs = {team.json("submit", name, "--seed=1")["job"]: paths[name] for name in silent}
        wait_until(lambda: all(names_its_file(*each) for each in jobs.items()), "the jobs wait")
        job = team.json("submit", "sound", "--seed=1")["job"]
        assert within(30, lambda: state_of(team, job) == "committed")
    finally:
        flag.unlink()


@pytest.mark.parametrize(
    ("whole_mount", "left_behind"), [("HANGING_STATFS", 3), ("HANGING_LOOKUPS", 3), (None, 6)]
)
def test_a_worker_leaves_only_a_few_calls_behind(
    start_cluster, tmp_path, flag, monkeypatch, whole_mount, left_behind
):
    def waiting_for(name):
        job = one.json("submit", name, "--seed=1")["job"]
        wait_until(lambda: "a.txt" in one.json("status", job).get("waiting_for", ""), "it waits")

    def files_open():
        links = Path(f"/proc/{one.workers[0].pid}/fd").iterdir()
        return {path for link in links if (path := os.path.realpath(link)).endswith("a.txt")}

    if whole_mount:
        monkeypatch.setenv(whole_mount, "1")
    one = start_cluster(workers=1, coordinators=1, memory="64MB")
    names = [f"d{number}" for number in range(left_behind + 2)]
    for name in names:
        path = write_records(tmp_path / "mount" / name / "a.txt", RECORDS * 3)
        one.run("dataset", "add", name, path, "--in-place")
    one.run("dataset", "add", "sound", write_records(tmp_path / "b.txt", RECORDS), "--in-place")
    flag.touch()
    try:
        for name in names:
            waiting_for(name)
        assert len(files_open()) == left_behind
        assert_shuffled(one, one.shuffle("sound", "--seed=1"), tmp_path / "out")
    finally:
        flag.unlink()


def test_an_export_whose_writes_hang_delays_no_other(start_cluster, tmp_path, flag, monkeypatch):
    def a_write_hangs():
        return flag.stat().st_mtime > 0

    monkeypatch.setenv("HANGING_ONLY_WRITES", "1")  # A read is left behind after 5 s.
    one = start_cluster(workers=1, memory="64MB")
    one.run("dataset", "add", "data", write_records(tmp_path / "a.txt", RECORDS))
    large, small = one.shuffle("data", "--seed=1", "--shards=500"), one.shuffle("data", "--seed=2")
    silent = tmp_path / "mount" / "out"
    exports = [one.start("export", large, silent)]
    try:
        wait_until(lambda: any(silent.glob("*.txt")), "the export has begun")
        flag.touch()
        os.utime(flag, (0, 0))
        wait_until(a_write_hangs, "a write hangs")
        exports.append(one.start("export", small, tmp_path / "sound"))
        assert within(30, lambda: any(tmp_path.glob("sound/*.txt")))
    finally:
        flag.unlink(missing_ok=True)
        for export in exports:
            export.kill()
            export.communicate()


def test_an_export_ends_while_all_disks_hang(flag, start_cluster, tmp_path):
    one = start_cluster(workers=1)
    one.workers[0].kill()
    one.environment["HANGING_FOLDER"] = f"{one.folder}/worker-"
    one.up()
    one.run("dataset", "add", "data", "-", input=b"".join(RECORDS))
    job = one.shuffle("data", "--seed=1")
    flag.touch()
    export = one.start("export", job, tmp_path / "out")
    try:
        wait_until(lambda: b" hang" in one.attempt("health").stdout, "the disk hangs")
        assert export.poll() is None
        deadline = time.monotonic() + 130  # Its patience is 120 s.
        time.sleep(20)
        one.workers[0].pause()  # This ends the attempt, and the next must not begin a new patience.
        time.sleep(7)
        one.workers[0].resume()
        assert within(deadline - time.monotonic(), lambda: export.poll() is not None)
        said = export.stderr.read().decode()
        assert "Waiting for the disk of worker-0, which hangs" in said
        assert "worker-0: its disk hangs" in said
    finally:
        flag.unlink()
        export.kill()
        export.communicate()
