"""The room that is kept for rebuilds is enough after two of three racks are lost."""

import itertools
import os
import random
import signal

import pytest
from open_bugs import state_of, within

from harness import wait_until


def launch_on_a_small_disk(nodes, index, rack):
    (disk := nodes.folder / f"n{index}").mkdir()
    mount = f'mount -t tmpfs -o size=320m,mode=700 disk {disk} && exec "$@"'
    flags = "--listen", nodes.host(index), f"--machine=m{index}", f"--rack={rack}"
    nodes.launch(index, *flags, under=("unshare", "--mount", "sh", "-c", mount, "sh"))


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")
@pytest.mark.parametrize("racks", ["aabbcc", "aaabbc"])
def test_the_last_of_three_full_racks_has_room_to_rebuild_every_epoch(make_nodes, racks):
    def waits_for_space(job):
        return "disk space" in nodes.json("status", job).get("waiting_for", "")

    def commits(seed):
        job = nodes.json("submit", "data", "--seed", seed)["job"]
        wait_until(lambda: state_of(nodes, job) == "committed" or waits_for_space(job), "it ends")
        if within(5, lambda: state_of(nodes, job) == "committed"):
            return True
        nodes.run("rm", job)
        return False

    nodes = make_nodes(named=1)
    nodes.memory = "32MB"
    nodes.launch(0, "--listen", nodes.host(0), "--workers=0")
    for index, rack in enumerate(racks, 1):
        launch_on_a_small_disk(nodes, index, rack)
    nodes.await_workers(6)
    nodes.run(
        "dataset", "add", "data", "-", "--format=fixed:1000", input=random.randbytes(30_000_000)
    )
    assert list(itertools.takewhile(commits, itertools.count()))
    for index in range(1, racks.index("c") + 1):
        nodes.running[index].send_signal(signal.SIGINT)

    def has_lost_blobs():
        return b"blobs with no copy left" in nodes.attempt("health").stdout

    wait_until(has_lost_blobs, "health says so")
    for rack in "ab":
        nodes.run("drain", "--rack", rack)
    assert within(30, lambda: not has_lost_blobs())
