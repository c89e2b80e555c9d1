"""Holdouts by a key column, and the types for which one by content is refused."""

import decimal
import json

import mix_reference
import pytest
from tables import SEED, needs_arrow, of_every_type, pa, read, shards_in, write

from eshuf import Client
from harness import BINARY, write_records

pytestmark = needs_arrow

PRICES = pa.array(map(decimal.Decimal, range(300)), pa.decimal128(10, 2))
UNSTABLE = {
    "decimal": PRICES,
    "timestamp[ms]": pa.array(range(300), pa.timestamp("ms")),
    "time[ms": pa.array(range(300), pa.int32()).cast(pa.time32("ms")),
    "bytes[3]": pa.array([b"%03d" % n for n in range(300)], pa.binary(3)),
    "float16": pa.array(range(300), pa.float32()).cast(pa.float16()),
    "timestamp[ms, UTC]": pa.array([[n] for n in range(300)], pa.list_(pa.timestamp("ms", "UTC"))),
}


def holdout(by):
    return ["--holdout=0.3", f"--holdout-by={by}", "--only-holdout"]


def held_out(keys):
    """By the reference, and in the epoch's order."""
    source = [json.dumps({"id": key}).encode() for key in keys]
    options = {"holdout": "0.3", "holdout_by": "column:id", "only_holdout": True}
    return [keys[i] for *_, i in mix_reference.appearances([source], str(SEED), **options)]


@pytest.mark.parametrize(
    "keys",
    [
        pa.array(range(-128, 128), pa.int8()),
        pa.array(range(-128, 128), pa.int64()),
        pa.array(range(2**32 - 200, 2**32), pa.uint32()),
        pa.array(range(2**64 - 200, 2**64), pa.uint64()),
        pa.array(["é" * n for n in range(200)], pa.large_string()),
        pa.array([str(n % 50) for n in range(200)]).dictionary_encode(),
    ],
    ids=lambda keys: str(keys.type),
)
def test_a_key_falls_on_the_side_that_it_has_in_json(shuffle, tmp_path, keys):
    source = write(tmp_path / "a.parquet", {"id": keys})
    taken = read(shuffle(source, flags=holdout("column:id")))["id"].to_pylist()
    assert taken == held_out(keys.to_pylist())


@pytest.mark.parametrize("old_types", [False, True])
def test_a_key_is_found_behind_columns_of_every_type(shuffle, cluster, name, tmp_path, old_types):
    table = of_every_type(300)
    more = UNSTABLE | {
        "clock": pa.array(range(300), pa.time64("us")),
        "small price": PRICES.cast(pa.decimal128(5, 2)),
        "meta": pa.array(
            [{"a": {"b": n, "c": [n]}, "d": "e"} if n % 3 else None for n in range(300)]
        ),
    }
    for column, values in more.items():
        table = table.append_column(column, values)
    keys = [f"key {n}" for n in range(300)]
    options = {"store_decimal_as_integer": old_types, "use_deprecated_int96_timestamps": old_types}
    source = write(tmp_path / "a.parquet", table.add_column(0, "zz", pa.array(keys)), **options)
    assert read(shuffle(source, flags=holdout("column:zz")))["zz"].to_pylist() == held_out(keys)
    cluster.run("dataset", "add", name, source)
    job = cluster.shuffle(name, "--seed", SEED, *holdout("column:zz"))
    assert read([pa.BufferReader(cluster.run("cat", job))])["zz"].to_pylist() == held_out(keys)
    assert cluster.json("audit", job)["ok"]


def test_a_key_is_found_behind_a_column_that_one_dataset_leaves_null(cluster, name, tmp_path):
    texts = [f"{n} " + "some words again " * (5000 if n == 7 else 20) for n in range(6000)]
    notes = [[{"at": n, "by": "me"}, None] for n in range(3000)]
    for number, note in enumerate([[None] * 3000, notes]):
        rows = slice(3000 * number, 3000 * (number + 1))
        table = {"a": note, "body": texts[rows], "id": range(6000)[rows]}
        cluster.run("dataset", "add", f"{name}-{number}", write(tmp_path / "a.parquet", table))
    job = cluster.shuffle(f"{name}-*", "--seed", SEED, *holdout("column:id"))
    taken = read([pa.BufferReader(cluster.run("cat", job))])["id"].to_pylist()
    assert taken == held_out(range(6000))


def test_a_column_that_holds_no_keys_is_refused(refusal, cluster, name, tmp_path):
    columns = {"id": [1, None], "real": [1.0, 2.0], "took": pa.array([1, 2], pa.duration("s"))}
    source = write(tmp_path / "a.parquet", columns | {"list": [[1], [2]]})
    cluster.run("dataset", "add", name, source)
    for column, cause in [
        ("id", "has null in `id`"),
        ("real", "column `real` is double, and not a string or an integer"),
        ("took", "column `took` is int64 as duration[s], and not"),
        ("list", "column `list` is list, and not"),
        ("ID", "no column `ID`, only `id` `list`"),
    ]:
        flags = holdout(f"column:{column}")
        for said in refusal(source, *flags), cluster.fail("submit", name, "--wait", *flags):
            assert cause in said
            assert ("record 1 of " in said) == (column == "id")


@pytest.mark.parametrize("kind", UNSTABLE)
def test_content_is_refused_for_types_that_tools_store_differently(refusal, tmp_path, kind):
    source = write(tmp_path / "a.parquet", {"id": range(300), "x": UNSTABLE[kind]})
    said = refusal(source, *holdout("content"))
    assert f"column `x` has values of the type {kind}" in said
    assert "column:NAME" in said
    assert "content:unchecked" in said


def test_content_is_refused_for_times_as_spark_writes_them(shuffle, refusal, tmp_path):
    table = {"at": pa.array(range(300), pa.timestamp("us"))}
    assert len(read(shuffle(write(tmp_path / "a.parquet", table), flags=holdout("content")))) > 50
    source = write(tmp_path / "b.parquet", table, use_deprecated_int96_timestamps=True)
    assert "the type int96" in refusal(source, *holdout("content"))


def test_a_run_that_holds_out_such_a_type_goes_on(cluster, name, tmp_path, monkeypatch):
    monkeypatch.setenv("ESHUF_PROGRAM", str(BINARY))
    source = write(tmp_path / "a.parquet", {"price": PRICES})
    cluster.run("dataset", "add", name, source)
    assert "content:unchecked" in cluster.fail("submit", name, *holdout("content"))
    job = cluster.shuffle(name, "--seed=1", *holdout("content:unchecked"))
    assert cluster.json("status", job)["holdout_by"] == "content"
    recipe = write_records(tmp_path / "recipe", [cluster.run("recipe", job)])
    cluster.run("shuffle", "--recipe", recipe, "-o", tmp_path / "again")
    prices = sorted(read(shards_in(tmp_path / "again"))["price"].to_pylist())
    later = cluster.shuffle(name, "--seed=1", "--epoch=1", "--after", job)
    epoch = Client(cluster.url, cluster.token).job(later).wait()
    assert sorted(row["price"] for row in epoch) == prices
