"""Files whose schemas differ, and metadata that must stay true of the shuffled rows."""

import json
import random
import re

import pytest
from tables import SEED, files_of, needs_arrow, pa, pq, read, shards_in, shuffled, write

pd = pytest.importorskip("pandas")
pytestmark = needs_arrow


def any_type(draw, depth=0):
    kind = draw.randrange(5 if depth < 3 else 2)
    if kind < 2:
        return [pa.string(), pa.int64()][kind]
    if kind == 2:
        return pa.list_(any_type(draw, depth + 1))
    if kind == 3 and draw.random() < 0.3:
        return pa.map_(pa.string(), any_type(draw, depth + 1))
    return pa.struct({name: any_type(draw, depth + 1) for name in draw.sample("abc", 2)})


def any_value(draw, kind):
    if draw.random() < 0.3:
        return None
    if pa.types.is_struct(kind):
        return {field.name: any_value(draw, field.type) for field in kind}
    if pa.types.is_map(kind):
        return [(str(n), any_value(draw, kind.item_type)) for n in range(draw.randrange(3))]
    if pa.types.is_list(kind):
        return [any_value(draw, kind.value_type) for _ in range(draw.randrange(4))]
    return draw.choice("xyz") if kind == pa.string() else draw.randrange(9)


def narrowest(draw, field, values):
    """The field as a writer may declare it that has seen only these values."""
    kind, present = field.type, [value for value in values if value is not None]
    if not present:
        return pa.field(field.name, pa.null())
    if pa.types.is_struct(kind):
        parts = [narrowest(draw, part, [value[part.name] for value in present]) for part in kind]
        kind = pa.struct(draw.sample(parts, len(parts)))
    elif pa.types.is_map(kind):
        items = [item for value in present for _, item in value]
        kind = pa.map_(kind.key_type, narrowest(draw, kind.item_field, items))
    elif pa.types.is_list(kind):
        elements = [element for value in present for element in value]
        kind = pa.list_(narrowest(draw, kind.value_field, elements))
    return pa.field(field.name, kind, nullable=len(present) < len(values))


@pytest.mark.parametrize("seed", range(4))
def test_equal_rows_have_equal_bytes_however_they_were_declared(shuffle, tmp_path, seed):
    draw = random.Random(seed)
    schema = pa.schema({f"c{n}": any_type(draw) for n in range(12)})
    rows = [{field.name: any_value(draw, field.type) for field in schema} for _ in range(40)]
    for first in range(0, len(rows), 2):
        some = rows[first : first + 2]
        declared = narrowest(draw, pa.field("", pa.struct(schema)), some).type
        write(tmp_path / f"in/{first:02}.parquet", pa.Table.from_pylist(some, pa.schema(declared)))
    whole = write(tmp_path / "whole.parquet", pa.Table.from_pylist(rows, schema))
    assert read(shuffle()).to_pylist() == shuffled(read([whole])).to_pylist()
    shuffle(whole, output="whole")
    manifests = [files_of(tmp_path / name)["_manifest.json"] for name in ("out", "whole")]
    assert manifests[0] == manifests[1]


def test_a_column_stays_required_only_if_it_is_so_in_all_files(shuffle, tmp_path):
    for name in "ab":
        schema = pa.schema([pa.field(column, pa.int8(), column == name) for column in "abc"])
        write(tmp_path / f"in/{name}.parquet", pa.table([[1], [2], [3]], schema=schema))
    assert [field.nullable for field in read(shuffle()).schema] == [True, True, False]


@pytest.mark.parametrize("empty", [pd.DataFrame(), pd.DataFrame(columns=["text", "other"])])
def test_a_frame_without_rows_says_nothing_about_the_columns(shuffle, tmp_path, empty):
    first = write(tmp_path / "in/a.parquet", empty)
    assert len(read(shuffle(first, output="alone"))) == 0
    source = write(tmp_path / "in/b.parquet", {"text": ["x"]})
    write(tmp_path / "in/c.parquet", empty)
    assert read(shuffle()) == read([source])


