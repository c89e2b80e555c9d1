"""After two long stalls, one dead machine and a small job must not use up a notice."""

import base64
import os
import signal
import time

import pytest
from open_bugs import open_bug, the_bug

BUG = open_bug("a drain waits for jobs, which wait two minutes for the dead worker")


@BUG
@pytest.mark.large
def test_a_notice_ends_in_time_beside_a_job(make_nodes):
    nodes = make_nodes(named=1)
    for index in range(8):
        flags = f"--workers={int(index > 0)}", f"--machine=m{index}", "--drain-on-term=45"
        nodes.launch(index, "--listen", nodes.host(index), *flags)
    nodes.await_workers(7)
    workers = [nodes.processes(index, "workers")[0] for index in range(1, 8)]
    try:
        nodes.run("dataset", "add", "d", "-", input=base64.encodebytes(os.urandom(30_000_000)))
        for _ in range(2):
            for worker in workers:
                worker.pause()
            time.sleep(40)
            for worker in workers:
                worker.resume()
            time.sleep(4)
        workers[0].pause()  # As a machine without power, it closes no connection.
        nodes.run("submit", "d", "--seed=1")
        time.sleep(3)
        nodes.running[2].terminate()
        nodes.running[2].wait()
        log = (nodes.folder / "n2.log").read_text()
        with the_bug():
            assert "node_drained" in log
    finally:
        for worker in workers:
            if worker.alive():
                worker.resume()
        for node in nodes.running.values():
            node.send_signal(signal.SIGINT)
            node.wait()
