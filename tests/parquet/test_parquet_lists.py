"""A cluster's rows of integers give the same tables, whoever decodes them."""

import pytest
from tables import SEED, needs_arrow, pa, shuffled, write

from eshuf import Batches, Client, parquet_lists
from harness import BINARY

pytestmark = needs_arrow

ROWS = 40
INTEGERS = [sign + f"int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)]


def lists_of(name):
    """Of lengths from 1 on, whose counts take up to three bytes, and with both extremes."""
    bits = pa.type_for_alias(name).bit_width
    low = 0 if name[0] == "u" else -(2 ** (bits - 1))
    lengths = [1, 2, 128, 129, 17_000, *range(300, 295 + ROWS)]
    return [[low + (n - 1) % 2**bits for n in range(length)] for length in lengths]


@pytest.fixture
def read_back(cluster, tmp_path, name, monkeypatch):
    """Compares the epoch with the table, and returns whether the package decoded it itself."""
    monkeypatch.setenv("ESHUF_PROGRAM", str(BINARY))
    table_of, made = parquet_lists._table_of, []

    def noting(*arguments):
        made.append(table := table_of(*arguments))
        return table

    monkeypatch.setattr(parquet_lists, "_table_of", noting)

    def run(table):
        write(tmp_path / "in/a.parquet", table)
        cluster.run("dataset", "add", name, tmp_path / "in")
        epoch = Client(cluster.url, cluster.token).submit(name, seed=SEED).wait()
        batches = Batches(epoch, 7, tail="short", rank=0, ranks=1).read()
        assert pa.concat_tables(batches) == shuffled(table)
        assert list(epoch) == shuffled(table).to_pylist()
        return bool(made) and all(each is not None for each in made)

    return run


def test_integers_of_every_type_need_no_decoder(read_back):
    columns = {"Zé": pa.array(range(-1, ROWS - 1), pa.int16())}
    for name in INTEGERS:
        kind = pa.large_list if name[0] == "u" else pa.list_
        columns[name] = pa.array(lists_of(name), kind(pa.type_for_alias(name)))
    required = pa.field("required", pa.list_(pa.field("element", pa.int32(), False)), False)
    table = pa.table(columns).append_column(required, pa.array(lists_of("int32"), required.type))
    assert read_back(table)


@pytest.mark.parametrize("odd", [None, [], [None, 1], [1, None], [1, 2, None, 3]])
def test_a_null_or_an_empty_list_is_left_to_the_decoder(read_back, odd):
    assert not read_back(pa.table({"ids": [*lists_of("int64"), odd]}))


def test_so_is_a_column_of_another_type(read_back):
    assert not read_back(pa.table({"ids": lists_of("int64"), "text": ["a"] * ROWS}))
