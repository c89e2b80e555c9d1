"""Records that are compressed at load take less room, and no reader can tell."""

import gzip
import json
import random
import struct
from types import SimpleNamespace

import pytest
from epochs import fetch
from every_reader import SEED, SHARDS, add, assert_every_reader_gets

import made_up
import reference
from harness import new_name, write_records


def stored_bytes(cluster, owner):
    """Of one copy of a dataset's blocks, or of a job's segments."""
    paths = cluster.folder.glob(f"worker-*/blobs/{owner}/[bs]*")
    return sum({path.name: path.stat().st_size for path in paths}.values())


def share_stored(cluster, name):
    [dataset] = [x for x in cluster.json("dataset", "list")["datasets"] if x["name"] == name]
    return stored_bytes(cluster, dataset["id"]) / dataset["bytes"]


def shuffle(cluster, *names):
    return cluster.shuffle(*names, "--seed", SEED, "--shards", SHARDS)


@pytest.fixture(scope="module")
def mixed(cluster, tmp_path_factory):
    """An epoch of two compressed datasets and two that are not. Some records are long or random."""
    folder = tmp_path_factory.mktemp("mixed")
    first = made_up.prose(30_000, seed=1) + made_up.with_sizes([1, 300, 40_000, 100_000])
    first[20_000:20_000] = made_up.prose(8, seed=1, words=30_000)
    datasets = {
        new_name(): first,
        new_name(): made_up.with_sizes([300] * 9000 + [90_000]),
        new_name(): made_up.prose(1000, seed=2, words=500),
        new_name(): made_up.prose(10),
    }
    for name, records in datasets.items():
        add(cluster, name, records, folder)
    inputs = [folder / f"{name}-{len(records)}.txt" for name, records in datasets.items()]
    local = folder / "local"
    cluster.run("shuffle", *inputs, "-o", local, "--seed", SEED, "--shards", SHARDS)
    records = [record for records in datasets.values() for record in records]
    job = shuffle(cluster, *datasets)
    return SimpleNamespace(job=job, datasets=list(datasets), records=records, local=local)


def test_only_what_shrinks_is_compressed(cluster, mixed, name, tmp_path):
    first, noise, second, _ = mixed.datasets
    assert share_stored(cluster, first) < 0.45
    assert share_stored(cluster, second) < 0.45
    assert 1.01 < share_stored(cluster, noise) < 1.02
    assert stored_bytes(cluster, mixed.job) < 0.6 * sum(map(len, mixed.records))
    add(cluster, name, [b"%07d\n" % number for number in range(400_000)], tmp_path)
    assert 1.5 < share_stored(cluster, name) < 1.51


@pytest.mark.sanitized
def test_every_reader_gets_the_records(cluster, mixed, tmp_path):
    assert_every_reader_gets(cluster, mixed.job, mixed.records, tmp_path / "got")
    cluster.run("export", mixed.job, tmp_path / "exported")
    for path in mixed.local.iterdir():
        for folder in ("got", "exported"):
            assert (tmp_path / folder / path.name).read_bytes() == path.read_bytes()
    assert cluster.json("status", mixed.job)["bytes"] == sum(map(len, mixed.records))


def test_ranges_and_etags_count_decoded_bytes(cluster, mixed):
    draw = random.Random(1)
    for entry in json.loads((mixed.local / "_manifest.json").read_text())["shards"]:
        shard = (mixed.local / entry["name"]).read_bytes()
        for _ in range(15):
            begin = draw.randrange(len(shard))
            end = min(len(shard), begin + int(2 ** draw.uniform(0, 20)))
            path = f"/v1/jobs/{mixed.job}/shards/{entry['name']}"
            response = fetch(cluster, path, Range=f"bytes={begin}-{end - 1}")
            assert response.body == shard[begin:end]
            assert response.headers["ETag"] == f'"{entry["crc32"]}-{entry["bytes"]}"'


def test_a_large_worker_sends_a_long_shard_and_its_ranges(start_cluster, tmp_path):
    """It reads ahead in steps whose size depends on how much is asked for."""
    cluster = start_cluster(workers=2, memory="512MB")
    records = made_up.prose(5000, seed=1) + made_up.prose(2, seed=1, words=30_000)
    records *= 1 + 40_000_000 // sum(map(len, records))
    add(cluster, "long", records, tmp_path)
    assert share_stored(cluster, "long") < 0.5
    job = cluster.shuffle("long", "--seed", SEED, "--shards", 1)
    shard, path = (
        b"".join(reference.shuffle(records, SEED)),
        f"/v1/jobs/{job}/shards/shard-00000.txt",
    )
    for begin in (0, 12_345_678, 21_000_001):
        same = fetch(cluster, path, Range=f"bytes={begin}-").body == shard[begin:]
        assert same, begin


