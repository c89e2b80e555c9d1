"""A restore brings back no epoch that retention has removed."""

from open_bugs import open_bug, the_bug, within
from restoring import lose_metadata

BUG = open_bug(
    "workers that just fell silent count as live, and the failure is dropped", strict=False
)


@BUG
def test_an_epoch_that_keep_last_removed_stays_removed(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    cluster.run("dataset", "add", "a", "-", input=b"one\n")
    first = cluster.shuffle("a", "--seed=1", "--keep-last=1")
    cluster.run("backup", tmp_path / "backup")

    def is_gone():
        return cluster.request("GET", f"/v1/jobs/{first}").status == 404

    cluster.shuffle("a", "--seed=1", "--keep-last=1", "--epoch=1")
    cluster.workers[0].pause()
    was_gone = within(20, is_gone)
    cluster.workers[0].kill()
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup")
    with the_bug():
        assert not was_gone or within(15, is_gone)
