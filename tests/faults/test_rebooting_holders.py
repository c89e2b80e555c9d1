"""A job waits for holders that reboot during their drain, also under a new coordinator."""

import reference
from harness import logged, wait_until


def test_a_new_coordinator_waits_for_holders_that_are_being_drained(start_cluster):
    cluster = start_cluster(workers=7, coordinators=2)
    records = [b"a\n", b"b\n"]
    cluster.run("dataset", "add", "data", "-", input=b"".join(records))
    holders = [worker for worker in cluster.workers if any(worker.dir.glob("blobs/*/block-0*"))]
    for worker in holders:
        worker.pause()
    cluster.run("drain", *(worker.name for worker in holders))
    for coordinator in cluster.coordinators:
        coordinator.kill()

    # This ends only once the paused workers answer.
    with cluster.start("cluster", "up", "--dir", cluster.folder, *cluster.flags):
        try:
            job = cluster.json("submit", "data", "--seed=2")["job"]
            wait_until(lambda: logged(cluster.folder, "job_left"), "the job waits or fails")
            assert logged(cluster.folder, "job_stands_aside"), cluster.json("status", job)
        finally:
            for worker in holders:
                worker.resume()
    cluster.up()
    cluster.run("wait", job)
    assert cluster.run("cat", job) == b"".join(reference.shuffle(records, 2))
