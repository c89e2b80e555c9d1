"""`eshuf shuffle` from Parquet to Parquet: values, folders as tools leave them, and bad input."""

import datetime
import json
import random
import re
import shutil
import struct
import subprocess
import zlib

import pytest
from tables import (
    SEED,
    files_of,
    float_bits,
    labelled,
    needs_arrow,
    of_every_type,
    pa,
    pq,
    read,
    shards_in,
    shuffled,
    write,
)

from harness import BINARY

pytestmark = needs_arrow


@pytest.mark.parametrize(("count", "shards"), [(0, 1), (2, 3), (1500, 3)])
def test_every_value_and_the_schema_come_out_as_they_went_in(shuffle, tmp_path, count, shards):
    sorted_by_n = {"sorting_columns": [pq.SortingColumn(0)], "row_group_size": 400}
    small_pages = {"data_page_size": 100, "write_batch_size": 7, "data_page_version": "2.0"}
    inputs = [
        write(tmp_path / "in/a.parquet", of_every_type(count), **sorted_by_n),
        write(tmp_path / "in/b.parquet", of_every_type(0), compression="gzip"),
        write(tmp_path / "in/c.parquet", of_every_type(count, count), **small_pages),
    ]
    output = shuffle(flags=["--shards", shards])
    assert [path.name for path in output] == [f"shard-{k:05}.parquet" for k in range(shards)]
    assert read(output).equals(shuffled(read(inputs)), check_metadata=True)
    before = pq.read_metadata(inputs[0])
    for after in map(pq.read_metadata, output):
        assert (after.schema, after.metadata) == (before.schema, before.metadata)
        assert not any(after.row_group(k).sorting_columns for k in range(after.num_row_groups))


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Arrow signs each file's footer")
def test_a_shard_does_not_tell_the_version_of_arrow(shuffle, tmp_path):
    """Bytes that name the version differ under every other one, whatever its codecs do."""
    write(tmp_path / "in/a.parquet", {"n": [1]})
    [shard] = shuffle()
    assert not re.search(r"\d+\.\d+\.\d+", pq.read_metadata(shard).created_by)


def test_the_output_depends_on_the_rows_alone(shuffle, tmp_path):
    table = pa.concat_tables([of_every_type(1000)] * 20)
    write(tmp_path / "in/a.parquet", table, compression="zstd")
    encodings = {"text": "DELTA_BYTE_ARRAY", "image": "DELTA_LENGTH_BYTE_ARRAY"}
    other = {"use_dictionary": False, "column_encoding": encodings, "data_page_size": 999}
    write(tmp_path / "cut/a.parquet", table[:77], **other)
    write(tmp_path / "cut/b.parquet", table[77:], row_group_size=1234, **other)
    [shard] = shuffle(flags=["--threads", 4])
    assert pq.read_metadata(shard).num_row_groups > 2
    assert read([shard]) == shuffled(read([tmp_path / "in/a.parquet"]))
    shuffle(tmp_path / "cut", flags=["--threads", 1, "--memory", "230MB"], output="again")
    assert files_of(tmp_path / "again") == files_of(tmp_path / "out")
    [packed] = shuffle(flags=["--compress", "zstd"], output="packed")
    assert pq.read_metadata(packed).row_group(0).column(0).compression == "ZSTD"
    assert read([packed]) == read([shard])
    assert files_of(packed.parent)["_manifest.json"] == files_of(shard.parent)["_manifest.json"]


def test_far_times_and_odd_floats_keep_their_bits(shuffle, tmp_path):
    times = [datetime.datetime(9999, 12, 31), datetime.datetime(1, 1, 1), None]
    nanoseconds = pa.array([1, 10**18 + 1, -1], pa.timestamp("ns"))
    spark = {"use_deprecated_int96_timestamps": True, "store_schema": False}
    source = write(tmp_path / "in/a.parquet", {"far": times, "fine": nanoseconds}, **spark)
    output = shuffle()
    assert pq.read_metadata(output[0]).schema.column(0).physical_type == "INT96"
    for unit in "us", "ns":
        way = {"coerce_int96_timestamp_unit": unit}
        assert read(output, **way) == shuffled(read([source], **way))
    floats = [0.0, -0.0, *struct.unpack("<2d", struct.pack("<2Q", 0x7FF8 << 48, 0xFFF9 << 48))]
    table = pa.table({"x": floats, "at": pa.array([2**62] * 4, pa.timestamp("us"))})
    found = read(shuffle(write(tmp_path / "b.parquet", table, use_dictionary=False), output="b"))
    assert (float_bits(found["x"]), found["at"]) == (float_bits(shuffled(table)["x"]), table["at"])


