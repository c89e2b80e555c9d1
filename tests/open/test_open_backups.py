"""A backup replaces none that alone lists a confirmed dataset."""

import pytest
from open_bugs import open_bug, the_bug
from restoring import lose_metadata

BY_ID = open_bug("backups are compared by the ids and states of datasets, not by their contents")


@pytest.mark.parametrize("reloaded", [False, pytest.param(True, marks=BY_ID)])
def test_a_backup_replaces_none_with_other_records(start_cluster, tmp_path, reloaded):
    cluster = start_cluster(workers=1, coordinators=1)
    older, newer = tmp_path / "older", tmp_path / "newer"
    add = "dataset", "add", "web", "-"
    cluster.run(*add, "--part=0/2", input=b"one\n")
    cluster.run("backup", older)
    cluster.run(*add, "--part=1/2", input=b"two\n")
    cluster.run("backup", newer)
    lose_metadata(cluster)
    cluster.run("restore", older)
    if reloaded:
        cluster.attempt(*add, "--part=1/2", input=b"other\n")
    result = cluster.attempt("backup", newer)
    with the_bug():
        assert "not replaced" in result.stderr
