"""The administrator needs no roots, so any file that the workers see should be a source."""

from last_copies import empty
from open_bugs import open_bug, the_bug

from harness import write_records


@open_bug("the client notes a local file only if it is under a listed root")
def test_the_administrators_local_file_is_read_again(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", [b"a\n"]))
    empty(cluster, cluster.workers)
    submitted = cluster.attempt("submit", "data", "--seed=1", "--wait")
    with the_bug():
        assert submitted.returncode == 0, submitted.stderr
    assert cluster.run("cat", submitted.stdout.decode().strip()) == b"a\n"
