"""Damage is refused wherever it lies in a file, and however the file is loaded."""

import gzip
import subprocess

import pytest
from format_files import tar
from token_files import FORMAT, documents, index_of

from harness import write_records

MIB = 1 << 20
TEXTS = [b"This is the text of document %d. " % n * 9 for n in range(12_000)]
DOCUMENTS = documents(8_000)
FILES = {
    "a.txt": (b"".join(text + b"\n" for text in TEXTS), []),
    "a.jsonl": (b"".join(b'{"text": "%s"}\n' % text for text in TEXTS), ["--format=jsonl"]),
    "a.csv": (b"id,text\n" + b"".join(b"%d,%s\n" % row for row in enumerate(TEXTS)), []),
    "a.bin": (b"".join(DOCUMENTS), ["--format", FORMAT]),
}
HEADER = b"id,text,label\r\n"
ROWS = [b"%d,A short sentence number %d,%d\r\n" % (n, n, n % 3) for n in range(50_000)]


def with_hole(content, offset, size):
    return content[:offset] + bytes(size) + content[offset + size :]


@pytest.mark.parametrize("size", [4096, MIB])
@pytest.mark.parametrize("file", FILES)
def test_a_hole_of_zeros_is_refused_on_every_way_in(cluster, name, tmp_path, file, size):
    content, flags = FILES[file]
    path = write_records(tmp_path / file, [with_hole(content, 2 * MIB, size)])
    packed = write_records(tmp_path / f"{file}.gz", [gzip.compress(path.read_bytes(), 1)])
    for command in (
        ["shuffle", path, "-o", tmp_path / "out"],
        ["shuffle", path, "-o", tmp_path / "out", "--memory=32MB"],
        ["shuffle", packed, "-o", tmp_path / "out"],
        ["dataset", "add", name, path],
        ["dataset", "add", f"{name}-in-place", path, "--in-place"],
        ["dataset", "add", f"{name}-cache", path, "--cache"],
    ):
        message = cluster.fail(*command, *flags)
        assert file in message
        assert "stretch of zeros" in message, command


@pytest.mark.parametrize("size", [16_384, MIB])
def test_a_hole_is_refused_in_megatrons_files_and_in_tars(shuffler, size):
    damaged = {"a.bin": with_hole(b"".join(DOCUMENTS), MIB, size), "a.idx": index_of(DOCUMENTS)}
    assert "stretch of zeros" in shuffler.refusal(damaged)
    archive = tar([(f"{n}.txt", b"text") for n in range(3_000)])
    for offset in MIB, len(archive) - size:
        assert "stretch of zeros" in shuffler.refusal({"a.tar": with_hole(archive, offset, size)})


def test_zeros_that_belong_to_a_file_are_taken_unchecked(shuffler):
    padded = [bytes(8192) + document for document in DOCUMENTS[:5]]
    records = DOCUMENTS[:500] + padded
    shuffler.expect({"a.bin": b"".join(records)}, records, f"--format={FORMAT}:unchecked")
    for_tape = tar([("0.txt", b"text")]).ljust(MIB, b"\0")
    shuffler.shards({"a.tar": for_tape}, "--format=webdataset:unchecked")
    assert shuffler.result["records"] == 1


@pytest.mark.parametrize("count", [3, 5_000])
@pytest.mark.parametrize("lost", [1, 2])
def test_zeros_in_the_place_of_a_gzip_member_are_refused(shuffler, lost, count):
    lines = [[b"%d-%d\n" % (append, n) for n in range(count)] for append in range(3)]
    members = [gzip.compress(b"".join(each)) for each in lines]
    members[lost] = bytes(len(members[lost]))
    assert "stretch of zeros" in shuffler.refusal({"a.txt.gz": b"".join(members)})
    rest = lines[0] + lines[3 - lost]
    shuffler.expect({"a.txt.gz": b"".join(members)}, rest, "--format=lines:unchecked")


