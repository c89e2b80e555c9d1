"""A node says `node_drained` with nothing moved, because of a maintenance that has been ended."""

import signal
import time

import pytest

from harness import wait_until


@pytest.mark.parametrize("lasted", [4, 4.7, 5.4])
def test_a_drain_outlasts_a_coordinators_pause(make_nodes, lasted):
    def log_of(index):
        return (nodes.folder / f"n{index}.log").read_text()

    def holders():
        return {i for i in range(8) if any(nodes.folder.glob(f"n{i}/worker-0/blobs/*/block-0*"))}

    nodes = make_nodes(named=1)
    for index in range(8):
        flags = f"--workers={min(index, 1)}", f"--machine=m{index}", "--drain-on-term=100"
        nodes.launch(index, "--listen", nodes.host(index), *flags)
    try:
        nodes.await_workers(7)
        nodes.run("dataset", "add", "data", "-", input=b"a\n")
        leaving, coordinator = holders(), nodes.processes(0, "coordinators")[0]
        names = [f"{nodes.host(index)}-worker-0" for index in leaving]
        nodes.run("maintain", *names, "--for=1h")
        time.sleep(lasted)
        nodes.run("maintain", *names, "--for=0s")
        for index in leaving:
            nodes.running[index].terminate()
        wait_until(lambda: all("node_drain" in log_of(index) for index in leaving), "they drain")
        coordinator.pause()
        time.sleep(5)
        coordinator.resume()
        for index in leaving:
            nodes.running[index].wait()
            assert "node_drained" in log_of(index)
        assert holders() - leaving, "every copy has left"
    finally:
        for node in nodes.running.values():
            node.send_signal(signal.SIGINT)
            node.wait()
