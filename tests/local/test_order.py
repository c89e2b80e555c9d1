"""The output is the reference's, byte for byte, however and wherever the work is divided."""

import gzip
import hashlib
import random
import subprocess

import pytest

import made_up
import reference
from harness import assert_output, write_records

FEW_RECORDS = [(0, None), (0, 3), (1, None), (1, 2), (2, None), (2, 1), (2, 5), (10, 3), (10, 64)]


@pytest.fixture(scope="module")
def records():
    return made_up.typical(150_000)


@pytest.fixture(scope="module")
def folder(records, tmp_path_factory):
    return made_up.write_split(tmp_path_factory.mktemp("input"), records, files=7)


@pytest.fixture(params=["alone", "cluster"])
def shuffle(request, eshuf, tmp_path, name):
    """Shuffles inputs into a new folder: with `eshuf shuffle`, and again on a cluster."""

    def run(*inputs, seed, epoch=0, shards=None, load_flags=()):
        output = tmp_path / "output"
        flags = ["--seed", seed, "--epoch", epoch, *(["--shards", shards] if shards else [])]
        if request.param == "alone":
            eshuf.run("shuffle", *inputs, "-o", output, *flags)
        else:
            cluster = request.getfixturevalue("cluster")
            cluster.run("dataset", "add", name, *inputs, *load_flags)
            cluster.run("get", cluster.shuffle(name, *flags), "-o", output)
        return output

    return run


def zstd(content):
    return subprocess.run(["zstd", "-c"], input=content, capture_output=True, check=True).stdout


@pytest.mark.sanitized
def test_a_million_numbers_give_the_published_hash(shuffle, tmp_path):
    path = write_records(tmp_path / "numbers", [b"%d\n" % n for n in range(1_000_000)])
    digest = hashlib.sha256((shuffle(path, seed="42") / "shard-00000.txt").read_bytes())
    assert digest.hexdigest() == "c09b73611990ef665354bddcbceda31cfbcf01ff5f210c94f277fb955bb7e79c"


@pytest.mark.sanitized
@pytest.mark.parametrize(("count", "shards"), FEW_RECORDS)
def test_few_records_in_any_number_of_shards(shuffle, tmp_path, count, shards):
    records = made_up.typical(count)
    output = shuffle(write_records(tmp_path / "few.txt", records), seed="7", shards=shards)
    assert_output(output, records, "7", shard_count=shards)


@pytest.mark.parametrize(
    ("workers", "memory"),
    [
        (1, "32MB"),
        (1, "1GB"),
        pytest.param(3, "32MB", marks=pytest.mark.sanitized),
        (3, "256MB"),
        (16, "32MB"),
        (16, "64MB"),
        (100, "64MB"),
    ],
)
def test_workers_and_their_memory_change_no_byte(
    start_cluster, records, folder, tmp_path, workers, memory
):
    cluster = start_cluster(workers=workers, memory=memory)
    cluster.run("dataset", "add", "text", folder)
    for epoch, shards in enumerate([1, 2, 257]):
        job = cluster.shuffle("text", "--seed", "tidewater", "--epoch", epoch, "--shards", shards)
        cluster.run("get", job, "-o", tmp_path / job)
        assert_output(tmp_path / job, records, "tidewater", epoch, shards)


@pytest.mark.parametrize("memory", ["32MB", "64MB", "2GB"])
@pytest.mark.parametrize("threads", [1, 3, pytest.param(16, marks=pytest.mark.sanitized)])
def test_threads_and_their_memory_change_no_byte(eshuf, records, folder, tmp_path, threads, memory):
    limits = ["--threads", threads, "--memory", memory]
    eshuf.run("shuffle", folder, "-o", tmp_path / "out", "--seed", "42", "--shards", 5, *limits)
    assert_output(tmp_path / "out", records, "42", shard_count=5)


@pytest.mark.parametrize("files", [1, 2, 300])
@pytest.mark.parametrize("load_flags", [[], ["--in-place"]], ids=["copied", "in-place"])
def test_file_boundaries_change_no_byte(shuffle, records, tmp_path, files, load_flags):
    folder = made_up.write_split(tmp_path / "input", records[:30_000], files)
    assert_output(shuffle(folder, seed="42", load_flags=load_flags), records[:30_000], "42")