def test_the_zeros_of_concatenated_tars_are_named_as_a_cause(shuffler, tmp_path):
    for stem in "ab":
        write_records(tmp_path / stem, [tar([(f"{stem}{n}.txt", b"text") for n in range(20)])])
    subprocess.run(["tar", "-Af", "a", "b"], cwd=tmp_path, check=True)
    files = {"a.tar": (tmp_path / "a").read_bytes()}
    assert "tar --concatenate" in shuffler.refusal(files)
    shuffler.shards(files, "--format=webdataset:unchecked")
    assert shuffler.result["records"] == 40


def test_an_unwritten_file_holds_no_documents(shuffler):
    assert "stretch of zeros" in shuffler.refusal({"a.bin": bytes(MIB)}, "--format=tokens:uint16:0")


def test_the_zeros_of_a_line_that_a_crash_left_unwritten_are_refused(shuffler):
    lines = [b'{"n": %d}\n' % n for n in range(10_000)]
    for name in "a.txt", "a.jsonl":
        assert "stretch of zeros" in shuffler.refusal({name: b"".join(lines) + bytes(30)})
    assert "zeros" in shuffler.refusal({"a.jsonl": b"".join([*lines, bytes(30), *lines])})


def test_some_zeros_are_text_and_any_are_if_the_format_is_lines(shuffler):
    lines = [text + b"\n" for text in TEXTS[:500]]
    for zeros, flags in (511, []), (MIB, ["--format=lines"]):
        records = [*lines, b"padded" + bytes(zeros) + b"\n", *lines]
        shuffler.expect({"a.txt": b"".join(records)}, records, *flags)


@pytest.mark.parametrize("rows", [3, len(ROWS)])
@pytest.mark.parametrize(
    ("file", "header", "flags"),
    [
        ("a.csv", HEADER, []),
        ("a.csv", b"", ["--format=csv:noheader"]),
        ("a.tsv", HEADER, ["--format=tsv"]),
        ("a.tsv", b"", ["--memory=32MB"]),
    ],
)
def test_a_table_that_ends_within_a_row_is_refused(shuffler, file, header, flags, rows):
    table = (header + b"".join(ROWS[:rows])).replace(b",", b"\t" if "tsv" in file else b",")
    assert "cut short" in shuffler.refusal({file: table[:-10]}, *flags)
    for sound in table[:-2], table[:-10] + b"\n":
        shuffler.shards({file: sound}, *flags)
        assert shuffler.result["records"] == rows


def test_only_the_first_rows_say_how_wide_the_last_must_be(shuffler):
    """The file is large enough for several readers."""
    shuffler.shards({"a.tsv": b"1\t2\t3\n" * 9 + b"4\t5\n" + b"1\t2\t3\n" * 5_000_000 + b"6\t7"})
    assert shuffler.result["records"] == 5_000_011


def test_a_ragged_table_may_end_with_a_short_row(shuffler):
    shuffler.shards({"a.csv": b"id,text,note\n1,one,odd\n2,two\n3,three"})
    assert shuffler.result["records"] == 3


@pytest.mark.parametrize("flags", [[], ["--format=csv:skip-headers"]])
@pytest.mark.parametrize("rows", [10, len(ROWS) - 10])
@pytest.mark.parametrize("second", [HEADER, b"\xef\xbb\xbf" + HEADER, b"id,text,label\n"])
def test_a_header_that_is_glued_to_a_row_is_refused(shuffler, second, rows, flags):
    table = HEADER + b"".join(ROWS[:rows])[:-2] + second + b"".join(ROWS[-10:])
    assert "joined" in shuffler.refusal({"a.csv": table}, *flags)


def test_a_row_may_end_as_the_header_does(shuffler):
    for table in b"text\nwell, some context\n", b"a,b\nbanana,b\n":
        shuffler.shards({"a.csv": table}, "--format=csv")
        assert shuffler.result["records"] == 1


def test_short_tables_with_byte_order_marks_may_be_joined(shuffler):
    parts = [b"\xef\xbb\xbf" + HEADER + b"".join(rows) for rows in (ROWS[:10], ROWS[10:20])]
    shards = shuffler.shards({"a.csv": b"".join(parts)})
    rows = [row for shard in shards for row in shard.splitlines(keepends=True)[1:]]
    assert sorted(rows) == sorted(ROWS[:20])
