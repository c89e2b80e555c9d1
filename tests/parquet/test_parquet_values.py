"""The package's quick conversion of rows gives what pyarrow's own does."""

import pyarrow as pa
import pytest
from tables import of_every_type

from eshuf.read.parquet_values import rows_of


def without_nulls():
    numbers = [*(f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)), "float32"]
    columns = {kind: pa.array(range(20)).cast(kind) for kind in numbers}
    columns |= {
        "extremes": pa.array([-(2**63), 2**63 - 1] * 10),
        "text": ["é" * (n % 3) for n in range(20)],
        "empty": [""] * 20,
        "mask": [[bit % 3 == 0 for bit in range(n)] for n in range(20)],
        "large": pa.array(
            [[[0.1 * n]] * n for n in range(20)], pa.large_list(pa.list_(pa.float64()))
        ),
        "turns": [[{"role": str(n), "ids": [n, None][: n % 3]}] * (n % 4) for n in range(20)],
    }
    return pa.table(columns)


@pytest.mark.parametrize("table", [without_nulls(), of_every_type(20)], ids=["whole", "every type"])
def test_rows_are_pyarrows(table):
    parts = [table[begin : begin + count] for begin in range(20) for count in (0, 1, 9)]
    for part in *parts, pa.concat_tables(parts):
        assert repr(rows_of(part)) == repr(part.to_pylist())
