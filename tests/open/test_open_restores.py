"""Open bugs of restores and upgrades."""

from open_bugs import open_bug, the_bug, within
from test_restore import lose_metadata
from test_upgrade import COUNT_OF_3, DRAIN, add_team_of_0_2_0, upgrade_after

from harness import wait_until


@open_bug("the workers cannot tell whether a removal held, or who still needs the data")
def test_a_restore_brings_back_no_removed_dataset(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.run("dataset", "add", "data", "-", input=b"one\n")
    cluster.run("backup", tmp_path / "backup.json")
    cluster.run("dataset", "rm", "data")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup.json")
    with the_bug():
        assert cluster.json("dataset", "list")["datasets"] == []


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
    wait_until((cluster.workers[0].dir / "revoked").exists, "the worker knows")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "before.json")
    with the_bug():
        assert roots() != []


@open_bug("the metadata is the same as when a machine is absent")
def test_a_count_that_includes_a_drained_machine_invents_none(start_cluster):
    cluster = start_cluster(coordinators=1)
    upgrade_after(cluster, DRAIN, COUNT_OF_3)
    with the_bug():
        assert within(10, lambda: cluster.attempt("health").returncode == 0)
