"""Nothing tells `health` that a removed cache's file has kept its bytes."""

from last_copies import empty, problems
from open_bugs import open_bug, the_bug, within

from harness import write_records


@open_bug("health compares only times, and a removed cache cannot be loaded again")
def test_health_passes_once_a_removed_caches_file_has_been_read_again(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", [b"a\n"]), "--cache")
    job = cluster.shuffle("data", "--seed=1")
    cluster.run("dataset", "rm", "data")
    write_records(tmp_path / "a.txt", [b"a\n"])
    empty(cluster, cluster.workers)
    assert cluster.run("cat", job) == b"a\n"
    with the_bug():
        assert within(5, lambda: cluster.attempt("health").returncode == 0), problems(cluster)
