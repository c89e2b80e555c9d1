"""A resumed run is made of the datasets that it began with, whatever its pattern matches now."""

import itertools
import json

import pytest
from plain_epochs import client_of
from training import (
    COUNT,
    EPOCHS,
    SIZE,
    EpochCallback,
    OneWeight,
    devices,
    fit,
    lightning,
    loader_of,
    numbers,
    order,
)

from eshuf import Bookmark, RefusedError
from eshuf.torch import EpochDataset, EpochLoader

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def grow(cluster, name):
    """Adds a dataset that matches. The first is there already."""
    firsts = itertools.count(0, COUNT)

    def add():
        first = next(firsts)
        records = b"".join(b"%d\n" % (first + i) for i in range(COUNT))
        cluster.run("dataset", "add", f"{name}-{first}", "-", "--format=lines", input=records)

    add()
    return add


class Run:
    """One call of `epochs`, which begins at the first epoch that is asked for."""

    def __init__(self, cluster, name, **options):
        self.client, self.pattern, self.options = client_of(cluster), f"{name}-*", options
        self.epochs = None

    def __len__(self):
        return EPOCHS

    def __getitem__(self, number):
        self.epochs = self.epochs or self.client.epochs(
            self.pattern, range(number, EPOCHS), seed=7, **self.options
        )
        return next(self.epochs)


@pytest.mark.parametrize("gives_match", [False, True])
@pytest.mark.parametrize("options", [{}, {"mixture": lambda _: {}}], ids=["plain", "phases"])
def test_a_bookmark_brings_its_datasets_back(cluster, name, grow, options, gives_match):
    """It stops within an epoch, after one, and at the last batch of another."""
    seen, state = [], Bookmark().state_dict()
    for shards, stop in enumerate([SIZE, "after", 2 * COUNT, None], 2):
        (bookmark := Bookmark()).load_state_dict(state)
        match = bookmark.match if gives_match else None
        epochs = Run(cluster, name, shards=shards, match=match, **options)
        for number in range(bookmark.epoch, EPOCHS):
            epoch = epochs[number]
            assert len(epoch) == COUNT or not gives_match
            for batch in bookmark.follow(loader_of(epoch)):
                seen += [(number, x) for x in batch.tolist()]
                if len(seen) == stop:
                    break
            if stop in ("after", len(seen)):
                break
        state = bookmark.state_dict()
        grow()
    assert seen == order()


def test_lightning_brings_a_states_datasets_back(cluster, name, grow, tmp_path):
    whole = fit(Run(cluster, name), tmp_path)
    grow()
    for path, done in whole.saved.items():
        if done < 2 * COUNT:
            assert fit(Run(cluster, name), None, path).seen == order()[done:], path


def test_workers_from_before_the_load_do_not_read_the_new_match(cluster, name, grow):
    def make():
        epoch = client_of(cluster).submit(f"{name}-*", seed=7, weights=[1]).wait()
        dataset = EpochDataset(epoch, SIZE, tail="short")
        return EpochLoader(dataset, numbers, num_workers=1, persistent_workers=True)

    first, second = Bookmark(), Bookmark()
    next(iter(first.follow(make())))
    grow()
    next(iter(loader := make()))
    second.load_state_dict(first.state_dict())
    assert [(0, x) for each in second.follow(loader) for x in each.tolist()] == order()[SIZE:COUNT]


def test_the_state_of_another_request_changes_nothing(cluster, name, grow):
    state = loader_of(Run(cluster, name, repeat=[2])[0]).batches.state(SIZE)
    (bookmark := Bookmark()).load_state_dict(state)
    grow()
    epochs = Run(cluster, name)
    with pytest.raises(ValueError, match="not of this epoch"):
        list(bookmark.follow(loader_of(epochs[0])))
    assert len(epochs[1]) == 2 * COUNT


def test_a_resume_with_one_more_takedown_keeps_its_datasets(cluster, name, grow, tmp_path):
    whole = fit(Run(cluster, name, exclude=[f"{name}-0:3"]), tmp_path)
    grow()
    path = next(path for path, done in whole.saved.items() if done == COUNT - 1)
    seen = fit(Run(cluster, name, exclude=[f"{name}-0:3", f"{name}-0:5"]), None, path).seen
    assert {x for _, x in seen} == {*range(COUNT)} - {3, 5}


@pytest.mark.parametrize("second", [{"repeat": [2]}, {"mixture": [{"repeat": [2]}] * 2}])
def test_a_next_stage_may_be_given_a_match_without_patterns(cluster, name, grow, second):
    [first] = client_of(cluster).epochs(f"{name}-0", [0], seed=1, repeat=[0.5])
    [later] = client_of(cluster).epochs(f"{name}-0", [1], seed=1, match=first.match, **second)
    assert len(later) == 2 * COUNT


STAGES = [
    {"weights": None},
    {"only_holdout": False},
    {"repeat": [1]},
    {"mixture": lambda _: {}},
    {"mixture": lambda _: {}, "holdout": None},
]


