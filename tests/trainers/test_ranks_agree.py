"""Ranks that divide one dataset read the same epoch, or one of them raises an error."""

import contextlib
import itertools
import json
import os
import shutil
import subprocess
import sys
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import pytest
from open_bugs import open_bug, the_bug

from eshuf import Batches, Client, open_folder
from harness import PATIENCE_S, new_name, write_records

dist = pytest.importorskip("torch.distributed")

ALL = list(range(100))
LINES = [b"%d\n" % number for number in ALL]


@pytest.fixture(scope="module")
def kinds(eshuf, tmp_path_factory):
    def shuffled(name, lines, *flags):
        source = write_records(root / f"{name}.txt", lines)
        eshuf.run("shuffle", source, "-o", root / name, *flags)
        return str(root / name)

    root = tmp_path_factory.mktemp("epochs")
    return {
        "first": shuffled("first", LINES, "--seed=1"),
        "next": shuffled("next", LINES, "--seed=1", "--epoch=1"),
        "other seed": shuffled("seed", LINES, "--seed=2"),
        "validation": shuffled("validation", LINES[:30], "--seed=1"),
    }


@pytest.fixture
def store():
    return dist.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)


@contextlib.contextmanager
def started(store, program, count=2, environment=os.environ, **arguments):
    extra = {"PYTHONPATH": os.pathsep.join(sys.path), "GLOO_SOCKET_IFNAME": "lo"}
    script, run = Path(__file__).with_name("ranks.py"), new_name()
    with contextlib.ExitStack() as stack:
        ranks = []
        for rank in range(count):
            words = json.dumps([program, store.port, rank, count, run, arguments], default=str)
            pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
            process = subprocess.Popen(
                [sys.executable, script, words], env=environment | extra, text=True, **pipes
            )
            ranks.append(stack.enter_context(process))
            stack.callback(process.kill)
        yield ranks


def outcomes(ranks):
    said = [rank.communicate(timeout=PATIENCE_S) for rank in ranks]
    assert [rank.returncode for rank in ranks] == [0] * len(ranks), said
    return [json.loads(output) for output, _ in said]


def run(*arguments, **keywords):
    with started(*arguments, **keywords) as ranks:
        return outcomes(ranks)


def together(slices):
    return sorted(itertools.chain(*slices))


@pytest.mark.parametrize("options", [{}, {"repeat": [0.5]}], ids=["whole", "a sample"])
def test_ranks_that_add_their_rank_to_the_seed_are_refused(store, cluster, name, options):
    cluster.run("dataset", "add", name, "-", input=b"".join(LINES))
    _, second = run(store, "own_seeds", 2, cluster.environment, name=name, options=options)
    assert "rank 0 has epoch 0 of the seed '42'" in second
    assert "rank 1 has epoch 0 of the seed '43'" in second


def test_a_rank_that_goes_on_to_another_epoch_is_refused(store, kinds):
    own = [[kinds["first"], kinds[name]] for name in ("next", "other seed")]
    assert "would lose and repeat records" in run(store, "own_folders", folders=own)[1]


@pytest.mark.parametrize("reader", ["EpochLoader", "Batches", "forked workers", "follow"])
def test_datasets_from_before_the_group_are_compared_when_they_are_read(store, kinds, reader):
    own = [kinds["first"], kinds["next"]]
    _, second = run(store, "made_before_the_group", folders=own, reader=reader)
    assert "rank 1 has epoch 1" in second


@pytest.mark.parametrize(
    ("options", "reader", "cause"),
    [
        ([{"consumed": 30}, {}], "EpochLoader", "after 30 records, and rank 1 begins after 0"),
        ([{}, {"consumed": 100}], "follow", "after 0 records, and rank 1 begins after 100"),
        ([{}, {"size": 12}], "EpochLoader", "in batches of 12"),
        ([{"consumed": 90}, {}], "follow", "after 90 records, and rank 1 begins after 0"),
        ([{}, {"tail": "drop"}], "EpochLoader", "tail='drop'"),
        ([{"rank": 0, "ranks": 2}] * 2, "forked workers", "rank 1 reads the slices of rank 0"),
    ],
)
def test_ranks_whose_slices_do_not_fit_together_are_refused(store, kinds, options, reader, cause):
    arguments = {"folder": kinds["first"], "options": options, "reader": reader}
    assert cause in run(store, "own_options", **arguments)[1]


def test_ranks_that_make_the_same_loaders_and_read_different_ones_are_refused(store, kinds):
    first, second = run(store, "made_alike", folders=[kinds["first"], kinds["next"]])
    assert (first, "would lose and repeat records" in second) == (10, True)


@pytest.mark.parametrize("reader", ["EpochLoader", "forked workers"])
def test_hosts_whose_copies_at_one_path_differ_in_size_are_refused(store, kinds, tmp_path, reader):
    for host, kind in enumerate(["first", "validation"]):
        shutil.copytree(kinds[kind], tmp_path / str(host) / "epoch")
    assert "(30 records)" in run(store, "own_host", hosts=tmp_path, reader=reader)[1]


