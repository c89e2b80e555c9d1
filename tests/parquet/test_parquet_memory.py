"""`shuffle` stays within --memory for any Parquet file, or says how much it needs."""

import random
import re

import pytest
from tables import SEED, needs_arrow, pa, pq, read, shards_in, shuffled, write

pytestmark = needs_arrow


def large_rows():
    draw = random.Random(1)
    table = pa.table({"video": [draw.randbytes(20_000_000) for _ in range(6)]})
    return table, {"row_group_size": 1, "use_dictionary": False}


def many_row_groups():
    return pa.table({f"c{n}": range(15_000) for n in range(10)}), {"row_group_size": 1}


@pytest.mark.parametrize("make", [large_rows, many_row_groups])
def test_the_memory_that_a_refusal_names_is_enough(eshuf, tmp_path, make):
    table, options = make()
    source = write(tmp_path / "a.parquet", table, **options)
    command = ["shuffle", source, "-o", tmp_path / "out", "--seed", SEED, "--threads=8"]
    said = eshuf.fail(*command, "--shards=2", "--memory=250MB")
    megabytes = int(re.search(r"--memory \D*(\d+)", said)[1])
    peak = tmp_path / "peak"
    eshuf.run(*command, "--shards=2", f"--memory={megabytes}MB", under=["time", "-f%M", "-o", peak])
    assert 1024 * int(peak.read_text()) <= megabytes * 1e6
    assert read(shards_in(tmp_path / "out")) == shuffled(table)


def peak_of_shuffle(eshuf, source):
    """In bytes, under a --memory of 250 MB. The command may refuse the file for that."""
    peak, flags = source.with_name("peak"), ["-o", source.with_name("out"), "--memory=250MB"]
    result = eshuf.attempt("shuffle", source, *flags, under=["time", "-qf%M", "-o", peak])
    assert result.returncode == 0 or "--memory" in result.stderr
    return 1024 * int(peak.read_text())


def write_often(path, table, times):
    with pq.ParquetWriter(path, table.schema) as writer:
        for _ in range(times):
            writer.write_table(table)
    return path


def test_a_large_categorical_is_not_copied(eshuf, tmp_path):
    prompts = pa.array([f"{n:06}" * 500 for n in range(40_000)]).dictionary_encode()
    assert peak_of_shuffle(eshuf, write(tmp_path / "a.parquet", {"prompt": prompts})) <= 250e6


def test_lists_that_are_padded_with_nulls_stay_within_the_memory(eshuf, tmp_path):
    table = pa.table({"word_ids": [[*range(12), *[None] * 4084]] * 500})
    peak = peak_of_shuffle(eshuf, write_often(tmp_path / "a.parquet", table, 40))
    assert peak <= 250e6
    (shard,) = shards_in(tmp_path / "out")
    groups = pq.ParquetFile(shard)
    assert groups.metadata.num_rows == 40 * len(table)
    assert groups.read_row_group(1)[:500] == table


def test_a_row_group_of_null_structs_is_small_enough_to_read_ahead(shuffle, tmp_path):
    signals = pa.nulls(100_000, pa.struct({f"f{n}": pa.float64() for n in range(50)}))
    table = pa.table({"id": range(len(signals)), "signals": signals})
    (shard,) = shuffle(write_often(tmp_path / "a.parquet", table, 3))
    assert pq.ParquetFile(shard).read_row_group(0).nbytes <= 80e6  # A reader holds five in 400 MB.
    assert read([shard]) == shuffled(pa.concat_tables([table] * 3))


def test_rows_with_many_nulls_have_the_same_bytes_by_every_route(cluster, name, tmp_path):
    table = pa.table(
        {"ids": [[n, *[None] * 3000] for n in range(5000)], "text": ["a" * 4000] * 5000}
    )
    source = write(tmp_path / "a.parquet", table)
    flags = ["--seed", SEED, "--shards=1"]
    for threads in 1, 4:
        cluster.run(
            "shuffle", source, "-o", tmp_path / f"out{threads}", *flags, "--threads", threads
        )
    cluster.run("dataset", "add", name, source)
    cluster.run("get", cluster.shuffle(name, *flags), "-o", tmp_path / "out")
    for folder in tmp_path.glob("out*"):
        cluster.run("verify", folder)
    assert len({shard.read_bytes() for shard in tmp_path.glob("out*/*.parquet")}) == 1
