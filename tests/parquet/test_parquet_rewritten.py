"""Parquet that several tools have written."""

import decimal

import pytest
from open_bugs import open_bug, the_bug
from tables import needs_arrow, pa, pq, read, shards_in, write

pytestmark = needs_arrow

HOLDOUT = ["--holdout=0.1", "--holdout-by=content", "--only-holdout"]


def test_dasks_row_numbers_allow_no_holdout_by_content(refusal, tmp_path):
    source = write(tmp_path / "a.parquet", {"text": ["a", "b"], "__null_dask_index__": [0, 1]})
    assert "would go by position" in refusal(source, *HOLDOUT)


@open_bug("the holdout goes by the physical types, which writers choose differently")
@pytest.mark.parametrize("option", ["store_decimal_as_integer", "use_deprecated_int96_timestamps"])
def test_a_holdout_by_content_outlasts_another_writer(eshuf, tmp_path, option):
    prices = pa.array(map(decimal.Decimal, range(500)), pa.decimal128(10, 2))
    table = pa.table({"price": prices, "at": pa.array(range(500), pa.timestamp("ns"))})
    held = []
    for value in False, True:
        source = write(tmp_path / f"{value}.parquet", table, **{option: value})
        assert pq.read_table(source) == table
        eshuf.run("shuffle", source, "-o", tmp_path / str(value), *HOLDOUT)
        held.append(set(read(shards_in(tmp_path / str(value)))["price"].to_pylist()))
    with the_bug():
        assert held[0] == held[1]


@open_bug("a field's meaning leaves out its time zone")
def test_times_of_different_zones_are_not_joined(eshuf, tmp_path):
    for number, zone in enumerate(["Asia/Tokyo", "America/New_York"]):
        write(tmp_path / f"in/{number}.parquet", {"at": pa.array([0], pa.timestamp("ms", zone))})
    result = eshuf.attempt("shuffle", tmp_path / "in", "-o", tmp_path / "out")
    with the_bug():
        assert "column `at`" in result.stderr


@open_bug("a list view is written as a plain list")
def test_a_list_view_keeps_its_type(shuffle, tmp_path):
    source = write(tmp_path / "a.parquet", {"x": pa.array([[1]], pa.list_view(pa.int32()))})
    (shard,) = shuffle(source)
    with the_bug():
        assert pq.read_schema(shard).types == pq.read_schema(source).types
