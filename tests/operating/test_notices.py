"""A node that drains at SIGTERM uses its notice, unless it knows that there is no need."""

import os
import shutil
import signal
import subprocess
import time

import pytest

import reference
from harness import wait_until

RECORDS = [b"%d\n" % number for number in range(1000)]


def launch(nodes, index, notice=3000):
    """The metadata hosts have no workers."""
    flags = f"--workers={int(index >= len(nodes.hosts))}", f"--machine=m{index}"
    nodes.launch(index, "--listen", nodes.host(index), *flags, f"--drain-on-term={notice}")


def log_of(nodes, index):
    return (nodes.folder / f"n{index}.log").read_text()


def await_stop(nodes, *indexes):
    running = [nodes.running[index] for index in indexes]
    wait_until(lambda: all(node.poll() == 0 for node in running), "they have stopped")


@pytest.fixture
def start(make_nodes):
    made = []

    def start(named, workers, hosts_notice=3000):
        made.append(nodes := make_nodes(named=named))
        for index in range(named + workers):
            launch(nodes, index, hosts_notice if index < named else 3000)
        nodes.await_workers(workers)
        nodes.run("dataset", "add", "data", "-", input=b"".join(RECORDS))
        return nodes

    yield start
    for nodes in made:
        for node in nodes.running.values():
            node.send_signal(signal.SIGINT)
            node.wait()


@pytest.mark.parametrize("lacking", ["a successor", "the coordinator too", "it as well, later"])
def test_a_notice_waits_for_what_comes_in_time(start, lacking):
    nodes = start(named=1, workers=2)
    if lacking == "the coordinator too":
        nodes.running[0].terminate()
        await_stop(nodes, 0)
    for index in 1, 2:
        nodes.running[index].terminate()
    with pytest.raises(subprocess.TimeoutExpired):
        nodes.running[1].wait(20)
    if lacking == "it as well, later":
        nodes.running[0].terminate()
        await_stop(nodes, 0)
    if lacking != "a successor":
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


@pytest.mark.parametrize("hosts_notice", [0, 3000])
@pytest.mark.parametrize("children_too", [False, True])
def test_so_do_they_beside_hosts_that_do_not_drain_and_as_slurm_signals_them(
    start, hosts_notice, children_too
):
    nodes = start(3, workers=2, hosts_notice=hosts_notice)
    roles = ["workers", "coordinators", "etcd"] if children_too else []
    children = [one for i in nodes.running for role in roles for one in nodes.processes(i, role)]
    for process in *nodes.running.values(), *children:
        os.kill(process.pid, signal.SIGTERM)
    await_stop(nodes, *nodes.running)


def test_the_hosts_wait_for_a_node_that_is_signalled_a_little_late(start):
    nodes = start(named=1, workers=2)
    for index in 0, 1:
        nodes.running[index].terminate()
    time.sleep(8)
    nodes.running[2].terminate()
    await_stop(nodes, *nodes.running)


def test_a_host_stays_while_drains_need_its_member_of_etcd(start):
    nodes = start(named=3, workers=1)
    member = nodes.processes(1, "etcd")[0]
    member.pause()
    try:
        for index in 0, 3:
            nodes.running[index].terminate()
        with pytest.raises(subprocess.TimeoutExpired):
            nodes.running[0].wait(10)
        launch(nodes, 4)
        await_stop(nodes, 0, 3)
    finally:
        member.resume()
    assert "node_drained" in log_of(nodes, 3)


def test_a_maintenance_that_has_just_ended_excuses_no_drain(start):
    nodes = start(named=1, workers=2)
    name = f"{nodes.host(1)}-worker-0"
    nodes.run("maintain", name, "--for=1h")
    time.sleep(2)
    nodes.run("maintain", name, "--for=0s")
    nodes.running[0].send_signal(signal.SIGINT)
    await_stop(nodes, 0)
    nodes.running[1].terminate()
    with pytest.raises(subprocess.TimeoutExpired):
        nodes.running[1].wait(4)


def test_nodes_in_maintenance_can_be_stopped_after_the_metadata_hosts(start):
    nodes = start(named=1, workers=1)
    nodes.run("maintain", nodes.json("workers")["workers"][0]["name"], "--for=1h")
    for index in 0, 1:
        nodes.running[index].terminate()
        await_stop(nodes, index)


def test_also_if_one_of_three_is_back_without_a_quorum(start):
    nodes = start(named=3, workers=2)
    nodes.run("maintain", f"{nodes.host(3)}-worker-0", "--for=1h")
    for index in range(3):
        nodes.running[index].terminate()
    await_stop(nodes, *range(3))
    launch(nodes, 0)
    time.sleep(4)
    nodes.running[3].terminate()
    await_stop(nodes, 3)


def test_a_node_that_holds_nothing_needs_no_coordinator_to_stop(make_nodes):
    nodes = make_nodes(named=1)
    launch(nodes, 1)
    wait_until((nodes.folder / "n1/worker-0/blobs").exists, "its worker has started")
    nodes.running[1].terminate()
    await_stop(nodes, 1)
