"""The disks come to hold the wanted copies of what is kept, evenly, and nothing else."""

import glob
import subprocess
from collections import Counter

import pytest
from epochs import commit, make_records

import reference
from harness import Team, wait_until


@pytest.fixture(scope="module")
def records():
    return make_records(60_000)


def count_copies(cluster, pattern):
    """Unlike Path.glob, glob.glob passes over a folder that is deleted meanwhile."""
    paths = glob.glob(f"{cluster.folder}/worker-*/blobs/*/{pattern}")  # noqa: PTH207
    return Counter(path.rpartition("/")[2] for path in paths)


def copies_are(cluster, pattern, wanted):
    return set(count_copies(cluster, pattern).values()) == {wanted}


def test_a_worker_that_returns_late_leaves_no_surplus(start_cluster, tmp_path, records):
    cluster = start_cluster(workers=4)
    epoch = commit(cluster, tmp_path, "data", records)
    wait_until(lambda: copies_are(cluster, "s-*", 2), "the epoch has its spare copies")
    cluster.workers[0].kill()
    wait_until(lambda: 4 in count_copies(cluster, "block-[0-9]*").values(), "copies are made anew")
    cluster.up()
    wait_until(
        lambda: (
            copies_are(cluster, "block-[0-9]*", 3)
            and copies_are(cluster, "s-*", 2)
            and len(list(cluster.folder.glob(f"worker-*/blobs/{epoch.job}/d-*"))) <= 3
        ),
        "the surplus is deleted",
    )
    for worker in cluster.workers[:2]:
        worker.wipe()
    assert cluster.run("cat", epoch.job) == b"".join(epoch.shards)


def test_a_segment_that_no_document_lists_is_deleted(start_cluster, tmp_path, records):
    cluster = start_cluster(workers=3)
    epoch = commit(cluster, tmp_path, "data", records)
    listed = next(cluster.folder.glob(f"worker-*/blobs/{epoch.job}/s-*"))
    stray = listed.with_name("s-1-0-1")
    stray.write_bytes(listed.read_bytes())
    wait_until(lambda: not stray.exists(), "it is deleted")
    assert cluster.run("cat", epoch.job) == b"".join(epoch.shards)


def test_a_refused_part_keeps_no_blocks(start_cluster, records):
    cluster = start_cluster(workers=3)
    team = Team(cluster, "a", cluster.json("team", "add", "a", "--max-stored=1MB")["token"])
    add = ("dataset", "add", "data", "-")
    team.run(*add, "--part=0/2", input=b"a\n")
    kept = count_copies(cluster, "block-[0-9]*")
    assert "quota" in team.fail(*add, "--part=1/2", input=b"".join(records))
    wait_until(lambda: count_copies(cluster, "block-[0-9]*") == kept, "its blocks are deleted")
    team.run(*add, "--part=1/2", input=b"b\n")
    assert sorted(team.run("cat", team.shuffle("data")).split()) == [b"a", b"b"]


def test_a_killed_load_counts_against_the_quota_until_its_blocks_go(start_cluster, records):
    cluster = start_cluster(workers=3)
    data = b"".join(records)
    quota = f"--max-stored={len(data) * 3 // 2}"
    team = Team(cluster, "a", cluster.json("team", "add", "a", quota)["token"])

    def another_is_refused():
        result = team.attempt("dataset", "add", "other", "-", input=data)
        team.attempt("dataset", "rm", "other")
        return "loads" in result.stderr

    with team.start("dataset", "add", "data", "-", stdin=subprocess.PIPE) as load:
        load.stdin.write(data)
        load.stdin.flush()
        left = set(wait_until(lambda: count_copies(cluster, "block-[0-9]*"), "blocks are stored"))
        wait_until(another_is_refused, "the load counts")
        load.kill()
    assert another_is_refused()

    team.run("dataset", "add", "data", "-", input=b"".join(reversed(records)))
    wait_until(lambda: not left & set(count_copies(cluster, "block-*")), "its blocks are deleted")


def test_workers_that_join_get_their_share(start_cluster, tmp_path):
    cluster = start_cluster(workers=3)
    records = make_records(150_000)
    cluster.run("dataset", "add", "data", "-", input=b"".join(records))
    cluster.flags = ["--workers=6"]
    cluster.up()

    def even():
        held = [len(list(x.dir.glob("blobs/*/block-[0-9]*"))) for x in cluster.workers]
        return copies_are(cluster, "block-[0-9]*", 3) and max(held) < 1.6 * min(held)

    wait_until(even, "all hold about as much")
    for worker in cluster.workers[2:4]:
        worker.wipe()
    job = cluster.shuffle("data", "--seed=7")
    assert cluster.run("cat", job) == b"".join(reference.shuffle(records, 7))
