"""Open bugs of racks."""

from open_bugs import open_bug, the_bug

from harness import wait_until


@open_bug("the healer's report stays current when a rack is added by an undrain", strict=False)
def test_health_fails_once_an_undrain_calls_for_more_racks(make_nodes, tmp_path):
    nodes = make_nodes(1)
    for index in range(5):
        place = f"--machine=m{index}", f"--rack=r{index // 2}"
        nodes.launch(index, "--listen", nodes.host(index), *place)
    nodes.await_workers(5)
    [last] = [one["name"] for one in nodes.json("workers")["workers"] if one["rack"] == "r2"]
    nodes.run("drain", last, "--wait")
    nodes.run("dataset", "add", "data", "-", input=b"record\n")
    wait_until(lambda: nodes.attempt("health").returncode == 0, "two racks are enough")
    nodes.run("undrain", last)
    passes = nodes.attempt("health").returncode == 0
    with the_bug():
        assert not passes or any(tmp_path.glob("n4/worker-*/blobs/*/block-0*"))
