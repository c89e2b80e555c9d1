"""After a restore, the drain of switched-off workers must not release newer data's only copies."""

import pytest
from open_bugs import open_bug, the_bug

# By chance they also hold all copies of `earlier`, and the drain waits for that reason.
BUG = open_bug("only orphans that a live worker shows make such a drain wait", strict=False)


def restore(cluster, backup):
    for coordinator in cluster.coordinators:
        coordinator.kill()
    for member in cluster.etcd:
        member.wipe()
    cluster.up()
    cluster.run("restore", backup)


@BUG
@pytest.mark.parametrize("newer", ["part", "dataset"])
def test_a_drain_keeps_what_a_newer_backup_knows(start_cluster, tmp_path, newer):
    cluster = start_cluster(workers=7 if newer == "part" else 13)
    cluster.run("dataset", "add", "earlier", "-", input=b"a\n")
    if newer == "part":
        cluster.run("dataset", "add", "d", "-", "--part=0/2", input=b"b\n")
    cluster.run("backup", tmp_path / "older")
    cluster.run("dataset", "add", "d", "-", *["--part=1/2"][: newer == "part"], input=b"c\n")
    (owner,) = (x["id"] for x in cluster.json("dataset", "list")["datasets"] if x["name"] == "d")
    restore(cluster, tmp_path / "older")

    def holders(name):
        return [one for one in cluster.workers if any(one.dir.glob(f"blobs/{owner}/{name}"))]

    block = "block-1-*" if newer == "part" else "block-0-*"
    leaving = holders(block if newer == "part" else "*")
    for worker in leaving:
        worker.kill()
    drain = cluster.attempt("drain", *(x.name for x in leaving), "--wait", under=("timeout", 30))
    with the_bug():
        assert drain.returncode or set(holders(block)) - set(leaving), drain.stdout