@pytest.mark.parametrize("reader", ["EpochLoader", "forked workers"])
def test_ranks_with_different_copies_at_different_paths_are_refused(store, kinds, reader):
    own = [kinds["first"], kinds["validation"]]
    assert "(30 records)" in run(store, "made_before_the_group", folders=own, reader=reader)[1]


@pytest.mark.parametrize(
    ("second", "consumed", "reader", "cause"),
    [
        ("first", 50, "EpochLoader", "after 50 records, and rank 1 begins after 0"),
        ("next", 0, "EpochLoader", "rank 1 has epoch 0"),
        ("next", 0, "forked workers", "rank 1 has epoch 0"),
    ],
)
def test_ranks_compare_every_loop(store, kinds, second, consumed, reader, cause):
    own = [kinds["first"], kinds[second], kinds["first"], kinds["validation"]]
    assert (
        cause in run(store, "after_a_loop", folders=own, consumed=[consumed, 0], reader=reader)[1]
    )


@pytest.mark.parametrize("reader", ["EpochLoader", "forked workers"])
def test_a_look_or_a_second_try_on_one_rank_is_no_difference(store, kinds, reader):
    own = [kinds["first"], kinds["next"]]
    assert together(run(store, "unequal_and_sound", folders=own, reader=reader)) == sorted(ALL * 5)


def test_a_rank_that_reads_a_short_epoch_again_is_refused(store, kinds):
    own = [kinds["validation"], kinds["first"], kinds["validation"]]
    read = run(store, "after_a_loop", folders=own, consumed=[0, 0], reader="follow")
    assert "would lose and repeat records" in read[1]


def test_threads_that_read_copies_of_different_sizes_are_refused(store, kinds):
    own = [[kinds["first"]], [kinds["validation"]]]
    assert "(30 records)" in run(store, "in_threads", folders=own)[1]


def test_ranks_compare_the_passes_that_they_take_from_prefetching_threads(store, kinds):
    both = [kinds["first"], kinds["validation"]]
    program = partial(run, store, "in_threads_with_all_opened", takes=True)
    assert together(program(folders=[both, both])) == sorted(ALL + ALL[:30])
    assert "would lose and repeat records" in program(folders=[both[:1], both[1:]])[1]


def test_threads_without_a_bookmark_that_each_read_another_opened_epoch_are_refused(store, kinds):
    own = [[kinds["first"]], [kinds["validation"]]]
    _, second = run(store, "in_threads_with_all_opened", folders=own, takes=False)
    assert "would lose and repeat records" in second


def test_threads_may_read_two_datasets_of_one_length_in_different_turns(store, kinds):
    read = run(store, "in_racing_threads", folders=[kinds["first"], kinds["next"]])
    assert together(read) == sorted(ALL * 2)


@pytest.mark.parametrize("rank", [0, 1])
def test_a_rank_may_resume_at_an_epochs_end_and_another_at_the_next_ones_start(store, kinds, rank):
    common = [(kinds["next"], 0), (kinds["first"], 50)]
    loops = [[(kinds["first"], 100)] * (rank == each) + common for each in range(2)]
    read = run(store, "resumed_in_turn", loops=loops)
    assert (read[rank], read[1 - rank]) == ([0, 50, 25], [50, 25])


def test_a_thread_may_be_ahead_of_another_that_has_not_opened_its_dataset(store, kinds):
    read = run(store, "in_racing_threads", folders=[kinds["first"], kinds["validation"]])
    assert together(read) == sorted(ALL + ALL[:30])


@pytest.mark.parametrize(
    ("alone", "then", "is_sound"),
    [([2, 3], "first", True), ([2, 10], "first", False), ([2], "other seed", False)],
    ids=["two previews", "a whole loop", "no loop in common"],
)
def test_only_a_loop_that_was_left_for_a_common_one_may_be_made_alone(
    store, kinds, alone, then, is_sound
):
    own = [*((kinds["next"], count) for count in alone), (kinds[then], 4)]
    second = run(store, "parts_of", loops=[own, [(kinds["first"], 4)]])[1]
    assert second == [4] if is_sound else "would lose and repeat records" in second


def test_a_rank_that_alone_begins_its_epoch_again_is_refused_at_the_next(store, kinds):
    common = [(kinds["first"], 10), (kinds["next"], 10)]
    second = run(store, "parts_of", loops=[[(kinds["first"], 3), *common], common])[1]
    assert "would lose and repeat records" in second


def test_a_rank_that_alone_repeats_a_short_epoch_is_refused(store, kinds):
    first, following = (kinds["first"], 3), (kinds["next"], 3)
    second = run(store, "parts_of", loops=[[first, first], [first, following]])[1]
    assert "would lose and repeat records" in second


def test_threads_may_read_two_datasets_in_different_turns(store, kinds):
    both = [kinds["first"], kinds["validation"]]
    (first, second), (third, fourth) = run(store, "in_threads", folders=[both, both[::-1]])
    assert (together([first, fourth]), together([second, third])) == (ALL, ALL[:30])


