"""Shards' names sort in the order of the epoch, however many there are."""

import json

import pytest
from epochs import fetch

import reference
from harness import write_records

RECORDS = [b"%d\n" % number for number in range(100_001)]


@pytest.mark.parametrize(("shards", "first"), [(100_000, "00000"), (100_001, "000000")])
def test_names_sort_as_the_manifest_lists_them(cluster, name, tmp_path, shards, first):
    cluster.run("dataset", "add", name, write_records(tmp_path / "a.txt", RECORDS))
    job = cluster.shuffle(name, "--seed=1", "--shards", shards)
    names = [shard["name"] for shard in json.loads(cluster.run("manifest", job))["shards"]]
    assert (names[0], names) == (f"shard-{first}.txt", sorted(names))
    expected = reference.shuffle(RECORDS, 1)[7]
    assert cluster.run("cat", job, "--shard=7") == expected
    assert fetch(cluster, f"/v1/jobs/{job}/shards/{names[7]}").body == expected


@pytest.mark.large
def test_one_machine_gives_the_same_names(cluster, name, tmp_path):
    path, order = write_records(tmp_path / "a.txt", RECORDS), ["--seed=1", "--shards=100001"]
    cluster.run("dataset", "add", name, path)
    cluster.run("shuffle", path, "-o", tmp_path / "out", *order)
    manifest = cluster.run("manifest", cluster.shuffle(name, *order))
    assert (tmp_path / "out" / "_manifest.json").read_bytes() == manifest
