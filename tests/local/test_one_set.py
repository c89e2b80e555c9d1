"""The files of a command are one set, however they were named, or a flag says that they are not."""

import gzip
import os

import pytest

from harness import new_name, write_records


def rows(label, count=10):
    return [b'{"%s": %d}\n' % (label.encode(), number) for number in range(count)]


@pytest.fixture
def data(tmp_path):
    return tmp_path / "data"


def write(data, *names):
    for name in names:
        text = b"".join(rows(name))
        write_records(data / name, [gzip.compress(text) if ".gz" in name else text])


@pytest.fixture
def shuffle(eshuf, tmp_path):
    def run(*arguments):
        return eshuf.json("shuffle", *arguments, "-o", tmp_path / new_name())["records"]

    def refusal(*inputs, records):
        """Also checks that the flag in the refusal reads them all."""
        said = eshuf.fail("shuffle", *inputs, "-o", tmp_path / "refused")
        assert "--several-sets" in said
        assert run(*inputs, "--several-sets") == records
        return said

    run.refusal = refusal
    return run


def spellings(folder):
    """Of all that a folder holds: itself, a quoted glob, and what a shell makes of globs."""
    files = sorted(path for path in folder.rglob("*") if path.is_file() and path.name[0] != ".")
    return [[folder], [folder / "**"], sorted(folder.iterdir()), files]


@pytest.mark.parametrize(
    ("one", "other", "cause"),
    [
        ("a.jsonl", "a.jsonl.gz", "the same records"),
        ("a.txt", "a.txt.bak", "the same records"),
        ("a.txt.gz", "a.txt.gz.1", "the same records"),
        ("a.jsonl", "a (1).jsonl", "the same records"),
        ("web/a.jsonl", "web/backup/a.jsonl", "the same records"),
        ("web/a.jsonl", "web.old/a.jsonl", "the same records"),
        ("a.json", "a.jsonl", "the same records"),
        ("x.jsonl", "x-00000-of-00002.jsonl", "the same records"),
        ("x_0_of_1.json", "x_1_of_2.jsonl", "two versions"),
        ("x-00000-of-00002.jsonl", "x-00002-of-00003.jsonl", "two versions"),
        ("x-0-of-1-0a1b2c3d4e5f6a7b.json", "x-0-of-1-9f8e7d6c5b4a3f2e.json", "two versions"),
        ("documents/a.jsonl", "attributes/quality/a.jsonl", "attributes/ describes"),
        ("data/2024/a.jsonl", "sample/10BT/b.jsonl", "sample/ describes or repeats"),
    ],
)
def test_two_sets_are_refused_in_any_spelling(shuffle, data, one, other, cause):
    write(data, one, other)
    for inputs in spellings(data):
        assert cause in shuffle.refusal(*inputs, records=20)
    assert cause in shuffle.refusal(data / one, f"{data}/./{other}", records=20)
    assert shuffle(data / one) == shuffle(data / other) == 10


@pytest.mark.parametrize(
    "names",
    [
        ["data/train-0-of-2-0a1b2c3d4e5f6a7b.json", "data/train-1-of-2-9f8e7d6c5b4a3f2e.json"],
        ["en/c4-train.00000-of-01024.json.gz", "en.noclean/c4-train.00000-of-07168.json.gz"],
        ["c4-af.tfrecord-00000-of-00064.json.gz", "c4-am.tfrecord-00000-of-00016.json.gz"],
        ["data/CC-MAIN-2013-20/000_00000.jsonl", "data/CC-MAIN-2013-48/000_00000.jsonl"],
        ["documents/2023/a.jsonl.gz", "documents/2024/a.jsonl.gz"],
        ["part-00000-1b2c-c000.json", "part-00000-9f8e-c000.json", "part-00001-9f8e-c000.json"],
        ["part-1", "part-10", "part-1.5"],
        ["a (1).txt", "a (2).txt"],
        ["a.jsonl", "A.jsonl", "more/a.jsonl", "old/b.jsonl"],
        ["shard-00000.jsonl", "more/shard-00000.jsonl"],
    ],
    ids=lambda names: names[0],
)
def test_an_ordinary_folder_is_one_set(shuffle, data, names):
    write(data, *names)
    for inputs in spellings(data):
        assert shuffle(*inputs) == 10 * len(names)