@pytest.mark.parametrize("team", ["", "admin/"])
@pytest.mark.parametrize("first", [{}, STAGES[3]], ids=["plain", "phases"])
def test_a_pattern_keeps_its_datasets_whatever_else_changes(cluster, name, grow, first, team):
    def after(match, datasets, **options):
        number = match["epoch"] + 1 if match else 0
        [epoch] = client_of(cluster).epochs(datasets, [number], seed=1, match=match, **options)
        return len(epoch), json.loads(json.dumps(epoch.match))

    pattern = f"{team}{name}-[^x]*"
    _, match = after(None, pattern, **first)
    grow()
    for options in STAGES:
        count, later = after(match, pattern, **options)
        assert count == after(later, pattern, repeat=[2])[0] / 2 == COUNT, options
    for _ in "a stage without the pattern", "its resume":
        _, match = after(match, f"{name}-{COUNT}")
    assert after(match, pattern)[0] == COUNT
    assert after(match, [pattern, f"{name}-{COUNT}"])[0] == 2 * COUNT
    assert after(match, f"{name}-*")[0] == 2 * COUNT
    cluster.run("dataset", "rm", f"{name}-0")
    with pytest.raises(RefusedError, match=f"no dataset .*{name}-0"):
        after(match, pattern)
    cluster.run("dataset", "add", f"{name}-0", "-", "--format=lines", input=b"other\n")
    with pytest.raises(RefusedError, match="was replaced"):
        after(match, pattern)


@pytest.mark.parametrize("ending", ["-[[:digit:]]*", r"\-*"])
def test_a_later_stage_keeps_what_a_class_or_an_escape_has_matched(cluster, name, grow, ending):
    client, pattern = client_of(cluster), name + ending
    [first] = client.epochs(pattern, [0], seed=1)
    grow()
    [later] = client.epochs(pattern, [1], seed=1, repeat=[2], match=first.match)
    assert len(later) == 2 * COUNT


HOLDOUT = {"holdout": 0.1, "holdout_by": "content"}


def checkpoint_after(epochs, run, folder):
    """One from the end of the last of so many epochs."""
    return [*fit(run, folder, max_epochs=epochs).saved][-1]


@pytest.mark.parametrize("pattern", ["-*", "-0"])
@pytest.mark.parametrize(
    ("first", "then", "cause"),
    [({"repeat": [0.4]}, {"repeat": [0.2]}, "come again"), (HOLDOUT, {}, "no holdout")],
    ids=["amounts", "holdout"],
)
def test_lightning_checks_a_resume_as_a_match_would(
    cluster, name, grow, tmp_path, pattern, first, then, cause
):
    def run(**options):
        (made := Run(cluster, name, **options)).pattern = name + pattern
        return made

    path = checkpoint_after(2, run(**first), tmp_path)
    with pytest.raises(RefusedError, match=f"{cause}.*match={{}}"):
        fit(run(**then), None, path)
    for allowed in first, then | {"match": {}}:
        assert {number for number, _ in fit(run(**allowed), None, path).seen} == {2}


@pytest.mark.parametrize("options", [STAGES[0], STAGES[3]], ids=["plain", "phases"])
def test_lightning_lets_no_other_argument_widen_a_pattern(cluster, name, grow, tmp_path, options):
    path = checkpoint_after(1, Run(cluster, name), tmp_path)
    assert fit(Run(cluster, name, **options), None, path).seen == order()[COUNT:]
    grow()
    with pytest.raises(RefusedError, match="stood for other datasets"):
        fit(Run(cluster, name, **options), None, path)


def test_lightning_remembers_what_an_earlier_stage_took(cluster, name, grow, tmp_path):
    path = checkpoint_after(1, Run(cluster, name, repeat=[0.2]), tmp_path)
    with pytest.raises(RefusedError, match=r"epoch 2 would go from 0\.8 to 1\.2"):
        fit(Run(cluster, name, repeat=[0.4]), None, path, max_epochs=3)


def test_lightning_resumes_in_mid_epoch_after_a_takedown(cluster, name, grow, tmp_path):
    whole = fit(Run(cluster, name), tmp_path)
    path = next(path for path, done in whole.saved.items() if done == SIZE)
    gone = {order()[at][1] for at in (0, SIZE - 1, SIZE, COUNT - 1)}
    seen = fit(Run(cluster, name, exclude={f"{name}-0": gone}), None, path).seen
    assert seen == [each for each in order()[SIZE:] if each[1] not in gone]


class SeveralLoaders(OneWeight):
    def __init__(self, client, requests):
        super().__init__()
        self.client, self.requests = client, requests

    def train_dataloader(self):
        return {
            name: loader_of(next(self.client.epochs(name, [self.current_epoch], seed=7, **options)))
            for name, options in self.requests.items()
        }

    def training_step(self, _batch):
        return self.weight * 1


@pytest.mark.parametrize(
    ("first", "then"),
    [([0, 1], [0, 1]), ([0], [0, 1]), ([0, 1], [0]), ([0, 1], [1, 0])],
    ids=["same", "added", "removed", "swapped"],
)
def test_lightning_checks_a_holdout_whatever_the_other_loaders(
    cluster, name, grow, tmp_path, first, then
):
    def fit_on(datasets, options_of_0, epochs, path=None):
        requests = {f"{name}-{each * COUNT}": {} if each else options_of_0 for each in datasets}
        trainer = lightning.Trainer(
            **devices(),
            barebones=True,
            callbacks=[EpochCallback()],
            reload_dataloaders_every_n_epochs=1,
            max_epochs=epochs,
        )
        trainer.fit(SeveralLoaders(client_of(cluster), requests), ckpt_path=path)
        return trainer

    grow()
    (before := fit_on(first, HOLDOUT, 1)).save_checkpoint(path := tmp_path / "last")
    assert fit_on(then, HOLDOUT, 2, path).global_step > before.global_step
    with pytest.raises(RefusedError, match="no holdout"):
        fit_on(then, {}, 2, path)