@pytest.mark.parametrize("dtype", ["Int64", "int64[pyarrow]"])
@pytest.mark.parametrize("first", ["pandas", "pyarrow"])
def test_pandas_reads_integers_if_any_frame_had_a_type_with_nulls(
    shuffle, cluster, name, tmp_path, first, dtype
):
    large = 2**53 + 1  # No float has this value.
    (tmp_path / "in").mkdir()
    paths = [tmp_path / "in/a.parquet", tmp_path / "in/b.parquet"]
    if first == "pandas":
        pd.DataFrame({"id": [large]}).to_parquet(paths[0])
    else:
        write(paths[0], pa.table({"id": [large]}))
    pd.DataFrame({"id": pd.array([None, 1], dtype)}).to_parquet(paths[1])
    ids = pd.read_parquet(shuffle()[0])["id"]
    assert (ids.dtype, sorted(ids.dropna())) == (dtype, [1, large])
    for path in paths:
        cluster.run("dataset", "add", name + path.stem, path)
    cluster.run("get", cluster.shuffle(name + "?", "--seed", SEED), "-o", tmp_path / "got")
    assert files_of(tmp_path / "got") == files_of(tmp_path / "out")


def test_a_logical_type_of_a_later_parquet_is_read_as_its_bytes(shuffle, tmp_path):
    days = {"day": pa.array([3], pa.date32())}
    source = write(tmp_path / "in/a.parquet", days, store_schema=False)
    # Thrift: the converted type DATE and the logical type 6 become only the logical type 99.
    known, unknown = b"day\x25\x0c\x4c\x6c\x00\x00", b"day\x6c\x0c\xc6\x01\x00\x00"
    assert source.read_bytes().count(known) == 1
    source.write_bytes(source.read_bytes().replace(known, unknown))
    assert read(shuffle()).to_pylist() == [{"day": 3}]


def test_columns_are_picked_in_the_order_given(shuffle, refusal, tmp_path):
    write(tmp_path / "in/lang=en/a.parquet", {"url": ["u"], "text": ["a"], "id": [1]})
    write(tmp_path / "in/lang=fr/b.parquet", {"id": ["one"], "text": ["b"]})
    assert "--columns" in refusal()
    expected = shuffled(pa.table({"lang": ["en", "fr"], "text": ["a", "b"]}))
    assert read(shuffle(flags=["--columns=lang,text"])) == expected
    assert re.search(
        "b.parquet: .*no column `url`.*`text`", refusal(tmp_path / "in", "--columns=url")
    )
    assert "twice" in refusal(tmp_path / "in", "--columns=text,text")
    (tmp_path / "a.csv").write_text("text\na\n")
    assert "is for Parquet" in refusal(tmp_path / "a.csv", "--columns=text")


def tensors(*shape):
    return pa.ExtensionArray.from_storage(
        pa.fixed_shape_tensor(pa.int8(), shape), pa.array([range(6)], pa.list_(pa.int8(), 6))
    )


def periods(unit):
    return pa.array(pd.period_range("2020", periods=1, freq=unit).array)


@pytest.mark.parametrize("nested", [False, True])
@pytest.mark.parametrize(
    ("one", "other"),
    [
        (tensors(2, 3), tensors(3, 2)),
        (tensors(2, 3), tensors(2, 3).storage),
        (tensors(2, 3), pa.nulls(1)),
        (periods("M"), periods("D")),
    ],
    ids=["shape", "plain", "null", "period"],
)
def test_extension_types_must_agree(shuffle, refusal, tmp_path, one, other, nested):
    if nested:
        one, other = (pa.StructArray.from_arrays([array], ["part"]) for array in (one, other))
    source = write(tmp_path / "in/b.parquet", {"x": one})
    assert read(shuffle()) == read([source])
    write(tmp_path / "in/c.parquet", {"x": other})
    assert re.search("c.parquet: .*column `x", refusal())


def test_an_extension_type_survives_a_first_file_of_nulls(shuffle, tmp_path):
    write(tmp_path / "in/a.parquet", pd.DataFrame({"x": [None]}))
    write(tmp_path / "in/b.parquet", pd.DataFrame({"x": periods("M").to_pandas()}))
    assert sorted(map(str, pd.read_parquet(shuffle()[0])["x"])) == ["2020-01", "NaT"]


NO_TYPE = {"dtype": "null", "_type": "Value"}
INTEGER = {"dtype": "int64", "_type": "Value"}
LABEL = {"names": ["ham"], "_type": "ClassLabel"}


def write_list(path, row, kind, in_struct=False):
    """Returns Hugging Face's note."""
    feature = {"feature": kind, "_type": "List"}
    if in_struct:
        row, feature = {"id": 1, "tags": row}, {"id": INTEGER, "tags": feature}
    note = {"info": {"features": {"x": feature}}}
    write(path, pa.table({"x": [row]}, metadata={"huggingface": json.dumps(note)}))
    return note


