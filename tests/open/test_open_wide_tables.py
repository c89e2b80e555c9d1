"""Open bugs of the memory that Parquet tables with a thousand columns take."""

import os
import random
import re
import shutil

import pytest
from open_bugs import open_bug, the_bug

pa = pytest.importorskip("pyarrow")
pq = pytest.importorskip("pyarrow.parquet")


def write_tables(folder, files, columns, values):
    folder.mkdir()
    column = pa.array(values, pa.float64())
    pq.write_table(pa.table({f"c{n}": column for n in range(columns)}), folder / "0x.parquet")
    for number in range(1, files):
        shutil.copy(folder / "0x.parquet", folder / f"{number}x.parquet")
    return folder


def attempt_with_peak(eshuf, folder, *arguments):
    """The result of the command, and its peak memory in MB."""
    result = eshuf.attempt(*arguments, under=["time", "-qf%M", "-o", folder / "peak"])
    return result, 1024 * int((folder / "peak").read_text()) / 1e6


def shuffle_in_least_memory(eshuf, source, *flags):
    """The --memory that the command asks for and its peak with that, in MB."""
    memory = 220
    while True:
        shuffle = ["shuffle", source, "-o", source.with_name("out"), f"--memory={memory}MB", *flags]
        result, peak = attempt_with_peak(eshuf, source.parent, *shuffle)
        if result.returncode == 0:
            return memory, peak
        asked = re.search(r"at least ([\d.]+) MB", result.stderr)
        assert asked, result.stderr
        assert float(asked[1]) > memory
        memory = float(asked[1])


@open_bug("what each reading thread keeps for each column is not counted", strict=False)
def test_a_shuffle_of_a_wide_table_stays_within_its_memory(eshuf, tmp_path):
    source = write_tables(tmp_path / "in", 8, 1000, [random.random() for _ in range(3000)])
    memory, peak = shuffle_in_least_memory(eshuf, source, "--threads=4")
    with the_bug():
        assert peak <= memory


@pytest.mark.large
@open_bug("the writer keeps its shard's footer, which has no share of the memory")
def test_the_footer_of_a_wide_shard_stays_within_the_memory(eshuf, tmp_path):
    source = write_tables(tmp_path / "in", 50, 3000, random.choices(range(50), k=1000))
    memory, peak = shuffle_in_least_memory(eshuf, source, "--threads=2", "--shards=1")
    with the_bug():
        assert peak <= memory


@pytest.mark.large
@open_bug("the pages of a row group may take the 2 GiB that are meant for a zstd window")
def test_a_load_of_a_wide_table_takes_the_stated_memory(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1, memory="256MB")
    source = write_tables(tmp_path / "in", 1, 1000, [random.random() for _ in range(140_000)])
    result, peak = attempt_with_peak(cluster, tmp_path, "dataset", "add", "wide", source)
    assert result.returncode == 0, result.stderr
    with the_bug():
        assert peak < 500 + 34 * len(os.sched_getaffinity(0))
