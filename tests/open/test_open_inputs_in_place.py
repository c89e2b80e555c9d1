"""Open bugs of jobs on in-place files."""

import random

import pytest
from open_bugs import open_bug, state_of, the_bug, within

from harness import add_team, wait_until, write_records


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


@pytest.mark.large
@open_bug("each piece that arrives counts as progress, so the job keeps its turn", strict=False)
def test_a_slow_mount_holds_up_no_other_teams_job(flag, monkeypatch, start_cluster, tmp_path):
    monkeypatch.setenv("HANGING_SLOWLY", "1")
    cluster = start_cluster(coordinators=1)
    (tmp_path / "mount").mkdir()
    for number in range(6):
        (tmp_path / f"mount/{number}.bin").write_bytes(random.randbytes(20_000_000))
    files, other = (tmp_path / "mount", "--format=fixed:1000"), add_team(cluster, "other")
    cluster.run("dataset", "add", "placed", *files, "--in-place")
    other.run("dataset", "add", "stored", *files)
    flag.touch()
    placed = cluster.json("submit", "placed", "--seed=1")["job"]
    wait_until(lambda: state_of(cluster, placed) != "queued", "the job in place starts")
    job = other.json("submit", "stored", "--seed=1", "--no-spare")["job"]
    commits = within(30, lambda: state_of(other, job) == "committed")
    flag.unlink()
    with the_bug():
        assert commits
