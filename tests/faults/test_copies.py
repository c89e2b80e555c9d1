"""What is confirmed has all its copies, in the cluster's own folders."""

import shutil
import subprocess
import tarfile

from harness import wait_until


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


def test_up_on_a_copied_folder_starts_nothing(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.down()
    copy = tmp_path / "copy"
    shutil.copytree(cluster.folder, copy, ignore=shutil.ignore_patterns("logs", "member"))
    cluster.up()
    assert "nothing was started" in cluster.fail("cluster", "up", "--dir", copy)
    assert list(copy.glob("logs/*")) == []
