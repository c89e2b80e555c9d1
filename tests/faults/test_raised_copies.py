"""`health` just after the datasets have come to be owed more copies."""

from harness import wait_until


def test_health_does_not_pass_by_the_earlier_number(make_nodes, tmp_path):
    def start_host(copies):
        nodes.launch(0, "--listen", nodes.host(0), "--workers=0", f"--copies={copies}")

    def passes():
        return nodes.attempt("health").returncode == 0

    nodes = make_nodes(1)
    start_host(copies=1)
    for index in 1, 2, 3:
        nodes.launch(index, "--listen", nodes.host(index), f"--machine=m{index}")
    nodes.await_workers(3)
    nodes.run("dataset", "add", "data", "-", input=b"record\n")
    wait_until(passes, "it has its one copy")
    nodes.running[0].terminate()
    nodes.running[0].wait()
    start_host(copies=2)
    wait_until(passes, "it has three")
    assert len([*tmp_path.glob("n*/worker-*/blobs/*/block-0*")]) == 3


def test_health_fails_once_an_undrain_calls_for_more_copies(start_cluster):
    cluster = start_cluster(workers=3, coordinators=1)
    cluster.run("drain", "worker-0", "--wait")
    cluster.run("dataset", "add", "data", "-", input=b"record\n")
    wait_until(lambda: cluster.attempt("health").returncode == 0, "two copies are enough")
    cluster.run("undrain", "worker-0")
    passes = cluster.attempt("health").returncode == 0
    copies = len([*cluster.folder.glob("worker-*/blobs/*/block-0*")])
    assert not passes or copies == 3
