"""A worker's /readyz says that the next machine may go."""

import contextlib
import http.client
import shutil
import signal

from harness import wait_until


def probe(nodes, index):
    """The status and the text, without a token."""
    link = http.client.HTTPConnection(nodes.host(index), 7405, timeout=30)
    with contextlib.closing(link), contextlib.suppress(ConnectionError):
        link.request("GET", "/readyz")
        response = link.getresponse()
        return response.status, response.read().decode()
    return 0, ""


def launch(nodes, index):
    nodes.launch(index, "--listen", nodes.host(index), f"--machine=m{index}")


def stop(nodes, index):
    nodes.running[index].send_signal(signal.SIGINT)
    nodes.running[index].wait()


def test_a_rollout_on_probes_replaces_every_disk_also_of_the_metadata_hosts(make_nodes):
    def blocks(index):
        return {path.name for path in nodes.folder.glob(f"n{index}/worker-0/blobs/*/block-0-*")}

    nodes = make_nodes(named=3)
    for index in range(3):
        launch(nodes, index)
    nodes.await_workers(3)
    nodes.run("dataset", "add", "d", "-", input=b"a\n")
    everything = blocks(0)
    assert everything
    for index in range(3):
        stop(nodes, index)
        assert probe(nodes, (index + 1) % 3)[0] == 503
        shutil.rmtree(nodes.folder / f"n{index}")
        launch(nodes, index)
        wait_until(lambda index=index: probe(nodes, index)[0] == 200, "it is ready")
        assert blocks(index) == everything
    assert nodes.run("cat", nodes.shuffle("d", "--seed=1")) == b"a\n"


def test_a_worker_is_not_ready_while_a_metadata_host_is_missing(make_nodes):
    nodes = make_nodes(named=3)
    for index in range(3):
        nodes.launch(index, "--listen", nodes.host(index), "--workers=0")
    launch(nodes, 3)
    wait_until(lambda: probe(nodes, 3)[0] == 200, "it is ready")
    stop(nodes, 2)
    assert probe(nodes, 3)[0] == 503
    wait_until(lambda: "etcd does not vote" in probe(nodes, 3)[1], "it says why")


def test_no_machine_may_go_once_the_only_metadata_host_knows_data(make_nodes):
    nodes = make_nodes(named=1)
    for index in range(3):
        launch(nodes, index)
    nodes.await_workers(3)
    wait_until(lambda: probe(nodes, 1)[0] == 200, "it is ready")
    nodes.run("dataset", "add", "d", "-", input=b"a\n")
    assert probe(nodes, 1)[0] == 503
    wait_until(lambda: "would not outlast one of its hosts" in probe(nodes, 1)[1], "it says why")
    wait_until(lambda: nodes.attempt("health").returncode == 0, "nothing is wrong")
