"""Whatever a program does with its loaders, each loop gives what a plain list says, or raises."""

import gc
import itertools
import multiprocessing
import os
import random
import sys

import pytest
from test_python import plain_batches, shuffled_folder
from test_python_torch import ORDER, RECORDS, SIZE, failed_loaders, stateful, steps  # noqa: F401

from eshuf import UnavailableError, open_folder
from eshuf.folder_epoch import FolderEpoch

pytest.importorskip("torchdata")

import torch
from torch.utils.data import DataLoader

from eshuf.torch import EpochDataset, EpochLoader

pytestmark = pytest.mark.filterwarnings("ignore:This DataLoader will create", "ignore:'set_vital'")

BAD = ORDER[40]


@pytest.fixture(scope="module")
def epoch(eshuf, tmp_path_factory):
    return open_folder(shuffled_folder(eshuf, tmp_path_factory.mktemp("epoch"), RECORDS))


def refuse_bad(records):
    if BAD in records:
        raise OSError("a bad record")
    return records


class Ranks:
    """The loaders of a run, beside the model: a position, and whether it was loaded."""

    def __init__(self, epoch, dice):
        self.size, self.tail = dice.choice([7, 12, 50]), dice.choice(["drop", "pad", "short"])
        ranks, workers = dice.choice([1, 2, 3]), dice.choice([0, 0, 0, 1, 2])
        self.refuses = ranks == 1 and dice.random() < 0.5
        options = {"num_workers": workers, "persistent_workers": workers and dice.random() < 0.5}
        options |= {"collate_fn": refuse_bad} if self.refuses else {}
        self.loaders = [
            EpochLoader(
                EpochDataset(epoch, self.size, tail=self.tail, rank=r, ranks=ranks), **options
            )
            for r in range(ranks)
        ]
        self.consumed, self.loaded, self.loops = 0, False, []
        self.described = None  # The loop whose position the state has.

    def load(self, state, consumed):
        for loader in self.loaders:
            loader.load_state_dict(state)
        self.consumed, self.loaded, self.loops = consumed, True, []

    def set_epoch(self, number):
        for loader in self.loaders:
            loader.sampler.set_epoch(number)
        self.consumed *= self.loaded

    def start(self, count):
        self.consumed, self.loaded = self.consumed * self.loaded, False
        self.loops.append([[iter(loader) for loader in self.loaders], self.consumed, "open"])
        self.described = self.loops[-1]
        self.advance(self.loops[-1], count)

    def advance(self, loop, count):
        iterators, start, condition = loop
        if condition == "bypassed":
            loop[2] = "open"
            for each in iterators:
                with pytest.raises(RuntimeError, match="of another loop"):
                    next(each)
        left = plain_batches(ORDER, self.size, self.tail, start) if start < len(ORDER) else []
        for expected in left[:count]:
            loop[1] += self.size
            if self.refuses and BAD in expected:
                with pytest.raises(OSError, match="a bad record"):
                    next(iterators[0])
            else:
                assert next(steps(iterators)) == expected
                self.consumed, self.described = min(loop[1], len(ORDER)), loop
        if count > len(left):
            assert [list(each) for each in iterators] == [[]] * len(iterators)
            loop[2] = "ended"

    def states(self):
        for loop in self.loops:
            if loop is not self.described and loop[2] == "open":
                loop[2] = "bypassed"
        return [loader.state_dict() for loader in self.loaders]


@pytest.mark.parametrize("seed", range(12))
def test_any_sequence_of_calls_follows_the_model(epoch, seed):
    dice, numbers = random.Random(seed), itertools.count()
    ranks = Ranks(epoch, dice)
    saved = [(ranks.loaders[0].state_dict(), 0)]
    for _ in range(60):
        count = dice.choice([1, 1, 3, 100])
        match dice.choice(["start", "go on", "break", "unused", "load", "set_epoch", "restart"]):
            case "start":
                ranks.start(count)
            case "go on" if ranks.loops:
                ranks.advance(dice.choice(ranks.loops), count)
            case "break" if ranks.loops:
                ranks.loops.pop()
            case "unused":
                iter(ranks.loaders[0])
            case "load":
                ranks.load(*dice.choice(saved))
            case "set_epoch":
                ranks.set_epoch(next(numbers))
            case "restart":
                ranks = Ranks(epoch, dice)
                ranks.load(*saved[-1])
        states = ranks.states()
        assert {state["consumed"] for state in states} == {ranks.consumed}
        if ranks.consumed != saved[-1][1]:
            saved.append((dice.choice(states), ranks.consumed))


