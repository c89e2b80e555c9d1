"""eshuf reads whatever it wrote, with no flag, whichever record came first in a shard."""

import random
import re
import shutil
import subprocess

import pytest

from eshuf import open_folder
from harness import write_records

BOM = b"\xef\xbb\xbf"
STARTS = [BOM, b"PAR1", b"\xff\xfe", b"\x28\xb5\x2f\xfd", b"<html>", b"404: ", b"# ", b"\0" * 20]
FIELDS = [b"Hi", b"a b c", b"12", b"", b"x;y|z", b"[{", b"sep=;", b"<html>", b"# c", b"name"]
VALUES = [b"[1, 2]", b'{"error": 1}', b'{"data": [{}]}', b"text", b"1", BOM + b"{}"]


def row(draw, separator):
    return separator.join(draw.choices(FIELDS, k=draw.randint(2, 3))) + b"\n"


# A first line that any reader takes, and a way to draw records.
KINDS = {
    "lines": (b"a\n", lambda draw: draw.choice(STARTS) + draw.choice([b"\r" * 9, b"\t1"]) + b"\n"),
    "jsonl": (b"{}\n", lambda draw: draw.choice(VALUES) + b"\n"),
    "csv": (b"name,1\n", lambda draw: row(draw, b",")),
    "csv:noheader,pipe": (b"a|b\n", lambda draw: draw.choice(STARTS) + row(draw, b"|")),
    "tsv": (b"a\tb\n", lambda draw: b"x" + row(draw, b"\t")),
    "tsv:quoted,noheader": (b"a\tb\n", lambda draw: b'"a\nb"\t' + row(draw, b"\t")),
    "fixed:8": (bytes(8), lambda draw: draw.choice([*STARTS, b"\x93NUMPY"]).ljust(8)[:8]),
}


@pytest.mark.parametrize("shards", [10, 70])
@pytest.mark.parametrize("kind", KINDS)
def test_an_output_is_an_input_with_the_same_records(eshuf, tmp_path, kind, shards):
    draw, (first, record) = random.Random(shards), KINDS[kind]
    source = write_records(tmp_path / "in", [first, *(record(draw) for _ in range(60))])
    packing = ["--compress=zstd"] * (shards == 10)
    out, again = tmp_path / "out", tmp_path / "again"
    wrote = eshuf.json(
        "shuffle", source, "-o", out, "--format", kind, "--seed=1", "--shards", shards, *packing
    )
    read = eshuf.json("shuffle", out, "-o", again)
    for key in "format", "records", "bytes":
        assert read[key] == wrote[key]
    assert wrote["records"] >= 55
    one_by_one = eshuf.json("shuffle", *sorted(out.glob("shard-*"))[1:], "-o", tmp_path / "some")
    assert one_by_one["format"] == kind


def test_a_cluster_reads_an_output_too(cluster, name, tmp_path):
    source = write_records(tmp_path / "in", [b"a\n", *(start + b"\n" for start in STARTS)])
    cluster.run("shuffle", source, "-o", tmp_path / "out", "--format=lines", "--shards=9")
    for dataset, flags in (name, []), (name + "-in-place", ["--in-place"]):
        cluster.run("dataset", "add", dataset, tmp_path / "out", *flags)
        found = cluster.run("cat", cluster.shuffle(dataset, "--seed=1"))
        assert sorted(found.split(b"\n")) == sorted(source.read_bytes().split(b"\n"))


def test_a_shard_that_was_cut_short_is_checked_like_any_file(eshuf, tmp_path):
    source = write_records(tmp_path / "a.jsonl", [b'{"a": "b"}\n'] * 3)
    eshuf.run("shuffle", source, "-o", tmp_path / "out")
    shard = tmp_path / "out/shard-00000.jsonl"
    shard.write_bytes(shard.read_bytes()[:-4])
    assert "cut short" in eshuf.fail("shuffle", tmp_path / "out", "-o", tmp_path / "again")


@pytest.mark.parametrize("named", ["", "shard-*", "shard-00000.txt"])
@pytest.mark.parametrize("fault", ["missing", "cut short", "unfinished"])
def test_an_incomplete_output_is_refused_however_it_is_named(eshuf, tmp_path, named, fault):
    out = tmp_path / "out"
    eshuf.run("shuffle", "-", "-o", out, "--shards=3", input=b"a\n" * 9)
    if fault == "missing":
        (out / "shard-00001.txt").unlink()
    elif fault == "cut short":
        (out / "shard-00000.txt").write_bytes(b"a\n")
    else:
        (out / "_manifest.json").unlink()
        (out / ".eshuf-export-1").mkdir()
    assert fault in eshuf.fail("shuffle", out / named, "-o", tmp_path / "again")


def test_shards_that_are_left_from_another_epoch_are_refused(eshuf, tmp_path):
    for shards in "4", "2":
        eshuf.run("shuffle", "-", "-o", tmp_path / shards, "--shards", shards, input=b"a\n" * 8)
    shutil.copytree(tmp_path / "2", tmp_path / "4", dirs_exist_ok=True)
    assert "does not list it" in eshuf.fail("shuffle", tmp_path / "4", "-o", tmp_path / "again")


