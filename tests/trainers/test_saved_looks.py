"""A state that may be a look's is refused wherever the run's other calls show that."""

import copy
import itertools

import pytest
from training import StatefulDataLoader, accelerate, loader_of, numbers, torch

from eshuf.torch import Bookmark
from eshuf.train.place import places_in

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("failed_loaders")]

WORKERS = [{}, {"num_workers": 1}, {"num_workers": 1, "persistent_workers": True}]


def take(loader, count=None):
    return len([*itertools.islice(loader, count)])


@pytest.fixture(params=["a folder", "a series"])
def make(epochs, request):
    """Loaders of ten batches."""
    epochs[0].is_in_series = request.param == "a series"
    return lambda: loader_of(epochs[0], 10)


@pytest.mark.parametrize("kind", ["EpochLoader", "numbered", "plain", *WORKERS], ids=str)
@pytest.mark.parametrize("trained", [4, None])
def test_a_look_after_a_longer_loop_is_not_saved(make, kind, trained):
    owner = loader = make()
    if kind == "numbered":
        loader.set_epoch(0)
    elif kind == "plain":
        loader = torch.utils.data.DataLoader(owner := loader.dataset, None)
    elif kind in WORKERS:
        owner = loader = StatefulDataLoader(loader.dataset, None, **kind)
    take(loader, trained)
    if not (trained or kind == "numbered" or loader.dataset.batches.epoch.is_in_series):
        take(loader, 1)  # A second pass may stop at its first step, and must be saved.
        assert [each.consumed for each in places_in(owner.state_dict())] == [10]
        return
    for _ in range(2):
        next(iter(loader))
        with pytest.raises(RuntimeError, match="would repeat the pass"):
            owner.state_dict()
    assert len([owner.state_dict() for _ in loader]) == 10


def test_a_loop_that_is_left_at_its_first_step_is_saved(make):
    first, second = make(), make()
    for number, count in enumerate([None, 1]):
        first.set_epoch(number)
        take(first, count)
    second.load_state_dict(first.state_dict())
    second.set_epoch(1)
    assert take(second) == 9


def test_a_first_number_does_not_excuse_a_saved_look(make):
    next(iter(loader := make()))
    loader.state_dict()
    loader.set_epoch(0)
    with pytest.raises(RuntimeError, match="would skip a batch"):
        take(loader)


@pytest.mark.parametrize("looks_first", [False, True])
@pytest.mark.parametrize("has_bookmark", [False, True])
def test_a_run_that_looks_does_not_resume_from_its_look(make, looks_first, has_bookmark):
    def owner_of(loader):
        (bookmark := Bookmark()).follow(loader if has_bookmark else make())
        return bookmark if has_bookmark else loader

    saving, loading = owner_of(first := make()), owner_of(second := make())
    next(iter(first))
    steps = [lambda: loading.load_state_dict(saving.state_dict()), lambda: next(iter(second))]
    for step in reversed(steps) if looks_first else steps:
        step()
    second.set_epoch(0)
    with pytest.raises(RuntimeError, match="resume from another checkpoint"):
        take(second)


@pytest.mark.parametrize("numbered", [False, True], ids=["in a series", "numbered"])
def test_a_preview_of_a_loaded_state_does_not_make_its_pass_come_again(epochs, numbered):
    epochs[0].is_in_series = not numbered
    (loader := loader_of(epochs[0], 10)).load_state_dict(loader.dataset.batches.state(40))
    if numbered:
        loader.set_epoch(0)
    take(loader, 3)
    with pytest.raises(RuntimeError, match="begin the pass again"):
        take(loader)


@pytest.mark.parametrize(("trained", "is_within"), [(None, False), (7, False), (7, True)])
def test_a_preview_after_a_longer_loop_of_a_numbered_pass_is_not_saved(make, trained, is_within):
    (loader := make()).set_epoch(0)
    take(loop := iter(loader), trained)
    if not is_within:
        del loop
    take(loader, 2)
    loop = None
    with pytest.raises(RuntimeError, match="would repeat the pass"):
        loader.state_dict()
    assert len([loader.state_dict() for _ in loader]) == 10


@pytest.mark.parametrize("given", [[0, 1], [0, 0], [None, None]], ids=str)
def test_a_shorter_pass_after_a_longer_one_is_saved(make, given):
    loader = make()
    for number, count in zip(given, [7, 2], strict=True):
        if number is not None:
            loader.set_epoch(number)
        take(loader, count)
    assert loader.state_dict()["consumed"] == 20


def test_a_preview_within_the_last_step_does_not_outlast_its_loop(make):
    for _ in (loader := make()):
        take(loader, 2)
    assert loader.state_dict()["consumed"] == 100


def test_a_look_within_a_stateful_loop_without_workers_leaves_its_state(make):
    first, second = (StatefulDataLoader(make().dataset, None) for _ in range(2))
    second.load_state_dict([(next(iter(first)), first.state_dict()) for _ in first][3][1])
    assert take(second) == 6


def test_a_look_at_the_last_batch_of_a_stateful_loader_without_workers_repeats_nothing(make):
    first, second = (StatefulDataLoader(make().dataset, None) for _ in range(2))
    second.load_state_dict([first.state_dict() for _ in first][8])
    next(iter(second))
    with pytest.raises(RuntimeError, match="one batch from the loaded state"):
        take(second)


@pytest.fixture(params=[*WORKERS, "dispatched"], ids=str)
def prepare(epochs, request):
    def prepared():
        dispatches = request.param == "dispatched"
        config = accelerate.DataLoaderConfiguration(
            use_stateful_dataloader=True, dispatch_batches=dispatches
        )
        dataset, options = loader_of(epochs[0], 10).dataset, {} if dispatches else request.param
        loader = torch.utils.data.DataLoader(dataset, None, collate_fn=numbers, **options)
        return accelerate.Accelerator(cpu=True, dataloader_config=config).prepare(loader)

    return prepared


@pytest.mark.parametrize("done", [1, 5, 8, 9])
def test_a_prepared_loader_resumes_but_not_after_a_look(prepare, done):
    first, second, third = prepare(), prepare(), prepare()
    state = [copy.deepcopy(first.state_dict()) for _ in first][done - 1]
    second.load_state_dict(copy.deepcopy(state))
    assert [take(second), take(second)] == [10 - done, 10]
    third.load_state_dict(state)
    next(iter(third))
    with pytest.raises(RuntimeError, match="let each loop run to its end"):
        next(iter(third))


def test_a_look_within_a_prepared_loop_is_refused_and_leaves_its_state(prepare):
    first, second = prepare(), prepare()
    take(_loop := iter(first), 5)
    with pytest.raises(RuntimeError, match="let each loop run to its end"):
        next(iter(first))
    second.load_state_dict(first.state_dict())
    assert take(second) == 5
