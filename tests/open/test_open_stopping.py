"""A node that has started since the metadata hosts stopped holds up the stop of all."""

import signal

import pytest
from open_bugs import open_bug, the_bug, within

from harness import wait_until


@open_bug("a node that has heard no coordinator cannot tell its workers that they stop")
@pytest.mark.large
def test_a_node_that_has_restarted_holds_up_no_other(make_nodes):
    def launch(index):
        flags = f"--workers={min(index, 1)}", f"--machine=m{index}", "--drain-on-term=840"
        nodes.launch(index, "--listen", nodes.host(index), *flags)

    nodes = make_nodes(named=1)
    try:
        for index in range(3):
            launch(index)
        nodes.await_workers(2)
        nodes.run("dataset", "add", "d", "-", input=b"a\n")
        for index, how in (0, signal.SIGTERM), (2, signal.SIGINT):
            nodes.running[index].send_signal(how)
            nodes.running[index].wait()
        launch(2)
        log = nodes.folder / "n2.log"
        wait_until(lambda: log.read_text().count("worker_started") == 2, "it is back")
        for index in 1, 2:
            nodes.running[index].terminate()
        with the_bug():
            assert within(100, lambda: nodes.running[1].poll() is not None)
    finally:
        for node in nodes.running.values():
            node.send_signal(signal.SIGINT)
            node.wait()