@pytest.mark.parametrize("in_struct", [False, True])
@pytest.mark.parametrize("empty", ["a", "c"])
@pytest.mark.parametrize("typed", [([b"x"], {"_type": "Image"}), ([0], LABEL)])
def test_a_feature_within_a_list_survives_a_file_of_empty_lists(
    shuffle, tmp_path, typed, empty, in_struct
):
    write_list(tmp_path / f"in/{empty}.parquet", [], NO_TYPE, in_struct)
    note = write_list(tmp_path / "in/b.parquet", *typed, in_struct)
    assert json.loads(pq.read_schema(shuffle()[0]).metadata[b"huggingface"]) == note


@pytest.mark.parametrize("in_struct", [False, True])
@pytest.mark.parametrize(
    "kinds", [(LABEL, INTEGER), (INTEGER, LABEL), (LABEL, LABEL | {"names": ["spam"]})]
)
def test_empty_lists_do_not_hide_that_class_names_differ(refusal, tmp_path, kinds, in_struct):
    write_list(tmp_path / "in/a.parquet", [], NO_TYPE, in_struct)
    for name, kind in zip("bc", kinds, strict=True):
        write_list(tmp_path / f"in/{name}.parquet", [0], kind, in_struct)
    assert re.search("c.parquet: .*class names", refusal())


@pytest.mark.parametrize(
    "kind", ["Int64", "boolean", "Float64", "int64[pyarrow]", "int64", "string"]
)
def test_pandas_reads_a_partition_of_any_type_as_text(shuffle, tmp_path, kind):
    frame = pd.DataFrame({"n": [0, 1], "key": pd.array([0, 1], dtype=kind)})
    frame.to_parquet(tmp_path / "in", partition_cols=["key"])
    keys = sorted(folder.name.removeprefix("key=") for folder in (tmp_path / "in").iterdir())
    assert sorted(pd.read_parquet(shuffle()[0])["key"]) == keys


def test_a_named_range_index_stays_with_its_rows(shuffle, tmp_path):
    ranges = [pd.RangeIndex(100, 80, -2), pd.Index([7, 3, 4]), pd.RangeIndex(200, 205)]
    for number, ids in enumerate(ranges):
        frame = pd.DataFrame({"text": [f"doc {n}" for n in ids]}, ids.rename("id"))
        write(tmp_path / f"in/{number}.parquet", frame, row_group_size=3)
    found = pd.concat(map(pd.read_parquet, shuffle(flags=["--shards", 2])))
    assert (found.index.name, len(found)) == ("id", 18)
    assert list(found["text"]) == [f"doc {n}" for n in found.index]
    [shard] = shuffle(flags=["--columns=text"], output="text")
    assert pd.read_parquet(shard).index.name is None


def test_a_range_index_may_have_a_number_for_its_name(shuffle, tmp_path):
    (tmp_path / "in").mkdir()
    frame = pd.DataFrame({"text": ["doc 5", "doc 6"]}, pd.RangeIndex(5, 7, name=0))
    frame.to_parquet(tmp_path / "in/a.parquet")
    assert pd.read_parquet(shuffle()[0])["text"].to_dict() == {5: "doc 5", 6: "doc 6"}


def test_the_old_numbers_of_rows_are_not_claimed(shuffle, tmp_path):
    frame = pd.DataFrame({"n": range(9)})
    [shard] = shuffle(write(tmp_path / "in/a.parquet", frame[5:]), output="slice")
    assert list(pd.read_parquet(shard).index) == [0, 1, 2, 3]
    write(tmp_path / "in/b.parquet", frame.loc[[0, 1, 4]])
    assert read(shuffle()).column_names == ["n"]


@pytest.mark.parametrize("ordered", [False, True])
def test_every_row_group_has_all_the_categories_in_their_order(shuffle, tmp_path, ordered):
    kind = pd.CategoricalDtype(["low", "unused", "mid", "high"], ordered)
    labels = pd.Series(["high", None, "mid", "low"] * 5, dtype=kind)
    frame = pd.DataFrame({"label": labels, "text": [f"{n:05}" * 200_000 for n in range(20)]})
    write(tmp_path / "in/a.parquet", frame, row_group_size=7)
    shards = shuffle(flags=["--shards", 2])
    for file in map(pq.ParquetFile, shards):
        assert file.num_row_groups > 1
        for group in range(file.num_row_groups):
            found = file.read_row_group(group).to_pandas()["label"]
            assert (list(found.cat.categories), found.cat.ordered) == (
                list(kind.categories),
                ordered,
            )
    assert read(shards)["label"].to_pylist() == shuffled(pa.table(frame))["label"].to_pylist()


