"""Workers that have the memory read Parquet themselves, so it can be cached."""

import contextlib
import os
import random
import shutil
import signal
from pathlib import Path

from tables import SEED, files_of, needs_arrow, of_every_type, pa, write

from harness import BINARY, Team, wait_until

pytestmark = needs_arrow
ORDER = ("--seed", SEED, "--shards", 2)


def helpers_of(worker):
    pids = []
    for pid in filter(str.isdigit, os.listdir("/proc")):  # noqa: PTH208
        with contextlib.suppress(OSError):  # The process has ended.
            if f"PPid:\t{worker.pid}\n" in Path(f"/proc/{pid}/status").read_text():
                pids.append(int(pid))
    return pids


def test_a_cache_is_read_again_from_linked_files_in_partitions(start_cluster, tmp_path):
    cluster = start_cluster(workers=2, memory="1GB")
    source = tmp_path / "in"
    for part in (0, 1):
        file = write(tmp_path / "kept" / str(part), of_every_type(500, part), row_group_size=200)
        (source / f"part={part}").mkdir(parents=True)
        (source / f"part={part}/a.parquet").symlink_to(file)
    team = Team(cluster, "t", cluster.json("team", "add", "t", "--root", tmp_path)["token"])
    assert team.json("dataset", "add", "data", source, "--cache")["read_by"] == "workers"
    for worker in cluster.workers:
        worker.wipe()
    cluster.up()
    team.run("get", team.json("submit", "data", *ORDER, "--wait")["job"], "-o", tmp_path / "got")
    cluster.run("shuffle", source, "-o", tmp_path / "local", *ORDER)
    assert files_of(tmp_path / "got") == files_of(tmp_path / "local")

    file.write_bytes(file.read_bytes()[:4] + bytes(2000) + file.read_bytes()[2004:])
    assert "part=1/a.parquet" in team.fail("dataset", "add", "damaged", source, "--cache")


def test_a_file_of_several_units_with_a_huge_row_is_read_again(start_cluster, tmp_path):
    """That row needs more memory than a unit gets at first, and comes after some blocks."""
    cluster = start_cluster(workers=2, memory="1GB")
    draw = random.Random(1)
    values = [draw.randbytes(24_000_000 if row == 500 else 100_000) for row in range(1600)]
    file = write(tmp_path / "a.parquet", {"v": pa.array(values)}, row_group_size=50)
    cluster.run("dataset", "add", "data", file, "--cache")
    assert all(list(worker.dir.glob("blobs/*/block-0-*")) for worker in cluster.workers)
    for worker in cluster.workers:
        worker.wipe()
    cluster.up()
    cluster.run("shuffle", file, "-o", tmp_path / "local", "--memory=2GB", *ORDER)
    job = cluster.shuffle("data", "--no-spare", *ORDER)
    assert cluster.run("manifest", job) == (tmp_path / "local/_manifest.json").read_bytes()
    shutil.rmtree(tmp_path)


def test_a_reader_that_dies_costs_no_load_and_none_is_left_afterwards(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, memory="1GB")
    draw = random.Random(1)
    for number in range(8):
        values = [draw.randbytes(100_000) for _ in range(100)]
        write(tmp_path / f"in/{number}.parquet", {"v": pa.array(values)})
    (worker,) = cluster.workers

    def add_while_a_reader_is_killed(name):
        load = cluster.start("dataset", "add", name, tmp_path / "in", "--cache")
        killed = False
        while load.poll() is None and not killed:
            with contextlib.suppress(IndexError, ProcessLookupError):
                os.kill(helpers_of(worker)[0], signal.SIGKILL)
                killed = True
        assert load.wait() == 0, load.stderr.read()
        return killed

    name = next(filter(add_while_a_reader_is_killed, (f"data-{n}" for n in range(20))))
    wait_until(lambda: not helpers_of(worker), "the readers have ended")
    cluster.run("shuffle", tmp_path / "in", "-o", tmp_path / "local", *ORDER)
    job = cluster.shuffle(name, "--no-spare", *ORDER)
    assert cluster.run("manifest", job) == (tmp_path / "local/_manifest.json").read_bytes()
    shutil.rmtree(tmp_path)


def test_a_cache_is_refused_by_workers_that_are_small_or_lack_arrow(
    cluster, start_cluster, name, tmp_path
):
    add = ("dataset", "add", name, write(tmp_path / "a.parquet", {"v": [1]}), "--cache")
    assert "only with a --memory of 1" in cluster.fail(*add)
    (tmp_path / "etcd").symlink_to(BINARY.with_name("etcd"))
    bare = start_cluster(workers=1, memory="1GB", binary=shutil.copy(BINARY, tmp_path))
    bare.binary = BINARY
    assert "eshuf-arrow is not installed" in bare.fail(*add)
    (tmp_path / "eshuf").unlink()


def test_a_paused_helper_holds_up_no_load(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, memory="1GB")
    (worker,) = cluster.workers
    file = write(tmp_path / "a.parquet", of_every_type(500))

    def run_while_helpers_are_paused(*command):
        paused = set()
        with cluster.start(*command) as process:

            def pause_until_the_end():
                for helper in helpers_of(worker):
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(helper, signal.SIGSTOP)
                        paused.add(helper)
                return process.poll() is not None

            try:
                wait_until(pause_until_the_end, "the command has ended")
            finally:
                process.kill()
            assert process.returncode == 0, process.stderr.read()
        return paused

    def load(name):
        return run_while_helpers_are_paused("dataset", "add", name, file, "--cache")

    job = cluster.shuffle(next(filter(load, (f"data-{n}" for n in range(20)))), *ORDER)
    wait_until(lambda: not helpers_of(worker), "the readers have ended")
    cluster.run("get", job, "-o", tmp_path / "got")
    cluster.run("shuffle", file, "-o", tmp_path / "local", *ORDER)
    assert files_of(tmp_path / "got") == files_of(tmp_path / "local")
