"""A node that drains at SIGTERM uses its notice, unless it knows that there is no need."""

import shutil
import signal
import subprocess

import pytest

import reference
from harness import wait_until

RECORDS = [b"%d\n" % number for number in range(1000)]


def launch(nodes, index):
    """The metadata hosts have no workers."""
    flags = f"--workers={int(index >= len(nodes.hosts))}", f"--machine=m{index}"
    nodes.launch(index, "--listen", nodes.host(index), *flags, "--drain-on-term=3000")


def log_of(nodes, index):
    return (nodes.folder / f"n{index}.log").read_text()


def await_stop(nodes, *indexes):
    running = [nodes.running[index] for index in indexes]
    wait_until(lambda: all(node.poll() == 0 for node in running), "they have stopped")


@pytest.fixture
def start(make_nodes):
    made = []

    def start(named, workers):
        made.append(nodes := make_nodes(named=named))
        for index in range(named + workers):
            launch(nodes, index)
        nodes.await_workers(workers)
        nodes.run("dataset", "add", "data", "-", input=b"".join(RECORDS))
        return nodes

    yield start
    for nodes in made:
        for node in nodes.running.values():
            node.send_signal(signal.SIGINT)
            node.wait()


@pytest.mark.parametrize("lacking", ["a successor", "the coordinator too"])
def test_a_notice_waits_for_what_comes_in_time(start, lacking):
    nodes = start(named=1, workers=2)
    if lacking == "the coordinator too":
        nodes.running[0].terminate()
        await_stop(nodes, 0)
    for index in 1, 2:
        nodes.running[index].terminate()
    with pytest.raises(subprocess.TimeoutExpired):
        nodes.running[1].wait(20)
    if lacking == "the coordinator too":
        launch(nodes, 0)
    launch(nodes, 3)
    await_stop(nodes, 1, 2)
    for index in 1, 2:
        assert "node_drained" in log_of(nodes, index)
        shutil.rmtree(nodes.folder / f"n{index}")
        launch(nodes, index)
    nodes.await_workers(3)
    job = nodes.json("submit", "data", "--seed=1", "--wait")["job"]
    assert nodes.run("cat", job) == b"".join(reference.shuffle(RECORDS, "1"))


@pytest.mark.parametrize("named", [1, 3])
def test_nodes_that_are_all_stopped_at_once_wait_for_nothing(start, named):
    nodes = start(named, workers=2)
    for node in nodes.running.values():
        node.terminate()
    await_stop(nodes, *nodes.running)
    assert "the whole cluster is stopping" in log_of(nodes, named)


def test_nodes_in_maintenance_can_be_stopped_after_the_metadata_hosts(start):
    nodes = start(named=1, workers=1)
    nodes.run("maintain", nodes.json("workers")["workers"][0]["name"], "--for=1h")
    for index in 0, 1:
        nodes.running[index].terminate()
        await_stop(nodes, index)


def test_a_node_that_holds_nothing_needs_no_coordinator_to_stop(make_nodes):
    nodes = make_nodes(named=1)
    launch(nodes, 1)
    wait_until((nodes.folder / "n1/worker-0/blobs").exists, "its worker has started")
    nodes.running[1].terminate()
    await_stop(nodes, 1)
