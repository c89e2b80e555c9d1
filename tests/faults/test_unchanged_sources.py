"""A source that has not changed brings its data back, however it was loaded."""

import contextlib
import shutil
import zlib

import pytest
from format_files import tar, zstd
from last_copies import (
    RECORDS,
    assert_epoch,
    blocks,
    empty,
    fullest,
    names,
    shuffle_and_check,
    wait_until_healthy,
)
from restoring import lose_metadata, restore_and_confirm
from token_files import FORMAT, documents, index_of

from harness import Team, flip_a_bit, logged, wait_until, write_records
from stored_cluster import FOLDER, TEXT

FEW = RECORDS[:1000]
ROWS = [b"%15d\n" % number for number in range(2000)]


def team_with_root(cluster, root):
    return Team(cluster, "t", cluster.json("team", "add", "t", "--root", root)["token"])


@pytest.mark.parametrize("whose", ["a later part", "a moved cache"])
@pytest.mark.parametrize("form", ["fixed:16", FORMAT])
def test_a_remainder_is_dropped_again(start_cluster, tmp_path, form, whose):
    cluster = start_cluster()
    records = documents(2000) if form == FORMAT else ROWS
    add = ("dataset", "add", "data", "--cache", "--format")
    parts = [["--part=0/2"], ["--part=1/2"]] if whose == "a later part" else [[], []]
    first, second = (records[:1000], records[1000:]) if parts[0] else (records, records)
    cluster.run(*add, form, write_records(tmp_path / "a.bin", first), *parts[0])
    uneven = write_records(tmp_path / "b.bin", [*second, b"ab"])
    cluster.run(*add, f"{form}:drop-remainder", uneven, *parts[1])
    empty(cluster, cluster.workers)
    shuffle_and_check(cluster, 1, records=records)


@pytest.mark.parametrize(("memory", "window_log"), [("64MB", 23), ("1GB", 27)])
@pytest.mark.parametrize("flags", [["--cache"], []])
def test_ordinary_zstd_windows_are_read_again(start_cluster, tmp_path, memory, window_log, flags):
    """Those of `zstd -19` and `zstd --long`, after a frame that needs less."""
    cluster = start_cluster(memory=memory)
    team = team_with_root(cluster, tmp_path)
    frames = [zstd(b"".join(RECORDS[:20_000]), "-1")]
    frames += [zstd(b"".join(RECORDS[20_000:]), "-1", f"--zstd=wlog={window_log}")]
    file = write_records(tmp_path / "a.txt.zst", frames)
    added = team.attempt("dataset", "add", "data", file, *flags)
    assert (added.returncode, "window" in added.stderr) == (0, False)
    empty(cluster, cluster.workers)
    shuffle_and_check(team, 1)


def test_a_load_tells_of_a_window_that_is_too_large_for_the_workers(cluster, name, tmp_path):
    team = Team(cluster, name, cluster.json("team", "add", name, "--root", tmp_path)["token"])
    file = write_records(tmp_path / "a.txt.zst", [zstd(b"".join(FEW), "--long=27")])
    assert "zstd window needs" in team.fail("dataset", "add", name, file, "--cache")
    added = team.attempt("dataset", "add", name, file)
    assert added.returncode == 0
    assert "no last copy" in added.stderr
    assert "a.txt.zst" in added.stderr


@pytest.mark.parametrize("flag", ["--cache", "--in-place"])
def test_files_do_not_depend_on_the_working_folder(start_cluster, tmp_path, flag):
    cluster = start_cluster()
    write_records(tmp_path / "web" / "a.txt", FEW)
    (tmp_path / "run").mkdir()
    cluster.run("dataset", "add", "data", "../web", flag, cwd=tmp_path / "run")
    (tmp_path / "run").rmdir()
    empty(cluster, cluster.workers)
    shuffle_and_check(cluster, 1, records=FEW)


@pytest.mark.parametrize("files", ["stay", "move with it"])
def test_a_cache_outlives_a_link_that_is_turned(start_cluster, tmp_path, files):
    cluster = start_cluster()
    team = team_with_root(cluster, tmp_path)
    write_records(tmp_path / "v1" / "a.txt", FEW)
    (link := tmp_path / "current").symlink_to("v1")
    team.run("dataset", "add", "data", link, "--cache")
    if files == "stay":
        write_records(tmp_path / "v2" / "a.txt", FEW[1:])
    else:
        (tmp_path / "v1").rename(tmp_path / "v2")
    link.unlink()
    link.symlink_to("v2")
    empty(cluster, cluster.workers)
    shuffle_and_check(team, 1, records=FEW)
    wait_until_healthy(cluster)


def test_a_file_that_is_given_twice_is_read_again(start_cluster, tmp_path):
    cluster = start_cluster()
    team = team_with_root(cluster, tmp_path)
    file = write_records(tmp_path / "a.txt", RECORDS[:60_000])
    team.run("dataset", "add", "data", file, file)
    empty(cluster, cluster.workers)
    shuffle_and_check(team, 1, records=RECORDS[:60_000] * 2)


