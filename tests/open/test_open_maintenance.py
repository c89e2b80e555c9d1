"""A node in maintenance stops with the words of one that has handed its data on."""

import signal

from open_bugs import open_bug, the_bug


@open_bug("a node is told only that nothing is awaited", strict=False)
def test_a_node_that_keeps_its_data_does_not_say_that_it_is_drained(make_nodes, tmp_path):
    nodes = make_nodes(named=1)
    for index in range(2):
        flags = f"--workers={index}", f"--machine=m{index}", "--drain-on-term=100"
        nodes.launch(index, "--listen", nodes.host(index), *flags)
    try:
        nodes.await_workers(1)
        nodes.run("dataset", "add", "data", "-", input=b"a\n")
        nodes.run("maintain", f"{nodes.host(1)}-worker-0", "--for=1h")
        nodes.running[1].terminate()
        nodes.running[1].wait()
    finally:
        for node in nodes.running.values():
            node.send_signal(signal.SIGINT)
            node.wait()
    with the_bug():
        assert "node_drained" not in (tmp_path / "n1.log").read_text()
