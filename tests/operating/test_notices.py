"""A node that drains at SIGTERM uses its notice, unless the operator has excused it."""

import os
import shutil
import signal
import subprocess
import time

import pytest

import reference
from harness import add_team, wait_until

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


@pytest.mark.parametrize("host_stops", ["never", "before", "with them", "later"])
def test_a_notice_waits_for_a_successor_whenever_the_host_restarts(start, host_stops):
    def stop_host_if(moment):
        if host_stops == moment:
            nodes.running[0].terminate()
            await_stop(nodes, 0)

    nodes = start(named=1, workers=2, hosts_notice=0)
    stop_host_if("before")
    for index in 1, 2:
        nodes.running[index].terminate()
    stop_host_if("with them")
    with pytest.raises(subprocess.TimeoutExpired):
        nodes.running[1].wait(20)
    stop_host_if("later")
    if host_stops != "never":
        launch(nodes, 0, notice=0)
    launch(nodes, 3)
    await_stop(nodes, 1, 2)
    for index in 1, 2:
        assert "node_drained" in log_of(nodes, index)
        shutil.rmtree(nodes.folder / f"n{index}")
        launch(nodes, index)
    nodes.await_workers(3)
    job = nodes.json("submit", "data", "--seed=1", "--wait")["job"]
    assert nodes.run("cat", job) == b"".join(reference.shuffle(RECORDS, "1"))


@pytest.mark.parametrize("hosts_notice", [0, 3000])
def test_after_cluster_stop_nodes_stop_one_by_one_and_later_drain_again(start, hosts_notice):
    nodes = start(named=3, workers=2, hosts_notice=hosts_notice)
    assert nodes.json("cluster", "stop") == {"seconds": 600, "unreached": [], "all_known": True}
    for index in range(5):
        nodes.running[index].terminate()
        await_stop(nodes, index)
        assert "node_draining" not in log_of(nodes, index)
    for index in range(5):
        launch(nodes, index)
    nodes.await_workers(2)
    nodes.running[3].terminate()
    await_stop(nodes, 3)
    assert "node_drained" in log_of(nodes, 3)


def test_cluster_stop_ends_drains_also_after_a_signal_to_every_process(start):
    nodes = start(named=3, workers=2)
    roles = "workers", "coordinators", "etcd"
    children = [one for i in nodes.running for role in roles for one in nodes.processes(i, role)]
    for process in *nodes.running.values(), *children:
        os.kill(process.pid, signal.SIGTERM)
    with pytest.raises(subprocess.TimeoutExpired):
        nodes.running[3].wait(10)
    nodes.run("cluster", "stop")
    await_stop(nodes, *nodes.running)


def test_cluster_stop_names_what_it_did_not_reach_and_needs_no_quorum(start):
    nodes = start(named=3, workers=2)
    for index in 1, 2, 3:
        nodes.running[index].send_signal(signal.SIGINT)
        await_stop(nodes, index)
    said = nodes.fail("cluster", "stop")
    assert [index for index in range(5) if nodes.host(index) in said] == [1, 2, 3]
    for index in 0, 4:
        nodes.running[index].terminate()
        await_stop(nodes, index)


def test_only_the_administrator_stops_a_cluster(cluster, name):
    assert add_team(cluster, name).request("POST", "/v1/cluster/stop", {}).status == 403
    assert cluster.json("cluster", "stop")["unreached"] == []
    assert "cluster.stop" in [event["action"] for event in cluster.json("events")["events"]]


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


def test_a_node_in_maintenance_stops_without_a_drain(start):
    nodes = start(named=1, workers=1)
    nodes.run("maintain", nodes.json("workers")["workers"][0]["name"], "--for=1h")
    nodes.running[1].terminate()
    await_stop(nodes, 1)
    assert any(nodes.folder.glob("n1/worker-0/blobs/*/block-*"))
    assert "node_in_maintenance" in log_of(nodes, 1)
    assert "node_drained" not in log_of(nodes, 1)


@pytest.mark.parametrize("stalls", [False, True], ids=["plain", "a coordinator stalls"])
def test_so_do_all_nodes_that_are_in_maintenance_and_signalled_together(make_nodes, stalls):
    nodes = make_nodes(named=3)
    for index in range(4):
        flags = f"--machine=m{index}", "--drain-on-term=100"
        nodes.launch(index, "--listen", nodes.host(index), *flags)
    nodes.await_workers(4)
    nodes.run("dataset", "add", "data", "-", input=b"".join(RECORDS))
    [coordinator] = nodes.processes(1, "coordinators")
    if stalls:
        coordinator.pause()
    nodes.run("maintain", *(one["name"] for one in nodes.json("workers")["workers"]), "--for=1h")
    for node in nodes.running.values():
        node.terminate()
    if stalls:
        await_stop(nodes, 0, 2, 3)
        coordinator.resume()
    await_stop(nodes, 0, 1, 2, 3)
    assert [index for index in range(4) if "drain_given_up" in log_of(nodes, index)] == []


def test_a_node_that_holds_nothing_needs_no_coordinator_to_stop(make_nodes):
    nodes = make_nodes(named=1)
    launch(nodes, 1)
    wait_until((nodes.folder / "n1/worker-0/blobs").exists, "its worker has started")
    nodes.running[1].terminate()
    await_stop(nodes, 1)
