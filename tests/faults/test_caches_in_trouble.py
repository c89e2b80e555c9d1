"""Caches on machines that lack a mount, room or a coordinator."""

import gzip
import random

import pytest
from small_disks import cluster_on_small_disks  # noqa: F401

import made_up
import reference
from harness import wait_until, write_records

RECORDS = made_up.typical(1000)


def block_count(cluster, worker):
    return len(cluster.shell(f"find {worker.dir} -name 'block-0-*' || true").split())


def empty(cluster, workers):
    for worker in workers:
        worker.kill()
        cluster.shell(f"rm -rf {worker.dir}/*")


def hide_from_all_but_one(cluster, folder):
    for worker in cluster.workers[1:]:
        worker.kill()
    cluster.up_without(folder)


def fill(cluster, process, megabytes_left):
    size = cluster.free_bytes(process) - int(megabytes_left * 1e6)
    cluster.shell(f"fallocate -l {size} {process.dir}/ballast")


def add_large_file(cluster, tmp_path):
    """30 MB that can be read only from their start."""
    records = [random.Random(number).randbytes(1000) for number in range(30_000)]
    file = write_records(tmp_path / "a.bin.gz", [gzip.compress(b"".join(records), 0)])
    cluster.run("dataset", "add", "data", file, "--cache", "--format=fixed:1000")
    return records


@pytest.mark.parametrize("load", ["first", "repeated"])
def test_a_cache_is_refused_if_only_one_machine_sees_its_file(cluster, tmp_path, load):
    """A dataset's name decides which worker reads its only file."""
    cluster.add_workers(3, megabytes=100)
    hidden = write_records(tmp_path / "mount" / "a.txt", RECORDS)
    shared = write_records(tmp_path / "a.txt", RECORDS)
    hide_from_all_but_one(cluster, hidden.parent)
    for name in "abcdefghijkl":
        if load == "repeated":
            cluster.run("dataset", "add", name, shared, "--cache")
        assert "--cache is refused" in cluster.fail("dataset", "add", name, hidden, "--cache")


def test_a_cache_is_refused_if_only_one_machine_sees_a_subfolder(cluster, tmp_path):
    cluster.add_workers(3, megabytes=100)
    for number in range(70):
        write_records(tmp_path / "in" / f"{number}.txt", [b"%d\n" % number])
    hidden = write_records(tmp_path / "in" / "web" / "a.txt", RECORDS)
    hide_from_all_but_one(cluster, hidden.parent)
    for name in "abcdefghijkl":
        assert "web/a.txt" in cluster.fail("dataset", "add", name, tmp_path / "in", "--cache")


def test_health_names_a_cache_that_only_one_machine_still_sees(cluster, tmp_path):
    cluster.add_workers(2, megabytes=100)
    file = write_records(tmp_path / "mount" / "a.txt", RECORDS)
    cluster.run("dataset", "add", "data", file, "--cache")
    hide_from_all_but_one(cluster, file.parent)
    wait_until(lambda: bytes(file) in cluster.attempt("health").stdout, "health names the file")


def test_a_file_is_read_again_onto_several_disks(cluster, tmp_path):
    cluster.add_workers(4, megabytes=100)
    records = add_large_file(cluster, tmp_path)
    flags = ("data", "--seed=1", "--repeat=0.01", "--no-spare")
    right = cluster.run("cat", job := cluster.shuffle(*flags))
    assert right[:1000] in records
    cluster.run("rm", job)
    empty(cluster, cluster.workers)
    for worker in cluster.workers:
        fill(cluster, worker, 25)
    cluster.up()
    assert cluster.run("cat", cluster.shuffle(*flags)) == right