def test_rows_have_the_documented_bytes(shuffle, tmp_path):
    """Clusters store them, and manifests hold their CRC."""
    pair = pa.struct({"y": pa.int8(), "x": pa.int8()})
    kinds = [pa.field("n", pa.int32(), nullable=False), ("s", pa.string()), ("none", pair)]
    kinds += [("list", pa.list_(pa.int16())), ("pair", pair)]
    row = {"n": -2, "s": "x" * 200, "list": [1, 2, 3, None], "pair": {"y": 5}}
    write(tmp_path / "in/k=v/a.parquet", pa.Table.from_pylist([row], pa.schema(kinds)))
    shuffle()
    parts = {
        "k": b"\1\1v",
        "list": struct.pack("<Bi3B2i4B", 3, 1, *(2, 1, 3), 2, 3, *(1, 1, 2), 0),
        "n": struct.pack("<Bi", 1, -2),
        "none": b"\0",
        "pair": struct.pack("<BBi", 1, 2, 5),
        "s": b"\1\xc8\1" + b"x" * 200,
    }
    encoded = b"".join(parts.values())
    [shard] = json.loads((tmp_path / "out/_manifest.json").read_bytes())["shards"]
    assert (shard["bytes"], shard["crc32"]) == (len(encoded), f"{zlib.crc32(encoded):08x}")


def test_categories_of_several_files_stay_readable_and_claim_no_order(shuffle, tmp_path):
    names = [f"category {n}" for n in range(200)]
    for part in range(2):
        column = pa.array(names[100 * part :][:100], pa.dictionary(pa.int8(), pa.string(), True))
        write(tmp_path / f"in/{part}.parquet", {"c": column})
    found = read(shuffle())
    assert found.schema.types == [pa.dictionary(pa.int32(), pa.string())]
    assert found.to_pylist() == shuffled(pa.table({"c": names})).to_pylist()


def test_a_mixture_repeats_rows(eshuf, tmp_path):
    first = write(tmp_path / "a/lang=a/0.parquet", {"n": range(4)})
    second = write(tmp_path / "b/lang=b/0.parquet", {"n": range(3)})
    sources = [first.parents[1], second.parents[1]]
    eshuf.run("shuffle", *sources, "-o", tmp_path / "out", "--seed", 42, "--repeat", "0.75,2.5")
    rows = read(shards_in(tmp_path / "out")).to_pylist()
    assert " ".join(f"{row['lang']}{row['n']}" for row in rows) == "b0 b1 a1 b0 a3 b1 b2 b2 a0 b1"


def test_other_tools_read_the_folder(shuffle, tmp_path, monkeypatch):
    duckdb = pytest.importorskip("duckdb")
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    monkeypatch.setenv("HF_HOME", str(tmp_path / "cache"))
    datasets = pytest.importorskip("datasets")
    features = datasets.Features(
        {"text": datasets.Value("string"), "label": datasets.ClassLabel(names=["no", "yes"])}
    )
    source = datasets.Dataset.from_dict({"text": list("abcdef"), "label": [0, 1] * 3}, features)
    source.to_parquet(tmp_path / "in/data/train-00000-of-00001.parquet")
    for name in "README.md", ".gitattributes", "tasks.py", "plots/loss.png", "data/LICENSE":
        (tmp_path / "in" / name).parent.mkdir(exist_ok=True)
        (tmp_path / "in" / name).write_text("a,b\n")
    shuffle(flags=["--shards", 2])
    assert shuffle.result["files_left_out"] == 5
    rows, folder = shuffled(source.data.table).to_pylist(), str(tmp_path / "out")
    loaded = datasets.load_dataset(folder, split="train", cache_dir=str(tmp_path / "cache"))
    assert (list(loaded), loaded.features) == (rows, features)
    database = duckdb.connect(config={"autoinstall_known_extensions": False})
    assert database.sql(f"FROM '{folder}/*.parquet'").to_arrow_table().to_pylist() == rows
    assert pq.read_table(folder).to_pylist() == rows


