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


def commit_what_cannot_be_rebuilt(cluster, tmp_path):
    """Returns the job, and the workers that hold its one record."""
    cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", [b"a\n"]), "--cache")
    cluster.run("wait", job := cluster.shuffle("data", "--seed=1"), "--all-copies")
    for file in tmp_path / "a.txt", *cluster.folder.glob("worker-*/blobs/*/block-0*"):
        file.unlink()
    return job, [one for one in cluster.workers if any(one.dir.glob(f"blobs/{job}/s-*"))]


def wait_for_failed_rebuilds(cluster, reader):
    wait_until(
        lambda: logged(cluster.folder, "rebuild_failed") >= 5 or reader.poll(), "rebuilds fail"
    )


def test_a_reader_waits_for_holders_that_reboot_during_their_drain(start_cluster, tmp_path):
    cluster = start_cluster(workers=5, coordinators=1)
    job, holders = commit_what_cannot_be_rebuilt(cluster, tmp_path)
    for holder in holders:
        holder.kill()
    cluster.run("drain", *(one.name for one in holders))
    with cluster.start("cat", job) as reader:
        wait_for_failed_rebuilds(cluster, reader)
        cluster.up()
        read, errors = reader.communicate()
    assert read == b"a\n", errors


def test_a_reader_waits_for_holders_that_a_new_coordinator_has_not_heard(start_cluster, tmp_path):
    cluster = start_cluster(workers=5, coordinators=1)
    job, holders = commit_what_cannot_be_rebuilt(cluster, tmp_path)
    for holder in holders:
        holder.pause()
    cluster.run("drain", *(one.name for one in holders))
    cluster.coordinators[0].kill()

    # This ends only once the paused workers answer.
    with cluster.start("cluster", "up", "--dir", cluster.folder, *cluster.flags):
        try:
            wait_until(lambda: cluster.attempt("status", job).returncode == 0, "it is back")
            with cluster.start("cat", job) as reader:
                wait_for_failed_rebuilds(cluster, reader)
                for holder in holders:
                    holder.resume()
                read, errors = reader.communicate()
        finally:
            for holder in holders:
                holder.resume()
    assert read == b"a\n", errors


def test_a_reader_waits_for_holders_that_cannot_read_for_a_while(start_cluster, tmp_path):
    cluster = start_cluster(workers=5, coordinators=1)
    job, _ = commit_what_cannot_be_rebuilt(cluster, tmp_path)
    # A link to itself cannot be opened, even by root.
    aside = {}
    for number, segment in enumerate([*cluster.folder.glob(f"worker-*/blobs/{job}/s-*")]):
        aside[segment] = segment.rename(tmp_path / f"aside-{number}")
        segment.symlink_to(segment.name)
    with cluster.start("cat", job) as reader:
        wait_for_failed_rebuilds(cluster, reader)
        for segment, file in aside.items():
            file.replace(segment)
        read, errors = reader.communicate()
    assert read == b"a\n", errors


def test_a_reader_is_told_of_a_loss_once_the_holders_have_said_so(start_cluster, tmp_path):
    cluster = start_cluster(workers=5, coordinators=1)
    job, _ = commit_what_cannot_be_rebuilt(cluster, tmp_path)
    for segment in cluster.folder.glob(f"worker-*/blobs/{job}/s-*"):
        segment.unlink()
    assert "records of this epoch are lost" in cluster.fail("cat", job)
