"""Open bugs of loads that outlast several machines."""

import os
import subprocess

from open_bugs import open_bug, the_bug, within

from harness import wait_until


@open_bug("the copies that a load loses without a notice are made again only at its end")
def test_a_load_from_a_pipe_gets_its_lost_copies_back_while_it_runs(start_cluster):
    def holders(name):
        return [one for one in cluster.workers if any(one.dir.glob(f"blobs/*/{name}"))]

    def whole_block():
        names = (path.name for path in cluster.folder.glob("worker-*/blobs/*/block-0*"))
        return next((name for name in names if len(holders(name)) == 3), None)

    cluster = start_cluster(workers=4, coordinators=1, memory="64MB")
    with cluster.start("dataset", "add", "piped", "-", stdin=subprocess.PIPE) as load:
        load.stdin.write(b"".join(os.urandom(500).hex().encode() + b"\n" for _ in range(60_000)))
        load.stdin.flush()
        block = wait_until(whole_block, "a block has its copies")
        holders(block)[0].wipe()
        with the_bug():
            assert within(30, lambda: len(holders(block)) >= 3)
