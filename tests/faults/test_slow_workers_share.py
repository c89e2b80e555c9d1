"""Evening out passes over a worker for as long as it is slow."""

import base64
import random
import time

from open_bugs import within

from harness import wait_until


def test_the_healer_moves_no_data_onto_a_worker_that_is_ten_times_slower(start_cluster):
    def has_blocks():
        return any(slow.dir.glob("blobs/*/block-[0-9]*"))

    def crawls_and_has_blocks():
        slow.pause()
        time.sleep(0.5)
        slow.resume()
        return has_blocks()

    cluster = start_cluster(workers=4, memory="64MB")
    slow = cluster.workers[3]
    cluster.run("drain", slow.name, "--wait")
    cluster.run(
        "dataset", "add", "data", "-", input=base64.encodebytes(random.randbytes(30_000_000))
    )
    assert not crawls_and_has_blocks()
    cluster.run("undrain", slow.name)
    assert not within(10, crawls_and_has_blocks)
    wait_until(has_blocks, "it gets its share once it is quick again")
