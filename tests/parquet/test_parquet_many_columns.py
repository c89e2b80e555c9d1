"""Tables of many flat columns are read and written column by column."""

import json

from tables import (
    SEED,
    files_of,
    needs_arrow,
    of_every_type,
    pa,
    read,
    shards_in,
    shuffled,
    write,
)

pytestmark = needs_arrow


def many_columns(count):
    """Some rows are larger than a tile."""
    narrow = pa.concat_tables([of_every_type(500).select(range(13))] * (count // 500))
    columns = {f"{name}{n}": narrow[name] for n in range(5) for name in narrow.column_names}
    columns["wrapped"] = pa.array({"in": row} if row % 3 else None for row in range(count))
    columns["long"] = pa.array("x" * {7: 300_000, 8: 200_000}.get(n % 999, 0) for n in range(count))
    table = pa.table(columns)
    return table.cast(table.schema.set(0, pa.field("n0", pa.int64(), nullable=False)))


def test_rows_are_those_that_are_read_one_by_one(eshuf, tmp_path):
    table = many_columns(7000)
    pages = {"data_page_size": 900, "write_batch_size": 37, "row_group_size": 3001}
    write(tmp_path / "in/part=a/0.parquet", table, **pages)
    ways = {"one": ["--threads=1"], "four": ["--threads=4"]}
    for name, flags in ways.items():
        order = ["--seed", SEED, "--shards=1"]
        eshuf.run("shuffle", tmp_path / "in", "-o", tmp_path / name, *order, *flags)
    expected = shuffled(read([tmp_path / "in/part=a/0.parquet"]))
    assert read(shards_in(tmp_path / "one")).drop_columns("part") == expected
    one, four = (files_of(tmp_path / name) for name in ways)
    assert one == four
    # These are the size and the CRC that the rows have when they are read without tiles.
    (shard,) = json.loads(one["_manifest.json"])["shards"]
    assert (shard["bytes"], shard["crc32"]) == (13_255_106, "2beab746")
