"""A repair does not go round a worker that it loses, but waits for the healer."""

import base64
import os
import subprocess
import time

import pytest
from open_bugs import open_bug, the_bug, within

BUG = open_bug("a refused repair repeats its list, and sends no copy", strict=False)


@pytest.mark.parametrize(
    "case", [pytest.param("dies", marks=BUG), pytest.param("maintained", marks=BUG), "control"]
)
@pytest.mark.large
def test_a_repair_goes_round_one_lost_worker(start_cluster, case):
    cluster = start_cluster(workers=6, coordinators=1)
    data = base64.encodebytes(os.urandom(30_000_000))
    cluster.run("dataset", "add", "d", "-", input=data)
    for worker in cluster.workers:
        worker.kill()
    for worker in cluster.workers:
        worker.wipe()
    cluster.up()
    assert within(90, lambda: cluster.json("dataset", "list")["datasets"][0]["state"] == "damaged")
    with cluster.start("dataset", "add", "d", "-", stdin=subprocess.PIPE) as repair:
        repair.stdin.write(data)
        repair.stdin.flush()
        time.sleep(4)
        if case == "maintained":
            cluster.run("maintain", cluster.workers[0].name, "--for=1h")
        if case != "control":
            cluster.workers[0].kill()
        repair.stdin.close()
        began = time.monotonic()
        said = repair.stderr.read()
    took = time.monotonic() - began
    with the_bug():
        assert (repair.returncode, took < 50) == (0, True), said