def test_folders_of_partitions_become_columns(shuffle, tmp_path):
    took = pa.array([1, 2, 3], pa.duration("s"))
    table = pa.table({"took": took, "lang": [None, "en/us 100%", "fr"], "year": ["1", "2", "2"]})
    root = tmp_path / "user=al/table"
    pq.write_to_dataset(table, root, ["lang", "year"], basename_template="00000{i}_0")
    expected = shuffled(pa.concat_tables([table, table[2:]]))
    assert read(shuffle(root, root / "lang=fr", flags=["--several-sets"])) == expected
    inputs = root / "*/*/0*", root / "lang=fr/year=2/000000_0"
    assert read(shuffle(*inputs, output="b", flags=["--several-sets"])) == expected


@pytest.mark.parametrize("ending", ["", "/0.parquet", "/*.parquet"])
def test_a_partition_above_the_splits_is_a_column(shuffle, tmp_path, ending):
    folders = [tmp_path / f"user=al/t/label={label}/train" for label in ("ham", "spam")]
    for number, folder in enumerate(folders):
        write(folder / "0.parquet", {"n": [number]})
    expected = shuffled(pa.table({"n": [0, 1], "label": ["ham", "spam"]}))
    assert read(shuffle(*(f"{folder}{ending}" for folder in folders))) == expected


@pytest.mark.parametrize("second", ["t", "elsewhere"])
def test_the_columns_of_an_input_do_not_depend_on_the_others(eshuf, refusal, tmp_path, second):
    paths = [tmp_path / "t/day=1/data/0.parquet", tmp_path / second / "day=2/data/0.parquet"]
    for path in paths:
        write(path, {"n": [0]})
    assert "seems to be a partition" in refusal(*paths)
    eshuf.run("shuffle", *paths, "-o", tmp_path / "without", "--format=parquet")
    assert read(shards_in(tmp_path / "without")).column_names == ["n"]


def test_the_split_of_one_partition_keeps_its_column(shuffle, tmp_path):
    source = write(tmp_path / "user=al/t/label=ham/train/0.parquet", {"n": [0]})
    assert read(shuffle(source.parent)).to_pylist() == [{"n": 0, "label": "ham"}]
    shards = shuffle(tmp_path / "user=a[l]/t/label=ham/train", output="by a glob")
    assert read(shards).to_pylist() == [{"n": 0, "user": "al", "label": "ham"}]


def test_one_of_several_partitions_far_above_an_input_is_not_dropped_in_silence(
    eshuf, shuffle, refusal, tmp_path
):
    for day in "12":
        write(tmp_path / f"t/day={day}/data/0.parquet", {"n": [0]})
    source = tmp_path / "t/day=1/data"
    advised = re.search("as in '(.*)'", refusal(source))[1]
    assert read(shuffle(advised)).to_pylist() == [{"n": 0, "day": "1"}]
    eshuf.run("shuffle", source, "-o", tmp_path / "without", "--format=parquet")
    assert read(shards_in(tmp_path / "without")).to_pylist() == [{"n": 0}]
    write(source / "0.parquet", {"day": [1]})
    assert read(shuffle(source, output="stored")).to_pylist() == [{"day": 1}]


@pytest.mark.parametrize("given", ["train-*", "train-0.parquet"])
def test_the_advice_for_a_partition_takes_in_no_other_split(shuffle, refusal, tmp_path, given):
    for day in "12":
        for split in "train", "test":
            write(tmp_path / f"t/day={day}/data/{split}-0.parquet", {"x": [split]})
    advised = re.search("as in '(.*)'", refusal(tmp_path / "t/day=1/data" / given))[1]
    assert read(shuffle(advised)).to_pylist() == [{"x": "train", "day": "1"}]
    said = refusal(tmp_path / "t/day=[1]/data")
    assert "several splits" in said


