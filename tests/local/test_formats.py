"""Each format, as people really have it. Shards are read back with that format's own reader."""

import csv
import gzip
import io
import itertools
import json
import pickle
import re
import signal
import struct
import subprocess
import tarfile
import zlib

import numpy as np
import pytest
from format_files import (
    SEED,
    SHARDS,
    joined,
    npy,
    samples,
    tar,
    tfrecord,
    zstd,
)

import made_up
import reference
from harness import assert_output, wait_until, write_records

BOM = b"\xef\xbb\xbf"
LFS_POINTER = b"version https://git-lfs.github.com/spec/v1\noid sha256:%064d\nsize 9\n" % 0


def test_a_last_line_without_lf_is_a_record_of_its_own(shuffler):
    shuffler.expect({"1.txt": b"a\nb", "2.txt": b"c\n"}, [b"a\n", b"b\n", b"c\n"])


def test_a_bom_is_dropped_and_all_other_bytes_pass(shuffler):
    records = [b"crlf\r\n", b"nul\0\n", "a\u2028b\n".encode(), b"\n", b"\xff\rx\n"]
    files = {"1": BOM + b"".join(records[:2]), "2": BOM, "3": BOM + b"".join(records[2:])}
    shuffler.expect(files, records)


def test_blank_json_lines_are_counted_but_are_no_records(shuffler):
    files = {"1.JSONL": b"\n{}\n \t\r\n [1]\n ", "2.json": b"[2]\n[3]", "3.ndjson.gz": b"4"}
    shuffler.expect(files, [b"{}\n", b" [1]\n", b"[2]\n", b"[3]\n", b"4\n"])
    assert shuffler.result["blank_lines_skipped"] == 3


@pytest.mark.sanitized
def test_members_and_frames_may_be_joined_anywhere(shuffler):
    pieces = [b"one\ntw", b"", b"o\nthree\n"]
    skippable = struct.pack("<II", 0x184D2A50, 3) + b"abc"
    files = {
        "1.txt.gz": b"".join(map(gzip.compress, pieces)),
        "2.txt": skippable + b"".join(map(zstd, pieces)) + skippable,
        "3.zst": zstd(b""),
    }
    shuffler.expect(files, [b"one\n", b"two\n", b"three\n"] * 2)


def test_a_long_zstd_window_is_read_with_the_memory_that_the_refusal_gives(shuffler):
    files = {"dump.txt.zst": zstd(b"a\nb\n", "--long=31")}
    message = shuffler.refusal(files, "--memory=1GB")
    assert "dump.txt.zst" in message
    assert "2048 MiB" in message
    shuffler.expect(files, [b"a\n", b"b\n"], "--memory", re.search(r"to (\d+MB)", message)[1])


TOKENS = np.arange(60, dtype="<u2").reshape(10, 6)
TWO_SAMPLES = tar([("0.txt", b"a"), ("1.txt", b"b")])
GOOD_TFRECORD = tfrecord(b"good")


