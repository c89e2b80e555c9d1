"""A load is confirmed although its holders have just refused the call to test their disks."""

import base64
import os
import subprocess
import time

import pytest
from open_bugs import open_bug, the_bug


@open_bug("only a failed disk counts as a failed test", strict=False)
@pytest.mark.parametrize(("repeated", "lost"), [(False, 1), (True, 3)], ids=["first", "repeated"])
def test_a_confirmed_load_has_its_copies(start_cluster, repeated, lost):
    def holders():
        return [one for one in cluster.workers if any(one.dir.glob(f"blobs/*/{block}"))]

    cluster = start_cluster(workers=9, coordinators=1)
    data = base64.encodebytes(os.urandom(30_000_000))
    if repeated:
        cluster.run("dataset", "add", "d", "-", input=data)
    with cluster.start("dataset", "add", "d", "-", stdin=subprocess.PIPE) as load:
        load.stdin.write(data)
        load.stdin.flush()
        time.sleep(3)
        block = next(cluster.folder.glob("worker-*/blobs/*/block-0*")).name
        for holder in holders()[:lost]:
            holder.wipe()
        load.communicate()
    with the_bug():
        assert load.returncode or len(holders()) >= 3