def test_stale_parquet_shards_are_refused_before_their_schemas(eshuf, shuffle, data):
    pa, pq = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    write_records(data / "README.md", [b"# Data"])
    for count in 2, 3:
        for number in range(count):
            path = data / f"train-{number:05}-of-{count:05}.parquet"
            pq.write_table(pa.table({f"of {count}": [number]}), path)
    assert "-of-00003.parquet belong to two" in eshuf.fail("shuffle", data, "-o", f"{data}2")
    assert shuffle(data / "*-of-00003.parquet") == 3


@pytest.mark.parametrize("make", [os.symlink, os.link])
def test_a_link_reaches_no_file_twice(shuffle, data, make):
    write(data, "v2/a.jsonl")
    (data / "latest").mkdir()
    make(data / "v2/a.jsonl", data / "latest/b.jsonl")
    for inputs in spellings(data):
        assert "are the same file" in shuffle.refusal(*inputs, records=20)


def test_inputs_overlap_only_if_one_is_given_again(shuffle, data):
    write(data, "a.jsonl", "en/a.jsonl")
    for inner in "a.jsonl", "en", "*.jsonl":
        assert "two of them hold" in shuffle.refusal(data, data / inner, records=30)
    assert "the same records" in shuffle.refusal(data, data / "../data", records=40)
    assert shuffle(data, data) == 40
    assert shuffle(data / "a.jsonl", data / "en", data / "a.jsonl") == 30


@pytest.mark.parametrize("place", ["epoch-0", "epochs/0/out"])
@pytest.mark.parametrize("data_is_output", [False, True])
def test_an_output_is_a_set_of_its_own(eshuf, shuffle, data, tmp_path, place, data_is_output):
    source = write_records((tmp_path if data_is_output else data) / "base/a.jsonl", rows("a"))
    if data_is_output:
        eshuf.run("shuffle", source, "-o", data / "base")
    eshuf.run("shuffle", data, "-o", data / place, "--shards=2")
    for inputs in spellings(data):
        assert "is an earlier output" in shuffle.refusal(*inputs, records=20)
    for inputs in spellings(data / place):
        assert shuffle(*inputs) == 10
    last_shard = data / place / "shard-00001.jsonl"
    assert "is an earlier output" in shuffle.refusal(data / "base", last_shard, records=15)


def test_a_file_that_was_put_into_an_output_is_another_set(eshuf, shuffle, data):
    eshuf.run("shuffle", "-", "-o", data, "--format=jsonl", input=b"".join(rows("a")))
    write(data, "all.jsonl")
    assert "all.jsonl" in shuffle.refusal(data, records=20)


def test_inputs_with_a_number_each_are_a_set_each(eshuf, shuffle, data, tmp_path):
    write(data, "code/a.jsonl")
    (data / "latest").symlink_to("code")
    eshuf.run("shuffle", data / "code", "-o", data / "web")
    inputs = sorted(data.iterdir())
    shuffle.refusal(*inputs, records=30)
    shuffle.refusal(data, data / "web", "--repeat=1,2", records=50)
    eshuf.run("shuffle", *inputs, "--repeat=1,2,3", "-o", tmp_path / "out")
    assert eshuf.json("audit", tmp_path / "out", "--input", *inputs)["ok"]


def test_a_dataset_is_one_set_too(cluster, name, data):
    write(data, "a.jsonl", "a.jsonl.gz")
    assert "--several-sets" in cluster.fail("dataset", "add", name, data)
    assert cluster.json("dataset", "add", name, data, "--several-sets")["records"] == 20
