"""`eshuf dataset add`: what goes in is what gets shuffled, whatever fails on the way."""

import glob
import gzip
import io
import json
import random
import tarfile
from pathlib import Path

import pytest

import reference
from harness import assert_output, wait_until, write_records

BLOCK_BYTES = 64_000_000 // 48


def lines(count, tag="r", size=300):
    chance = random.Random(tag)
    return [b"%s %d %s\n" % (tag.encode(), i, b"x" * chance.randrange(size)) for i in range(count)]


def assert_holds(cluster, name, records, tmp_path):
    job = cluster.shuffle(name, "--seed", "7", "--shards", "2")
    cluster.run("get", job, "-o", tmp_path / f"out-{job}")
    assert_output(tmp_path / f"out-{job}", records, 7, shard_count=2)


def blocks_of(worker):
    """Unlike Path.glob, glob.glob passes over a folder that is deleted meanwhile."""
    return {Path(path).name for path in glob.glob(f"{worker.dir}/blobs/*/block-[0-9]*")}  # noqa: PTH207


def holders_of_blocks(workers):
    holders = {}
    for worker in workers:
        for block in blocks_of(worker):
            holders.setdefault(block, set()).add(worker.name)
    return holders


def listed(cluster, name):
    listing = cluster.json("dataset", "list")
    return [entry for entry in listing["datasets"] + listing["uploads"] if entry["name"] == name]


@pytest.mark.sanitized
def test_records_are_numbered_across_plain_compressed_and_piped_inputs(cluster, name, tmp_path):
    plain, packed, piped = lines(90_000, "a"), lines(20_000, "b"), lines(100, "c")
    write_records(tmp_path / "a.txt", plain)
    (tmp_path / "b.txt.gz").write_bytes(gzip.compress(b"".join(packed), 1))
    inputs = [tmp_path / "a.txt", tmp_path / "b.txt.gz", "-"]
    added = cluster.json("dataset", "add", name, *inputs, input=b"".join(piped))
    records = plain + packed + piped
    assert (added["records"], added["bytes"]) == (len(records), sum(map(len, records)))
    assert_holds(cluster, name, records, tmp_path)


