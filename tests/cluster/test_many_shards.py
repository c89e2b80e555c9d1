"""Epochs of very many shards."""

import pytest

import made_up
from harness import assert_output, wait_until, write_records

RECORDS = [b"%d\n" % number for number in range(20_000)]


@pytest.mark.parametrize("shards", [7_000, 300_000])
@pytest.mark.parametrize("compressed", [False, True])
def test_verify_checks_many_shards_with_each_request(cluster, name, compressed, shards):
    records = made_up.prose(20_000) if compressed else RECORDS * 10
    cluster.run("dataset", "add", name, "-", input=b"".join(records))
    result = cluster.json("verify", cluster.shuffle(name, "--seed=1", "--shards", shards))
    assert (result["records"], result["copies_bad"]) == (len(records), 0)
    assert result["copies_unchecked"] == 0


def test_a_teams_large_exports_take_turns_at_a_coordinators_memory(start_cluster, tmp_path):
    def folders_with_shards():
        return [folder for folder in folders if any(folder.glob("shard-*"))]

    cluster = start_cluster(coordinators=1)
    cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", RECORDS))
    job = cluster.shuffle("data", "--seed=1", "--shards=200000")
    folders = [tmp_path / f"out-{number}" for number in range(8)]
    for folder in folders:
        assert (
            cluster.request("POST", f"/v1/jobs/{job}/export", {"path": str(folder)}).status == 200
        )
    cluster.run("export", cluster.shuffle("data", "--seed=2"), tmp_path / "small")
    assert_output(tmp_path / "small", RECORDS, seed=2)
    assert wait_until(folders_with_shards, "an export has begun") == folders[:1]
    assert cluster.coordinators[0].peak_rss_bytes() < 250_000_000

    folders[0].rename(tmp_path / "taken-away")
    wait_until(lambda: folders[1] in folders_with_shards(), "the next has its turn")
