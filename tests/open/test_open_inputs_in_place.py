"""Open bugs of jobs on in-place files."""

import pytest
from hanging_mount import RECORDS
from open_bugs import open_bug, state_of, the_bug, within

from harness import Team, wait_until, write_records


@open_bug("a lone file that gives only I/O errors looks like a mount that is away")
@pytest.mark.usefixtures("flag")
def test_a_job_fails_on_a_lone_file_that_gives_no_byte(start_cluster, tmp_path):
    one = start_cluster(workers=1)
    path = write_records(tmp_path / "a.txt", [b"a\n"] * 10)
    one.run("dataset", "add", "placed", path, "--in-place")
    path.chmod(0o4644)
    job = one.json("submit", "placed", "--seed=1")["job"]
    wait_until(lambda: "Input/output error" in str(one.json("status", job)), "it says why")
    with the_bug():
        assert within(40, lambda: state_of(one, job) == "failed")


@open_bug("a page that a cache goes on serving makes an outage look like a bad sector")
@pytest.mark.usefixtures("flag")
def test_a_job_waits_for_a_mount_whose_outage_a_cache_hides(start_cluster, tmp_path):
    """Only a part of the file can be read, even directly, as when a FUSE daemon has that part."""
    one = start_cluster(workers=1, coordinators=1)
    path = write_records(tmp_path / "a.txt", [b"a\n"] * 50_000)
    one.run("dataset", "add", "placed", path, "--in-place")
    path.chmod(0o1644)
    job = one.json("submit", "placed", "--seed=1")["job"]
    with the_bug():
        assert not within(180, lambda: state_of(one, job) == "failed")


@open_bug("three silent folders close all that lies under their common parent")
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
        with the_bug():
            assert within(30, lambda: state_of(team, job) == "committed")
    finally:
        flag.unlink()
