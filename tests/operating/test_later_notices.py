"""Notices to most machines must save the data, also if they come a few seconds apart."""

import base64
import random
import signal
import time


def test_eight_of_nine_machines_get_notice(make_nodes):
    def blocks(index):
        return {path.name for path in nodes.folder.glob(f"n{index}/worker-0/blobs/*/block-0-*")}

    def give_notice(indexes):
        for index in indexes:
            nodes.running[index].terminate()
        for index in indexes:
            nodes.running[index].wait()

    nodes = make_nodes(named=1)
    try:
        for index in range(10):
            flags = f"--workers={int(index > 0)}", f"--machine=m{index}", "--drain-on-term=25"
            nodes.launch(index, "--listen", nodes.host(index), *flags)
        nodes.await_workers(9)
        nodes.run(
            "dataset", "add", "d", "-", input=base64.encodebytes(random.randbytes(15_000_000))
        )
        rest = range(1, 10)
        everything = set().union(*map(blocks, rest))
        give_notice(range(1, 6))
        time.sleep(5)  # They fall silent.
        rest = range(6, 10)
        stays, *rest = sorted(rest, key=lambda index: len(blocks(index)))
        give_notice(rest)
        gave_up = [i for i in range(10) if "given_up" in (nodes.folder / f"n{i}.log").read_text()]
        lost = everything - blocks(stays)
        assert (lost, gave_up) == (set(), [])
    finally:
        for node in nodes.running.values():
            node.send_signal(signal.SIGINT)
            node.wait()