def test_parts_and_datasets_are_numbered_in_the_order_named(cluster, records, tmp_path, name):
    pieces = [records[:9000], records[9000:9001], records[9001:20_000], records[20_000:25_000]]
    paths = [write_records(tmp_path / f"{9 - n}.txt", piece) for n, piece in enumerate(pieces)]
    for part in (2, 0, 1):
        cluster.run("dataset", "add", f"{name}-z", paths[part], "--part", f"{part}/3")
    cluster.run("dataset", "add", f"{name}-a", paths[3])
    job = cluster.shuffle(f"{name}-z", f"{name}-a", "--seed", "42")
    assert cluster.run("cat", job) == b"".join(reference.shuffle(records[:25_000], "42"))


def test_a_folder_is_read_in_bytewise_order_through_links(shuffle, tmp_path):
    names = ["B.txt", "a-b.txt", "a.txt", "a/z.txt", "a0.txt", "link/x.txt", "é.txt"]
    records = made_up.typical(len(names))
    (tmp_path / "elsewhere").mkdir()
    write_records(tmp_path / "input" / "_SUCCESS", [b"left out\n"])
    write_records(tmp_path / "input" / ".cache" / "a.txt", [b"left out\n"])
    (tmp_path / "input" / "link").symlink_to(tmp_path / "elsewhere")
    for file, record in zip(names, records, strict=True):
        write_records(tmp_path / "input" / file, [record])
    assert_output(shuffle(tmp_path / "input", seed="42"), records, "42")


@pytest.mark.sanitized
def test_a_cluster_and_one_machine_write_the_same_folder(cluster, folder, tmp_path, name):
    flags = ["--seed", "ñandú", "--epoch", 2**40, "--shards", 3]
    cluster.run("shuffle", folder, "-o", tmp_path / "alone", *flags)
    cluster.run("dataset", "add", name, folder)
    job = cluster.shuffle(name, *flags)
    cluster.run("get", job, "-o", tmp_path / "cluster")
    subprocess.run(["diff", "-r", tmp_path / "alone", tmp_path / "cluster"], check=True)
    assert cluster.run("manifest", job) == (tmp_path / "alone" / "_manifest.json").read_bytes()


def untidy_file(generator):
    """Text as it is found: blank lines, CR, NUL, broken UTF-8, a BOM, no newline at the end."""
    pieces = [b"\n", b"\n", b"\r\n", b" \t", b"\0", b"\xc3", b"word", b"x" * 5000, b"\xef\xbb\xbf"]
    count = generator.choice([0, 1, 5, 100, 3000])
    start = generator.choice([b"", b"\xef\xbb\xbf"]) + (b'{"a": 1}\n' if count else b"")
    return start + b"".join(generator.choices(pieces, k=count))


@pytest.mark.parametrize(
    "case", [pytest.param(n, marks=[pytest.mark.sanitized] if n < 5 else []) for n in range(40)]
)
def test_random_inputs_match_the_reference(shuffle, tmp_path, case):
    generator = random.Random(case)
    extension, parse = generator.choice([("txt", reference.lines), ("jsonl", reference.json_lines)])
    paths, records = [], []
    for number in range(generator.randint(1, 8)):
        content = untidy_file(generator)
        records += parse(content)
        suffix, encode = generator.choice([("", bytes), (".gz", gzip.compress), (".zst", zstd)])
        cut = generator.randint(0, len(content))
        path = tmp_path / f"{9 - number}.{extension}{suffix}"
        paths.append(write_records(path, [encode(content[:cut]), encode(content[cut:])]))
    seed = "".join(generator.choices('aZ09 :/"\\é', k=generator.randint(1, 100)))
    epoch = generator.choice([0, 1, 2**32, 2**53])
    shards = generator.choice([None, 1, 2, 7, 100])
    output = shuffle(*paths, seed=seed, epoch=epoch, shards=shards)
    assert_output(output, records, seed, epoch, shards, extension)
