"""What `backup` does to the files beside which it writes."""

from restoring import lose_metadata

from harness import wait_until


def test_a_backup_replaces_none_with_other_records(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    older, newer = tmp_path / "older", tmp_path / "newer"
    add = "dataset", "add", "web", "-"
    cluster.run(*add, "--part=0/2", input=b"one\n")
    cluster.run("backup", older)
    cluster.run(*add, "--part=1/2", input=b"two\n")
    cluster.run("backup", newer)
    for records in b"other\n", b"two\n":
        lose_metadata(cluster)
        cluster.run("restore", older)
        assert "not replaced" in cluster.fail("backup", newer)
        cluster.run(*add, "--part=1/2", input=records)
        if records == b"other\n":
            assert "not replaced" in cluster.fail("backup", newer)
    cluster.run("backup", newer)


def test_a_backup_removes_the_drafts_of_killed_ones_only(start_cluster, tmp_path):
    cluster, path = start_cluster(workers=1, coordinators=1), tmp_path / "backup.json"
    cluster.coordinators[0].pause()
    with cluster.start("backup", path) as killed, cluster.start("backup", path) as first:
        drafts = [tmp_path / f".backup.json.{each.pid}.draft" for each in (killed, first)]
        wait_until(lambda: all(draft.exists() for draft in drafts), "both have begun")
        killed.kill()
        killed.wait()
        with cluster.start("backup", path) as second:
            wait_until((tmp_path / f".backup.json.{second.pid}.draft").exists, "it has begun")
            left = [draft.exists() for draft in drafts]
            cluster.coordinators[0].resume()
            for each in first, second:
                each.communicate()
    assert (left, first.returncode, second.returncode) == ([False, True], 0, 0)
    assert list(tmp_path.iterdir()) == [path]
    assert path.stat().st_mode & 0o777 == 0o600