def test_a_worker_keeps_the_order_of_a_large_file_that_it_codes_on_several_cores(
    start_cluster, tmp_path
):
    cluster = start_cluster(workers=1, memory="250MB")
    records = lines(20_000, size=4000)
    packed = gzip.compress(b"".join(records), 1)
    (tmp_path / "short.txt.gz").write_bytes(packed[: len(packed) * 3 // 4])
    assert "cut short" in cluster.fail("dataset", "add", "a", tmp_path / "short.txt.gz", "--cache")
    (tmp_path / "whole.txt.gz").write_bytes(packed)
    cluster.run("dataset", "add", "a", tmp_path / "whole.txt.gz", "--cache")
    assert_holds(cluster, "a", records, tmp_path)


def test_a_late_zstd_frame_may_have_a_long_window(cluster, name, tmp_path):
    def frame(window_log, data):
        head = b"\x28\xb5\x2f\xfd\x00" + bytes([(window_log - 10) << 3])
        return head + (len(data) << 3 | 1).to_bytes(3, "little") + data

    records = lines(20_000)
    frames = [frame(20, record) for record in records[:-1]] + [frame(31, records[-1])]
    cluster.run("dataset", "add", name, write_records(tmp_path / "a.txt.zst", frames))
    assert_holds(cluster, name, records, tmp_path)


def test_the_result_counts_what_was_left_out(cluster, name, tmp_path):
    write_records(tmp_path / "in" / "a.jsonl", [b"1\n", b"\n", b" \n", b"2\n"])
    write_records(tmp_path / "in" / "_SUCCESS", [])
    added = cluster.json("dataset", "add", name, tmp_path / "in")
    assert [added[key] for key in ("records", "blank_lines_skipped", "files_left_out")] == [2, 2, 1]


def test_a_dataset_never_changes_until_it_is_removed(cluster, name, tmp_path):
    records = lines(100)
    first = write_records(tmp_path / "first.txt", records)
    reordered = write_records(tmp_path / "reordered.txt", records[::-1])
    assert not cluster.json("dataset", "add", name, first)["repeated"]
    assert cluster.json("dataset", "add", name, first)["repeated"]
    assert "different records" in cluster.fail("dataset", "add", name, reordered)
    assert_holds(cluster, name, records, tmp_path)
    assert [entry["records"] for entry in listed(cluster, name)] == [100]
    assert name in cluster.run("dataset", "list").decode()

    cluster.run("dataset", "rm", name)
    assert not listed(cluster, name)
    assert name in cluster.fail("dataset", "rm", name)
    cluster.run("dataset", "add", name, reordered)
    assert_holds(cluster, name, records[::-1], tmp_path)


def test_a_failed_load_names_the_file_and_leaves_the_name_free(cluster, name, tmp_path):
    cut = tmp_path / "cut.txt.gz"
    cut.write_bytes(gzip.compress(b"".join(lines(30_000)), 1)[:-100])
    assert "cut.txt.gz" in cluster.fail("dataset", "add", name, cut)
    assert not listed(cluster, name)


@pytest.mark.sanitized
def test_parts_sent_at_once_and_twice_make_one_dataset_in_part_order(cluster, name, tmp_path):
    parts = [lines(count, f"p{i}") for i, count in enumerate([12_000, 0, 1, 3000, 500])]
    files = [write_records(tmp_path / f"{i}.txt", part) for i, part in enumerate(parts)]
    senders = [
        cluster.start("dataset", "add", name, files[i], "--part", f"{i}/5", "--json")
        for i in [4, 3, 1, 0] * 2
    ]
    for sender in senders:
        output, errors = sender.communicate()
        assert sender.returncode == 0, errors
        assert json.loads(output)["parts_missing"] > 0
    cluster.fail("submit", name, "--seed", "7")

    assert "part 3/5" in cluster.fail("dataset", "add", name, files[4], "--part", "3/5")
    cluster.fail("dataset", "add", name, files[2], "--part", "2/6")
    other = write_records(tmp_path / "2.jsonl", [b"{}\n"])
    assert "lines and jsonl" in cluster.fail("dataset", "add", name, other, "--part=2/5")
    assert cluster.json("dataset", "add", name, files[2], "--part", "2/5")["parts_missing"] == 0
    assert cluster.json("dataset", "add", name, files[0], "--part=0/5", "--format=lines")[
        "repeated"
    ]
    assert_holds(cluster, name, [record for part in parts for record in part], tmp_path)


@pytest.mark.parametrize("part", ["1/1", "0/0", "-1/2", "1", "a/b", "0/2x"])
def test_a_malformed_part_is_refused(cluster, name, tmp_path, part):
    path = write_records(tmp_path / "a.txt", lines(1))
    assert "I/N" in cluster.fail("dataset", "add", name, path, f"--part={part}")


@pytest.mark.sanitized
def test_in_place_stores_no_block_and_shuffles_alike(cluster, name, tmp_path):
    records = lines(90_000)
    write_records(tmp_path / "in" / "0-large.txt", records[:89_000])
    for i in range(89_000, 90_000):
        write_records(tmp_path / "in" / f"{i}.txt", records[i : i + 1])
    before = holders_of_blocks(cluster.workers).keys()
    cluster.run("dataset", "add", name, "in", "--in-place", cwd=tmp_path)
    assert holders_of_blocks(cluster.workers).keys() <= before
    assert cluster.json("dataset", "add", name, tmp_path / "in", "--in-place")["repeated"]
    assert_holds(cluster, name, records, tmp_path)


def test_in_place_refuses_what_cannot_be_read_again(cluster, name, tmp_path):
    packed = tmp_path / "a.txt.gz"
    packed.write_bytes(gzip.compress(b"a\n"))
    error = cluster.fail("dataset", "add", name, packed, "--in-place")
    assert "a.txt.gz" in error
    assert "compressed" in error
    assert "--in-place" in cluster.fail("dataset", "add", name, "-", "--in-place", input=b"a\n")


def test_in_place_reads_only_under_the_teams_roots(cluster, name, tmp_path):
    inside = write_records(tmp_path / "root" / "a.txt", lines(10))
    outside = write_records(tmp_path / "root-beside" / "b.txt", lines(10))
    (tmp_path / "root" / "link.txt").symlink_to(outside)
    token = cluster.json("team", "add", name, "--root", tmp_path / "root")["token"]
    team = {"env": cluster.environment | {"ESHUF_TOKEN": token}}
    for path in (outside, tmp_path / "root", tmp_path / "root" / ".." / "root-beside" / "b.txt"):
        assert "root" in cluster.fail("dataset", "add", name, path, "--in-place", **team)
    cluster.run("dataset", "add", name, inside, "--in-place", **team)


def write_tar(path, keys):
    with tarfile.open(path, "w") as tar:
        for key in keys:
            tar.addfile(tarfile.TarInfo(f"{key}.txt"))
    return path


def test_no_file_is_loaded_as_two_parts(cluster, name, tmp_path):
    a, b, c = (write_records(tmp_path / f"{tag}.txt", lines(9, tag)) for tag in "abc")
    add = ["dataset", "add", name]
    cluster.run(*add, a, "--part=0/3")
    cluster.run(*add, b, "--part=1/3")
    assert "same records as part 1" in cluster.fail(*add, "-", "--part=2/3", input=b.read_bytes())
    assert cluster.json(*add, c, "--part=2/3")["state"] == "ready"
    cluster.run("dataset", "rm", name)
    cluster.run(*add, a, b, "--part=0/2")
    assert "both have b.txt" in cluster.fail(*add, "b.txt", c, "--part=1/2", cwd=tmp_path)
    assert [entry["state"] for entry in listed(cluster, name)] == ["uploading"]


@pytest.mark.parametrize("flags", [[], ["--in-place"]])
def test_a_webdataset_key_is_refused_twice_also_across_parts(cluster, name, tmp_path, flags):
    first = write_tar(tmp_path / "a.tar", ["one", "twin"])
    clashing = write_tar(tmp_path / "b.tar", ["two", "twin"])
    distinct = write_tar(tmp_path / "c.tar", ["two", "three"])
    assert "twin" in cluster.fail("dataset", "add", name, first, clashing, *flags)
    cluster.run("dataset", "add", name, first, "--part=0/2", *flags)
    for _ in range(2):
        assert "twin" in cluster.fail("dataset", "add", name, clashing, "--part=1/2", *flags)
    assert [entry["state"] for entry in listed(cluster, name)] == ["uploading"]
    cluster.run("dataset", "rm", name)
    for part, path in enumerate([first, distinct]):
        cluster.run("dataset", "add", name, path, f"--part={part}/2", *flags)
    assert [entry["records"] for entry in listed(cluster, name)] == [4]


def test_webdataset_datasets_are_shuffled_as_one_unless_they_share_a_key(start_cluster, tmp_path):
    cluster = start_cluster(workers=3)
    path = tmp_path / "same-name.tar"
    for part, keys in enumerate([["a", "c"], ["e", "twin"]]):
        cluster.run("dataset", "add", "first", write_tar(path, keys), f"--part={part}/2")
    cluster.run("dataset", "add", "distinct", write_tar(path, ["b", "d"]))
    cluster.run("dataset", "add", "clashing", write_tar(path, ["f", "twin"]))
    cluster.workers[0].wipe()
    cluster.up()
    folder = cluster.workers[0].dir
    wait_until(lambda: len(list(folder.rglob("block-keys-*"))) == 4, "the keys have healed")

    for other, key in [("clashing", "`twin`"), ("first", "the key")]:
        assert key in cluster.fail("submit", "first", other, "--wait")
    job = cluster.shuffle("first", "distinct", "--seed=7")
    with tarfile.open(fileobj=io.BytesIO(cluster.run("cat", job))) as tar:
        names = [f"{key}.txt" for key in ("a", "c", "e", "twin", "b", "d")]
        assert tar.getnames() == reference.shuffle(names, 7)


def test_copies_are_even_and_no_two_workers_are_mirrors(start_cluster, tmp_path):
    cluster = start_cluster(workers=8)
    path = tmp_path / "a.txt"
    path.write_bytes((b"x" * 999 + b"\n") * (BLOCK_BYTES * 64 // 1000))
    cluster.run("dataset", "add", "data", path)
    holders = holders_of_blocks(cluster.workers)
    assert min(map(len, holders.values())) >= 3
    for worker in cluster.workers:
        held = [names for names in holders.values() if worker.name in names]
        assert 16 <= len(held) <= 32
        assert len(set().union(*held)) >= 6


def start_piped_load(cluster, records):
    """Returns once some of the first half is stored; the load cannot end before the second."""
    loader = cluster.start("dataset", "add", "data", "-", stdin=-1)
    loader.stdin.write(b"".join(records[: len(records) // 2]))
    loader.stdin.flush()
    wait_until(lambda: all(map(blocks_of, cluster.workers)), "every worker has a block")
    return loader


def finish_piped_load(loader, records):
    _, errors = loader.communicate(b"".join(records[len(records) // 2 :]))
    assert loader.returncode == 0, errors


@pytest.mark.parametrize("fault", ["kill", "pause", "wipe"])
def test_a_load_outlives_a_worker_and_a_coordinator(start_cluster, tmp_path, fault):
    cluster = start_cluster(workers=5, coordinators=2)
    urls = cluster.json("cluster", "status", "--dir", cluster.folder)["urls"]
    cluster.environment["ESHUF_URL"] = ",".join(urls)
    records = lines(40_000, size=2000)
    loader = start_piped_load(cluster, records)
    getattr(cluster.workers[0], fault)()
    getattr(cluster.coordinators[0], fault)()
    finish_piped_load(loader, records)
    assert min(map(len, holders_of_blocks(cluster.workers[1:]).values())) >= 3
    if fault == "pause":
        cluster.coordinators[0].resume()
    assert_holds(cluster, "data", records, tmp_path)


def test_a_load_outlives_a_restart_of_the_whole_cluster(start_cluster, tmp_path):
    cluster = start_cluster()
    records = lines(20_000, size=2000)
    loader = start_piped_load(cluster, records)
    for process in cluster.workers + cluster.coordinators + cluster.etcd:
        process.kill()
    cluster.up()
    finish_piped_load(loader, records)
    assert_holds(cluster, "data", records, tmp_path)


def test_a_repeat_never_claims_a_copy_of_what_was_left_in_place(cluster, name, tmp_path):
    first = write_records(tmp_path / "a.txt", lines(10))
    cluster.run("dataset", "add", name, first, "--in-place")
    assert cluster.json("dataset", "add", name, "./a.txt", "--in-place", cwd=tmp_path)["repeated"]
    assert "no copy" in cluster.fail("dataset", "add", name, first)
    moved = first.rename(tmp_path / "b.txt")
    assert "other paths" in cluster.fail("dataset", "add", name, moved, "--in-place")


def test_a_repeat_never_claims_what_the_cluster_has_lost(start_cluster, tmp_path):
    cluster = start_cluster(workers=2, copies=1)
    records = lines(40_000)
    path = write_records(tmp_path / "a.txt", records)
    cluster.run("dataset", "add", "data", path)
    next(filter(blocks_of, cluster.workers)).wipe()
    cluster.up()
    assert cluster.json("dataset", "add", "data", path)["blocks_repaired"] > 0
    path.unlink()
    assert_holds(cluster, "data", records, tmp_path)
