"""Each guess about a list of files is a named rule, with one way to turn it off."""

import gzip
import json
import re

import pytest
import yaml
from format_files import tar, tfrecord

from harness import new_name, write_records

JSON = b'{"text": "one"}\n{"text": "two \\"label\\": 2"}\n'
CSV = b"id,text\n1,one\n2,two\n"
LANCE_END = b"\0\0\3\0LANC"
SHARDS = {f"shards/s_{n:03}.tar": tar([(f"{n}{k}.txt", b"x") for k in "ab"]) for n in range(3)}
SPLITS = {"train": ["shards/s_{000..001}.tar"], "val": ["shards/s_002.tar"], "test": []}


def energon(parts=SPLITS, exclude=(), name="split.yaml", dump=yaml.dump):
    text = dump({"exclude": list(exclude), "split_parts": parts})
    indexes = {f"{shard}.idx": bytes(24) for shard in SHARDS}
    return SHARDS | indexes | {f".nv-meta/{name}": text.encode()}


def both_labels(name, content):
    return {f"label={label}/{name}": content for label in ("neg", "pos")}


def examples(*features):
    def field(number, content):
        return bytes([number << 3 | 2, len(content)]) + content

    value = field(2, field(1, field(1, b"label")))
    entries = b"".join(field(1, field(1, name.encode()) + value) for name in features)
    return 2 * tfrecord(field(1, entries))


ALL_TRAIN = {"train": list(SHARDS)}
# The rule that some files break, the files, and their records.
CASES = [
    ("splits", {"train.jsonl": JSON, "test.jsonl": JSON}, 4),
    ("copies", {"a.jsonl": JSON, "a (1).jsonl": JSON}, 4),
    ("versions", {"a-00000-of-00001.jsonl": JSON, "a-00000-of-00002.jsonl": JSON}, 4),
    ("companions", {"documents/a.jsonl": JSON, "attributes/a.jsonl": JSON}, 4),
    ("uncommitted", {"part-0-tid-7-a.jsonl": JSON, "_started_7": b""}, 2),
    ("cut-text", {"xaa": b"a\nb".ljust(1000), "xab": b"c\n"}, 3),
    ("common-first-row", {"a.tsv": b"a\tb\nc\td\n", "b.tsv": b"a\tb\ne\tf\n"}, 4),
    ("lance", {"data/0a1b.lance": b"Some text.\n" * 9}, 9),
    ("lance", {"part-0": b"Some text.\n" * 9_000 + LANCE_END}, 9_001),
    ("energon-splits", energon(), 6),
    ("energon-splits", energon(name="split.json", dump=json.dumps), 6),
    ("energon-splits", energon(dump=lambda x: yaml.dump(x, default_flow_style=None)), 6),
    ("energon-splits", energon({"train": ["shards/s_000.tar"]}), 6),
    ("energon-splits", energon({"fit": SPLITS["train"], "dev": SPLITS["val"]}), 6),
    ("energon-exclusions", energon(ALL_TRAIN, ["shards/s_001.tar/1a"]), 6),
    ("energon-exclusions", energon(ALL_TRAIN, ["shards/s_001.tar"]), 6),
    ("lost-partitions", both_labels("a.jsonl", JSON), 4),
    ("lost-partitions", both_labels("deep/a.json.gz", gzip.compress(JSON)), 4),
    ("lost-partitions", both_labels("a.jsonl", b'{"text": "}", "meta": {"label": 1}}\n'), 2),
    ("lost-partitions", both_labels("a.csv", CSV), 4),
    ("lost-partitions", both_labels("000000_0", b"1\x01one\n2\x01two\n"), 4),
    ("lost-partitions", both_labels("20240101_0a1b.gz", gzip.compress(JSON)), 4),
    ("lost-partitions", both_labels("part-00000-0a1b.c000.txt", b"one\ntwo\n"), 4),
    ("lost-partitions", both_labels("0a1b-2c3d_1184_data.0.txt", b"one\ntwo\n"), 4),
    ("lost-partitions", both_labels("a.txt", b"1\x01one\n"), 2),
    ("lost-partitions", both_labels("a.txt", b"1|one\r\n2|two, three\r\n"), 4),
    ("lost-partitions", both_labels("a.txt", JSON), 4),
    ("lost-partitions", both_labels("a.tfrecord", examples("text", "labels")), 4),
    (
        "lost-partitions",
        {"n=1/a.tsv": b"1\t2\n", "n=__HIVE_DEFAULT_PARTITION__/a.tsv": b"3\t4\n"},
        2,
    ),
    ("two-partitionings", {"id=1/a.csv": CSV, "text=one/b.csv": CSV}, 4),
    ("two-partitionings", {"y=1/id=1/a.csv": CSV, "y=1/text=one/b.csv": CSV}, 4),
    ("two-partitionings", {"a.csv": CSV, "id=1/b.csv": CSV}, 4),
]


@pytest.fixture
def table(tmp_path):
    def write(files):
        for name, content in files.items():
            write_records(tmp_path / "in" / name, [content])
        return tmp_path / "in"

    return write


@pytest.fixture
def shuffle(eshuf, tmp_path):
    return lambda *arguments: eshuf.json("shuffle", *arguments, "-o", tmp_path / new_name())