@pytest.mark.parametrize("flags", [["--cache"], []])
def test_a_restore_finds_later_documents_on_the_shelves(start_cluster, tmp_path, flags):
    cluster = start_cluster(workers=4)
    team = team_with_root(cluster, tmp_path)
    team.run("dataset", "add", "data", write_records(tmp_path / "a.txt", FEW), *flags)
    old = shuffle_and_check(team, 1, records=FEW)
    cluster.run("wait", old, "--all-copies")
    cluster.run("backup", tmp_path / "backup.json")

    def shelved():
        return {path for one in cluster.coordinators for path in one.dir.glob("blobs/*/d-*")}

    before = names(shelved())
    empty(cluster, fullest(cluster, 4))
    assert_epoch(team, old, 1, FEW)
    wait_until(lambda: logged(cluster.folder, "source_reread"), "the blocks are back")
    wait_until_healthy(cluster)
    cluster.down()
    assert len({path.parent.name for path in shelved() if path.name not in before}) == 2
    for path in shelved():
        if path.name in before:  # The shelves drop these after half a minute.
            path.unlink()
    for worker in cluster.workers:
        shutil.rmtree(worker.dir)
    lose_metadata(cluster)
    restore_and_confirm(cluster, tmp_path / "backup.json")

    assert_epoch(team, old, 1, FEW)
    shuffle_and_check(team, 2, records=FEW)


@pytest.mark.parametrize("flags", [["--in-place"], []])
def test_lost_keys_come_back(start_cluster, tmp_path, flags):
    cluster = start_cluster()
    team = team_with_root(cluster, tmp_path)
    for name, keys in {"a": "xy", "b": "z", "c": "y"}.items():
        file = write_records(tmp_path / f"{name}.tar", [tar((f"{k}.txt", b"1") for k in keys)])
        team.run("dataset", "add", name, file, *flags)
    empty(cluster, cluster.workers)
    assert team.json("submit", "a", "b", "--seed=1", "--wait")["records"] == 3
    assert "`y`" in team.fail("submit", "a", "c", "--seed=1", "--wait")


@pytest.mark.parametrize("stored", [FOLDER / "0.2.0.tar.xz"], indirect=True)
def test_a_repeated_load_repairs_a_dataset_of_0_2_0(stored, tmp_path):
    stored.up()
    (owner,) = [x["id"] for x in stored.json("dataset", "list")["datasets"] if x["name"] == "text"]
    stored.down()
    copies = list(stored.folder.glob(f"worker-*/blobs/{owner}/block-[0-9]*"))
    for path in copies:
        if path.name == min(names(copies)):
            path.unlink()
    stored.up()
    other = write_records(tmp_path / "other.txt", [TEXT[1], TEXT[0], *TEXT[2:]])
    assert "different records" in stored.fail("dataset", "add", "text", other)
    file = write_records(tmp_path / "text.txt", TEXT)
    assert stored.json("dataset", "add", "text", file)["blocks_repaired"] == 1
    assert_epoch(stored, stored.shuffle("text", "--seed=1"), 1, TEXT)


def test_a_repeated_load_judges_its_files_only_by_their_records(start_cluster, tmp_path):
    """As for files that an earlier release took, a first load would refuse them."""
    cluster = start_cluster()
    records = documents(100)
    add = ("dataset", "add", "--cache", "--format", FORMAT)
    cluster.run(*add, "data", write_records(tmp_path / "old" / "a.bin", records))
    (tmp_path / "old").rename(moved := tmp_path / "new")
    write_records(moved / "a.idx", [index_of([records[0] + records[1], *records[2:]])])
    assert "a.idx" in cluster.fail(*add, "other", moved)
    assert cluster.json(*add, "data", moved)["repeated"]
    empty(cluster, cluster.workers)
    shuffle_and_check(cluster, 1, records=records)


def test_a_repeated_load_waits_for_missing_copies(start_cluster, tmp_path):
    cluster = start_cluster()
    add = ("dataset", "add", "data", write_records(tmp_path / "a.txt", FEW))
    cluster.run(*add)
    silences = logged(cluster.folder, "worker_silent")
    for worker in cluster.workers[:2]:
        worker.wipe()
    wait_until(lambda: logged(cluster.folder, "worker_silent") >= silences + 4, "both notice")
    with cluster.start(*add) as load:
        try:
            assert load.stderr.readline(), "it has not waited"
            cluster.up()
            assert load.wait() == 0, load.stderr.read()
        finally:
            load.kill()
    assert len(blocks(cluster.workers)) == 3


def test_a_damaged_document_on_a_shelf_is_replaced(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", FEW), "--cache")
    coordinator = cluster.coordinators[0]
    (path,) = wait_until(lambda: list(coordinator.dir.glob("blobs/*/d-*")), "it is shelved")
    right = path.read_bytes()
    coordinator.kill()
    flip_a_bit(path)
    cluster.up()

    def is_whole():
        with contextlib.suppress(FileNotFoundError):
            return path.read_bytes() == right

    wait_until(is_whole, "the document is whole again")


@pytest.mark.parametrize("flag", ["--in-place", "--cache"])
def test_other_records_with_the_same_crc_are_refused(start_cluster, tmp_path, flag):
    def write(mark):
        payloads = [b"%s%011d" % (mark, number) for number in range(5000)]
        records = [one + zlib.crc32(one).to_bytes(4, "little") for one in payloads]
        return write_records(tmp_path / "a.bin", records)

    cluster = start_cluster(workers=1, coordinators=1)
    cluster.run("dataset", "add", "data", write(b"a"), "--format=fixed:16", flag)
    write(b"b")
    empty(cluster, cluster.workers)
    for flags in [["--repeat=0.5"], ["--repeat=0.01"], []]:
        assert "a.bin" in cluster.fail("submit", "data", "--seed=1", "--wait", *flags)
