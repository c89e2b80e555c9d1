"""A backup of 0.2.0 has its roots as they were typed, links and all."""

import pytest
from released import add_team_of_0_2_0
from restoring import lose_metadata, restore_and_confirm

from harness import wait_until


@pytest.mark.parametrize("since", ["nothing", "withdrawn", "relinked"])
def test_a_backup_from_before_the_upgrade_keeps_a_linked_root(start_cluster, tmp_path, since):
    def roots():
        return cluster.json("team", "list")["teams"][0]["roots"]

    cluster, real = start_cluster(workers=1, coordinators=1), tmp_path / "disk/vision"
    real.mkdir(parents=True)
    (tmp_path / "scratch").symlink_to("disk")
    cluster.run("dataset", "add", "data", "-", input=b"one\n")
    add_team_of_0_2_0(cluster, "team", tmp_path / "scratch/vision")
    cluster.run("backup", tmp_path / "before.json")
    cluster.down()
    cluster.up()
    wait_until(lambda: roots() == [str(real)], "the root is resolved")
    wait_until(lambda: cluster.workers[0].marks() == 2, "the worker knows")
    if since == "withdrawn":
        cluster.run("team", "set", "team", "--no-roots")
    if since == "relinked":
        (tmp_path / "other/vision").mkdir(parents=True)
        (tmp_path / "scratch").unlink()
        (tmp_path / "scratch").symlink_to("other")
    lose_metadata(cluster)
    restore_and_confirm(cluster, tmp_path / "before.json")
    assert roots() == ([str(real)] if since == "nothing" else [])