def test_a_shard_of_another_epoch_is_refused(eshuf, shuffle, refusal, tmp_path):
    source = write(tmp_path / "in/a.parquet", {"n": range(100)})
    for seed in "12":
        eshuf.run("shuffle", source, "-o", tmp_path / seed, "--seed", seed, "--shards=2")
    assert len(read(shuffle(tmp_path / "1"))) == 100
    (tmp_path / "2/shard-00001.parquet").replace(tmp_path / "1/shard-00001.parquet")
    assert re.search("shard-00001.*of another epoch", refusal(tmp_path / "1"))


def test_a_page_without_values_does_not_end_its_column(shuffle, tmp_path):
    draw, kind = random.Random(0), pa.list_(pa.int64())
    rows = [draw.choices(range(50_000), k=draw.randrange(3000) * (n % 10 < 9)) for n in range(600)]
    table = pa.concat_tables(pa.table({"tokens": pa.array([row], kind)}) for row in rows)
    source = write(tmp_path / "in/a.parquet", table, data_page_size=1024)
    assert read(shuffle()) == shuffled(read([source]))


def test_a_partition_column_that_the_files_hold_too_is_not_added(shuffle, tmp_path):
    source = write(tmp_path / "in/year=2024/a.parquet", {"year": [2024]})
    assert read(shuffle()) == read([source])


def test_sparks_own_schema_gains_the_partition_columns(shuffle, tmp_path):
    key, fields = b"org.apache.spark.sql.parquet.row.metadata", [{"name": "n", "type": "long"}]
    table = pa.table({"n": [1]}, metadata={key: json.dumps({"type": "struct", "fields": fields})})
    write(tmp_path / "in/lang=en/a.parquet", table)
    schema = json.loads(pq.read_metadata(shuffle()[0]).metadata[key])
    assert [field["name"] for field in schema["fields"]] == ["n", "lang"]


FIRST = {"a": [1], "b": pa.array([1], pa.duration("s"))}


@pytest.mark.parametrize(
    ("name", "table", "cause"),
    [
        ("z.parquet", {"a": [1]}, "column `b` is missing"),
        ("z.parquet", FIRST | {"c": [1]}, "column `c` is extra"),
        ("z.parquet", FIRST | {"a": [1.0]}, "column `a` is double, not int64"),
        ("z.parquet", FIRST | {"b": pa.array([1], pa.duration("ms"))}, r"`b` is .*duration\[ms"),
        ("z.parquet", FIRST | {"a": [[1]]}, "column `a` is list, not int64"),
        ("z.parquet", pa.table([[1], [2]], ["a", "a"]), "two columns are named `a`"),
        ("lang=en/z.parquet", FIRST, "lang"),
    ],
)
def test_schemas_that_differ_are_refused_by_name_and_column(refusal, tmp_path, name, table, cause):
    write(tmp_path / "in/a.parquet", FIRST)
    write(tmp_path / "in" / name, table)
    assert re.search(f"{name}: .*{cause}", refusal())


@pytest.mark.parametrize(
    ("train", "other", "splits", "example"),
    [
        ("data/train-00000-of-00001", "data/test-00000-of-00001", "train, test", "data/train*"),
        ("Train", "Dev_0", "train, dev", "Train*"),
        ("en/train/0000", "en/validation/0000", "train, validation", "en/train/"),
    ],
)
def test_a_folder_of_several_splits_is_refused(
    shuffle, refusal, tmp_path, train, other, splits, example
):
    root = tmp_path / "in"
    files = [write(root / f"{name}.parquet", {"t": [name]}) for name in (train, other)]
    said = refusal()
    assert f"({splits})" in said
    assert f"'{root}/{example}'" in said
    assert read(shuffle(f"{root}/{example}")) == read(files[:1])
    assert f"({splits})" in refusal(root / "**/*.parquet")
    assert len(read(shuffle(*files, output="both", flags=["--several-sets"]))) == 2


def test_only_whole_words_inside_the_folder_name_splits(shuffle, tmp_path):
    for name in ("train-0", "train-1", "testimony", "devices/0"):
        write(tmp_path / f"dev/{name}.parquet", {"t": [name]})
    assert len(read(shuffle(tmp_path / "dev"))) == 4


@pytest.mark.parametrize("in_list", [None, "List"])
def test_files_whose_classes_differ_are_refused(refusal, tmp_path, in_list):
    write(tmp_path / "in/a.parquet", labelled(["neg", "pos"], in_list))
    write(tmp_path / "in/b.parquet", labelled(["pos", "neg"], in_list))
    assert re.search(r'b.parquet: .*a.parquet: column `label` .*\["pos","neg"\], not', refusal())