def test_the_healer_leaves_the_reserve_when_it_reads_a_cache_again(cluster, tmp_path):
    cluster.add_workers(3, megabytes=100)
    for number in range(30):
        content = random.Random(number).randbytes(1_000_000)
        file = write_records(tmp_path / f"{number}.bin", [content])
        cluster.run("dataset", "add", f"d{number}", file, "--cache", "--format=fixed:1000")
    empty(cluster, cluster.workers)
    for worker in cluster.workers:
        fill(cluster, worker, 9)
    cluster.up()

    def all_were_tried():
        return cluster.logged("source_reread") + cluster.logged("repair_failed") >= 30

    wait_until(all_were_tried, "the healer has seen to all")
    assert sum(block_count(cluster, worker) for worker in cluster.workers) > 0
    assert min(map(cluster.free_bytes, cluster.workers)) > 4_000_000
    assert b"damaged" not in cluster.run("dataset", "list")


def with_small_shelves(cluster):
    for number in range(2):
        disk = cluster.folder / f"coordinator-{number}"
        cluster.shell(f"mkdir {disk}; mount -t tmpfs -o size=20m,mode=700 disk {disk}")
    cluster.add_workers(3, megabytes=100)


def test_full_shelves_do_not_keep_a_cache_from_being_read_again(cluster, tmp_path):
    with_small_shelves(cluster)
    cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", RECORDS), "--cache")
    job = cluster.shuffle("data", "--seed=1", "--no-spare")
    for coordinator in cluster.coordinators:
        fill(cluster, coordinator, 0.5)
    cluster.run("dataset", "add", "other", tmp_path / "a.txt")
    wait_until(lambda: b"too full for the lists" in cluster.attempt("health").stdout, "it shows")
    cluster.run("dataset", "rm", "other")
    for _ in range(2):  # The second time, the shelves have only documents that were replaced.
        empty(cluster, cluster.workers)
        cluster.up()
        assert cluster.run("cat", job) == b"".join(reference.shuffle(RECORDS, 1))


def test_every_coordinator_tells_of_one_full_shelf(cluster, tmp_path):
    with_small_shelves(cluster)
    fill(cluster, cluster.coordinators[0], 0.5)
    cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", RECORDS), "--cache")
    urls = cluster.json("cluster", "status", "--dir", cluster.folder)["urls"]

    def tells(url):
        return (
            b"too full"
            in cluster.attempt("health", env=cluster.environment | {"ESHUF_URL": url}).stdout
        )

    wait_until(lambda: any(map(tells, urls)), "it shows")
    assert [*map(tells, urls)] == [True, True]


def test_a_cache_is_not_confirmed_with_its_document_on_one_of_three_shelves(make_nodes, tmp_path):
    nodes = make_nodes(named=3)
    for index in range(3):
        nodes.launch(index)
    nodes.await_workers(3)
    file = write_records(tmp_path / "a.txt", RECORDS)
    nodes.run("dataset", "add", "first", file)
    wait_until(lambda: len(list(tmp_path.glob("n*/coord*/blobs/*/d-*"))) >= 3, "shelves exist")
    broken = sorted(tmp_path.glob("n*/coordinator-*/drafts"))[1:]
    for drafts in broken:
        drafts.rename(drafts.with_name("away"))
        drafts.touch()

    with nodes.start("dataset", "add", "data", file, "--cache") as load:
        try:
            assert b"2 of the metadata hosts must store" in load.stderr.readline()
            for drafts in broken:
                drafts.unlink()
                drafts.with_name("away").rename(drafts)
            assert load.wait() == 0
        finally:
            load.kill()


def test_a_job_is_refused_if_a_withdrawn_root_leaves_its_spares_no_room(cluster, tmp_path):
    cluster.add_workers(12, 18)
    root = tmp_path / "root"
    for number in range(60):
        write_records(root / f"{number}.bin", [random.randbytes(1_000_000)])
    token = cluster.json("team", "add", "t", "--root", root)["token"]
    env = cluster.environment | {"ESHUF_TOKEN": token}
    cluster.run("dataset", "add", "d", root, "--cache", "--format=fixed:1000", env=env)
    cluster.run("team", "set", "t", "--no-roots")
    assert "can never fit" in cluster.fail("submit", "d", "--seed=1", "--no-spare", env=env)
