"""A backup removes the drafts of dead ones, and those only."""


def test_backups_that_start_together_all_succeed(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    cluster.run("team", "add", "a")
    for _ in range(40):
        backups = [cluster.start("backup", tmp_path / "backup") for _ in range(6)]
        errors = [backup.communicate()[1] for backup in backups]
        assert not any(backup.returncode for backup in backups), errors
