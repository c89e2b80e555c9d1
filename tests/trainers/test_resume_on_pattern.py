"""A resumed run is made of the datasets that it began with, whatever its pattern matches now."""

import itertools

import pytest
from plain_epochs import client_of
from training import (
    COUNT,
    EPOCHS,
    SIZE,
    Accelerate,
    Fabric,
    Plain,
    Stateful,
    fit,
    loader_of,
    numbers,
    order,
    run,
)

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


@pytest.mark.parametrize("framework", [Plain, Fabric, Accelerate])
def test_a_state_brings_its_datasets_back(cluster, name, grow, tmp_path, framework):
    seen = []
    for first, stop in itertools.pairwise([None, (0, SIZE), (1, "start"), (1, "after"), None]):
        run(framework(tmp_path), Run(cluster, name), first, stop, seen)
        grow()
    assert seen == order()


def test_a_bookmarks_match_spares_the_cluster_an_epoch_of_the_new_one(
    cluster, name, grow, tmp_path
):
    def epochs_of(framework):
        numbers, match = range(framework.bookmark.epoch, EPOCHS), framework.bookmark.match
        return client_of(cluster).epochs(f"{name}-*", numbers, seed=7, match=match)

    first, second = Accelerate(tmp_path), Accelerate(tmp_path)
    next(iter(first.make(next(epochs_of(first)))))
    first.save()
    grow()
    second.restore()
    seen = []
    for epoch in epochs_of(second):
        assert len(epoch) == COUNT
        seen += [(epoch.number, x) for batch in second.make(epoch) for x in batch.tolist()]
    assert seen == order()[SIZE:]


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

    first = make()
    next(_loop := iter(first))
    grow()
    second = make()
    next(iter(second))
    second.load_state_dict(first.state_dict())
    assert [(0, x) for batch in second for x in batch.tolist()] == order()[SIZE:COUNT]


def test_the_state_of_another_request_changes_nothing(cluster, name, grow):
    state = loader_of(Run(cluster, name, repeat=[2])[0]).state_dict()
    grow()
    epochs = Run(cluster, name)
    with pytest.raises(ValueError, match="not of this epoch"):
        loader_of(epochs[0]).load_state_dict(state)
    assert len(epochs[1]) == 2 * COUNT


def test_other_loaders_need_the_match(cluster, name, grow, tmp_path):
    seen, first = [], Stateful(tmp_path)
    run(first, Run(cluster, name), None, (0, SIZE), seen)
    grow()
    with pytest.raises(ValueError, match="give `epochs` the `match`"):
        run(Stateful(tmp_path), Run(cluster, name), (0, SIZE), None, seen)
    match = first.loader.dataset.batches.epoch.match
    run(Stateful(tmp_path), Run(cluster, name, match=match), (0, SIZE), None, seen)
    assert seen == order()


def test_a_state_brings_its_datasets_back_in_other_shards(cluster, name, grow, tmp_path):
    seen = []
    run(Plain(tmp_path), Run(cluster, name, shards=2), None, (0, SIZE), seen)
    grow()
    run(Plain(tmp_path), Run(cluster, name, shards=5), (0, SIZE), None, seen)
    assert seen == order()


@pytest.mark.parametrize("framework", [Plain, Accelerate])
def test_a_state_brings_back_the_datasets_of_a_mixture(cluster, name, grow, tmp_path, framework):
    seen = []
    for first, stop in itertools.pairwise([None, (0, SIZE), (1, "start"), (1, "after"), None]):
        run(framework(tmp_path), Run(cluster, name, mixture=lambda _: {}), first, stop, seen)
        grow()
    assert seen == order()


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
