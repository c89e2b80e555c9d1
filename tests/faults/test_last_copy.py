"""The source is a dataset's last copy, and a repeated load sends only what the cluster lacks."""

import gzip
import io
import json
import os
import shutil
import subprocess
import tarfile
from pathlib import Path

import pytest
from last_copies import (
    RECORDS,
    assert_epoch,
    blocks,
    empty,
    fullest,
    names,
    problems,
    shuffle_and_check,
    state,
    wait_until_healthy,
)

import made_up
from harness import Team, flip_a_bit, logged, wait_until, write_records


@pytest.fixture
def source(tmp_path):
    """A file of several units, compressed files of several blocks, and small and empty files."""
    folder = tmp_path / "source"
    write_records(folder / "a.txt", RECORDS[:60_000])
    for number, begin in enumerate((60_000, 80_000)):
        packed = gzip.compress(b"".join(RECORDS[begin : begin + 20_000]), 1)
        (folder / f"b{number}.txt.gz").write_bytes(packed)
    made_up.write_split(folder / "c", RECORDS[100_000:], 40)
    write_records(folder / "d.txt", [])
    return folder


@pytest.fixture(scope="module")
def other_zstd(tmp_path_factory):
    """An environment."""
    library = tmp_path_factory.mktemp("zstd") / "other_zstd.so"
    code = Path(__file__).with_name("other_zstd.c")
    subprocess.run(["clang-19", "-shared", "-fPIC", code, "-o", library], check=True)
    asan = "verify_asan_link_order=0:" + os.environ.get("ASAN_OPTIONS", "")
    return {"LD_PRELOAD": library, "ASAN_OPTIONS": asan}


def test_a_cache_has_one_copy_and_its_jobs_and_readers_wait_for_no_worker(start_cluster, source):
    cluster = start_cluster(workers=5)
    assert cluster.json("dataset", "add", "data", source, "--cache")["read_by"] == "workers"
    assert b"ready, cache" in cluster.run("dataset", "list")
    loaded = blocks(cluster.workers)
    assert len(loaded) == len(names(loaded)) > 20
    by_unit = {(path.name.split("-")[2], path.parent) for path in loaded}
    assert len(by_unit) == len({unit for unit, _ in by_unit})
    old = shuffle_and_check(cluster, 1, "--no-spare")
    paused, killed = fullest(cluster, 2)
    lost = names(blocks([paused, killed]))
    paused.pause()
    killed.kill()

    assert_epoch(cluster, old, 1)
    new = shuffle_and_check(cluster, 2, "--no-spare")
    assert cluster.json("status", new)["bytes_moved"]["copied"] == 0
    others = [worker for worker in cluster.workers if worker not in (paused, killed)]
    assert sorted(path.name for path in blocks(others)) == sorted(names(loaded))
    assert lost


@pytest.mark.parametrize("flags", [["--cache"], []])
def test_all_workers_are_emptied_and_the_metadata_hosts_restarted(start_cluster, source, flags):
    cluster = start_cluster(workers=4)
    team = Team(cluster, "t", cluster.json("team", "add", "t", "--root", source)["token"])
    team.run("dataset", "add", "data", ".", *flags, cwd=source)
    old = shuffle_and_check(team, 1)
    before = names(blocks(cluster.workers))
    for process in cluster.coordinators + cluster.etcd:
        process.kill()
    empty(cluster, cluster.workers)

    assert_epoch(team, old, 1)
    shuffle_and_check(team, 2)
    wait_until_healthy(cluster)
    assert names(blocks(cluster.workers)) == before
    assert logged(cluster.folder, "since its document is lost") == 0


def test_a_coordinator_fills_an_empty_folder_and_deletes_what_is_removed(start_cluster, source):
    cluster = start_cluster()
    cluster.run("dataset", "add", "data", source / "c", "--cache")

    def documents():
        return [list(one.dir.glob("blobs/*/d-*")) for one in cluster.coordinators]

    for coordinator in cluster.coordinators:
        coordinator.wipe()
    cluster.up()
    wait_until(lambda: all(documents()), "every coordinator has the document")
    cluster.run("dataset", "rm", "data")
    wait_until(lambda: not any(documents()), "the documents are deleted")


def test_a_cache_outlives_a_restore_from_before_it_was_healed(start_cluster, source, tmp_path):
    cluster = start_cluster(workers=4)
    cluster.run("dataset", "add", "data", source, "--cache")
    cluster.run("backup", tmp_path / "backup.json")
    (old,) = names(cluster.folder.glob("worker-*/blobs/*/d-*"))
    empty(cluster, fullest(cluster))
    wait_until(lambda: logged(cluster.folder, "source_reread"), "the blocks are back")
    wait_until_healthy(cluster)
    cluster.down()
    for path in cluster.folder.glob(f"*/blobs/*/{old}"):
        path.unlink()
    for process in cluster.etcd + cluster.coordinators + fullest(cluster):
        shutil.rmtree(process.dir)
    cluster.up()
    cluster.run("restore", tmp_path / "backup.json")
    shuffle_and_check(cluster, 1)