def test_categories_that_cannot_have_one_list_of_codes_become_plain(shuffle, tmp_path):
    few = pa.array(["a", "b"] * 10_000).dictionary_encode()
    offsets = range(len(few) + 1)
    columns = {
        "many": pa.array(f"{n:020}" for n in range(len(few))).dictionary_encode(),
        "in_list": pa.ListArray.from_arrays(offsets, few),
        "in_map": pa.MapArray.from_arrays(offsets, few, few),
        "in_struct": pa.StructArray.from_arrays([few], ["part"]),
    }
    source = write(tmp_path / "in/a.parquet", columns)
    found = read(shuffle())
    assert "dictionary" not in str(found.schema)
    assert found.to_pylist() == shuffled(read([source])).to_pylist()


def test_only_metadata_that_is_true_of_the_shards_is_kept(shuffle, refusal, tmp_path):
    def shapes(name, crs):
        column = {"encoding": "WKB", "geometry_types": ["Point"], "bbox": [0, 0, 1, 1], "crs": crs}
        features = {"shape": {"dtype": "binary", "_type": "Value"}, "gone": {"_type": "Value"}}
        notes = {
            "licence": "CC0",
            "sorted_by": name,
            "geo": json.dumps({"primary_column": "shape", "columns": {"shape": column}}),
            "huggingface": json.dumps({"info": {"features": features}, "fingerprint": "7"}),
        }
        write(tmp_path / f"in/{name}.parquet", pa.table({"shape": [b""]}, metadata=notes))

    shapes("a", "EPSG:4326")
    shapes("b", "EPSG:4326")
    [shard] = shuffle()
    for notes in pq.read_schema(shard).metadata, pq.read_metadata(shard).metadata:
        assert set(notes) - {b"ARROW:schema"} == {b"licence", b"geo", b"huggingface"}
        assert not re.search(b"bbox|Point|fingerprint|gone", notes[b"geo"] + notes[b"huggingface"])
    shapes("c", "EPSG:3857")
    assert re.search("c.parquet: .*`shape`.*3857", refusal())


def test_a_holdout_by_content_takes_the_same_rows_from_any_file(eshuf, cluster, name, tmp_path):
    rows = [{"text": f"row {n}", "kind": "ab"[n % 2], "note": None} for n in range(300)]
    other = pa.schema(
        [
            ("note", pa.list_(pa.struct({"by": pa.string(), "at": pa.int64()}))),
            ("kind", pa.dictionary(pa.int8(), pa.string())),
            pa.field("text", pa.large_string(), nullable=False),
        ]
    )
    one = write(tmp_path / "one.parquet", pa.Table.from_pylist(rows))
    two = write(
        tmp_path / "two.parquet", pa.Table.from_pylist(rows[::-1], other), compression="gzip"
    )
    flags = ["--seed", SEED, "--holdout=0.2", "--holdout-by=content"]
    eshuf.run("shuffle", one, "-o", tmp_path / "held", "--only-holdout", *flags)
    held = read(shards_in(tmp_path / "held"))["text"].to_pylist()
    cluster.run("dataset", "add", name, two)
    trained = read([pa.BufferReader(cluster.run("cat", cluster.shuffle(name, *flags)))])
    assert 30 < len(held) < 90
    assert sorted(held + trained["text"].to_pylist()) == sorted(row["text"] for row in rows)


def test_the_stored_numbers_of_rows_allow_no_holdout_by_content(refusal, tmp_path):
    write(tmp_path / "in/a.parquet", pd.DataFrame({"n": range(9)}).iloc[[0, 1, 5, 7]])
    assert "index=False" in refusal(tmp_path / "in", "--holdout=0.5", "--holdout-by=content")


def test_a_range_index_with_the_name_of_a_column_leaves_that_a_column(shuffle, tmp_path):
    frame = pd.DataFrame({"id": [10, 25, 37]}, pd.RangeIndex(3, name="id"))
    [shard] = shuffle(write(tmp_path / "in/a.parquet", frame))
    assert sorted(pd.read_parquet(shard)["id"]) == [10, 25, 37]


def test_a_shard_may_have_only_one_row_of_nulls(shuffle, eshuf, tmp_path):
    wide = pa.struct([(name, pa.int64()) for name in "abcdef"])
    write(tmp_path / "in/a.parquet", {"s": pa.array([None], wide)})
    [shard] = shuffle()
    assert eshuf.json("verify", shard.parent)["ok"]
