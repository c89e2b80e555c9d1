"""A drain that was given before a rollback's snapshot counts as given since the rollback."""

import pytest
from open_bugs import open_bug, the_bug, within
from restoring import drained, put_back, save

from harness import add_team, wait_until


@pytest.mark.parametrize(
    "drain_is_older",
    [
        pytest.param(
            True,
            marks=open_bug(
                "the old metadata's `restore/drain/` entry outranks the workers' undrain"
            ),
        ),
        False,
    ],
)
def test_a_rollback_undoes_no_undrain(start_cluster, tmp_path, drain_is_older):
    cluster = start_cluster(workers=2, coordinators=1)
    add_team(cluster, "a")
    disks = [member.dir for member in cluster.etcd]
    if drain_is_older:
        cluster.run("drain", "worker-1")
    cluster.down()
    save(disks, tmp_path / "old")
    cluster.up()
    cluster.run("drain", "worker-1")
    cluster.run("undrain", "worker-1")
    wait_until(lambda: all(worker.marks() == 2 for worker in cluster.workers), "they remember")
    cluster.run("team", "set", "a", "--max-jobs=9")  # The folders then know how far etcd has got.
    cluster.down()
    put_back(disks, tmp_path / "old")
    cluster.up()
    wait_until(lambda: cluster.json("team", "list")["teams"][0]["closed"], "it is noticed")
    with the_bug():
        assert within(15, lambda: drained(cluster) == [])
        assert [worker.marks() for worker in cluster.workers] == [2, 2]
