"""Open bugs of the healer."""

import base64
import os
import time

from open_bugs import open_bug, the_bug, within

from harness import PATIENCE_S


@open_bug("a worker's fair share follows from its disk alone, and nothing measures an idle worker")
def test_the_healer_moves_no_data_onto_a_worker_that_is_ten_times_slower(start_cluster):
    def crawls_and_has_blocks():
        slow.pause()
        time.sleep(0.5)
        slow.resume()
        return any(slow.dir.glob("blobs/*/block-[0-9]*"))

    cluster = start_cluster(workers=4, memory="64MB")
    slow = cluster.workers[3]
    cluster.run("drain", slow.name, "--wait")
    cluster.run("dataset", "add", "data", "-", input=base64.encodebytes(os.urandom(30_000_000)))
    assert not crawls_and_has_blocks()
    cluster.run("undrain", slow.name)
    with the_bug():
        assert not within(PATIENCE_S, crawls_and_has_blocks)