def test_locate_tells_a_records_own_size(cluster, mixed):
    order = reference.order(len(mixed.records), SEED)
    for number in (0, 20_003, 30_500, len(order) - 1):
        place = cluster.json("locate", mixed.job, order.index(number))
        assert (place["record"], place["bytes"]) == (number, len(mixed.records[number]))


def test_a_stream_is_compressed_too(cluster, name, tmp_path):
    records = made_up.prose(30_000)
    cluster.run("dataset", "add", name, "-", input=b"".join(records))
    assert share_stored(cluster, name) < 0.45
    assert_every_reader_gets(cluster, shuffle(cluster, name), records, tmp_path / "out")


def test_the_sample_is_not_only_of_the_starts_of_files(cluster, name, tmp_path):
    path = write_records(tmp_path / "a.txt", made_up.typical(1000) + made_up.prose(25_000))
    cluster.run("dataset", "add", name, *[path] * 32)
    assert share_stored(cluster, name) < 0.45


def dictionaries_of(cluster, *owners):
    """How many the documents of these datasets or jobs hold."""
    documents = [next(cluster.folder.glob(f"worker-*/blobs/{owner}/d-*")) for owner in owners]
    magic = struct.pack("<I", 0xEC30A437)  # What zstd's begin with.
    return sum(document.read_bytes().count(magic) for document in documents)


def test_parts_share_a_dictionary_if_it_suits_them(cluster, name, tmp_path):
    alike = made_up.prose(15_001)
    parts = [alike[:7000], made_up.prose(6000, seed=5), alike[7000:], made_up.typical(5000), []]
    for index, records in enumerate(parts):
        add(cluster, name, records, tmp_path, f"--part={index}/6")
    parts.append(made_up.prose(5500))
    add(cluster, name, parts[-1], tmp_path, "--part=5/6", "--in-place")
    job = shuffle(cluster, name)
    assert 1 <= dictionaries_of(cluster, job) <= 2
    records = [record for part in parts for record in part]
    assert_every_reader_gets(cluster, job, records, tmp_path / "out")


def test_a_part_is_recognised_however_it_was_compressed(cluster, name, tmp_path):
    records = made_up.prose(15_000)
    assert not add(cluster, name, records, tmp_path, "--part=0/2")["repeated"]
    again = ["dataset", "add", name, "-", "--part=0/2"]
    assert cluster.json(*again, input=gzip.compress(b"".join(records), 1))["repeated"]
    assert "different records" in cluster.fail(*again, input=b"".join(records[::-1]))


def test_a_small_worker_serves_more_dictionaries_than_it_keeps_in_memory(start_cluster, tmp_path):
    cluster = start_cluster(workers=2, memory="32MB")
    datasets = {f"d{seed}": made_up.prose(1000, seed, words=350) for seed in range(30)}
    for name, records in datasets.items():  # From a pipe, a dataset gets the largest dictionary.
        cluster.run("dataset", "add", name, "-", input=b"".join(records))
    job = shuffle(cluster, *datasets)
    ids = [dataset["id"] for dataset in cluster.json("dataset", "list")["datasets"]]
    assert (dictionaries_of(cluster, *ids), dictionaries_of(cluster, job)) == (30, 0)
    records = [record for records in datasets.values() for record in records]
    assert_every_reader_gets(cluster, job, records, tmp_path / "out")


def test_epochs_find_their_dictionaries_after_their_datasets_are_removed(start_cluster, tmp_path):
    cluster = start_cluster()
    datasets = {name: made_up.prose(1000, seed, words=350) for seed, name in enumerate("ab")}
    for name, records in datasets.items():
        add(cluster, name, records, tmp_path)
    jobs = {names: shuffle(cluster, *names) for names in ("ab", "bba")}
    for name in datasets:
        cluster.run("dataset", "rm", name)
    cluster.down()
    cluster.up()
    for names, job in jobs.items():
        records = [record for name in names for record in datasets[name]]
        assert_every_reader_gets(cluster, job, records, tmp_path / names)


def test_lost_segments_are_made_again_byte_for_byte(start_cluster, tmp_path):
    cluster = start_cluster()
    records = made_up.prose(20_000)
    add(cluster, "text", records, tmp_path)
    add(cluster, "small", records[:100], tmp_path)
    job = shuffle(cluster, "text", "small")
    cluster.run("wait", job, "--all-copies")
    pattern = f"worker-*/blobs/{job}/s-*"
    before = {path.name: path.read_bytes() for path in cluster.folder.glob(pattern)}
    for path in cluster.folder.glob(pattern):
        path.unlink()
    assert cluster.run("cat", job) == b"".join(reference.shuffle(records + records[:100], SEED))
    assert {path.name: path.read_bytes() for path in cluster.folder.glob(pattern)} == before
