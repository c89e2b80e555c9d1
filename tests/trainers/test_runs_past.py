"""A run's match saves what it has taken, and a resume or a later stage goes on from that."""

import json
from collections import Counter

import pytest
from open_bugs import open_bug, the_bug
from plain_epochs import client_of

from eshuf import Batches, Bookmark, RefusedError

COUNT = 1000
HOLDOUT = {"holdout": 0.1, "holdout_by": "content"}


@pytest.fixture
def names(cluster, name):
    for each in "web", "code":
        records = "".join(f"{each} {i}\n" for i in range(COUNT)).encode()
        cluster.run("dataset", "add", f"{name}-{each}", "-", input=records)
    return [f"{name}-web", f"{name}-code"]


@pytest.fixture
def train(cluster, names):
    """Each call resumes the last one's checkpoint, and returns the records of each of its epochs.
    `after` is called with each epoch's number, and `steps` ends the last one early."""

    def run(end, datasets=names[0], after=None, steps=None, gives_match=True, **options):
        (bookmark := Bookmark()).load_state_dict(json.loads(saved[0]))
        options = {"seed": 1, "match": bookmark.match if gives_match else None} | options
        trained = []
        for epoch in client_of(cluster).epochs(datasets, range(bookmark.epoch, end), **options):
            trained.append(records := [])
            for step, batch in enumerate(bookmark.follow(Batches(epoch, 10, tail="short")), 1):
                records += batch
                if (epoch.number, step) == (end - 1, steps):
                    break
            if after:
                after(epoch.number)
        saved[0] = json.dumps(bookmark.state_dict())
        return trained

    saved = [json.dumps(Bookmark().state_dict())]
    return run


def spread_of(epochs):
    """How much more often one record has come than another."""
    counts = Counter(record for epoch in epochs for record in epoch)
    return max(counts.values()) - (min(counts.values()) if len(counts) == COUNT else 0)


def assert_each_once(epochs):
    records = [record for epoch in epochs for record in epoch]
    assert len(records) == len({*records}) == COUNT


@pytest.mark.parametrize("kind", ["a function", "a list", "a function without a guess"])
def test_a_mixture_counts_as_it_is_when_its_epoch_is_due(train, kind):
    def decide(number):
        phases[number + 1 :] = [{"repeat": [0.3]}] * 3

    phases = [{"repeat": [0.1]}] + [None if "without" in kind else {"repeat": [0.01]}] * 3
    mixture = phases if kind == "a list" else lambda number: phases[number] | {}
    epochs = train(3, mixture=mixture, after=decide) + train(4, mixture=mixture)
    assert min(map(len, epochs[1:])) > 200
    assert_each_once(epochs)


@pytest.mark.parametrize("gives_match", [True, False])
@pytest.mark.parametrize("steps", [None, 3], ids=["between epochs", "within one"])
def test_a_resume_takes_the_mixtures_of_its_past_from_its_match(train, steps, gives_match):
    before = train(3, mixture=[{"repeat": [0.1]}] * 2 + [{"repeat": [0.2]}], steps=steps)
    after = train(5, mixture=lambda _: {"repeat": [0.3]}, gives_match=gives_match)
    assert_each_once(before + after)


def test_a_match_of_an_earlier_release_has_its_past_from_the_mixture(cluster, names):
    options = {"seed": 1, "mixture": [{"repeat": [0.5]}] * 2}
    [first] = client_of(cluster).epochs(names[0], [0], **options)
    match = {key: first.match[key] for key in first.match.keys() - {"epoch", "taken", "mixtures"}}
    assert_each_once([first, *client_of(cluster).epochs(names[0], [1], match=match, **options)])


@pytest.mark.parametrize("by_pattern", [False, True])
@pytest.mark.parametrize(
    "amounts",
    [{"repeat": [0.05]}, {"repeat": [0.55]}, {"mixture": lambda _: {"repeat": [0.05]}}],
    ids=["less", "more", "a wrong past"],
)
def test_other_amounts_are_refused_with_the_way_on(cluster, train, names, amounts, by_pattern):
    web = names[0] + "*" * by_pattern
    before = train(2, web, repeat=[0.1])
    with pytest.raises(RefusedError, match=r"up to 0\.2 passes.*give `mixture`"):
        train(3, web, **amounts)
    cluster.run("dataset", "add", f"{names[0]}-new", "-", input=b"new\n")
    assert_each_once(before + train(3, web, mixture=[{"repeat": [0.1]}] * 2 + [{"repeat": [0.8]}]))


def test_the_last_mixture_as_fixed_amounts_is_no_skip_of_epochs(train):
    mixture = [{"repeat": [0.1]}] * 3 + [{"repeat": [0.3]}] * 2
    before = train(4, mixture=mixture)
    with pytest.raises(RefusedError, match=r"up to 0\.6 passes.*from 1\.2 to 1\.5"):
        train(5, repeat=[0.3])
    assert spread_of(before + train(5, mixture=mixture)) == 1


