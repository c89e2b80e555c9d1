"""Coordinators that wait for a worker which could tell of a rollback."""

import shutil
import signal

import pytest
from open_bugs import within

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
    assert not within(5, lambda: status(nodes, "/v1/jobs") == 200)

    nodes.run("team", "add", "b")  # The cluster goes on, and both machines have then run in it.
    nodes.run("team", "rm", "b")
    halt(nodes, 0, 4)
    for count, index in enumerate([0, 4], 1):
        nodes.launch(index)
        nodes.await_workers(count)
    assert not within(3, lambda: status(nodes, "/v1/jobs") == 200)
    nodes.launch(1)
    wait_until(lambda: status(nodes, "/v1/jobs") == 401, "a worker tells of the rollback")


def test_a_coordinator_that_waits_for_a_witness_is_not_ready(nodes, tmp_path):
    wait_until(lambda: any(tmp_path.glob("n1/worker-0/seen-*")), "a worker can be a witness")
    halt(nodes, 0, 1, 2, 3)
    nodes.launch(0)
    nodes.await_workers(1)
    assert not within(
        5, lambda: (status(nodes, "/readyz"), status(nodes, "/v1/jobs")) == (200, 503)
    )
    nodes.launch(1)
    wait_until(lambda: status(nodes, "/readyz") == 200, "one witness of three is enough")
    # A token's last verdict is kept for a moment.
    wait_until(lambda: status(nodes, "/v1/jobs") == 200, "the token is taken")
