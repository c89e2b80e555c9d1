"""Workers that have the memory read and write Parquet themselves."""

import contextlib
import os
import random
import shutil
import signal
from pathlib import Path

from tables import SEED, files_of, needs_arrow, of_every_type, pa, write

from harness import BINARY, Team, flip_a_bit, logged, wait_until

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


def test_workers_write_and_mend_the_files_of_one_machine(start_cluster, tmp_path):
    cluster = start_cluster(workers=2, memory="1GB")
    file = write(tmp_path / "a.parquet", of_every_type(500))
    cluster.run("dataset", "add", "data", file)
    for shards, flags in ((3, []), (40, ["--compress=zstd"])):
        order = ["--seed", SEED, "--shards", shards]
        out, local = tmp_path / f"out-{shards}", tmp_path / f"local-{shards}"
        cluster.run("shuffle", file, "-o", local, *order, *flags)
        export = ("export", cluster.shuffle("data", *order), out, *flags)
        cluster.run(*export, "--part=0/2")
        flip_a_bit(out / "shard-00002.parquet")
        cluster.run(*export, "--by-workers")
        assert files_of(out) == files_of(local)
        sound = (out / "shard-00002.parquet").stat()
        flip_a_bit(out / "shard-00001.parquet")
        cluster.run(*export, "--by-workers")
        assert files_of(out) == files_of(local)
        assert (out / "shard-00002.parquet").stat().st_ino == sound.st_ino


def test_one_command_has_workers_write_even_the_largest_rows(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, memory="1GB")
    draw = random.Random(1)
    values = [draw.randbytes(30_000_000 if row == 5 else 1000) for row in range(100)]
    file = write(tmp_path / "a.parquet", {"v": pa.array(values)}, row_group_size=1)
    cluster.run("shuffle", file, "-o", tmp_path / "out", "--cluster", *ORDER)
    assert logged(cluster.folder, "export_ended")
    cluster.run("shuffle", file, "-o", tmp_path / "local", "--memory=2GB", *ORDER)
    assert files_of(tmp_path / "out") == files_of(tmp_path / "local")
    shutil.rmtree(tmp_path)


def test_a_writer_that_dies_costs_no_export_and_none_is_left_afterwards(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, memory="1GB")
    (worker,) = cluster.workers
    file = write(tmp_path / "a.parquet", of_every_type(500))
    cluster.run("dataset", "add", "data", file)
    job = cluster.shuffle("data", *ORDER)

    def export_while_a_writer_is_killed(out):
        export = cluster.start("export", job, out, "--by-workers")
        while export.poll() is None and not (writers := helpers_of(worker)):
            pass
        if export.poll() is None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(writers[0], signal.SIGKILL)
        assert export.wait() == 0, export.stderr.read()
        return logged(cluster.folder, "export_helper_failed")

    out = next(filter(export_while_a_writer_is_killed, (tmp_path / f"{n}" for n in range(20))))
    wait_until(lambda: not helpers_of(worker), "the writers have ended")
    cluster.run("shuffle", file, "-o", tmp_path / "local", *ORDER)
    assert files_of(out) == files_of(tmp_path / "local")


def test_a_paused_helper_holds_up_no_load_and_no_export(start_cluster, tmp_path):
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

    def export(out):
        return run_while_helpers_are_paused("export", job, out, "--by-workers")

    job = cluster.shuffle(next(filter(load, (f"data-{n}" for n in range(20)))), *ORDER)
    wait_until(lambda: not helpers_of(worker), "the readers have ended")
    out = next(filter(export, (tmp_path / f"{n}" for n in range(20))))
    cluster.run("shuffle", file, "-o", tmp_path / "local", *ORDER)
    assert files_of(out) == files_of(tmp_path / "local")


def test_workers_refuse_to_write_joined_schemas(cluster, name, tmp_path):
    for suffix, values in ("a", [1]), ("b", [None]):
        file = write(tmp_path / f"{suffix}.parquet", {"v": values})
        cluster.run("dataset", "add", name + suffix, file)
    job = cluster.shuffle(name + "b", name + "a", *ORDER)
    assert "without --by-workers" in cluster.fail("export", job, tmp_path / "out", "--by-workers")
    assert not (tmp_path / "out").exists()
