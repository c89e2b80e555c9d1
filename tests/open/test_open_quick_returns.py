"""A holder that is back at once with an old disk gets none of a piped load's copies back."""

import base64
import os
import shutil
import subprocess
import time

import pytest
from open_bugs import open_bug, the_bug


@pytest.mark.parametrize(
    "away",
    [pytest.param(0, marks=open_bug("the mender looks only for holders that are absent")), 14],
    ids=["bug", "control"],
)
@pytest.mark.large
def test_a_piped_load_outlasts_three_old_disks_in_turn(start_cluster, away):
    cluster = start_cluster(workers=6, coordinators=1)
    with cluster.start("dataset", "add", "d", "-", stdin=subprocess.PIPE) as load:
        load.stdin.write(base64.encodebytes(os.urandom(20_000_000)))
        load.stdin.flush()
        time.sleep(3)
        block = next(cluster.folder.glob("worker-*/blobs/*/block-0*")).name
        for holder in [one for one in cluster.workers if any(one.dir.glob(f"blobs/*/{block}"))]:
            holder.kill()
            for folder in holder.dir.glob("blobs/*"):  # As the disk was before the load.
                shutil.rmtree(folder)
            time.sleep(away)
            cluster.up()
            time.sleep(20)
        _, said = load.communicate()
    with the_bug():
        assert load.returncode == 0, said
