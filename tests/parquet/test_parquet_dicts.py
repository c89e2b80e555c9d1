"""Rows as dicts are what pyarrow makes of them, also where the package converts lists itself."""

import pytest
from tables import pa

from eshuf.parquet_rows import rows_of

NUMBERS = {
    "int8": [-128, 127],
    "uint8": [0, 255],
    "int16": [-(2**15), 2**15 - 1],
    "uint16": [0, 2**16 - 1],
    "int32": [-(2**31), 2**31 - 1],
    "uint32": [0, 2**32 - 1],
    "int64": [-(2**63), 2**63 - 1],
    "uint64": [0, 2**64 - 1],
    "float32": [0.1, float("-inf")],
    "float64": [-0.0, float("nan")],
    "bool": [False, True],
}


@pytest.mark.parametrize("name", NUMBERS)
def test_every_slice_of_lists_of_numbers_gives_pyarrows_rows(name):
    (a, b), number = NUMBERS[name], pa.type_for_alias(name)
    ragged = [[a, b, b], None, [], [b], [a, None], [b, a]]
    pairs = [[a, b], None, [b, b], [b, a], [None, a], [a, a]]
    nulls_with_numbers = pa.ListArray.from_arrays(
        range(7), pa.array([a, b] * 3, number), mask=pa.array([False, True, False] * 2)
    )
    columns = {
        "list": pa.array(ragged, pa.list_(number)),
        "large": pa.array(ragged, pa.large_list(number)),
        "fixed": pa.array(pairs, pa.list_(number, 2)),
        "masked": nulls_with_numbers,
        "plain": pa.array([a, b, None] * 2, number),
    }
    table = pa.concat_tables([pa.table(columns)] * 2)
    for begin in range(len(table)):
        for end in range(begin, len(table) + 1):
            assert repr(list(rows_of(table[begin:end]))) == repr(table[begin:end].to_pylist())
