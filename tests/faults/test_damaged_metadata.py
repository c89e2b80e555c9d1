"""A bit turns in the file of one etcd member. Nothing rests on it, and the member is replaced."""

import json
import random

import pytest
from epochs import commit, make_records

from harness import wait_until

LASTING = (
    "catalog/owner/live/",
    "catalog/dataset/",
    "catalog/name/",
    "catalog/job",
    "catalog/use/",
)


def lasting_entries(cluster):
    backup = json.loads(wait_until(lambda: backup_of(cluster), "a backup is given"))
    return {key: value for key, value in backup["entries"] if key.startswith(LASTING)}


def backup_of(cluster):
    response = cluster.request("GET", "/v1/backup")
    return response.body if response.status == 200 else None


def flip(member, right, dice):
    """In each place that has these bytes, since only one of them is in use."""
    offset, bit = dice.randrange(len(right)), 1 << dice.randrange(8)
    with (member.dir / "data/member/snap/db").open("r+b") as file:
        data, at = file.read(), -1
        while (at := data.find(right, at + 1)) >= 0:
            file.seek(at + offset)
            file.write(bytes([right[offset] ^ bit]))


def rejoins(cluster, member):
    return (cluster.folder / f"logs/etcd-{member}.log").read_text().count("etcd_rejoining")


@pytest.mark.parametrize("seed", range(4))
def test_a_bit_at_a_random_place_changes_nothing(start_cluster, tmp_path, seed):
    dice = random.Random(seed)
    cluster = start_cluster(coordinators=1)
    epoch = commit(cluster, tmp_path / "in", "data", make_records(3000))
    entries = lasting_entries(cluster)
    if seed % 2:
        right = dice.choice([key for key in entries if "/live/" in key]).encode()
    else:
        right = dice.choice(sorted(entries)).encode()
    damaged = 0 if seed < 3 else 1  # The coordinator asks the first before the others.

    cluster.down()
    flip(cluster.etcd[damaged], right, dice)
    before = rejoins(cluster, damaged)
    cluster.up()
    assert lasting_entries(cluster).keys() == entries.keys()
    cluster.run("dataset", "add", "other", "-", input=b"x\n")
    cluster.run("dataset", "rm", "other")  # The workers are told anew what to delete.
    wait_until(lambda: cluster.up() or rejoins(cluster, damaged) > before, "it is replaced")

    assert lasting_entries(cluster).keys() == entries.keys()
    assert cluster.copies_not_good(epoch.job) == 0
    assert cluster.run("cat", epoch.job) == b"".join(epoch.shards)
    assert len(cluster.run("cat", cluster.shuffle("data", "--seed=2")).splitlines()) == 3000


def test_a_bit_in_a_seed_is_neither_shown_nor_written_back(start_cluster):
    cluster = start_cluster(workers=1, coordinators=1)
    cluster.run("team", "add", "other")
    cluster.run("dataset", "add", "data", "-", input=b"a\nb\n")
    job, member = cluster.shuffle("data", "--seed=the-right-seed"), cluster.etcd[0]

    def is_noticed():
        if member.alive():
            flip(member, b"the-right-seed", random.Random(1))
        cluster.run("share", "job", job, "other")
        assert cluster.json("status", job)["seed"] == "the-right-seed"
        return not member.alive()

    wait_until(is_noticed, "the member is removed")
    cluster.up()
    assert cluster.json("status", job)["seed"] == "the-right-seed"
    wait_until(lambda: cluster.attempt("health").returncode == 0, "the cluster is healthy")