def test_classes_are_not_lost_to_a_first_file_without_any(refusal, tmp_path):
    write(tmp_path / "in/a.parquet", pa.table({"label": [0]}, metadata={"huggingface": "{"}))
    write(tmp_path / "in/b.parquet", labelled(["neg", "pos"]))
    assert re.search("b.parquet: .*class names", refusal())


def test_metadata_that_differs_in_no_meaning_is_accepted(shuffle, tmp_path):
    for number, spelling in enumerate(["Sequence", "List"]):
        table = labelled(["neg", "pos"], spelling, fingerprint=spelling)
        index = {"index_columns": [{"kind": "range", "start": number, "stop": number + 1}]}
        metadata = table.schema.metadata | {b"pandas": json.dumps(index)}
        write(tmp_path / f"in/{number}.parquet", table.replace_schema_metadata(metadata))
    assert len(read(shuffle())) == 2


def test_writers_differences_that_change_no_value_are_accepted(shuffle, tmp_path):
    table = pa.table({"tokens": [[1, 2]], "text": ["a"]})
    write(tmp_path / "in/a.parquet", table)
    other = table.cast(pa.schema({"tokens": pa.large_list(pa.int64()), "text": pa.large_string()}))
    write(tmp_path / "in/b.parquet", other, use_compliant_nested_type=False)
    assert read(shuffle()).to_pylist() == table.to_pylist() * 2


@pytest.mark.parametrize(
    ("harm", "cause"),
    [
        (lambda good: good.replace(b"pay 100", b"pay 900"), "row group 0, column `t`: .*CRC"),
        (lambda good: good[:-5], "magic bytes not found"),
        (lambda _: b"", "not Parquet"),
        (lambda _: b"version https://git-lfs.github.com/spec/v1\n", "git lfs pull"),
    ],
)
def test_a_damaged_file_is_refused_in_one_line(refusal, tmp_path, harm, cause):
    options = {"compression": "none", "write_page_checksum": True}
    good = write(tmp_path / "in/a.parquet", {"t": ["pay 100"]}, **options).read_bytes()
    (tmp_path / "in/b.parquet").write_bytes(harm(good))
    assert re.fullmatch(
        f"eshuf: .*b.parquet.*{cause}.*", refusal("--seed=1", tmp_path / "in").strip()
    )


def test_no_damage_makes_it_crash(eshuf, tmp_path):
    good = write(tmp_path / "a.parquet", of_every_type(20), store_schema=False).read_bytes()
    draw, codes = random.Random(1), set()
    for number in range(40):
        damaged = bytearray(good)
        damaged[draw.randrange(len(good))] = draw.randrange(256)
        (tmp_path / "a.parquet").write_bytes(damaged)
        output = tmp_path / str(number)
        codes.add(eshuf.attempt("shuffle", tmp_path / "a.parquet", "-o", output).returncode)
    assert codes == {0, 1}


@pytest.mark.parametrize(
    ("log", "kind"),
    [
        ("_delta_log/0.json", "Delta"),
        (".hoodie/x", "Hudi"),
        ("metadata/v1.metadata.json", "Iceberg"),
        ("metadata/v1.metadata.json.gz", "Iceberg"),
    ],
)
def test_a_table_with_a_log_is_refused_until_its_files_are_named(
    shuffle, refusal, tmp_path, log, kind
):
    folder = tmp_path / "in" / ("data" if kind == "Iceberg" else "")
    live = write(folder / "day=1/live.parquet", {"n": [2]})
    write(folder / "day=1/dead.parquet", {"n": [1]})
    (tmp_path / "in" / log).parent.mkdir()
    (tmp_path / "in" / log).write_text("{}")
    for inputs in [tmp_path / "in"], [folder / "day=1", "--format=parquet"], [live]:
        assert f"{kind} table" in refusal(*inputs)
    assert read(shuffle(live, flags=["--format=parquet"])).to_pylist() == [{"n": 2, "day": "1"}]