def test_the_healer_brings_back_parts_and_keys_by_itself(start_cluster, tmp_path):
    cluster = start_cluster()
    for name in ("a0", "a1", "b"):
        with tarfile.open(tmp_path / f"{name}.tar", "w") as tar:
            for number in range(50):
                member = tarfile.TarInfo(f"{name}-{number}.txt")
                member.size = 3
                tar.addfile(member, io.BytesIO(b"abc"))
    cluster.run("dataset", "add", "a", tmp_path / "a0.tar", "--cache", "--part", "0/2")
    refusal = cluster.fail("dataset", "add", "a", tmp_path / "a1.tar", "--part", "1/2")
    assert "all parts must agree" in refusal
    cluster.run("dataset", "add", "a", tmp_path / "a1.tar", "--cache", "--part", "1/2")
    cluster.run("dataset", "add", "b", tmp_path / "b.tar", "--cache")
    empty(cluster, cluster.workers)
    wait_until(lambda: len(blocks(cluster.workers)) == 3, "the blocks are back")
    assert cluster.json("status", cluster.shuffle("a", "b", "--seed", 1))["records"] == 150


@pytest.mark.parametrize("change", ["a bit", "written anew", "grown", "removed", "root withdrawn"])
def test_a_source_that_will_not_do_is_named_until_it_is_mended(start_cluster, tmp_path, change):
    cluster = start_cluster()
    file = write_records(tmp_path / "source" / "only.txt", RECORDS[:20_000])
    team = Team(cluster, "t", cluster.json("team", "add", "t", "--root", file.parent)["token"])
    team.run("dataset", "add", "data", file, "--cache")
    old = shuffle_and_check(team, 1, records=RECORDS[:20_000])
    wait_until_healthy(cluster)
    saved = shutil.copy2(file, tmp_path)
    if change == "a bit":
        flip_a_bit(file)
    elif change == "written anew":
        write_records(file, RECORDS[:20_000][::-1])
    elif change == "grown":
        write_records(file, RECORDS[:20_001])
    elif change == "removed":
        file.unlink()
    else:
        cluster.run("team", "set", "t", "--root", tmp_path / "other")
    if change != "a bit":
        wait_until(lambda: "only.txt" in problems(cluster), "health names the file")
    empty(cluster, cluster.workers)

    assert "only.txt" in team.fail("submit", "data", "--seed", 2, "--wait")
    assert "only.txt" in cluster.fail("export", old, tmp_path / "out")
    assert "only.txt" in team.fail("cat", old)
    wait_until(lambda: team.json("dataset", "list")["datasets"][0]["state"] == "damaged", "it is")
    shutil.copy2(saved, file)
    cluster.run("team", "set", "t", "--root", file.parent)
    wait_until_healthy(cluster)
    assert_epoch(team, old, 1, RECORDS[:20_000])


def test_a_cache_that_cannot_be_read_again_holds_up_no_drain(start_cluster, source, tmp_path):
    cluster = start_cluster(workers=5)
    cluster.run("dataset", "add", "data", source, "--cache")
    source.rename(tmp_path / "away")
    lost, drained = fullest(cluster, 2)
    empty(cluster, [lost])
    wait_until(lambda: state(cluster) == "damaged", "the source is missed")
    left = names(blocks(cluster.workers))

    cluster.run("drain", drained.name, "--wait")
    empty(cluster, [drained])
    assert names(blocks(cluster.workers)) == left
    (tmp_path / "away").rename(source)
    shuffle_and_check(cluster, 1)


def test_a_repeated_load_moves_a_cache_to_its_files(start_cluster, source):
    cluster = start_cluster()
    cluster.run("dataset", "add", "data", source, "--cache")
    moved = source.rename(source.with_name("moved"))
    wait_until(lambda: "a.txt" in problems(cluster), "health names the file")
    assert "was added with --cache" in cluster.fail("dataset", "add", "data", moved)
    joined = write_records(source / "all.txt", RECORDS)
    assert "other files" in cluster.fail("dataset", "add", "data", joined, "--cache")
    assert cluster.json("dataset", "add", "data", moved, "--cache")["repeated"]
    wait_until_healthy(cluster)
    empty(cluster, cluster.workers)
    shuffle_and_check(cluster, 1)


def test_a_record_larger_than_a_block_is_cached_and_read_again(start_cluster, tmp_path):
    """It needs more memory than a unit gets at first, and comes after some blocks."""
    cluster = start_cluster()
    records = [*RECORDS[:20_000], b"long " * 1_000_000 + b"\n", *RECORDS[20_000:30_000]]
    (file := tmp_path / "a.txt.gz").write_bytes(gzip.compress(b"".join(records), 1))
    cluster.run("dataset", "add", "data", file, "--cache")
    shuffle_and_check(cluster, 1, records=records)
    empty(cluster, cluster.workers)
    shuffle_and_check(cluster, 2, records=records)


