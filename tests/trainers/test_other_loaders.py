"""A look at a batch never moves the place of another library's loader that has workers."""

import itertools

import pytest
from training import StatefulDataLoader, torch

from eshuf.torch import EpochDataset

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("failed_loaders")]


class Wrapper(torch.utils.data.ChainDataset):
    def state_dict(self):
        return {"inner": self.datasets[0].state_dict()}

    def load_state_dict(self, state):
        self.datasets[0].load_state_dict(state["inner"])


@pytest.fixture(params=["bare", "wrapped"])
def make(epochs, request):
    """Loaders of ten batches."""

    def loader(kind=StatefulDataLoader, **options):
        dataset = EpochDataset(epochs[0], 10, tail="drop")
        dataset = dataset if request.param == "bare" else Wrapper([dataset])
        return kind(dataset, None, num_workers=1, **options)

    return loader


def take(loop, count=None):
    return len([*itertools.islice(loop, count)])


def test_a_look_within_the_loop_of_a_stateful_loaders_workers_leaves_its_state(make):
    first, second = make(), make()
    loop = iter(first)
    for left in 6, 2:
        take(loop, 4)
        next(iter(first))
        second.load_state_dict(first.state_dict())
        assert take(second) == left


def test_no_state_is_given_after_an_inner_loop_until_its_own_goes_on(make):
    take(loop := iter(loader := make()), 4)
    take(loader, 3)
    with pytest.raises(RuntimeError, match="of another loop"):
        loader.state_dict()
    next(loop)
    (resumed := make()).load_state_dict(loader.state_dict())
    assert take(resumed) == 5


def test_no_state_is_given_while_a_look_is_kept_and_its_loop_has_not_gone_on(make):
    first, second = make(), make()
    take(loop := iter(first), 4)
    next(_kept := iter(first))
    with pytest.raises(RuntimeError, match="of another loop"):
        first.state_dict()
    next(loop)
    second.load_state_dict(first.state_dict())
    assert take(second) == 5


@pytest.mark.parametrize("kind", [StatefulDataLoader, torch.utils.data.DataLoader])
def test_a_loop_whose_persistent_workers_served_a_look_is_refused(make, kind):
    take(loop := iter(loader := make(kind, persistent_workers=True)), 4)
    next(iter(loader))
    if kind is StatefulDataLoader:
        with pytest.raises(RuntimeError, match="of another loop"):
            loader.state_dict()
    with pytest.raises(RuntimeError, match="would repeat the epoch"):
        next(loop)


def test_a_loop_that_is_left_after_such_a_look_has_no_state(make):
    for step, _ in enumerate(loader := make(persistent_workers=True)):
        if step == 3:
            next(iter(loader))
            break
    with pytest.raises(RuntimeError, match="of another loop"):
        loader.state_dict()


@pytest.mark.parametrize("persistent", [False, True])
def test_a_loop_is_refused_after_the_state_of_a_look_was_saved(make, persistent):
    next(iter(loader := make(persistent_workers=persistent)))
    loader.state_dict()
    with pytest.raises(RuntimeError, match="would skip a batch"):
        iter(loader)


@pytest.mark.parametrize("persistent", [False, True])
def test_loops_may_follow_a_look_a_loop_that_was_left_and_a_load(make, persistent):
    (loader := make(persistent_workers=persistent)).state_dict()
    next(iter(loader))
    take(loop := iter(loader), 4)
    take(loop := iter(loader), 1)
    state = loader.state_dict()
    assert take(loop, 5) == 5
    loader.load_state_dict(state)
    loader.state_dict()
    assert [len([loader.state_dict() for _ in loader]), take(loader)] == [9, 10]


@pytest.mark.parametrize("persistent", [False, True])
@pytest.mark.parametrize(("has_looked", "left"), [(True, 0), (False, 1)])
def test_a_look_after_a_resume_at_the_end_repeats_nothing(make, persistent, has_looked, left):
    first, second = (make(persistent_workers=persistent) for _ in range(2))
    if has_looked:
        next(iter(first))
    second.load_state_dict(state := [first.state_dict() for _ in first][9 - left])
    next(iter(second), None)
    with pytest.raises(RuntimeError, match="one batch from the loaded state"):
        iter(second)
    second.load_state_dict(state)
    assert take(second) == left
    assert has_looked or take(second) == 10


def test_after_one_resumed_batch_another_loop_can_only_be_a_look(make):
    first, second = make(), make()
    second.load_state_dict(state := [first.state_dict() for _ in first][3])
    assert len([next(iter(second)) for _ in second]) == 6
    second.load_state_dict(state)
    next(loop := iter(second))
    next(loop := iter(second))
    for call in second.state_dict, loop.__next__:
        with pytest.raises(RuntimeError, match="loader of their own"):
            call()


class Foreign(torch.utils.data.IterableDataset):
    def __iter__(self):
        return iter(range(5))


def test_a_loader_of_other_data_does_what_it_always_did(epochs):
    EpochDataset(epochs[0], 10, tail="drop")
    loader = StatefulDataLoader(Foreign(), None, num_workers=1, persistent_workers=True)
    take(loop := iter(loader), 3)
    next(iter(loader))
    assert loop is loader._iterator
    assert (loader.state_dict() == loop.state_dict(), [*loop]) == (True, [1, 2, 3, 4])