@pytest.mark.parametrize(("rule", "files", "records"), CASES, ids=[case[0] for case in CASES])
def test_a_refusal_names_its_rule_and_never_reaches_a_repeated_load(
    cluster, name, table, shuffle, tmp_path, rule, files, records
):
    folder = table(files)
    for command in ["shuffle", folder, "-o", tmp_path / "out"], ["dataset", "add", name, folder]:
        assert re.findall(r"--allow ([\w-]+)", cluster.fail(*command)) == [rule]
    assert name not in [each["name"] for each in cluster.json("dataset", "list")["datasets"]]
    assert shuffle(folder, "--allow", rule)["records"] == records
    assert cluster.json("dataset", "add", name, folder, "--allow", rule)["records"] == records
    assert b"Already have" in cluster.run("dataset", "add", name, folder)


def test_a_recipe_and_an_audit_need_no_override(cluster, name, table, shuffle, tmp_path):
    folder = table(both_labels("a.csv", CSV))
    cluster.run("dataset", "add", name, folder, "--allow=lost-partitions")
    job = cluster.shuffle(name, "--seed=1")
    recipe = write_records(tmp_path / "recipe.json", [cluster.run("recipe", job)])
    assert (
        shuffle("--recipe", recipe)["records"]
        == shuffle("--recipe", recipe, folder)["records"]
        == 4
    )
    assert cluster.json("audit", job, "--input", folder)["ok"]


def test_partitions_that_are_added_as_parts_keep_their_rule(cluster, name, table):
    folder = table({"label=neg/a.csv": CSV, "label=pos/a.csv": CSV + b"3,three\n"})
    for number, label in enumerate(["neg", "pos"]):
        command = ["dataset", "add", name, folder / f"label={label}", f"--part={number}/2"]
        assert "--allow lost-partitions" in cluster.fail(*command)
        cluster.run(*command, "--allow=lost-partitions")
        assert b"Already have" in cluster.run(*command)


def test_a_column_in_the_header_of_tsv_is_not_called_lost(eshuf, table, shuffle, tmp_path):
    folder = table(both_labels("a.tsv", b"id\tlabel\n1\tpos\n2\tneg\n"))
    assert "--format tsv" in eshuf.fail("shuffle", folder, "-o", tmp_path / "out")
    assert shuffle(folder, "--format=tsv")["records"] == 4


def test_a_column_in_the_header_of_a_file_without_an_extension_is_not_called_lost(table, shuffle):
    folder = table(both_labels("000000_0", b"id,label\n1,pos\n2,neg\n"))
    assert shuffle(folder, "--format=csv")["records"] == 4
    assert shuffle(folder, "--format=lines")["records"] == 6


def test_tokens_may_have_the_name_of_a_note(eshuf, table, shuffle, tmp_path):
    inputs = [table({"a.bin": b"12345678", "b.index": b"1234"}), "--format=fixed:4"]
    assert "--allow token-names" in eshuf.fail("shuffle", *inputs, "-o", tmp_path / "out")
    assert shuffle(*inputs, "--allow=token-names")["records"] == 3


def test_allowing_one_rule_leaves_the_others(eshuf, table, shuffle, tmp_path):
    folder = table({"train.jsonl": JSON, "train (1).jsonl": JSON, "test.jsonl": JSON})
    command = ["shuffle", folder, "-o", tmp_path / "out"]
    assert "--allow copies" in eshuf.fail(*command, "--allow=splits")
    assert shuffle(folder, "--allow=splits,copies")["records"] == 6
    assert "lost-partitions" in eshuf.attempt(*command, "--allow=all").stderr


@pytest.mark.parametrize("format", ["csv:backslash", "csv:noheader", "csv:unchecked"])
def test_naming_the_format_of_a_table_does_not_drop_its_partitions(eshuf, table, tmp_path, format):
    inputs = sorted(table(both_labels("a.csv", CSV)).glob("*/*"))
    assert "`label`" in eshuf.fail("shuffle", *inputs, "-o", tmp_path / "out", "--format", format)


@pytest.mark.parametrize(
    "files",
    [
        both_labels("a.csv", b'id,"Label"\r\n1,pos\r\n2,neg\r\n'),
        both_labels("a.jsonl", b'{"text": "one"}\n{"text": "two", "label" : "pos"}\n'),
        both_labels("000000_0", b'{"label": "pos"}\n{"label": "neg"}\n'),
        both_labels("a.tfrecord", examples("text", "label")),
    ],
)
def test_partitions_are_read_if_the_records_have_their_column(table, shuffle, files):
    result = shuffle(table(files))
    assert result["records"] == 4
    assert "lack" not in str(result["header_notes"])


@pytest.mark.parametrize("text", [b"one\ntwo\n", b"Yes, one.\nTwo, or three, perhaps.\n"])
def test_folders_of_plain_text_are_read_with_a_note_on_their_names(table, shuffle, text):
    result = shuffle(table(both_labels("a.txt", text)))
    assert result["records"] == 4
    assert "`label`" in result["header_notes"][0]


@pytest.mark.parametrize(("file", "first"), [("train_data.txt", b"Hi."), ("a.txt", b"{{Infobox}}")])
def test_prose_in_partitions_is_not_refused_as_a_table(table, shuffle, file, first):
    assert shuffle(table(both_labels(file, first + b"\nWell, yes, no.\n")))["records"] == 4


def test_one_partition_is_read_with_a_note_on_its_column(table, shuffle):
    result = shuffle(table(both_labels("a.jsonl", JSON)) / "label=pos")
    assert result["records"] == 2
    assert "`label`" in result["header_notes"][0]


def test_one_split_of_energon_is_read(table, shuffle):
    folder = table(energon(exclude=["other/s_000.tar/0a"]))
    assert shuffle(folder / "shards/s_00[01].tar")["records"] == 4
    assert shuffle(folder / "shards/s_002.tar")["records"] == 2
    assert shuffle(table(energon(ALL_TRAIN)))["records"] == 6
