"""Open bugs of backups, restores and upgrades."""

from open_bugs import open_bug, the_bug
from released import add_team_of_0_2_0
from restoring import lose_metadata

from harness import wait_until


@open_bug("the root as it was typed counts as withdrawn, so that a later withdrawal holds")
def test_a_backup_from_before_the_upgrade_keeps_a_linked_root(start_cluster, tmp_path):
    def roots():
        return cluster.json("team", "list")["teams"][0]["roots"]

    cluster = start_cluster(workers=1, coordinators=1)
    (tmp_path / "disk/vision").mkdir(parents=True)
    (tmp_path / "scratch").symlink_to("disk")
    cluster.run("dataset", "add", "data", "-", input=b"one\n")
    add_team_of_0_2_0(cluster, "team", tmp_path / "scratch/vision")
    cluster.run("backup", tmp_path / "before.json")
    cluster.down()
    cluster.up()
    wait_until(lambda: roots() == [str(tmp_path / "disk/vision")], "the root is resolved")
    wait_until(lambda: cluster.workers[0].marks() == 1, "the worker knows")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "before.json")
    with the_bug():
        assert roots() != []
