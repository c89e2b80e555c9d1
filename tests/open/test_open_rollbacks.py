"""Open bugs of coordinators that wait for a witness, and of workers that start after a restore."""

import shutil
import signal

import pytest
from open_bugs import open_bug, the_bug, within
from restoring import drained, lose_metadata_while_off

from harness import Cluster, wait_until


def halt(nodes, *indices):
    for index in indices:
        nodes.running[index].send_signal(signal.SIGINT)
    for index in indices:
        nodes.running.pop(index).wait()


def status(nodes, path):
    """For the team's token."""
    return Cluster.request(nodes, "GET", path).status


@pytest.fixture
def nodes(make_nodes):
    """A metadata host and three other machines, with one team."""
    nodes = make_nodes(named=1)
    for index in range(4):
        nodes.launch(index)
    nodes.await_workers(4)
    nodes.url, nodes.token = nodes.environment["ESHUF_URL"], nodes.json("team", "add", "a")["token"]
    wait_until(lambda: nodes.attempt("health").returncode == 0, "the cluster is healthy")
    yield nodes
    halt(nodes, *nodes.running)


@open_bug("any live worker of another machine counts as a witness", strict=False)
def test_an_empty_worker_is_no_witness_against_a_rollback(nodes, tmp_path):
    halt(nodes, 0)
    shutil.copytree(tmp_path / "n0", tmp_path / "old")
    nodes.launch(0)
    nodes.await_workers(4)
    nodes.run("team", "revoke", "a", nodes.token)
    halt(nodes, 0, 1, 2, 3)
    shutil.rmtree(tmp_path / "n0")
    (tmp_path / "old").rename(tmp_path / "n0")
    for count, index in enumerate([0, 4], 1):
        nodes.launch(index)
        nodes.await_workers(count)
    with the_bug():
        assert not within(5, lambda: status(nodes, "/v1/jobs") == 200)


@open_bug("readiness does not ask whether teams are refused", strict=False)
def test_a_coordinator_that_waits_for_a_witness_is_not_ready(nodes):
    halt(nodes, 0, 1, 2, 3)
    nodes.launch(0)
    nodes.await_workers(1)
    with the_bug():
        assert not within(
            5, lambda: (status(nodes, "/readyz"), status(nodes, "/v1/jobs")) == (200, 503)
        )


@pytest.mark.large
@open_bug("only drains are repeated when a worker's marks arrive", strict=False)
def test_workers_that_start_after_a_restore_stay_undrained(start_cluster, tmp_path):
    cluster = start_cluster(workers=2, coordinators=1)
    cluster.run("drain", "worker-1")
    cluster.run("backup", tmp_path / "backup")
    cluster.run("undrain", "worker-1")
    wait_until(lambda: all(worker.marks() == 2 for worker in cluster.workers), "they remember")
    lose_metadata_while_off(cluster, cluster.workers)
    cluster.run("restore", tmp_path / "backup")
    for worker in cluster.workers:
        worker.resume()
    wait_until(lambda: len(cluster.json("workers")["workers"]) == 2, "both are listed")
    with the_bug():
        assert within(10, lambda: drained(cluster) == [])
