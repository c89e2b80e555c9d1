"""What is confirmed has all its copies, in the cluster's own folders."""

import shutil
import subprocess
import tarfile
from pathlib import Path

from harness import Cluster, flip_a_bit, wait_until, write_records


def samples(first, count):
    """Long keys, so that they soon fill a blob."""
    names = (f"{number:090}.txt" for number in range(first, first + count))
    return b"".join(tarfile.TarInfo(name).tobuf() for name in names)


def holders_of_keys(workers):
    holders = {}
    for worker in workers:
        for path in worker.dir.glob("blobs/*/block-keys-*"):
            holders.setdefault(path.name, []).append(worker)
    return holders


def silent(cluster):
    return [worker for worker in cluster.json("workers")["workers"] if not worker["live"]]


def load_until_keys_are_stored(cluster, load):
    """Returns the holders of the first blob of keys. The input has not ended."""
    for first in range(0, 10_000_000, 5000):
        load.stdin.write(samples(first, 5000))
        load.stdin.flush()
        for holders in holders_of_keys(cluster.workers).values():
            if len(holders) == 3:
                return holders
    raise AssertionError("no keys were stored")


ADD = ("dataset", "add", "data", "-", "--format=webdataset")
END = bytes(1024)


def test_a_load_restores_the_copies_of_its_keys(start_cluster):
    cluster = start_cluster(workers=4, memory="32MB")
    with cluster.start(*ADD, stdin=subprocess.PIPE) as load:
        lost = load_until_keys_are_stored(cluster, load)[0]
        lost.wipe()
        wait_until(lambda: silent(cluster), "it is missed")
        _, errors = load.communicate(END)
    assert load.returncode == 0, errors
    assert min(map(len, holders_of_keys(cluster.workers).values())) == 3


def test_a_load_fails_once_every_copy_of_its_keys_is_lost(start_cluster):
    cluster = start_cluster(workers=3, memory="32MB")
    with cluster.start(*ADD, stdin=subprocess.PIPE) as load:
        for worker in load_until_keys_are_stored(cluster, load):
            worker.wipe()
        cluster.up()
        _, errors = load.communicate(END)
    assert load.returncode == 1
    assert b"run it again" in errors
    assert cluster.json("dataset", "list")["datasets"] == []


def holders_of_blocks(workers):
    holders = {}
    for worker in workers:
        for path in worker.dir.glob("blobs/*/block-*"):
            if "list" not in path.name:
                holders.setdefault(path.name, []).append(worker)
    return holders


def add_part(run, part):
    records = b"".join(b"%d of part %d\n" % (number, part) for number in range(1000))
    return run("dataset", "add", "data", "-", f"--part={part}/2", input=records)


def test_the_last_part_waits_for_the_copies_of_the_earlier_ones(start_cluster):
    cluster = start_cluster(workers=4)
    add_part(cluster.run, 0)
    next(iter(holders_of_blocks(cluster.workers).values()))[0].wipe()
    wait_until(lambda: silent(cluster), "it is missed")
    add_part(cluster.run, 1)
    assert min(map(len, holders_of_blocks(cluster.workers).values())) >= 3


def test_the_last_part_fails_if_an_earlier_one_was_lost(start_cluster):
    cluster = start_cluster(workers=3)
    add_part(cluster.run, 0)
    for worker in cluster.workers:
        for path in worker.dir.glob("blobs/*/block-*"):
            path.unlink()
    assert "has been lost" in add_part(cluster.fail, 1)
    assert cluster.json("dataset", "list")["datasets"] == []


def test_up_on_a_copied_folder_starts_nothing(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.down()
    copy = tmp_path / "copy"
    shutil.copytree(cluster.folder, copy, ignore=shutil.ignore_patterns("logs", "member"))
    cluster.up()
    assert "nothing was started" in cluster.fail("cluster", "up", "--dir", copy)
    assert list(copy.glob("logs/*")) == []


def test_a_repeated_load_replaces_a_block_that_was_found_damaged(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    path = write_records(tmp_path / "a.txt", [b"%d\n" % number for number in range(10_000)])
    cluster.run("dataset", "add", "data", path)
    [block] = cluster.workers[0].dir.glob("blobs/*/block-0*")
    sound = block.read_bytes()
    flip_a_bit(block)
    cluster.run("submit", "data", "--seed", 1)
    wait_until(lambda: cluster.json("workers")["workers"][0]["blobs_damaged"], "it is found")
    wait_until(lambda: cluster.json("dataset", "add", "data", path)["blocks_repaired"], "all know")
    assert block.read_bytes() == sound


def test_the_copies_of_a_raised_flag_stay_when_it_is_lowered(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, copies=1)
    cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", [b"record\n"]))
    for copies in (2, 1):
        cluster.down()
        cluster.flags = [f"--copies={copies}"]
        cluster.up()
        if copies == 1:
            cluster.workers[0].wipe()
            cluster.up()
        wait_until(lambda: len(list(cluster.folder.glob("*/blobs/*/block-0*"))) == 3, "it has 3")
        wait_until(lambda: cluster.attempt("health").returncode == 0, "they are listed")


def test_a_load_that_fails_does_not_end_another_of_its_name(cluster, name, tmp_path):
    bad = write_records(tmp_path / "bad.jsonl", [b'{"a": 1}\n', b'{"a":\n'])
    with cluster.start("dataset", "add", name, "-", stdin=subprocess.PIPE) as first:
        first.stdin.write(b"line\n" * 1_000_000)
        first.stdin.flush()
        wait_until(lambda: name in str(cluster.json("dataset", "list")["uploads"]), "it begins")
        cluster.fail("dataset", "add", name, bad)
        _, errors = first.communicate(b"line\n")
    assert first.returncode == 0, errors


def test_a_header_that_is_too_wide_is_refused_by_name(cluster, name, tmp_path):
    header = ",".join(f"c{number:08}" for number in range(70_000))
    path = tmp_path / "wide.csv"
    path.write_text(header + "\n" + ",".join("1" * 70_000) + "\n")
    assert "its header takes" in cluster.fail("dataset", "add", name, path)
    assert name not in str(cluster.json("dataset", "list"))


def test_a_new_folder_is_synced_into_its_parent(tmp_path):
    library, notes = tmp_path / "noted_syncs.so", tmp_path / "syncs"
    source = Path(__file__).with_name("noted_syncs.c")
    subprocess.run(["clang-19", "-shared", "-fPIC", source, "-o", library], check=True)
    cluster = Cluster(tmp_path.resolve() / "new" / "cluster", workers=1, memory="64MB")
    asan = "verify_asan_link_order=0:" + cluster.environment.get("ASAN_OPTIONS", "")
    cluster.environment |= {"LD_PRELOAD": library, "NOTED_SYNCS": notes, "ASAN_OPTIONS": asan}
    try:
        cluster.up()
    finally:
        cluster.down()
    synced = set(map(Path, notes.read_text().splitlines()))
    assert set(cluster.workers[0].dir.parents[:3]) <= synced
