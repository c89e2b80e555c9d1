"""A dataset of tokens is read from its files again, and Megatron's indexes are among those."""

import gzip
import os

import pytest
from routes import SEED, in_order
from token_files import FORMAT, documents, index_of, llmc, write_megatron

from harness import Team, wait_until, write_records

LARGE, SMALL = documents(40_000), documents(500, 2)  # The first is divided among readers.


def add_and_lose(start_cluster, folder, *flags, meanwhile=lambda: None):
    write_megatron(folder / "a", LARGE)
    write_records(folder / "b.bin.gz", [gzip.compress(b"".join(SMALL))])
    write_records(folder / "b.idx", [index_of(SMALL)])
    cluster = start_cluster(workers=2)
    team = Team(cluster, "t", cluster.json("team", "add", "t", "--root", folder)["token"])
    team.run("dataset", "add", "data", ".", *flags, cwd=folder)
    for worker in cluster.workers:
        worker.wipe()
    meanwhile()
    cluster.up()
    return cluster, team


@pytest.mark.parametrize("flags", [["--cache"], [], ["--cache", f"--format={FORMAT}"]], ids=str)
def test_lost_blocks_of_tokens_are_read_again(start_cluster, tmp_path, flags):
    _, team = add_and_lose(start_cluster, tmp_path / "in", *flags)
    same = team.run("cat", team.shuffle("data", SEED)) == in_order(LARGE + SMALL)
    assert same


def test_a_stream_with_a_header_and_a_remainder_is_read_in_place(cluster, name, tmp_path):
    files = [llmc(b"".join(records) + b"rest") for records in (LARGE, SMALL)]
    for number, content in enumerate(files):
        write_records(tmp_path / f"in/{number}.bin", [content])
    flags = ["--in-place", f"--format={FORMAT}:drop-remainder"]
    cluster.run("dataset", "add", name, tmp_path / "in", *flags)
    same = cluster.run("cat", cluster.shuffle(name, "--seed", SEED)) == in_order(LARGE + SMALL)
    assert same


def test_an_index_with_another_time_is_read_again(start_cluster, tmp_path):
    folder = tmp_path / "in"
    _, team = add_and_lose(
        start_cluster, folder, "--cache", meanwhile=lambda: os.utime(folder / "a.idx", (1, 1))
    )
    same = team.run("cat", team.shuffle("data", SEED)) == in_order(LARGE + SMALL)
    assert same


def test_a_changed_index_is_named_and_a_repeated_load_takes_it(start_cluster, tmp_path):
    folder = tmp_path / "in"

    def change():
        write_records(folder / "a.idx", [index_of(LARGE[::-1])])

    cluster, team = add_and_lose(start_cluster, folder, "--cache", meanwhile=change)
    assert "a.idx" in team.fail("submit", "data", "--seed", SEED, "--wait")
    wait_until(lambda: b"a.idx" in cluster.attempt("health").stdout, "health names the index")
    write_records(folder / "a.idx", [index_of(LARGE)])
    team.run("dataset", "add", "data", folder, "--cache")
    wait_until(lambda: b"a.idx" not in cluster.attempt("health").stdout, "its new time is known")
    for worker in cluster.workers:
        worker.wipe()
    cluster.up()
    same = team.run("cat", team.shuffle("data", SEED)) == in_order(LARGE + SMALL)
    assert same


def test_an_index_is_not_read_again_from_outside_the_roots(start_cluster, tmp_path):
    index, outside = tmp_path / "in/a.idx", tmp_path / "a.idx"

    def move_out():
        index.rename(outside)
        index.symlink_to(outside)

    _, team = add_and_lose(start_cluster, tmp_path / "in", "--cache", meanwhile=move_out)
    assert "not under the roots" in team.fail("submit", "data", "--seed", SEED, "--wait")
