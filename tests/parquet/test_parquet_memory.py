"""`shuffle` stays within --memory for any Parquet file, or says how much it needs."""

import random
import re

import pytest
from tables import SEED, needs_arrow, pa, read, shards_in, shuffled, write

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
