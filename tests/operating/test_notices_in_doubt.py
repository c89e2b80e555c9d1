"""A node with notice stays if a fault leaves it in doubt whether data still needs it."""

import signal
import time

import pytest
from open_bugs import within

from harness import wait_until


def launch(nodes, index, workers=1):
    flags = f"--workers={workers}", f"--machine=m{index}", "--drain-on-term=840"
    nodes.launch(index, "--listen", nodes.host(index), *flags)


def stops_within(seconds, node):
    return within(seconds, lambda: node.poll() is not None)


@pytest.fixture
def start(make_nodes):
    made = []

    def start(named):
        made.append(nodes := make_nodes(named=named))
        for index in range(named):
            launch(nodes, index, 0)
        for index in range(named, named + 3):
            launch(nodes, index)
        nodes.await_workers(3)
        nodes.run("dataset", "add", "d", "-", input=b"a\n")
        return nodes

    yield start
    for node in made[0].running.values():
        node.send_signal(signal.SIGCONT)
        node.send_signal(signal.SIGINT)
        node.wait()


def test_a_host_stays_for_a_drain_that_it_hears_of_late(start):
    nodes = start(3)
    host, holder = nodes.running[0], nodes.running[3]
    time.sleep(2)
    holder.send_signal(signal.SIGSTOP)
    holder.terminate()
    host.terminate()
    time.sleep(8)
    holder.send_signal(signal.SIGCONT)
    assert not stops_within(5, host)


def test_a_drained_host_takes_no_last_copy_away(start):
    nodes = start(3)
    nodes.running[0].send_signal(signal.SIGINT)
    nodes.running[0].wait()
    launch(nodes, 0)
    nodes.await_workers(4)
    time.sleep(8)
    host = nodes.running[0]
    for index in 0, 3, 4, 5:
        nodes.running[index].terminate()
    wait_until(lambda: "node_drained" in (nodes.folder / "n0.log").read_text(), "it is drained")
    time.sleep(2)
    assert host.poll() is None
    host.send_signal(signal.SIGSTOP)
    time.sleep(16)
    host.send_signal(signal.SIGCONT)
    assert not stops_within(12, host)