@pytest.mark.parametrize(
    ("log", "data", "kind"),
    [
        ("t/_delta_log/0.json", "t/Qx", "Delta"),
        ("source=web/_delta_log/0.json", "source=web", "Delta"),
        ("t/.hoodie/hoodie.properties", "t/europe/paris", "Hudi"),
        ("t/metadata/v1.metadata.json", "t/data/0a1b", "Iceberg"),
    ],
)
def test_a_tables_log_is_found_anywhere_above_the_input(eshuf, tmp_path, log, data, kind):
    file = write(tmp_path / data / "a.parquet", {"n": [1]})
    (tmp_path / log).parent.mkdir()
    (tmp_path / log).write_text("{}")
    (tmp_path / "latest").symlink_to(file.parent)
    for given in file, file.parent, ".", tmp_path / "latest":
        message = eshuf.fail("shuffle", given, "-o", tmp_path / "out", cwd=file.parent)
        assert f"{kind} table" in message


@pytest.mark.parametrize(
    ("beside", "data"),
    [("t/_delta_log/0.json", "t/_export"), ("metadata/web.metadata.json", "data/web")],
)
def test_plain_parquet_may_lie_near_a_log(shuffle, tmp_path, beside, data):
    file = write(tmp_path / data / "a.parquet", {"n": [1]})
    (tmp_path / beside).parent.mkdir()
    (tmp_path / beside).write_text("{}")
    assert read(shuffle(file.parent)).to_pylist() == [{"n": 1}]


def test_other_data_among_parquet_and_a_pipe_are_refused(refusal, tmp_path):
    source = write(tmp_path / "in/a.parquet", {"n": [1]})
    (tmp_path / "in/b.jsonl").write_text("{}\n")
    assert re.search("disagree.*b.jsonl", refusal())
    assert "pipe" in refusal("-", "--format=parquet", input=source.read_bytes())


