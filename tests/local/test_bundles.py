"""Files whose records are not the lines or the samples that their format would give are refused."""

import gzip
import io
import tarfile

import pytest
from format_files import tar

import reference

ROWS = b'{"a": 1}\n{"a": 2}\n'


@pytest.mark.parametrize(
    ("name", "text", "cause"),
    [
        ("a.warc.wet", b"WARC/1.0\r\nContent-Length: 4\r\n\r\na\nb\n\r\n\r\n", "web archive"),
        ("a.fasta", b">one\nMKVA\nGGS\n", "FASTA"),
        ("a.FA", b">one\nACGT\n", "FASTA"),
        ("a.fq", b"@read\nACGT\n+\nIIII\n", "FASTQ"),
        ("a.conllu", b"1\tHi\n2\tthere\n\n", "CoNLL"),
        ("train.txt", b"-DOCSTART- -X- O\n\nHi UH O\n\n", "CoNLL"),
        ("a.arff", b"% Notes\n@relation r\n@data\n1,a\n", "ARFF"),
        ("a.srt", b"1\n00:00:01,000 --> 00:00:02,000\nHi\n\n", "subtitles"),
        ("a.vcf", b"##fileformat=VCFv4.2\n#CHROM\tPOS\n1\t2\n", "VCF"),
        ("a.txt.part", b"one\ntw", "unfinished"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_text_that_is_no_list_of_lines_is_refused(shuffler, name, text, cause):
    for files in {name: text}, {f"{name}.gz": gzip.compress(text)}:
        assert cause in shuffler.refusal(files)
        shuffler.expect(files, reference.lines(text), "--format=lines")


def test_an_extension_of_fasta_may_be_that_of_a_language(shuffler):
    shuffler.expect({"train.fa": b"a\n> b\n"}, [b"a\n", b"> b\n"])


@pytest.mark.parametrize(
    "members",
    [
        [("corpus/0.jsonl", ROWS), ("corpus/1.jsonl", ROWS)],
        [("README.md", b"# Data"), ("train.csv", b"a\n1\n")],
        [("0.jsonl", ROWS), ("0.jsonl.md5", b"12"), ("1.jsonl", ROWS), ("1.jsonl.md5", b"12")],
        [("0.json", ROWS), ("1.json", ROWS)],
        [("a.0.json.gz", b"..."), ("a.1.json.gz", b"..."), ("b.0.json.gz", b"...")],
    ],
)
def test_a_tar_of_files_of_records_is_no_list_of_samples_unless_that_is_said(shuffler, members):
    assert "unpack it" in shuffler.refusal({"a.tar": tar(members)})
    shuffler.shards({"a.tar": tar(members)}, "--format=webdataset")
    assert shuffler.result["records"] == 2


def test_a_sample_may_be_one_json_value_or_have_a_table(shuffler):
    value = b'[\n{\n"a": {}\n},\n{}\n]\n'
    shuffler.shards({"a.tar": tar([("0.json", value), ("1.csv", b"1\n"), ("1.mp4", b"...")])})
    assert shuffler.result["records"] == 2


@pytest.mark.parametrize("kind", [tarfile.SYMTYPE, tarfile.LNKTYPE])
def test_a_sample_of_links_is_skipped_only_if_the_format_is_named(shuffler, kind):
    file = io.BytesIO()
    with tarfile.open(fileobj=file, mode="w") as archive:
        archive.addfile(tarfile.TarInfo("0.txt"))
        link = tarfile.TarInfo("1.txt")
        link.type, link.linkname = kind, "0.txt"
        archive.addfile(link)
    assert "1.txt is a link" in shuffler.refusal({"a.tar": file.getvalue()})
    shuffler.shards({"a.tar": file.getvalue()}, "--format=webdataset")
    assert (shuffler.result["records"], shuffler.result["members_skipped"]) == (1, 1)


def test_every_byte_of_a_file_of_an_unknown_kind_is_part_of_a_fixed_row(shuffler):
    rows = [b"version 1".ljust(32), *(bytes([n, 1] * 16) for n in range(10))]
    shuffler.expect({"a.bin": b"".join(rows)}, rows, "--format=fixed:32")
    assert "has a header" in shuffler.refusal({"a.fbin": b"".join(rows)}, "--format=fixed:32")
    assert "GGUF" in shuffler.refusal({"a.bin": b"GGUF" + bytes(28)}, "--format=fixed:32")
