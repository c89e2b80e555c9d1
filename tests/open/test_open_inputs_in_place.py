"""Open bugs of jobs on in-place files."""

from open_bugs import open_bug, state_of, the_bug, within
from test_hanging_files import flag  # noqa: F401

from harness import wait_until, write_records


@open_bug("a file whose last bytes give I/O errors looks like a mount that is away")
def test_a_job_fails_on_a_file_whose_end_is_unreadable(flag, start_cluster, tmp_path):  # noqa: F811
    cluster = start_cluster()
    path = write_records(tmp_path / "a.txt", [b"a\n"] * 3000)
    cluster.run("dataset", "add", "placed", path, "--in-place")
    path.chmod(0o1644)
    job = cluster.json("submit", "placed", "--seed=1")["job"]
    wait_until(lambda: "Input/output error" in str(cluster.json("status", job)), "it says why")
    with the_bug():
        assert within(40, lambda: state_of(cluster, job) == "failed")
