"""A restore does not know that a drain had ended."""

from open_bugs import open_bug, the_bug
from restoring import lose_metadata_while_off


@open_bug("a worker that had retired before the backup is in doubt too")
def test_a_drain_that_had_ended_stays_so(start_cluster, tmp_path):
    cluster = start_cluster(workers=6, coordinators=1)
    cluster.run("dataset", "add", "d", "-", input=b"a\n")
    retired = cluster.workers[-1]
    cluster.run("drain", retired.name, "--wait")
    cluster.run("backup", tmp_path / "backup")
    lose_metadata_while_off(cluster, [retired])
    retired.kill()
    cluster.run("restore", tmp_path / "backup")
    again = cluster.attempt("drain", retired.name, "--wait", under=("timeout", 15))
    with the_bug():
        assert again.returncode == 0, again.stderr