def test_ranks_that_cannot_compare_under_mpi_must_be_named(kinds, monkeypatch):
    monkeypatch.setattr("eshuf.world.process_group", lambda: Mock(rank=lambda: 0, size=lambda: 2))
    monkeypatch.setattr(dist, "get_backend", lambda: "mpi")
    epoch = open_folder(kinds["first"])
    with pytest.raises(ValueError, match="has no store"):
        next(Batches(epoch, 10, tail="short").read())
    assert len(together(Batches(epoch, 10, tail="short", rank=0, ranks=2).read())) == 50


def test_a_rank_that_died_before_it_compared_meets_no_stale_claim(store, kinds):
    restarted = os.environ | {"TORCHELASTIC_RUN_ID": "run"}
    run(store, "own_folders", 2, restarted, folders=[[], [kinds["first"]]])
    read = run(store, "own_folders", 2, restarted, folders=[[kinds["next"]]] * 2)
    assert together(each for [each] in read) == ALL


def test_ranks_that_match_a_pattern_at_different_times_are_refused(store, cluster, name):
    cluster.run("dataset", "add", f"{name}-early", "-", input=b"".join(LINES))
    arguments = {"name": name, "binary": cluster.binary}
    with started(store, "matched_before_the_group", 2, cluster.environment, **arguments) as ranks:
        assert "matched\n" in ranks[0].stderr
        [second, _] = outcomes(ranks[::-1])
    assert "in batches of 10, and rank 1 has epoch 0 of the seed '1' (101 records)" in second


def test_ranks_match_a_pattern_anew_and_alike_at_each_call(store, cluster, name):
    cluster.run("dataset", "add", f"{name}-first", "-", input=b"first\n")
    arguments = {"name": name, "binary": cluster.binary, "numbers": [0, 0, 1]}
    with started(store, "matched_in_rounds", 2, cluster.environment, **arguments) as ranks:
        assert outcomes(ranks) == [[[1] * 3, [3] * 3, [5] * 3]] * 2


def lengths_after_a_look(store, cluster, name, **arguments):
    cluster.run("dataset", "add", f"{name}-first", "-", input=b"first\n")
    arguments |= {"name": name, "binary": cluster.binary}
    with started(store, "matched_after_a_look", 2, cluster.environment, **arguments) as ranks:
        return outcomes(ranks)


@pytest.mark.parametrize("phases", [False, True])
def test_ranks_match_alike_after_one_has_looked_at_an_epoch(store, cluster, name, phases):
    assert lengths_after_a_look(store, cluster, name, looked_at=[0], phases=phases) == [2, 2]


@open_bug("the call looks like that of a rank that is one round ahead")
def test_ranks_match_alike_after_one_has_made_the_runs_call_alone(store, cluster, name):
    one, other = lengths_after_a_look(store, cluster, name, looked_at=[0, 1], phases=False)
    with the_bug():
        assert one == other


def test_ranks_without_a_process_group_need_one_match_for_a_pattern(cluster, name):
    def slices(**options):
        [epoch] = Client(cluster.url, cluster.token).epochs(f"{name}-*", [0], seed=1, **options)
        return [Batches(epoch, 10, tail="short", rank=rank, ranks=2) for rank in range(2)]

    cluster.run("dataset", "add", f"{name}-early", "-", input=b"".join(LINES))
    first, _ = slices()
    with pytest.raises(ValueError, match="without a process group"):
        next(first.read())
    cluster.run("dataset", "add", f"{name}-late", "-", input=b"1000\n")
    batches = [batch for each in slices(match=first.epoch.match) for batch in each.read()]
    assert sorted(map(int, together(batches))) == ALL


def test_one_rank_may_look_at_other_data_or_read_another_epoch_whole(store, kinds):
    places = {"look": kinds["validation"], "own": kinds["next"], "shared": kinds["first"]}
    assert together(run(store, "alone_first", **places)) == ALL


def test_groups_that_train_apart_say_so(store, kinds):
    own = [kinds["first"]] * 2 + [kinds["other seed"]] * 2
    read = run(store, "pairs", 4, folders=own, by_group=True)
    assert together(read[:2]) == together(read[2:]) == ALL
    assert "the `group` that does" in run(store, "pairs", 4, folders=own, by_group=False)[2]


def test_a_restart_in_the_same_store_is_compared_afresh(store, kinds):
    for name in "first", "next":
        read = run(store, "own_folders", folders=[[kinds[name]]] * 2)
        assert together(each for [each] in read) == ALL
    own = [[kinds["next"]], [kinds["first"]]]
    assert "rank 1 has epoch 0" in run(store, "own_folders", folders=own)[1]


def test_a_rank_reads_on_after_the_store_has_ended_with_rank_0(kinds, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    server = dist.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
    store = dist.TCPStore("127.0.0.1", server.port)
    dist.init_process_group("gloo", store=store, rank=0, world_size=1)
    try:
        del server
        batches = Batches(open_folder(kinds["first"]), 10, tail="short", rank=1, ranks=2)
        assert len(together(batches.read())) == 50
    finally:
        dist.destroy_process_group()
