"""Open bugs of what follows a restore."""

from open_bugs import open_bug, the_bug
from restoring import lose_metadata

from harness import add_team, write_records


@open_bug("a root that is replaced counts as withdrawn, and the backup lacks the wider one")
def test_a_team_keeps_a_root_that_was_widened_after_the_backup(start_cluster, tmp_path):
    cluster, file = start_cluster(), write_records(tmp_path / "all/web/a.txt", [b"a\n"])
    team = add_team(cluster, "vision")
    cluster.run("team", "set", "vision", "--root", tmp_path / "all/web")
    cluster.run("backup", tmp_path / "backup")
    cluster.run("team", "set", "vision", "--root", tmp_path / "all")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup")
    with the_bug():
        team.run("dataset", "add", "web", file, "--in-place")