def dataset_of(epoch):
    return EpochDataset(epoch, SIZE, tail="drop")


def plain(dataset, **options):
    return DataLoader(dataset, batch_size=None, **options)


EXPECTED = plain_batches(ORDER, SIZE, "drop")


def test_a_state_of_0_2_0_loads(epoch):
    loader = EpochLoader(dataset_of(epoch))
    loader.load_state_dict({"manifest": epoch.digest, "consumed": 2 * SIZE, "loop": 3})
    loader.sampler.set_epoch(0)
    assert list(loader) == EXPECTED[2:]


def test_a_loop_does_not_outlast_a_load(epoch):
    loader = EpochLoader(dataset_of(epoch))
    loop = iter(loader)
    next(loop)
    loader.load_state_dict(loader.state_dict())
    with pytest.raises(RuntimeError, match="begin a new loop"):
        next(loop)
    assert list(loader) == EXPECTED[1:]


@pytest.mark.parametrize("kind", [EpochLoader, plain])
def test_a_worker_that_starts_after_a_peek_and_a_load_leaves_the_state(epoch, kind):
    loaded, began = multiprocessing.Event(), multiprocessing.Event()

    def collate(records):
        if torch.utils.data.get_worker_info().id:
            began.set()
        return records

    loader = kind(
        dataset_of(epoch),
        collate_fn=collate,
        num_workers=2,
        persistent_workers=True,
        worker_init_fn=lambda worker: worker and loaded.wait(),
    )
    next(iter(loader))
    owner = loader if kind is EpochLoader else loader.dataset
    owner.load_state_dict({"manifest": epoch.digest, "consumed": 4 * SIZE})
    loaded.set()
    began.wait()
    assert [list(loader), list(loader)] == [EXPECTED[4:], EXPECTED]


@pytest.mark.parametrize("workers", [0, 2])
@pytest.mark.usefixtures("failed_loaders")
def test_a_failed_read_is_tried_again_and_never_ends_a_loop(epoch, monkeypatch, workers):
    def fail(*_):
        raise UnavailableError("for now")

    ours = iter(EpochLoader(dataset_of(epoch), num_workers=workers))
    with monkeypatch.context() as broken:
        broken.setattr(FolderEpoch, "read", fail)
        other = iter(plain(dataset_of(epoch), num_workers=workers))
        for loop in [ours] * 2 + [other] * 5:
            with pytest.raises(UnavailableError):
                next(loop)
    assert list(ours) == EXPECTED


def test_a_stop_iteration_in_collate_does_not_end_a_loop(epoch):
    with pytest.raises(RuntimeError, match="StopIteration"):
        list(EpochLoader(dataset_of(epoch), lambda _: next(iter([]))))


@pytest.mark.parametrize("workers", [0, 1])
def test_a_resume_leaves_the_random_numbers_alone(epoch, workers):
    loader = EpochLoader(dataset_of(epoch), num_workers=workers)
    trace = [(torch.rand(1), loader.state_dict(), torch.get_rng_state()) for _ in loader]
    loader.load_state_dict(trace[2][1])
    torch.set_rng_state(trace[2][2])
    assert [torch.rand(1) for _ in loader] == [step[0] for step in trace[3:]]


def test_persistent_workers_end_with_their_loader(epoch, request):
    gc.disable()
    request.addfinalizer(gc.enable)
    loader = EpochLoader(
        dataset_of(epoch), lambda _: os.getpid(), num_workers=2, persistent_workers=True
    )
    workers = {*loader, *loader}
    assert len(workers) == 2
    del loader
    assert not workers & {child.pid for child in multiprocessing.active_children()}