def test_a_decompressed_shard_must_have_its_size(eshuf, tmp_path):
    out = tmp_path / "out"
    eshuf.run("shuffle", "-", "-o", out, "--compress=zstd", input=b"a\n" * 8)
    subprocess.run(["zstd", "-qd", "--rm", out / "shard-00000.txt.zst"], check=True)
    assert eshuf.json("shuffle", out, "-o", tmp_path / "whole")["records"] == 8
    (out / "shard-00000.txt").write_bytes(b"a\n")
    assert "cut short" in eshuf.fail("shuffle", out, "-o", tmp_path / "again")


def compress_shards(folder, command):
    if command:
        subprocess.run([*command.split(), *folder.glob("shard-*")], check=True)


@pytest.mark.parametrize("packer", ["gzip", "zstd -q --rm"])
@pytest.mark.parametrize(("kind", "records"), [("tsv", 8), ("csv:noheader", 9)])
def test_shards_that_were_compressed_keep_their_format(
    cluster, name, tmp_path, kind, records, packer
):
    out, text = tmp_path / "out", b"".join(b"%c\tx%c\n" % (n, n) for n in b"abcdefghi")
    cluster.run("shuffle", "-", "-o", out, "--format", kind, "--shards=3", input=text)
    compress_shards(out, packer)
    for command in ("shuffle", out, "-o", tmp_path / "again"), ("dataset", "add", name, out):
        result = cluster.json(*command)
        assert (result["format"], result["records"]) == (kind, records)


@pytest.mark.parametrize(
    ("flags", "packer"),
    [([], ""), (["--compress=zstd"], ""), ([], "gzip"), (["--format=fixed:4"], "")],
)
def test_a_shard_of_another_epoch_is_refused(cluster, name, tmp_path, flags, packer):
    text = b"".join(b"%03d\n" % n for n in range(100))
    for seed in "12":
        command = ["shuffle", "-", "-o", tmp_path / seed, "--seed", seed, "--shards=2", *flags]
        cluster.run(*command, input=text)
        compress_shards(tmp_path / seed, packer)
    shutil.copy(next(tmp_path.glob("2/shard-00001.*")), tmp_path / "1")
    for command in (
        ["shuffle", tmp_path / "1", "-o", tmp_path / "again"],
        ["dataset", "add", name, tmp_path / "1/shard-*"],
        ["dataset", "add", name, tmp_path / "1", "--in-place"],
    ):
        assert re.search("shard-00001.*of another epoch", cluster.fail(*command))


def test_a_shard_may_be_compressed_with_a_large_window(eshuf, tmp_path):
    out, text = tmp_path / "out", b"".join(b"%0399d\n" % n for n in range(50_000))
    eshuf.run("shuffle", "-", "-o", out, input=text)
    compress_shards(out, "zstd -q -1 --rm --long=27")
    command = ["shuffle", out, "-o", tmp_path / "again"]
    needed = re.search(r"--memory to (\d+MB)", eshuf.fail(*command, "--memory=32MB"))[1]
    assert eshuf.json(*command, "--memory", needed)["records"] == 50_000


def test_a_folder_with_the_manifests_old_name_opens(cluster, name, tmp_path):
    source, out = write_records(tmp_path / "a.txt", [b"a\n", b"b\n"] * 9), tmp_path / "out"
    cluster.run("dataset", "add", name, source)
    job = cluster.shuffle(name, "--seed=1", "--shards=2")
    cluster.run("get", job, "-o", out)
    assert all(path.name.startswith(("shard-", "_", ".")) for path in out.iterdir())
    (out / "_manifest.json").rename(out / "manifest.json")
    files = {path: path.read_bytes() for path in out.iterdir()}
    assert cluster.json("verify", out)["ok"]
    assert len(open_folder(out)) == 18
    assert cluster.json("shuffle", out, "-o", tmp_path / "again")["records"] == 18

    (out / "shard-00001.txt").unlink()
    assert "remove its manifest.json" in cluster.fail("shuffle", out, "-o", tmp_path / "third")
    cluster.run("export", job, out)
    assert {path: path.read_bytes() for path in out.iterdir()} == files


@pytest.mark.parametrize("file", ["a.jsonl", "a.txt"])
@pytest.mark.parametrize("flags", [[], ["--compress=zstd"]])
def test_duckdb_never_takes_the_manifest_for_json_lines(cluster, name, tmp_path, flags, file):
    duckdb = pytest.importorskip("duckdb")
    source = write_records(tmp_path / file, [b'{"a": 1}\n'] * 9)
    cluster.run("dataset", "add", name, source)
    job = cluster.shuffle(name, "--seed=1", "--shards=2")
    (tmp_path / "existing").mkdir()
    for folder, command in {
        "new": ["shuffle", source, "-o"],
        "existing": ["shuffle", source, "-o"],
        "got": ["get", job, "-o"],
        "exported": ["export", job],
    }.items():
        cluster.run(*command, out := tmp_path / folder, *flags)
        with pytest.raises(duckdb.Error, match="give-duckdb-the-shards-not-the-folder"):
            duckdb.read_json(str(out)).fetchall()
        assert duckdb.read_json(f"{out}/shard-*").fetchall() == [(1,)] * 9
        assert cluster.json("shuffle", out, "-o", f"{out}-again")["records"] == 9
