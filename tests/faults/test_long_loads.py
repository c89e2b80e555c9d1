"""Loads that outlast several machines."""

import base64
import contextlib
import random
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

import reference
from harness import logged, wait_until

DATA = base64.encodebytes(random.randbytes(30_000_000))
BLOCKS = 30  # Whole ones, in that.


def holders(cluster, name):
    return [one for one in cluster.workers if any(one.dir.glob(f"blobs/*/{name}"))]


def names(cluster):
    return {path.name for path in cluster.folder.glob("worker-*/blobs/*/block-0*")}


def fewest_copies(cluster):
    return min(len(holders(cluster, name)) for name in names(cluster))


def whole_blocks(cluster):
    return [name for name in names(cluster) if len(holders(cluster, name)) == 3]


@contextlib.contextmanager
def idle_load(cluster):
    """It has stored all of DATA that it can before its pipe is closed."""
    with cluster.start("dataset", "add", "d", "-", stdin=subprocess.PIPE) as load:
        load.stdin.write(DATA)
        load.stdin.flush()
        wait_until(lambda: len(whole_blocks(cluster)) == len(names(cluster)) >= BLOCKS, "it has")
        yield load


@pytest.mark.parametrize(("repeated", "lost"), [(False, 1), (True, 3)], ids=["first", "repeated"])
def test_a_load_counts_no_holder_that_has_just_died(start_cluster, repeated, lost):
    cluster = start_cluster(workers=9, coordinators=1)
    if repeated:
        cluster.run("dataset", "add", "d", "-", input=DATA)
    with idle_load(cluster) as load:
        block = min(names(cluster))
        for holder in holders(cluster, block)[:lost]:
            holder.wipe()
        load.stdin.close()
        if repeated:  # It cannot tell that the block is lost for good until they are replaced.
            wait_until(
                lambda: load.poll() is not None or logged(cluster.folder, "worker_silent"), "missed"
            )
            cluster.up()
        said = load.stderr.read()
    if repeated:
        assert (load.returncode != 0, b"has been lost" in said) == (True, True), said
    else:
        assert (load.returncode, fewest_copies(cluster) >= 3) == (0, True), said


def test_a_repeated_load_is_not_confirmed_while_its_holders_stay_away(start_cluster):
    cluster = start_cluster(workers=9, coordinators=1)
    cluster.run("dataset", "add", "d", "-", input=DATA)
    with idle_load(cluster) as load:
        for holder in holders(cluster, min(names(cluster))):
            holder.wipe()
        load.stdin.close()
        said = load.stderr.readline()
        load.kill()
    assert load.returncode != 0, said


def test_a_load_from_a_pipe_gets_its_lost_copies_back_while_it_runs(start_cluster):
    records = [random.randbytes(500).hex().encode() + b"\n" for _ in range(60_000)]
    cluster = start_cluster(workers=6, coordinators=1, memory="64MB")
    with cluster.start("dataset", "add", "piped", "-", stdin=subprocess.PIPE) as load:
        load.stdin.write(b"".join(records))
        load.stdin.flush()
        block = wait_until(lambda: whole_blocks(cluster), "a block has its copies")[0]
        for holder in holders(cluster, block):
            holder.wipe()
            wait_until(lambda: fewest_copies(cluster) >= 3, "all are back")
        _, said = load.communicate()
    assert load.returncode == 0, said
    job = cluster.shuffle("piped", "--seed=1")
    same = cluster.run("cat", job) == b"".join(reference.shuffle(records, "1"))
    assert same


def test_a_holder_that_is_back_at_once_with_an_old_disk_gets_its_copies_again(start_cluster):
    cluster = start_cluster(workers=4, coordinators=1)
    with idle_load(cluster) as load:
        cluster.workers[0].kill()
        for folder in cluster.workers[0].dir.glob("blobs/*"):
            shutil.rmtree(folder)
        cluster.up()
        wait_until(lambda: fewest_copies(cluster) >= 3, "all are back")
        _, said = load.communicate()
    assert load.returncode == 0, said


def test_a_load_gives_back_the_copies_that_it_made_for_a_paused_holder(start_cluster):
    def lacks_copies(name):
        return len([one for one in holders(cluster, name) if one != paused]) < 3

    cluster = start_cluster(workers=4, coordinators=1)
    paused = cluster.workers[0]
    with idle_load(cluster) as load:
        paused.pause()
        wait_until(lambda: not any(map(lacks_copies, names(cluster))), "others have its copies")
        paused.resume()
        wait_until(lambda: set(whole_blocks(cluster)) == names(cluster), "each block has three")
        _, said = load.communicate()
    assert (load.returncode, fewest_copies(cluster)) == (0, 3), said


def test_a_load_gives_back_the_copies_whose_receipts_it_never_got(start_cluster):
    """The worker is paused as its first file appears, which is mostly before it has answered."""

    def own():
        return {path.name for path in paused.dir.glob("blobs/*/block-0*")}

    def others_have(name):
        return len([one for one in holders(cluster, name) if one != paused]) == 3

    cluster = start_cluster(workers=4, coordinators=1)
    paused = cluster.workers[0]
    with (
        cluster.start("dataset", "add", "d", "-", stdin=subprocess.PIPE) as load,
        ThreadPoolExecutor(1) as pool,
    ):
        written = pool.submit(lambda: (load.stdin.write(DATA), load.stdin.flush()))
        while not own() and load.poll() is None:
            pass
        paused.pause()
        stored = own()
        written.result()
        wait_until(lambda: sum(map(others_have, names(cluster))) >= BLOCKS, "others have all")
        paused.resume()
        wait_until(lambda: stored <= set(whole_blocks(cluster)), "each of those has three copies")
        _, said = load.communicate()
    assert (load.returncode, fewest_copies(cluster)) == (0, 3), said