@pytest.mark.parametrize(
    "repeats", [[0.1, 0.1, 0.25, 0.25, 0.25], [0.5, 1, 0.125], [0.5, 1, 0.6]], ids=str
)
def test_an_unfinished_pass_outlasts_later_amounts(train, repeats):
    epochs = [train(end, repeat=[each])[0] for end, each in enumerate(repeats[:-1], 1)]
    assert max(spread_of(epochs[:end]) for end in range(1, len(repeats))) == 1
    with pytest.raises(RefusedError, match="would come again before others have come"):
        train(len(repeats), repeat=repeats[-1:])


@pytest.mark.parametrize(
    "repeats", [[0.5, 1, 0.25, 0.25, 0.25], [0.1, 0.1, 0.6, 0.6], [1, 0.6, 0.6, 0.6]], ids=str
)
def test_other_amounts_that_repeat_no_record_early_go_on(train, repeats):
    epochs = [train(end, repeat=[each])[0] for end, each in enumerate(repeats, 1)]
    assert max(spread_of(epochs[:end]) for end in range(1, len(repeats) + 1)) == 1


def test_a_run_may_skip_epochs(cluster, names):
    numbers = [0, 4, 5, 6, 7]
    epochs = client_of(cluster).epochs(names[0], numbers, seed=1, repeat=[0.3])
    assert [epoch.number for epoch in epochs] == numbers


def test_what_was_taken_outlasts_a_stage_without_the_dataset_and_a_new_name(cluster, train, names):
    train(1, mixture=[{"repeat": [0.5]}])
    train(2, names[1])
    records = b"".join(b"web %d\n" % i for i in range(COUNT))
    cluster.run("dataset", "add", copy := f"{names[0]}-copy", "-", input=records)
    for name in names[0], f"admin/{names[0]}", copy:
        with pytest.raises(RefusedError, match=r"up to 0\.5 passes"):
            train(3, name, repeat=[0.1])
    assert len(train(3, repeat=[2])[0]) == 2 * COUNT


@pytest.mark.parametrize(
    "then", [{}, {"holdout": 0.05, "holdout_by": "content"}, HOLDOUT | {"holdout_by": "position"}]
)
def test_a_run_keeps_its_holdout(cluster, train, names, then):
    [before] = train(1, **HOLDOUT)
    with pytest.raises(RefusedError, match=r"with holdout=0\.1 by content, and epoch 1 has"):
        train(2, **then)
    [after] = train(2, names, holdout="0.10", holdout_by="content:unchecked")
    assert {*before} == {record for record in after if record.startswith(b"web")}
    [held_out] = train(3, only_holdout=True, **HOLDOUT)
    assert_each_once([before, held_out])


@pytest.mark.parametrize("kind", ["plain", "phases", "after another stage"])
def test_a_holdout_by_position_is_not_lost_to_a_changed_copy(cluster, train, names, kind):
    holdout, copy = HOLDOUT | {"holdout_by": "position"}, f"{names[0]}-v2"
    records = b"".join(b"web %d\n" % i for i in range(-1, COUNT))
    cluster.run("dataset", "add", copy, "-", input=records)
    train(1, **holdout)
    if kind == "after another stage":
        train(2, names[1])
    plain, confirmed = {}, {"new_sources": True}
    if kind == "phases":
        plain, confirmed = {"mixture": [{}] * 4}, {"mixture": [{}, confirmed, {}, {}]}
    with pytest.raises(RefusedError, match=f"leaves out {names[0]},.*: {copy}.*new_sources"):
        train(3, copy, **holdout, **plain)
    assert all(train(3, copy, **holdout, **confirmed))
    assert all(train(4, copy, **holdout, **plain))


@open_bug("such a stage looks like fine-tuning on other data")
def test_a_stage_without_a_holdout_is_refused_on_a_changed_copy(cluster, train, names):
    records = b"".join(b"web %d\n" % i for i in range(-1, COUNT))
    cluster.run("dataset", "add", copy := f"{names[0]}-v2", "-", input=records)
    [trained] = train(1, **HOLDOUT | {"holdout_by": "position"})
    try:
        [later] = train(2, copy)
    except RefusedError:
        later = []
    with the_bug():
        assert {*later} <= {*trained, b"web -1\n", b"web -1"}


@pytest.mark.parametrize("steps", [None, 3], ids=["between epochs", "within one"])
def test_a_stage_may_follow_one_with_a_pattern(train, names, steps):
    train(1, f"{names[0]}*")
    epochs = train(2, f"{names[1]}*", steps=steps) + train(2, f"{names[1]}*")
    assert_each_once(epochs)
    assert epochs[0][0].startswith(b"code")