def test_a_cache_is_refused_with_the_cause(cluster, name, tmp_path):
    file = write_records(tmp_path / "a.txt", RECORDS[:10])
    team = Team(cluster, name, cluster.json("team", "add", name)["token"])
    assert "not under the roots" in team.fail("dataset", "add", name, file, "--cache")
    assert "given twice" in cluster.fail("dataset", "add", name, file, file, "--cache")
    piped = ("dataset", "add", name, "-", "--format", "lines", "--cache")
    assert "read only once" in cluster.fail(*piped, input=b"a\n")
    assert name not in cluster.run("dataset", "list").decode()


def test_another_zstd_gives_new_names_and_the_same_epochs(start_cluster, source, other_zstd):
    cluster = start_cluster(workers=4)
    cluster.run("dataset", "add", "data", source, "--cache")
    old = [shuffle_and_check(cluster, seed, "--no-spare") for seed in (1, 2)]
    before = names(blocks(cluster.workers))
    for worker in cluster.workers:
        worker.kill()
    cluster.environment |= other_zstd
    empty(cluster, fullest(cluster, 2))

    shuffle_and_check(cluster, 3)
    assert_epoch(cluster, old[0], 1)
    cluster.run("verify", old[1])
    assert names(blocks(cluster.workers)) - before
    empty(cluster, cluster.workers)
    assert_epoch(cluster, old[1], 2)
    wait_until_healthy(cluster)


@pytest.mark.parametrize("given", ["other files", "a pipe", "another zstd"])
def test_a_repeated_load_repairs_a_damaged_dataset(start_cluster, source, other_zstd, given):
    cluster = start_cluster(copies=1)
    cluster.run("dataset", "add", "data", source)
    (before,) = cluster.json("dataset", "list")["datasets"]
    old = shuffle_and_check(cluster, 1)
    lost = len(blocks(fullest(cluster)))
    empty(cluster, fullest(cluster))
    wait_until(lambda: state(cluster) == "damaged", "the dataset is damaged")

    again = ["dataset", "add", "data", source]
    options = {}
    if given == "other files":
        again[-1] = made_up.write_split(source.with_name("other"), RECORDS, 7)
    elif given == "a pipe":
        again[-1:] = ["-", "--format", "lines"]
        assert "different records" in cluster.fail(*again, input=b"".join(RECORDS[::-1]))
        options = {"input": b"".join(RECORDS)}
    else:
        options = {"env": cluster.environment | other_zstd}
    assert cluster.json(*again, **options)["blocks_repaired"] == lost
    assert_epoch(cluster, old, 1)
    shuffle_and_check(cluster, 2)
    wait_until(lambda: cluster.json("dataset", "list")["datasets"] == [before], "it is whole")


def test_two_loads_of_files_name_their_blocks_alike(cluster, name, source):
    """Which is what lets one resume the other, also if their records are compressed."""
    found = []
    for dataset in (f"{name}-a", f"{name}-b"):
        cluster.run("dataset", "add", dataset, source)
        owner = json.loads(cluster.request("GET", f"/v1/datasets/{dataset}").body)["id"]
        found.append(names(path for path in blocks(cluster.workers) if path.parent.name == owner))
    assert found[0] == found[1] != set()


def test_a_killed_load_is_resumed(start_cluster):
    cluster = start_cluster(workers=4)
    records = made_up.typical(100_000)
    data = b"".join(records)
    command = ("dataset", "add", "data", "-", "--format", "lines")
    with cluster.start(*command, stdin=subprocess.PIPE) as load:
        load.stdin.write(data[: len(data) * 9 // 10])
        wait_until(lambda: len(blocks(cluster.workers)) >= 3 * 19, "most blocks have their copies")
        load.kill()
    left = {path: path.stat().st_ino for path in blocks(cluster.workers)}
    cluster.run(*command, input=data)
    now = {path: path.stat().st_ino for path in blocks(cluster.workers)}
    assert left.items() <= now.items()
    assert len(now) == 3 * len(names(now))
    shuffle_and_check(cluster, 1, records=records)


def test_what_a_refused_part_has_left_does_not_count_against_the_next(start_cluster, tmp_path):
    cluster = start_cluster()
    team = Team(cluster, "t", cluster.json("team", "add", "t", "--max-stored", "2MB")["token"])
    large = write_records(tmp_path / "large.txt", made_up.typical(100_000))
    team.run("dataset", "add", "data", write_records(tmp_path / "a.txt", [b"a\n"]), "--part", "0/2")
    assert "quota" in team.fail("dataset", "add", "data", large, "--part", "1/2")
    team.run("dataset", "add", "data", write_records(tmp_path / "b.txt", [b"b\n"]), "--part", "1/2")
    wait_until(lambda: len(blocks(cluster.workers)) == 6, "the refused blocks are deleted")