@pytest.mark.parametrize(
    ("kind", "start"), [(EpochLoader, "fork"), (stateful, "fork"), (plain, "spawn")]
)
@pytest.mark.usefixtures("failed_loaders")
def test_batches_out_of_order_are_refused(epoch, kind, start):
    with pytest.raises(ValueError, match="in_order=False"):
        list(kind(dataset_of(epoch), num_workers=2, in_order=False, multiprocessing_context=start))


@pytest.mark.parametrize("start", ["fork", "spawn"])
def test_a_worker_that_misses_the_resumed_loop_does_not_shorten_the_next(epoch, start):
    dataset = dataset_of(epoch)
    dataset.load_state_dict({"manifest": epoch.digest, "consumed": 4 * SIZE})
    options = {"num_workers": 2, "multiprocessing_context": start}
    torch.manual_seed(0)
    assert next(iter(plain(dataset, worker_init_fn=await_the_end, **options))) == EXPECTED[4]
    torch.manual_seed(0)
    assert list(plain(dataset, **options)) == EXPECTED


def await_the_end(worker):
    """Keeps all but the first worker from starting until their loop is over."""
    if worker:
        sys._getframe(1).f_locals["done_event"].wait()


def test_a_state_reaches_persistent_workers_after_another_loaders_loops(epoch):
    dataset = dataset_of(epoch)
    loader, other = (plain(dataset, num_workers=1, persistent_workers=True) for _ in range(2))
    assert [*map(list, [loader, other, other])] == [EXPECTED] * 3
    dataset.load_state_dict({"manifest": epoch.digest, "consumed": 4 * SIZE})
    assert [list(loader), list(other)] == [EXPECTED[4:], EXPECTED]


def test_a_state_that_describes_a_look_within_a_loop_is_reported(epoch):
    loader = EpochLoader(dataset_of(epoch))
    loop = iter(loader)
    assert [next(loop), next(iter(loader)), next(loop)] == [EXPECTED[0], *EXPECTED[:2]]
    assert (loader.state_dict()["consumed"], next(loop)) == (2 * SIZE, EXPECTED[2])
    next(iter(loader))
    loader.state_dict()
    with pytest.raises(RuntimeError, match="of another loop"):
        next(loop)


CANNOT_LEARN = pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="no code of eshuf runs in the rank's process"
)


@pytest.mark.parametrize("kind", [EpochLoader, pytest.param(plain, marks=CANNOT_LEARN)])
def test_persistent_workers_follow_a_new_rank(epoch, monkeypatch, kind):
    loader = kind(dataset_of(epoch), num_workers=1, persistent_workers=True)
    next(iter(loader))
    monkeypatch.setenv("RANK", "1")
    monkeypatch.setenv("WORLD_SIZE", "2")
    batches = list(loader)
    del loader  # A failure's traceback would keep its worker.
    assert batches == [batch[SIZE // 2 :] for batch in EXPECTED]


def test_plain_persistent_workers_keep_a_given_rank(epoch, monkeypatch):
    dataset = EpochDataset(epoch, SIZE, tail="drop", rank=1, ranks=2)
    loader = plain(dataset, num_workers=1, persistent_workers=True)
    next(iter(loader))
    monkeypatch.setenv("RANK", "1")
    monkeypatch.setenv("WORLD_SIZE", "2")
    assert list(loader) == [batch[SIZE // 2 :] for batch in EXPECTED]


def test_a_plain_loop_goes_on_after_a_look_but_not_after_its_state(epoch):
    loader = plain(dataset_of(epoch))
    next(kept := iter(loader))
    loop = iter(loader)
    assert [next(loop), next(iter(loader)), next(loop)] == [EXPECTED[0], *EXPECTED[:2]]
    assert (loader.dataset.state_dict()["consumed"], next(loop)) == (2 * SIZE, EXPECTED[2])
    next(iter(loader))
    loader.dataset.state_dict()
    for each in loop, loop, kept:
        with pytest.raises(RuntimeError, match="of another loop"):
            next(each)
    assert list(loader) == EXPECTED


def test_a_loop_without_workers_begins_at_its_first_batch(epoch):
    loader = plain(dataset_of(epoch))
    first, second = iter(loader), iter(loader)
    loader.dataset.load_state_dict({"manifest": epoch.digest, "consumed": 4 * SIZE})
    assert [list(first), list(second)] == [EXPECTED[4:], EXPECTED]
