"""Open bugs of jobs on in-place files."""

import pytest
from open_bugs import open_bug, state_of, the_bug, within

from harness import wait_until, write_records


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