@pytest.mark.parametrize(
    ("name", "content", "flags", "words"),
    [
        ("a.tar", TWO_SAMPLES[:1024], [], "byte 1024: the tar is cut short"),
        ("a.tgz", gzip.compress(TWO_SAMPLES[:1600]), [], "byte 1024: the file is cut short"),
        ("a.tar", TWO_SAMPLES.replace(b"1.txt", b"2.txt"), [], "byte 1024: .* bad checksum"),
        ("a.tar", tar([("0.txt", b"a"), ("0.TXT", b"b")]), [], "`0` has 0.TXT twice"),
        ("a.tfrecord", GOOD_TFRECORD + GOOD_TFRECORD[:-1] + b"?", [], "byte 20: .*data .* CRC"),
        ("a.tfrecord", GOOD_TFRECORD + b"?" + GOOD_TFRECORD[1:], [], "byte 20: .*length .* CRC"),
        ("a.tfrecord", GOOD_TFRECORD + GOOD_TFRECORD[:-1], [], "byte 20: the file is cut short"),
        ("part-00000-of-00001", GOOD_TFRECORD, [], "--format tfrecord"),
        ("a.bin", bytes(30), ["--format=fixed:12"], "byte 24: the file is cut short"),
        ("a.bin", bytes(24), [], "--format fixed:BYTES"),
        ("a.npy", TOKENS.tobytes(), [], "--format fixed:BYTES"),
        ("a.npy", npy(TOKENS), ["--format=fixed:4"], "--format npy"),
        ("a.npy", npy(TOKENS)[:-12], [], "byte 236: the file is cut short"),
        ("a.npy", npy(TOKENS) + bytes(12), [], "byte 248: more follows"),
        ("a.npy", npy(TOKENS.ravel()), [], "reshape"),
        ("a.npy", npy(TOKENS.T), [], "Fortran"),
        ("a.npy", npy(TOKENS.astype(object)), [], "objects"),
        ("a.json", b'[{"a": 1}, {"a": 2}]\n', [], "array.*jq -c"),
        ("a.json", b'[{"a": 1}\n,{"a": 2}]', [], "array.*jq -c"),
        ("a.jsonl", b'[\n{"a": 1},\n{"a": 2}\n]\n', [], "array.*jq -c"),
        ("a.json", b'{\n  "a": 1\n}\n', [], "object.*jq -c"),
        ("a.jsonl", b"{}\r{}\r", [], "CR alone"),
        ("a.jsonl", LFS_POINTER, [], "git lfs pull"),
        ("a.json.gz", LFS_POINTER, [], "git lfs pull"),
        ("a.csv", LFS_POINTER, [], "git lfs pull"),
        ("a.bin", LFS_POINTER, ["--format=fixed:1"], "git lfs pull"),
        ("a.pkl", pickle.dumps(["a\n", "b\n"]), [], "pickle"),
        ("part-1", struct.pack("<Q", 8) + b'{"a":10}\n', [], "safetensors"),
        ("part-0", b"PAR1\x15\n", [], "--format parquet"),
        ("a.csv", b'a,b\n1,2\n3,"4\n5,6\n', [], "byte 8: .*quote"),
        ("a.csv", b"a,b\r1,2\r", [], "CR alone"),
        ("a.csv", b"Sales\n\na,b\n1,2\n", [], "title"),
        ("a.csv", b"Sales,,\r\n,,\r\na,b,c\r\n1,2,3\r\n", [], "title"),
        ("a.csv", b'"Sales; May";\na;b\n1;2\n', [], "title"),
        ("a.csv", b"# May 5, 2021\n# Sales\na,b\n1,2\n", [], "comment"),
        ("a.jsonl", b'// Exported today\n{"a": 1}\n', [], "comment"),
        ("a.jsonl", b'```json\n{"a": 1}\n```\n', [], "fence"),
        ("a.jsonl", b'{"a": 1}\n  # More\n{"a": 2}\n', [], "byte 9: .*comment"),
        ("a.json", b'{"a": 1}\n{"a": 2}\n// End', [], "byte 18: .*comment"),
        ("a.csv", b"a,b\n1,2\n" + BOM + b"b,a\n3,4\n", [], "byte 8: .*`b,a` differs"),
        ("a.csv", "a,b\n".encode("utf-16"), [], "UTF-16"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_refusal_gives_the_file_and_the_cause(shuffler, name, content, flags, words):
    assert re.search(f"{name}.*{words}", shuffler.refusal({name: content}, *flags))


def test_tfrecords_keep_their_frames(shuffler):
    records = [tfrecord(b"x\n" * size) for size in range(20)]
    files = {"1.tfrecords": b"".join(records[:5]), "2.tfrecord.zst": zstd(b"".join(records[5:]))}
    shuffler.expect(files, records)


def test_bare_rows_of_tokens(shuffler):
    rows = [row.tobytes() for row in TOKENS]
    shuffler.expect({"a.npy": TOKENS.tobytes()}, rows, "--format=fixed:12")
    assert (shuffler.out / "shard-00000.bin").exists()


@pytest.mark.parametrize("dtype", ["<u2", ">i8", "<U3", "<M8[s]"])
def test_npy_shards_are_what_numpy_would_save(shuffler, dtype):
    array = np.arange(120).reshape(20, 2, 3).astype(dtype)
    files = {"1.npy": npy(array[:7]), "2.npy.gz": gzip.compress(npy(array[7:], version=(2, 0)))}
    expected = [npy(array[rows]) for rows in reference.shards(range(20), SEED, 0, SHARDS)]
    assert shuffler.shards(files) == expected
    assert "3.npy" in shuffler.refusal(files | {"3.npy": npy(array[:, :1].copy())})


@pytest.mark.sanitized
@pytest.mark.parametrize("dialect", [tarfile.PAX_FORMAT, tarfile.GNU_FORMAT, tarfile.USTAR_FORMAT])
def test_tar_members_are_grouped_as_webdataset_groups_them(shuffler, dialect):
    keys = ["v1.2/a", "v1.2/b", "v1.3/b", "c", *(f"{'d' * 120}/{n}" for n in ("1", "2", "é"))]
    expected = [(key, {"b.jpg": key.encode() * 40, "txt": b""}) for key in keys]
    members = [("v1.2", None)]
    for key, fields in expected:
        members += [(f"{key}.b.jpg", fields["b.jpg"]), ("LICENSE", b"x"), (f"{key}.txt", b"")]
    members += [("__meta__/a.json", b"{}"), ("v1.2/._a.txt", b"from macOS")]
    shards = shuffler.shards({"a.tar": tar(members, dialect)})
    assert joined(map(samples, shards)) == reference.shuffle(expected, SEED)
    assert shuffler.result["members_skipped"] == len(keys) + 2


def test_a_key_in_two_tars_is_refused_unless_new_keys_are_asked_for(shuffler):
    content = tar([("0.jpg", b"image"), ("0.txt", b"caption")])
    files = {"a.tar": content, "b.tar": content, "more/a.tar": content + content}
    message = shuffler.refusal(files)
    assert all(words in message for words in ("`0`", "a.tar", "webdataset:rekey"))
    shards = shuffler.shards(files, "--format=webdataset:rekey")
    found = dict(joined(map(samples, shards)))
    assert list(found.values()) == [{"jpg": b"image", "txt": b"caption"}] * 4
    assert shuffler.shards(files, "--format=webdataset:rekey") == shards


@pytest.mark.parametrize("separator", ",;\t|")
def test_csv_rows_stay_whole_under_one_header_a_shard(shuffler, separator):
    header = ["id", "two\nlines"]
    rows = [[str(n), f'say "{n}",;\t|\r\n\nbye'] for n in range(9)]

    def save(some, **dialect):
        text = io.StringIO()
        csv.writer(text, delimiter=separator, **dialect).writerows([header, *some])
        return text.getvalue().encode()

    stray_quote = f'9{separator}5" disk'.encode()
    files = {
        "0.csv": b"",
        "1.csv": BOM + save(rows[:4]) + b"\r\n",
        "2.csv": b"\n" + save(rows[4:], lineterminator="\n", quoting=csv.QUOTE_ALL) + stray_quote,
    }
    tables = [
        list(csv.reader(io.StringIO(shard.decode(), newline=""), delimiter=separator))
        for shard in shuffler.shards(files)
    ]
    assert [table[0] for table in tables] == [header] * SHARDS
    expected = reference.shuffle([*rows, ["9", '5" disk']], SEED)
    assert joined(table[1:] for table in tables) == expected
    assert shuffler.result["blank_lines_skipped"] == 2
    assert "3.csv, byte 0: its header" in shuffler.refusal(files | {"3.csv": b"id,other\n1,2\n"})


@pytest.mark.parametrize(
    ("header", "again"),
    [
        (b"id,text\n", b"id,text\n"),
        (b"id,text\n", BOM + b'"id","text"\r\n'),
        (b'"id";"a;b"\n', b'"id";"a;b"\n'),
        (b",text\n", b",text\n"),
        (b"sep=;\nid;text\n", BOM + b"sep=;\nid;text\n"),
        (b"word\n", BOM + b"word\n"),
    ],
)
def test_csv_files_that_were_joined_read_as_the_files_would(shuffler, header, again):
    rows = [b"words\n", b"id,texts\n", b'"id,text"\n', b'"x\nid,text\n"\n']
    apart = shuffler.shards({"1.csv": header + b"".join(rows), "2.csv": again + b"".join(rows)})
    files = {"a.csv": header + b"".join([*rows, again, *rows, again])}
    assert shuffler.shards(files, "--format=csv:skip-headers") == apart
    assert (shuffler.result["records"], shuffler.result["headers_skipped"]) == (8, 2)


@pytest.mark.parametrize("header", [b"a,b\n", b"text\n", b"0,1\n", b'"0";"1.5"\n', b",0,1\n"])
def test_a_row_that_equals_the_header_is_what_the_format_says(shuffler, eshuf, header):
    files = {"a.csv": header * 4 + BOM + header}
    advised = re.findall(r"--format ([a-z:-]*)", shuffler.refusal(files, "--format=csv"))
    for option, counts in zip(advised, [(0, 4), (3, 1)], strict=True):
        shuffler.shards(files, "--format", option)
        assert (shuffler.result["records"], shuffler.result["headers_skipped"]) == counts
        assert shuffler.result["format"] == "csv"
    assert eshuf.json("shuffle", shuffler.out, "-o", f"{shuffler.out}2")["records"] == 3


def test_a_header_after_a_byte_order_mark_is_no_record(shuffler):
    shuffler.shards({"a.csv": (BOM + b"word\none\n") * 3})
    assert (shuffler.result["records"], shuffler.result["headers_skipped"]) == (3, 2)


@pytest.mark.parametrize("flags", [[], ["--in-place"]])
def test_each_dataset_keeps_what_it_made_of_such_rows(cluster, name, tmp_path, flags):
    path = write_records(tmp_path / "a.csv", [b"a,b\n1,2\n" * 3])
    assert "equals the header" in cluster.fail("dataset", "add", name, path, *flags)
    for option, counts in ("skip", (3, 2)), ("keep", (5, 0)):
        command = "dataset", "add", f"{name}-{option}", path, f"--format=csv:{option}-headers"
        added = cluster.json(*command, *flags)
        assert (added["records"], added["headers_skipped"]) == counts
    cluster.run(
        "get", cluster.shuffle(f"{name}-*", "--shards=1", "--several-sets"), "-o", tmp_path / "out"
    )
    cluster.run("verify", tmp_path / "out")
    rows = (tmp_path / "out/shard-00000.csv").read_bytes().split()[1:]
    assert sorted(rows) == [b"1,2"] * 6 + [b"a,b"] * 2


def test_a_shard_may_begin_as_no_input_could(shuffler):
    for files in ({"a.csv": b"n\n1\n" + b"2,3\n" * 9}, {"a.txt": b"1\n" + (BOM + b"PAR1\n") * 9}):
        shuffler.shards(files)
        assert shuffler.result["records"] == 10


def test_aligned_files_stay_aligned(shuffler):
    english = b"".join(b"%d long sentence\n" % n for n in range(10))
    lines = b"".join(shuffler.shards({"train.en": english})).splitlines()
    rows = [np.load(io.BytesIO(shard)) for shard in shuffler.shards({"ids.npy": npy(TOKENS)})]
    assert [int(line.split()[0]) * 6 for line in lines] == list(np.concatenate(rows)[:, 0])


def test_a_pipe_may_be_compressed_and_have_a_header(shuffler):
    content = b"n\n" + b"".join(made_up.typical(20_000)).hex("\n", 100).encode()
    piped = shuffler.shards({}, "-", "--format=csv", input=gzip.compress(content, 1))
    assert piped == shuffler.shards({"a.csv": content})


@pytest.mark.parametrize("flags", [[], ["--compress=zstd"]])
def test_the_index_as_documented_finds_and_checks_any_record(shuffler, flags):
    records = made_up.typical(30_000)
    stored = shuffler.shards({"a.txt": b"".join(records)}, *flags)
    entries = json.loads((shuffler.out / "_manifest.json").read_bytes())["shards"]
    index = io.BytesIO((shuffler.out / "_index").read_bytes())
    magic, version, frame_bytes, stride, count = struct.unpack("<8sIIQQ", index.read(32))
    assert (magic, version, count) == (b"eshufidx", 1, SHARDS)
    assert stride == 65536 * len(records) // sum(map(len, records))
    shards = reference.shards(records, SEED, 0, SHARDS)
    for entry, content, shard in zip(entries, stored, shards, strict=True):
        starts = range(0, entry["records"], stride)
        marks = list(struct.iter_unpack("<QI", index.read(12 * (len(starts) + 1))))
        if frame_bytes:
            frames = np.frombuffer(index.read(8 * (-(-entry["bytes"] // frame_bytes) + 1)), "<u8")
            decoded = [zstd(content[a:b], "-d") for a, b in itertools.pairwise(frames)]
            assert {len(frame) for frame in decoded[:-1]} == {frame_bytes}
            content = b"".join(decoded)
        for start, ((begin, before), (end, after)) in zip(
            starts, itertools.pairwise(marks), strict=True
        ):
            assert content[begin:end] == b"".join(shard[start : start + stride])
            assert zlib.crc32(content[begin:end], before) == after
    assert not index.read()


def test_an_output_folder_is_an_input(shuffler, eshuf, tmp_path):
    shuffler.shards({"a.tsv": b"a\tb\nc\td\n"}, "--compress=zstd")
    result = eshuf.json("shuffle", shuffler.out, "-o", tmp_path / "again", "--seed=1")
    assert result["files_left_out"] == 4
    records = reference.shuffle([b"a\tb\n", b"c\td\n"], SEED)
    assert_output(tmp_path / "again", records, 1, extension="tsv")


def test_the_working_directory_is_filled_by_one_run_at_a_time(eshuf, tmp_path):
    command = ["shuffle", "-", "-o", ".", "--seed=1"]
    with eshuf.start(*command, stdin=subprocess.PIPE, cwd=tmp_path) as first:
        first.stdin.write(b"x\n" * 2**20)  # More than a pipe holds, so the run has begun.
        wait_until(lambda: any(tmp_path.iterdir()), "the draft is there")
        assert "another eshuf" in eshuf.fail(*command, cwd=tmp_path)
        first.send_signal(signal.SIGKILL)
    inode = tmp_path.stat().st_ino
    eshuf.run(*command, input=b"a\n", cwd=tmp_path)
    assert sorted(p.name for p in tmp_path.iterdir()) == [
        ".give-duckdb-the-shards-not-the-folder.json",
        ".huggingface.yaml",
        "_index",
        "_manifest.json",
        "shard-00000.txt",
    ]
    assert tmp_path.stat().st_ino == inode


@pytest.mark.parametrize(
    "text",
    [b"a,\n1,\n2,\n", b",0\n0,5\n1,6\n", b"# x,y\n1,2\n", b"#,a\n#1,b\n", b"a,b,\n1,2,3\n"],
)
def test_an_unusual_csv_header_is_not_taken_for_a_title(eshuf, tmp_path, text):
    (tmp_path / "a.csv").write_bytes(text)
    result = eshuf.json("shuffle", tmp_path / "a.csv", "-o", tmp_path / "out")
    assert result["records"] == text.count(b"\n") - 1


@pytest.mark.parametrize("mark", [".eshuf-export-1", ".eshuf-draft"])
def test_an_unfinished_output_is_no_input(eshuf, tmp_path, mark):
    write_records(tmp_path / "in" / "part" / "shard-00003.txt", [b"a\n"])
    (tmp_path / "in" / "part" / mark).mkdir()
    assert "unfinished" in eshuf.fail("shuffle", tmp_path / "in", "-o", tmp_path / "out")
