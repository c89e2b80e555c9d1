"""Files that only resemble damaged or foreign ones are read."""

import gzip

import pytest
from format_files import tar

BOM = b"\xef\xbb\xbf"
LINES = [b"line %d\n" % n for n in range(20)]


def rows_of(shards):
    return sorted(row for shard in shards for row in shard.splitlines(keepends=True)[1:])


@pytest.mark.parametrize("word", [b"PAR1", b"GGUF", b"BZh9", b"LITPKDS"])
def test_text_may_begin_with_the_letters_of_a_magic(shuffler, word):
    records = [word + b" is a word\n", *LINES]
    shuffler.expect({"a.txt": b"".join(records)}, records)
    assert rows_of(shuffler.shards({"a.csv": word + b",n\none,1\n"})) == [b"one,1\n"]


@pytest.mark.parametrize("text", [b"A sentence.,1\n", b"word,1\n", "短い文,pos\n".encode()])
@pytest.mark.parametrize("start", [b"", BOM])
def test_a_text_in_a_table_may_begin_with_a_byte_order_mark(eshuf, shuffler, tmp_path, start, text):
    rows = [b"One.,0\n", BOM + text, b"Two.,0\n"]
    assert rows_of(shuffler.shards({"a.csv": start + b"text,label\n" + b"".join(rows)})) == sorted(
        rows
    )
    assert eshuf.json("shuffle", shuffler.out, "-o", tmp_path / "again")["records"] == 3


@pytest.mark.parametrize(
    "row", [b"label,text\n", b"name,age\n", b"Text,my label\n", b"a b,c d,e\n"]
)
def test_a_marked_row_that_may_be_a_header_needs_the_option(shuffler, row):
    files = {"a.csv": b"text,label\nOne.,0\n" + BOM + row}
    assert "csv:keep-headers" in shuffler.refusal(files)
    assert rows_of(shuffler.shards(files, "--format=csv:keep-headers")) == [b"One.,0\n", BOM + row]


@pytest.mark.parametrize(
    "headers",
    [
        ("Order ID,Full Name", "Order No,Customer"),
        ("编号,文本", "序号,内容"),
        ("a.x,a.y", "b.x,b.y"),
    ],
)
def test_the_header_of_a_joined_table_is_no_record(shuffler, headers):
    joined = b"".join(f"{header}\n1,One.\n".encode("utf-8-sig") for header in headers)
    assert "another file was joined on" in shuffler.refusal({"a.csv": joined})


@pytest.mark.parametrize("parts", ["a-b", "-ab", "ab-", "a--b", "-a-b-"])
def test_tars_may_be_joined_with_empty_ones(shuffler, parts):
    archives = {stem: tar([(f"{stem}{n}.txt", b"text") for n in range(3)]) for stem in "ab"}
    shuffler.shards({"a.tar": b"".join(archives.get(part) or tar([]) for part in parts)})
    assert shuffler.result["records"] == 6


@pytest.mark.parametrize(("members", "size"), [(1, 1000), (1, 10240), (2, 10240)])
def test_gzip_may_be_padded_with_zeros(shuffler, members, size):
    packed = gzip.compress(b"".join(LINES)) * members
    shuffler.expect({"a.txt.gz": packed.ljust(size, b"\0")}, LINES * members)


@pytest.mark.parametrize(("members", "size"), [(1, 20_000), (1, 1 << 20), (2, 1 << 20)])
def test_gzip_with_more_zeros_than_padding_is_read_only_unchecked(eshuf, tmp_path, members, size):
    """A download that stopped at the end of a member, in a file that had its size."""
    path = tmp_path / "a.txt.gz"
    path.write_bytes((gzip.compress(b"".join(LINES)) * members).ljust(size, b"\0"))
    command = "shuffle", path, "-o", tmp_path / "out", "--seed=1"
    assert ":unchecked" in eshuf.fail(*command)
    assert eshuf.json(*command, "--format=lines:unchecked")["records"] == len(LINES) * members