def test_verify_finds_any_change_to_a_shard_or_the_index(eshuf, shuffle, tmp_path):
    write(tmp_path / "in/a.parquet", of_every_type(30))
    for path in shuffle(flags=["--shards", 2])[1], tmp_path / "out/_index":
        good = path.read_bytes()
        places = range(0, len(good), len(good) // 8)
        flipped = [good[:at] + bytes([good[at] ^ 1]) + good[at + 1 :] for at in places]
        for damaged in *flipped, good + b"\0", good[:-1]:
            path.write_bytes(damaged)
            assert "out/" in eshuf.fail("verify", tmp_path / "out")
        path.write_bytes(good)


def test_a_row_group_may_be_larger_than_the_memory(eshuf, tmp_path):
    text = pa.array(f"{n:05}" * 4000 for n in range(20_000))
    source = write(tmp_path / "a.parquet", {"text": text}, write_batch_size=16)
    command = ["shuffle", source, "-o", tmp_path / "out", "--seed", SEED, "--memory", "230MB"]
    result = eshuf.json(*command)
    assert result["peak_rss_bytes"] < 230e6 < result["bytes"]
    assert read(shards_in(tmp_path / "out")) == shuffled(pa.table({"text": text}))


def test_long_texts_that_repeat_are_stored_once_in_a_row_group(shuffle, tmp_path):
    dice = random.Random(1)
    prompts = [dice.randbytes(2000).hex() for _ in range(50)]
    table = pa.table({"system": dice.choices(prompts, k=6000), "n": range(6000)})
    write(tmp_path / "in/a.parquet", table)
    [shard] = shuffle()
    assert read([shard]) == shuffled(table)
    assert shard.stat().st_size < 1.2 * pq.read_metadata(shard).num_row_groups * 50 * 4000


def test_dictionaries_of_short_values_stay_within_memory(eshuf, tmp_path):
    dice, rows = random.Random(1), 1_500_000

    def column():
        buffers = [None, pa.py_buffer(dice.randbytes(4 * rows))]
        return pa.Array.from_buffers(pa.binary(4), rows, buffers).cast(pa.binary())

    table = pa.table({str(n): column() for n in range(8)})
    source = write(tmp_path / "a.parquet", table, row_group_size=100_000)
    flags = ["--memory=220MB", "--shards=4", "--threads=8"]
    assert eshuf.json("shuffle", source, "-o", tmp_path / "out", *flags)["peak_rss_bytes"] < 220e6


def test_a_page_that_does_not_fit_is_refused_with_its_size(shuffle, refusal, tmp_path):
    table = pa.table({"text": [f"{n:05}" * 20_000 for n in range(1000)]})
    source = write(tmp_path / "in/a.parquet", table, data_page_size=2**30, use_dictionary=False)
    assert re.search("need 10.* MB.*--memory", refusal(source, "--memory=230MB"))
    assert "at least 220" in refusal(source, "--memory=64MB")
    assert read(shuffle(flags=["--memory=500MB"])) == shuffled(table)


def test_readers_share_the_memory_for_large_pages(eshuf, tmp_path):
    table = pa.table({"text": [f"{n:05}" * 10_000 for n in range(4000)]})
    pages = {"data_page_size": 2**30, "use_dictionary": False, "compression": "none"}
    source = write(tmp_path / "a.parquet", table, row_group_size=250, **pages)
    flags = ["--seed", SEED, "--memory=400MB", "--threads=8"]
    assert eshuf.json("shuffle", source, "-o", tmp_path / "out", *flags)["peak_rss_bytes"] < 400e6
    assert read(shards_in(tmp_path / "out")) == shuffled(table)


def test_without_arrow_the_refusal_gives_the_command(tmp_path):
    source = write(tmp_path / "a.parquet", {"n": [1]})
    command = [tmp_path / "eshuf", "shuffle", source, "-o", tmp_path / "out"]
    for program, advice in ("eshuf", "scripts/build"), ("eshuf-arrow", f"-p '{tmp_path}/arrow'"):
        shutil.copy(BINARY.with_name(program), tmp_path)
        result = subprocess.run(command, capture_output=True, text=True)
        assert (result.returncode, advice in result.stderr) == (1, True), result.stderr
    (tmp_path / "arrow").symlink_to(BINARY.with_name("arrow"))
    subprocess.run(command, check=True)
    assert read(shards_in(tmp_path / "out")) == read([source])


@pytest.mark.parametrize(
    ("name", "rows"),
    [("web.jsonl", 1), ("web.csv.gz", 1), ("web.csv", 1000), ("web.csv", 3), ("web.txt", 3)],
)
def test_data_at_the_top_of_a_repository_is_refused(shuffle, refusal, tmp_path, name, rows):
    write(tmp_path / "in/code/a.parquet", {"text": ["a"]})
    (tmp_path / "in/README.md").write_text("# Corpus\n")
    (tmp_path / "in" / name).write_text("[1]\n" * rows)
    assert f"{name} is not" in refusal()
    assert read(shuffle(tmp_path / "in/**/*.parquet")).num_rows == 1


def test_a_run_that_is_refused_stays_within_its_memory(eshuf, tmp_path):
    table = pa.table({f"c{number}": range(2000) for number in range(150)})
    source, peak = write(tmp_path / "a.parquet", table, row_group_size=1), tmp_path / "peak"
    command = ["shuffle", source, "-o", tmp_path / "out", "--memory=220MB"]
    assert "must be at least" in eshuf.fail(*command, under=["time", "-qf%M", "-o", peak])
    assert 1024 * int(peak.read_text()) <= 220e6


def test_long_texts_in_a_footer_count_as_what_they_take(eshuf, tmp_path):
    draw, peak = random.Random(1), tmp_path / "peak"
    for number in range(2):
        table = pa.table({"text": [draw.randbytes(1500).hex() for _ in range(600)]})
        write(tmp_path / f"in/{number}.parquet", table, row_group_size=1)
    command = ["shuffle", tmp_path / "in", "-o", tmp_path / "out", "--memory=250MB"]
    eshuf.run(*command, under=["time", "-f%M", "-o", peak])
    assert 1024 * int(peak.read_text()) <= 250e6
    assert read(shards_in(tmp_path / "out")).num_rows == 1200


def test_other_data_beside_a_readme_is_not_left_out_for_parquet_elsewhere(refusal, tmp_path):
    write(tmp_path / "in/code/a.parquet", {"text": ["a"]})
    (tmp_path / "in/web").mkdir()
    (tmp_path / "in/web/README.md").write_text("# Pages\n")
    (tmp_path / "in/web/a.jsonl").write_text("{}\n")
    assert "a.jsonl is not" in refusal()
    assert "a.jsonl is not" in refusal(tmp_path / "in/web", tmp_path / "in/code")
