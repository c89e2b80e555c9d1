"""Jobs and readers wait for holders that reboot."""

import reference
from harness import logged, wait_until, write_records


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


def test_a_reader_waits_for_the_holders_of_an_epoch_that_cannot_be_rebuilt(start_cluster, tmp_path):
    cluster, records = start_cluster(workers=5, coordinators=1), [b"a\n", b"b\n"]
    cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", records), "--cache")
    cluster.run("wait", job := cluster.shuffle("data", "--seed=1"), "--all-copies")
    (tmp_path / "a.txt").unlink()
    for block in cluster.folder.glob("worker-*/blobs/*/block-0*"):
        block.unlink()
    for worker in cluster.workers:
        if any(worker.dir.glob(f"blobs/{job}/s-*")):
            worker.kill()
    with cluster.start("cat", job) as reader:
        wait_until(
            lambda: logged(cluster.folder, "rebuild_failed") >= 3 or reader.poll(), "rebuilds fail"
        )
        cluster.up()
        read, errors = reader.communicate()
    assert read == b"".join(reference.shuffle(records, 1)), errors
