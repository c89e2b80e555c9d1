"""`eshuf show` prints the records at some positions, with where they came from."""

import datetime
import io
import struct
import tarfile

import pytest
from chats import pa, shuffled_rows

import reference
from eshuf import open_folder
from harness import flip_a_bit, write_records

np = pytest.importorskip("numpy")

LINES = [b"line %d\n" % number for number in range(100)]
ORDER = reference.shuffle(list(range(100)), 7)


def shuffled(eshuf, source, *flags):
    eshuf.run("shuffle", source, "-o", folder := source.with_name("out"), "--seed=7", *flags)
    return folder


def texts(eshuf, *words):
    return [record["text"] for record in eshuf.json("show", *words)["records"]]


@pytest.mark.parametrize("flags", [[], ["--compress=zstd"]])
def test_a_range_of_a_folder_crosses_shards(eshuf, tmp_path, flags):
    folder = shuffled(eshuf, write_records(tmp_path / "in.txt", LINES), "--shards=4", *flags)
    assert texts(eshuf, folder, "20:80") == [f"line {number}" for number in ORDER[20:80]]
    assert texts(eshuf, folder, "100:100") == []
    shard = "shard-00001.txt" + ".zst" * len(flags)
    assert (
        eshuf.run("show", folder, 26) == f"== 26: record 1 of {shard}\nline {ORDER[26]}\n".encode()
    )


def test_a_job_names_the_sources_of_records_larger_than_a_read(cluster, name, tmp_path):
    lines = [line * 300_000 if number == ORDER[11] else line for number, line in enumerate(LINES)]
    lines = [line.replace(b"\n", b" ") + b"\n" for line in lines]
    cluster.run("dataset", "add", name, source := write_records(tmp_path / "in.txt", lines))
    job = cluster.json("submit", name, "--seed=7", "--wait")["job"]
    assert texts(cluster, job, "10:14") == [lines[at][:-1].decode() for at in ORDER[10:14]]
    [digest] = cluster.json("submit", name, "--dry-run")["dataset_digests"]
    origin = f"== 3: record {ORDER[3]} of {source}, which is {name}@digest={digest}:{ORDER[3]}"
    assert cluster.run("show", job, "3:4").decode() == f"{origin}\nline {ORDER[3]} \n"
    assert "100" in cluster.fail("show", job, "99:101")


def test_a_job_of_tokens_shows_the_documents_of_sequences(cluster, name, tmp_path):
    documents = [struct.pack("<3H", number + 1, 60_000, 0) for number in range(100)]
    source = write_records(tmp_path / "in.bin", documents)
    cluster.run("dataset", "add", name, source, "--format=tokens:uint16:0")
    job = cluster.json("submit", name, "--seed=7", "--wait")["job"]
    shown = texts(cluster, job, "1:2", "--sequence-length=4")
    assert shown == [f"{number + 1} 60000 0" for number in ORDER[1:3]]


def test_a_table_has_its_header_and_cannot_steer_the_terminal(eshuf, tmp_path):
    folder = shuffled(
        eshuf, write_records(tmp_path / "in.csv", [b"a,b\r\n", b'"x\n\x1b[2J",1\r\n'])
    )
    printed = eshuf.run("show", folder, 0)
    assert printed == b'== header\na,b\n== 0: record 0 of shard-00000.csv\n"x\n?[2J",1\n'


def test_parquet_has_a_line_for_each_column(eshuf, cluster, name, tmp_path):
    row = {
        "text": "é",
        "turns": [{"role": "user", "ids": [1, None]}],
        "image": b"\x89PNG\0",
        "day": datetime.date(2020, 1, 2),
        "kind": "chat",
    }
    schema = pa.Table.from_pylist([row]).schema
    schema = schema.set(4, pa.field("kind", pa.dictionary(pa.int32(), pa.string())))
    shuffled_rows(eshuf, tmp_path, [row], schema=schema)
    lines = "text: é", 'turns: [{role: "user", ids: [1, null]}]', r"image: 5 bytes: \x89PNG\x00"
    expected = ["\n".join([*lines, "day: 2020-01-02", "kind: chat"])]
    assert texts(eshuf, tmp_path / "out", 0) == expected
    cluster.run("dataset", "add", name, tmp_path / "in.parquet")
    assert texts(cluster, cluster.json("submit", name, "--seed=7", "--wait")["job"], 0) == expected


def test_a_sample_shows_its_members_by_their_keys(eshuf, tmp_path):
    with tarfile.open(tmp_path / "in.tar", "w") as tar:
        for name, content in ("cat.txt", b"a cat\n"), ("cat.jpg", b"\1" * 200):
            (member := tarfile.TarInfo(name)).size = len(content)
            tar.addfile(member, io.BytesIO(content))
    image = "cat.jpg: 200 bytes: " + r"\x01" * 128 + "..."
    assert texts(eshuf, shuffled(eshuf, tmp_path / "in.tar"), 0) == [f"cat.txt: a cat\n{image}"]


@pytest.mark.parametrize(
    ("kind", "text"),
    [("int8", "-1 2"), ("float32", "-1.5 2"), (">i2", r"4 bytes: \xff\xff\x00\x02")],
)
def test_an_array_shows_its_numbers(eshuf, tmp_path, kind, text):
    np.save(tmp_path / "in.npy", np.array([[-1.5, 2]]).astype(kind))
    assert texts(eshuf, shuffled(eshuf, tmp_path / "in.npy"), 0) == [text]


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        (["5:x"], "is no range"),
        (["5:4"], "is no range among 100"),
        (["100"], "is no range among 100"),
        (["0:10001"], "at most 10000"),
        (["0:1", "--sequence-length=4"], "needs a job"),
        (["0:1"], "the manifest says"),
    ],
)
def test_bad_ranges_and_damaged_shards_are_refused(eshuf, tmp_path, words, cause):
    folder = shuffled(eshuf, write_records(tmp_path / "in.txt", LINES))
    flip_a_bit(folder / open_folder(folder).shards[0].name, 0)
    assert cause in eshuf.fail("show", folder, *words)
