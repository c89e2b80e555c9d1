"""Data that is newer than a restored backup is still confirmed data."""

from restoring import lose_metadata

import made_up
import reference


def test_a_drain_saves_what_only_a_later_backup_knows(start_cluster, tmp_path):
    cluster = start_cluster(workers=6, coordinators=1)
    first, others = ([one.name for one in cluster.workers[n : n + 3]] for n in (0, 3))
    cluster.run("dataset", "add", "old", "-", input=b"a\n")
    cluster.run("backup", tmp_path / "old.json")
    cluster.run("drain", *others, "--wait")
    records = made_up.typical(5000)
    cluster.run("dataset", "add", "new", "-", input=b"".join(records))
    job = cluster.shuffle("new", "--seed=1")
    cluster.run("undrain", *others)
    cluster.run("backup", tmp_path / "new.json")

    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "old.json")
    cluster.run("drain", *first, "--wait")
    for worker in cluster.workers[:3]:
        worker.wipe()

    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "new.json")
    for seed, epoch in (1, job), (2, cluster.shuffle("new", "--seed=2")):
        assert cluster.run("cat", epoch) == b"".join(reference.shuffle(records, seed))
