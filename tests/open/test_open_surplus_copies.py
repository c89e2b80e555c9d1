"""A piped load that fits fails, because each brief absence leaves it further copies."""

import os
import subprocess
import time

import pytest
from open_bugs import open_bug, the_bug
from small_disks import cluster_on_small_disks  # noqa: F401


@pytest.mark.parametrize(
    "rounds",
    [pytest.param(3, marks=open_bug("copies that a load has replaced stay until its end")), 0],
    ids=["bug", "control"],
)
@pytest.mark.large
def test_a_piped_load_that_fits_outlasts_pauses(cluster, rounds):
    cluster.add_workers(6, 64)
    add = "dataset", "add", "d", "-", "--format=fixed:1000"
    with cluster.start(*add, stdin=subprocess.PIPE) as load:
        load.stdin.write(os.urandom(75_000_000))
        load.stdin.flush()
        time.sleep(3)
        for first in range(rounds):
            for worker in cluster.workers[first::3]:
                worker.pause()
            time.sleep(14)
            for worker in cluster.workers[first::3]:
                worker.resume()
            time.sleep(5)
        _, said = load.communicate(os.urandom(25_000_000))
    with the_bug():
        assert load.returncode == 0, said
