"""An open bug: an export that hangs holds up a job."""

import os
import random

import pytest
from hanging_mount import RECORDS
from open_bugs import open_bug, state_of, the_bug, within

from harness import add_team, wait_until, write_records

BUG = open_bug("a job in waves needs the bottom of the pool, where the export's buffer lies")


@pytest.mark.parametrize("target", ["sound", pytest.param("mount", marks=BUG)])
def test_a_hanging_export_delays_no_job(start_cluster, tmp_path, flag, monkeypatch, target):
    monkeypatch.setenv("HANGING_ONLY_WRITES", "1")
    one = start_cluster(workers=3, memory="2GB")
    other = add_team(one, "other")
    big = write_records(tmp_path / "b.bin", [random.Random(1).randbytes(200_000_000)])
    other.run("dataset", "add", "big", big, "--format=fixed:1000")
    big.unlink()
    one.run("dataset", "add", "data", write_records(tmp_path / "a.txt", RECORDS))
    small = one.shuffle("data", "--seed=1", "--shards=50")
    flag.touch()
    os.utime(flag, (0, 0))
    export = one.start("export", small, tmp_path / target / "out")
    try:
        wait_until(lambda: flag.stat().st_mtime > 0 or export.poll() == 0, "it hangs or has ended")
        job = other.json("submit", "big", "--seed=1")["job"]
        with the_bug():
            assert within(90, lambda: state_of(other, job) == "committed")
    finally:
        flag.unlink()
        export.kill()
        export.communicate()
