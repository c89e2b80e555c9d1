"""Loads that outlast several machines."""

import os
import subprocess

import reference
from harness import wait_until


def test_a_load_from_a_pipe_gets_its_lost_copies_back_while_it_runs(start_cluster):
    def holders(name):
        return [one for one in cluster.workers if any(one.dir.glob(f"blobs/*/{name}"))]

    def names():
        return {path.name for path in cluster.folder.glob("worker-*/blobs/*/block-0*")}

    def whole_block():
        return next((name for name in names() if len(holders(name)) == 3), None)

    records = [os.urandom(500).hex().encode() + b"\n" for _ in range(60_000)]
    cluster = start_cluster(workers=6, coordinators=1, memory="64MB")
    with cluster.start("dataset", "add", "piped", "-", stdin=subprocess.PIPE) as load:
        load.stdin.write(b"".join(records))
        load.stdin.flush()
        block = wait_until(whole_block, "a block has its copies")
        for holder in holders(block):
            holder.wipe()
            wait_until(lambda: min(len(holders(name)) for name in names()) >= 3, "all are back")
        _, said = load.communicate()
    assert load.returncode == 0, said
    job = cluster.shuffle("piped", "--seed=1")
    same = cluster.run("cat", job) == b"".join(reference.shuffle(records, "1"))
    assert same
