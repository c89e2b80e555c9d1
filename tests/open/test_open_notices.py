"""Open bugs of nodes that drain at SIGTERM."""

import pytest
from open_bugs import open_bug, the_bug, within


@open_bug("a node takes the whole cluster to be stopping, though a successor may still come")
@pytest.mark.parametrize("stopped_first", [0, 2], ids=["coordinator", "other worker"])
def test_a_notice_waits_for_what_comes_back_in_time(make_nodes, stopped_first):
    nodes = make_nodes(named=1)
    for index, workers in enumerate([0, 1, 1]):
        flags = f"--workers={workers}", "--drain-on-term=40"
        nodes.launch(index, "--listen", nodes.host(index), *flags)
    nodes.await_workers(2)
    nodes.run("dataset", "add", "data", "-", input=b"a\n")
    for index in stopped_first, 1:
        nodes.running[index].terminate()
    with the_bug():
        assert not within(35, lambda: "drain_given_up" in (nodes.folder / "n1.log").read_text())
