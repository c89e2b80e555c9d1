"""Runs that make several passes over an epoch resume exactly, or are refused."""

import contextlib
import itertools
import json

import pytest
from plain_epochs import client_of
from training import COUNT, SIZE, loader_of

from eshuf import open_folder
from eshuf.torch import Bookmark


@pytest.fixture
def series(cluster, name):
    cluster.run("dataset", "add", name, "-", input=b"".join(b"%d\n" % x for x in range(COUNT)))
    return lambda *numbers, **options: client_of(cluster).epochs(
        name, numbers, seed=name, **options
    )


def of_0_4_0(epoch, number):
    """Its state after the first batch of that pass."""
    return {"manifest": epoch.digest, "order": epoch.order, "consumed": SIZE, "pass": number}


def bookmark_of_0_4_0(epoch, number):
    return {"bookmark": json.dumps(of_0_4_0(epoch, number) | {"epoch": number})}


def loaded(saved):
    bookmark = Bookmark()
    if saved:
        bookmark.load_state_dict(saved)
    return bookmark


@pytest.mark.parametrize("at_once", [False, True], ids=["made in turn", "made at once"])
def test_a_resume_with_a_new_loader_for_each_pass_repeats_no_pass(series, at_once):
    def numbered(epoch, number):
        (loader := loader_of(epoch)).set_epoch(number)
        return loader

    def steps(saved=None):
        for epoch in series(0):
            loaders = (numbered(epoch, number) for number in range(3))
            for number, loader in enumerate([*loaders] if at_once else loaders):
                if saved and number == 0:
                    loader.load_state_dict(saved)
                yield from [(batch.tolist(), loader.state_dict()) for batch in loader]
                assert len([*loader_of(epoch)]) == 3  # An evaluation.

    whole = [*steps()]
    for done, (_, saved) in enumerate(whole, 1):
        assert [x for x, _ in steps(saved)] == [x for x, _ in whole[done:]]


def test_a_state_of_0_4_0_that_an_earlier_pass_took_does_not_repeat_its_own(series):
    for epoch in series(0):
        (loader := loader_of(epoch)).load_state_dict(of_0_4_0(epoch, 1))
        loader.set_epoch(0)
        assert len([*loader]) == 2
        loader.set_epoch(1)
        with pytest.raises(RuntimeError, match="begin with the saved pass"):
            next(iter(loader))


def test_a_run_may_not_leave_an_epoch_before_its_saved_pass(series):
    for epoch in series(0):
        loader = loader_of(epoch)
        states = [loader.set_epoch(n) or [loader.state_dict() for _ in loader] for n in (0, 1)]
    resumed = series(0, 1)
    (loader := loader_of(next(resumed))).load_state_dict(states[1][0])
    loader.set_epoch(0)
    assert [*loader] == []
    with pytest.raises(RuntimeError, match="the same numbers in every run"):
        next(resumed)


@pytest.mark.parametrize("evaluates", [False, True])
def test_an_earlier_epoch_shows_that_a_state_may_be_from_between_two_passes(series, evaluates):
    first = series(0, 1)
    epoch = next(first)
    if evaluates:
        list(loader_of(epoch))
    assert len([*(twice := loader_of(epoch)), *twice]) == 6
    list(loader := loader_of(next(first)))
    for epoch in series(1):
        (resumed := loader_of(epoch)).load_state_dict(loader.state_dict())
        if evaluates:
            assert [*resumed] == []
        else:
            with pytest.raises(RuntimeError, match="begin with the next pass"):
                list(resumed)


def test_a_later_epoch_shows_that_a_resume_has_left_a_pass_out(series):
    for epoch in series(0):
        list(loader := loader_of(epoch))
        state = loader.state_dict()
    resumed = series(0, 1)
    (loader := loader_of(next(resumed))).load_state_dict(state)
    assert [*loader] == []
    list(loader := loader_of(next(resumed)))
    with pytest.raises(RuntimeError, match="may have left one out"):
        list(loader)


