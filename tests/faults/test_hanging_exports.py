"""An export whose folder hangs gives way to the work that it holds up, and goes on afterwards."""

import contextlib
import random

import pytest
from hanging_mount import RECORDS
from open_bugs import state_of, within

from harness import assert_output, wait_until, write_records

SHARDS = 12
BEFORE_A_WRITE_FAILS_S = 90


@pytest.fixture
def one(flag, monkeypatch, start_cluster, tmp_path):
    monkeypatch.setenv("HANGING_ONLY_WRITES", "1")
    cluster = start_cluster(workers=1, memory="2GB")
    cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", RECORDS))
    return cluster


@contextlib.contextmanager
def hanging_exports(cluster, flag, count):
    job = cluster.shuffle("data", "--seed=1", f"--shards={SHARDS}")
    folders = [flag.parent / "mount" / f"out{number}" for number in range(count)]
    flag.touch()
    with contextlib.ExitStack() as stack:
        exports = []
        try:
            for folder in folders:
                exports.append(stack.enter_context(cluster.start("export", job, folder)))
                wait_until(lambda at=folder: any(at.glob(".*-unfinished")), "a shard is begun")
            yield job
        finally:
            flag.unlink()
        for export, folder in zip(exports, folders, strict=True):
            assert export.wait() == 0, export.stderr.read()
            assert_output(folder, RECORDS, seed=1, shard_count=SHARDS)


def test_a_hanging_export_delays_no_job(one, flag):
    records = random.Random(1).randbytes(80_000_000)
    one.run("dataset", "add", "big", "-", "--format=fixed:1000", input=records)
    with hanging_exports(one, flag, 1):
        job = one.json("submit", "big", "--seed=1")["job"]
        assert within(BEFORE_A_WRITE_FAILS_S, lambda: state_of(one, job) == "committed")


def test_two_hanging_exports_delay_no_other(one, flag, tmp_path):
    with (
        hanging_exports(one, flag, 2) as job,
        one.start("export", job, tmp_path / "sound") as sound,
    ):
        assert within(BEFORE_A_WRITE_FAILS_S, lambda: sound.poll() == 0)