def test_a_look_that_only_the_resume_takes_at_its_last_batch_repeats_nothing(epochs):
    (loader := loader_of(epochs[0])).load_state_dict(last := loader.dataset.batches.state(2 * SIZE))
    next(iter(loader))
    with pytest.raises(RuntimeError, match="one batch from the loaded state"):
        next(iter(loader))
    loader.load_state_dict(last)
    assert [len([*loader]), len([*loader])] == [1, 3]
    loader.load_state_dict(last)
    next(loop := iter(loader))
    loop = iter(loader)
    assert len([*loop]) == 3


@pytest.mark.parametrize("numbered", [False, True])
def test_a_look_after_the_end_of_a_pass_is_not_saved(series, numbered):
    for epoch in series(0):
        loader = loader_of(epoch)
        if numbered:
            loader.set_epoch(0)
        list(loader)
        next(iter(loader))
        with pytest.raises(RuntimeError, match="would repeat the pass"):
            loader.state_dict()


# From `bookmark.epoch` to the folders and the numbers of the passes that a run makes.
PLANS = {
    "passes over folder 0": lambda first: [(0, n) for n in range(first, 3)],
    "passes over folder 1": lambda first: [(1, n) for n in range(first, 4)],
    "passes from 2 on": lambda first: [(1, n) for n in range(first or 2, 5)],
    "folders from 0 on": lambda first: [(n // 2, n) for n in range(2 * first, 6)],
    "folders from 1 on": lambda first: [(n // 2, n) for n in range(2 * max(1, first), 6)],
    "one last folder": lambda first: [(n // 2, n) for n in range(2 * max(2, first), 6)],
    "counted in each": lambda first: [*itertools.product(range(max(1, first), 3), range(3))],
    "numbered by step": lambda first: [(n, 3 * (n - 1)) for n in range(max(1, first), 3)],
    "always pass 0": lambda first: [(n, 0) for n in range(first, 3)],
    "in another order": lambda first: [([0, 2, 1][n], n) for n in range(first, 3)],
    "backwards": lambda first: [(2 - n, n) for n in range(first, 3)],
    "two passes over each": lambda first: [(n // 2, n) for n in range(first, 6)],
    "in turn": lambda first: [(n % 2, n) for n in range(first, 5)],
    "in turn, two passes each": lambda first: [(n // 2 % 2, n) for n in range(first, 7)],
    "in turn, counting turns": lambda first: [(n // 2 % 2, n) for n in range(2 * first, 8)],
    "rounds": lambda first: [(x, n) for n in range(first, 2) for x in (1, 2)],
    "counted anew": lambda first: [(x, n) for n, x in enumerate(range(first, 3))],
    "a second round": lambda first: [([0, 0, 1, 2, 1, 2, 2][n], n) for n in range(first, 7)],
    "passes from 0, folders from 1": lambda first: [(n, n - 1) for n in range(max(1, first), 3)],
}


def bookmarked_steps(folders, plan, saved=None, keeps_loaders=False):
    bookmark, steps = loaded(saved), []
    kept = [loader_of(open_folder(folder)) for folder in folders]
    for folder, number in PLANS[plan](bookmark.epoch):
        loader = kept[folder] if keeps_loaders else loader_of(open_folder(folders[folder]))
        bookmark.follow(loader).set_epoch(number)
        steps += [(batch.tolist(), bookmark.state_dict()) for batch in loader]
    return steps


def check_every_resume(folders, plan, steps, **options):
    """Each is saved after a batch, and resumed again."""
    for done, (_, saved) in enumerate(steps, 1):
        rest = bookmarked_steps(folders, plan, saved, **options)
        assert [x for x, _ in rest] == [x for x, _ in steps[done:]], done
        again = rest and bookmarked_steps(folders, plan, rest[0][1], **options)
        assert [x for x, _ in again] == [x for x, _ in rest[1:]], done


@pytest.mark.parametrize("plan", PLANS)
@pytest.mark.parametrize("keeps_loaders", [False, True])
def test_a_bookmark_resumes_whether_a_run_counts_folders_or_passes(folders, plan, keeps_loaders):
    steps = bookmarked_steps(folders, plan, keeps_loaders=keeps_loaders)
    check_every_resume(folders, plan, steps, keeps_loaders=keeps_loaders)


@pytest.mark.parametrize("plan", ["folders from 0 on", "in turn, two passes each", "backwards"])
def test_a_bookmark_resumes_over_folders_that_all_have_one_number(eshuf, tmp_path, plan):
    records = b"".join(b"%d\n" % x for x in range(COUNT))
    for seed in "012":
        eshuf.run("shuffle", "-", "-o", tmp_path / seed, "--seed", seed, input=records)
    folders = [tmp_path / seed for seed in "012"]
    check_every_resume(folders, plan, bookmarked_steps(folders, plan))


@pytest.mark.parametrize("numbers", [[None], [0, 1]], ids=["no numbers", "counted in each"])
def test_a_bookmark_gives_no_epoch_that_has_come_twice_under_one_number(epochs, numbers):
    def steps(bookmark, first):
        for turn, number in itertools.product(range(first, 4), numbers):
            loader = bookmark.follow(loader_of(epochs[turn % 2]))
            if number is not None:
                loader.set_epoch(number)
            yield from [(turn, bookmark.state_dict()) for _ in loader]

    whole = [*steps(Bookmark(), 0)]
    for done, (turn, saved) in enumerate(whole, 1):
        bookmark = loaded(saved)
        with pytest.raises(RuntimeError, match="by hand") if turn > 1 else contextlib.nullcontext():
            assert bookmark.epoch == turn
        assert len([*steps(bookmark, turn)]) == len(whole) - done


def test_a_run_that_counts_the_passes_of_each_folder_needs_no_earlier_one(folders):
    steps = bookmarked_steps(folders, "counted in each")
    assert {loaded(saved).epoch for _, saved in steps[9:]} == {2}


@pytest.mark.parametrize("plan", ["passes over folder 1", "in turn", "in another order"])
@pytest.mark.parametrize("keeps_loaders", [False, True])
def test_a_save_before_a_new_loader_has_its_number_repeats_nothing(
    folders, epochs, plan, keeps_loaders
):
    bookmark, kept, passes = Bookmark(), [*map(loader_of, epochs)], PLANS[plan](0)
    for folder, number in passes:
        is_new = plan.startswith("passes") or not keeps_loaders
        loader = bookmark.follow(loader_of(epochs[folder]) if is_new else kept[folder])
        if folder in dict(passes[:number]):
            with pytest.raises(RuntimeError, match="call set_epoch before you save"):
                bookmark.state_dict()
        elif number:
            rest = bookmarked_steps(folders, plan, bookmark.state_dict())
            assert len(rest) == 3 * len(passes[number:])
        loader.set_epoch(number)
        list(loader)


@pytest.mark.parametrize("plan", PLANS)
def test_a_save_before_the_first_set_epoch_skips_no_pass(folders, epochs, plan):
    bookmark = Bookmark()
    bookmark.follow(loader_of(epochs[PLANS[plan](bookmark.epoch)[0][0]]))
    steps = bookmarked_steps(folders, plan, bookmark.state_dict())
    assert [x for x, _ in steps] == [x for x, _ in bookmarked_steps(folders, plan)]
    check_every_resume(folders, plan, steps)


def test_a_run_that_began_at_a_later_folder_is_not_sent_back(epochs):
    bookmark = Bookmark()
    bookmark.follow(loader_of(epochs[max(1, bookmark.epoch)]))
    resumed = loaded(bookmark.state_dict())
    with pytest.raises(ValueError, match="begin with epoch 1"):
        resumed.follow(loader_of(epochs[resumed.epoch]))
    assert len([*resumed.follow(loader_of(epochs[1]))]) == 3
    for folder in 1, 2:
        resumed.follow(loader_of(epochs[folder]))
        assert loaded(resumed.state_dict()).epoch == folder


@pytest.mark.parametrize("first", [0, 2])
def test_a_bookmark_does_not_guess_the_first_pass_of_a_run_that_never_asked(epochs, first):
    (bookmark := Bookmark()).follow(loader_of(epochs[2]))
    assert bookmark.epoch == 0  # As for the name of a checkpoint.
    for _ in range(2):
        bookmark = loaded(bookmark.state_dict())
        with pytest.raises(RuntimeError, match="where a new run begins"):
            _ = bookmark.epoch
        loader = bookmark.follow(loader_of(epochs[2]))
    loader.set_epoch(first)
    assert [loaded(bookmark.state_dict()).epoch for _ in loader] == [first] * 3


def test_a_first_epoch_that_is_not_in_doubt_is_given_to_a_run_that_never_asked(epochs, series):
    for epoch in itertools.chain(epochs[:1], series(2)):
        (bookmark := Bookmark()).follow(loader_of(epoch))
        assert loaded(bookmark.state_dict()).epoch == epoch.number
    (bookmark := Bookmark()).follow(loader_of(epochs[2])).set_epoch(1)
    assert loaded(bookmark.state_dict()).epoch == 1


def test_a_bookmark_names_the_folder_of_a_state_that_its_first_loader_had(epochs):
    (loader := loader_of(epochs[1])).load_state_dict(loader.dataset.batches.state(SIZE))
    (bookmark := Bookmark()).follow(loader)
    assert loaded(bookmark.state_dict()).epoch == 1


def test_a_new_pass_over_an_earlier_folder_is_refused_before_the_saved_one(folders, epochs):
    bookmark = loaded(bookmarked_steps(folders, "in turn")[3][1])
    (loader := bookmark.follow(loader_of(epochs[0]))).set_epoch(2)
    with pytest.raises(RuntimeError, match="not of this loader's epoch"):
        next(iter(loader))


@pytest.mark.parametrize(
    ("plan", "number"),
    [
        *itertools.product(["passes over folder 0", "passes over folder 1", "backwards"], range(3)),
        ("folders from 0 on", 0),
        ("in turn, two passes each", 5),
    ],
)
def test_a_run_resumes_twice_after_a_bookmark_of_0_4_0(folders, epochs, plan, number):
    saved = bookmark_of_0_4_0(epochs[PLANS[plan](0)[number][0]], number)
    steps, whole = bookmarked_steps(folders, plan, saved), bookmarked_steps(folders, plan)
    assert [x for x, _ in steps] == [x for x, _ in whole[3 * number + 1 :]]
    check_every_resume(folders, plan, steps)


def test_a_bookmark_of_0_4_0_that_lacks_its_epoch_is_refused_until_that_is_given(series):
    bookmark = loaded(bookmark_of_0_4_0(next(series(1)), 3))
    with pytest.raises(ValueError, match="by hand"):
        next(series(*range(bookmark.epoch, 3)), None)
    with pytest.raises(ValueError, match="by hand"):
        bookmark.follow(loader_of(next(series(bookmark.epoch))))
    for epoch in series(1):
        loader = bookmark.follow(loader_of(epoch))
        assert [loader.set_epoch(number) or len([*loader]) for number in (2, 3)] == [0, 2]
    assert (bookmark.epoch, [*series()]) == (1, [])


@pytest.mark.parametrize("number", [1, 3])
def test_a_run_over_folders_that_such_a_bookmark_leaves_idle_says_so(epochs, caplog, number):
    bookmark = loaded(bookmark_of_0_4_0(epochs[1], number))
    for epoch in epochs[bookmark.epoch :]:
        list(bookmark.follow(loader_of(epoch)))
    del bookmark
    assert ("no loop has gone on" in caplog.text) == (number == 3)


def test_phases_remove_their_epochs_from_before_a_takedown(series, cluster, name):
    """Each run stops in its second epoch, when it has submitted a third."""
    options = {"keep_last": 2, "mixture": [{"repeat": [x / 10]} for x in range(1, 8)]}
    ablation = client_of(cluster).submit(name, seed=name, keep_last=2, repeat=[0.1])
    match = None
    for first in range(4):
        given = {"exclude": {name: range(first + 1)}, "match": match}
        for epoch in series(*range(first, 7), **given, **options):
            if epoch.number == first + 1 < 4:
                match = json.loads(json.dumps(epoch.match))
                break
    left = [job["epoch"] for job in cluster.json("jobs")["jobs"] if job["seed"] == name]
    assert (sorted(left), ablation.status()["epoch"]) == ([0, 5, 6], 0)
