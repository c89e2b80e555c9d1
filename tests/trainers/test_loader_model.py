"""Whatever a program does with its loaders, each loop gives what a plain list says, or raises."""

import gc
import itertools
import multiprocessing
import os
import random
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest
from plain_epochs import plain_batches, shuffled_folder

import made_up
import reference
from eshuf import UnavailableError, open_folder
from eshuf.read.folder_epoch import FolderEpoch
from eshuf.train.place import Place

pytest.importorskip("torchdata")

import torch
from torch.utils.data import DataLoader
from torchdata.stateful_dataloader import StatefulDataLoader

from eshuf.torch import EpochDataset, EpochLoader

pytestmark = pytest.mark.filterwarnings("ignore:This DataLoader will create", "ignore:'set_vital'")

RECORDS = made_up.typical(103)
ORDER = reference.shuffle(RECORDS, 7)
SIZE = 12
BAD = ORDER[40]


@pytest.fixture(scope="module")
def epoch(eshuf, tmp_path_factory):
    return open_folder(shuffled_folder(eshuf, tmp_path_factory.mktemp("epoch"), RECORDS))


def stateful(dataset, **options):
    return StatefulDataLoader(dataset, batch_size=None, **options)


def steps(ranks):
    return (list(itertools.chain(*step)) for step in zip(*ranks, strict=True))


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
        self.consumed, self.loaded, self.loops = 0, None, []
        self.looked = False  # A loop has taken just one batch from the loaded position.
        self.takes_looks = False
        self.refusal = None  # Of the next loop, since a saved state would not fit it.
        self.described = None  # The loop whose position the state has.

    def load(self, state, consumed):
        """As from within a loop. Those from between passes have tests of their own."""
        state = {name: state[name] for name in ("manifest", "consumed")}
        for loader in self.loaders:
            loader.load_state_dict(state)
        self.consumed, self.loaded, self.looked = consumed, consumed, False
        self.loops, self.described, self.takes_looks = [], None, False
        self.refusal = None

    def set_epoch(self, number):
        for loader in self.loaders:
            loader.sampler.set_epoch(number)
        self.consumed, self.described = self.loaded or 0, None

    def start(self, count):
        is_unclear = self.loaded and self.looked and all(each.ended for each in self.loops)
        if self.refusal or is_unclear:
            for loader in self.loaders:
                with pytest.raises(RuntimeError, match=self.refusal or "one batch from the loaded"):
                    next(iter(loader))
            return
        self.consumed = self.loaded or 0
        iterators = [iter(loader) for loader in self.loaders]
        self.described = SimpleNamespace(iterators=iterators, given=0, ended=False)
        self.described.bypassed = self.described.saved = False
        self.described.next = self.described.consumed = self.consumed
        self.loops.append(self.described)
        self.advance(self.described, count)

    def advance(self, loop, count):
        if loop.bypassed:
            for each in loop.iterators:
                with pytest.raises(RuntimeError, match="of another loop"):
                    next(each)
            return
        start = loop.next
        left = plain_batches(ORDER, self.size, self.tail, start) if start < len(ORDER) else []
        for expected in left[:count]:
            loop.next += self.size
            self.loaded = None if loop.given else self.loaded
            if self.refuses and BAD in expected:
                with pytest.raises(OSError, match="a bad record"):
                    next(loop.iterators[0])
            else:
                assert next(steps(loop.iterators)) == expected
                self.consumed = loop.consumed = min(loop.next, len(ORDER))
                self.described, self.looked, loop.given = loop, True, loop.given + 1
                if expected is left[-1] and not self.takes_looks:
                    self.loaded = None
        if count > len(left):
            assert [list(each) for each in loop.iterators] == [[]] * len(loop.iterators)
            if not loop.ended:
                self.loaded = self.loaded if self.takes_looks and not loop.given else None
                self.looked = True
            self.end(loop)
        if self.described is None:
            self.consumed = self.loaded or 0

    def end(self, loop):
        """After a look, the position is again that of the loop that has come furthest."""
        if loop.ended:
            return
        loop.ended, latest = True, self.described
        if loop.bypassed:
            return
        if loop.given == 1 and self.has_more(loop.consumed) and all(x.ended for x in self.loops):
            self.takes_looks = True
            self.refusal = "would skip a batch" if loop.saved else self.refusal
        others = self.running()
        if latest is loop and loop.given < 2 and others:
            self.described = max(others, key=lambda each: (each.given, each.consumed))
        elif latest and not latest.ended and latest.given < 2 <= loop.given:
            self.described = loop
        self.consumed = self.described.consumed if self.described else self.consumed

    def leave(self):
        self.end(loop := self.loops.pop())
        loop.iterators.clear()
        if self.refuses or loop.bypassed:
            gc.collect()  # An error's traceback holds its loop.

    def has_more(self, consumed):
        return consumed < len(ORDER) and plain_batches(ORDER, self.size, self.tail, consumed)

    def running(self):
        return [each for each in self.loops if not each.ended and not each.bypassed]

    def states(self):
        """They are refused if it is unclear which loop trains."""
        if latest := self.described:
            rivals = [each for each in self.running() if each.consumed != self.consumed]
            if (latest.ended or latest.given < 2) and any(each.given > 1 for each in rivals):
                for loader in self.loaders:
                    with pytest.raises(RuntimeError, match="of another loop"):
                        loader.state_dict()
                return []
            for each in rivals:
                each.bypassed = True
            if latest.ended and not self.has_more(self.consumed):
                self.refusal = "would leave this loop out"
            elif latest.given == 1 and all(each.ended for each in self.loops):
                self.refusal = "would skip a batch"
            latest.saved = True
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
                ranks.leave()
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
        assert all(state["consumed"] == ranks.consumed for state in states)
        if states and ranks.consumed != saved[-1][1]:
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


@pytest.mark.filterwarnings("ignore")
def test_a_distributed_checkpoint_of_0_4_0_loads_unless_it_hides_an_end(epoch, tmp_path):
    def resumed(done, number, **more):
        old = {"manifest": epoch.digest, "order": epoch.order, "consumed": done * SIZE, "pass": 1}
        checkpoint.save({"data": old | more}, checkpoint_id=tmp_path / str(done))
        loader = EpochLoader(dataset_of(epoch))
        checkpoint.load({"data": loader}, checkpoint_id=tmp_path / str(done))
        loader.set_epoch(number)
        return loader, old | more

    from torch.distributed import checkpoint

    assert list(resumed(3, 1)[0]) == EXPECTED[3:]
    loader, whole = resumed(len(EXPECTED), 2, ended=True)
    with pytest.raises(RuntimeError, match="from after a loop's end"):
        list(loader)
    loader.load_state_dict(whole)
    assert list(loader) == EXPECTED


def test_a_loop_does_not_outlast_a_load(epoch):
    loader = EpochLoader(dataset_of(epoch))
    loop = iter(loader)
    next(loop)
    loader.load_state_dict(loader.state_dict())
    with pytest.raises(RuntimeError, match="begin a new loop"):
        next(loop)
    assert list(loader) == EXPECTED[1:]


def test_a_worker_that_starts_after_a_peek_and_a_load_leaves_the_state(epoch):
    loaded, began = multiprocessing.Event(), multiprocessing.Event()

    def collate(records):
        if torch.utils.data.get_worker_info().id:
            began.set()
        return records

    loader = EpochLoader(
        dataset_of(epoch),
        collate_fn=collate,
        num_workers=2,
        persistent_workers=True,
        worker_init_fn=lambda worker: worker and loaded.wait(),
    )
    next(iter(loader))
    loader.load_state_dict({"manifest": epoch.digest, "consumed": 4 * SIZE})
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
@pytest.mark.parametrize("running", [False, True])
@pytest.mark.usefixtures("failed_loaders")
def test_loader_workers_refuse_a_datasets_state_and_leave_it(epoch, start, running):
    dataset = dataset_of(epoch)
    loader = plain(dataset, num_workers=1, persistent_workers=True, multiprocessing_context=start)
    if running:
        assert list(loader) == EXPECTED
    dataset.load_state_dict({"manifest": epoch.digest, "consumed": 4 * SIZE})
    with pytest.raises(RuntimeError, match="load it into an EpochLoader"):
        list(loader)
    assert list(EpochLoader(dataset, num_workers=1)) == EXPECTED[4:]


@pytest.fixture
def sharing_by_files():
    usual = torch.multiprocessing.get_sharing_strategy()
    yield lambda: torch.multiprocessing.set_sharing_strategy("file_system")
    torch.multiprocessing.set_sharing_strategy(usual)


@pytest.mark.usefixtures("failed_loaders")
def test_workers_see_a_state_after_a_change_of_the_sharing_strategy(epoch, sharing_by_files):
    kept = plain(dataset_of(epoch), num_workers=1, persistent_workers=True)
    assert list(kept) == EXPECTED
    sharing_by_files()
    assert (
        list(plain(dataset_of(epoch), num_workers=1, multiprocessing_context="spawn")) == EXPECTED
    )
    kept.dataset.load_state_dict({"manifest": epoch.digest, "consumed": 4 * SIZE})
    with pytest.raises(RuntimeError, match="load it into an EpochLoader"):
        list(kept)


@pytest.mark.parametrize("kind", [EpochLoader, plain])
def test_a_look_within_a_loop_does_not_move_its_state(epoch, kind):
    loader = kind(dataset_of(epoch))
    owner, loop = loader if kind is EpochLoader else loader.dataset, iter(loader)
    assert [next(loop), next(loop), next(iter(loader))] == [*EXPECTED[:2], EXPECTED[0]]
    assert (owner.state_dict()["consumed"], next(loop)) == (2 * SIZE, EXPECTED[2])
    next(kept := iter(loader))
    with pytest.raises(RuntimeError, match="of another loop"):
        owner.state_dict()
    assert (next(loop), owner.state_dict()["consumed"]) == (EXPECTED[3], 4 * SIZE)
    for _ in range(2):
        with pytest.raises(RuntimeError, match="of another loop"):
            next(kept)
    assert [list(loop), list(loader)] == [EXPECTED[4:], EXPECTED]


def test_a_loop_is_refused_after_the_state_of_a_look_was_saved(epoch):
    loader = EpochLoader(dataset_of(epoch))
    next(iter(loader))
    loader.state_dict()
    with pytest.raises(RuntimeError, match="would skip a batch"):
        next(iter(loader))


@pytest.mark.parametrize("numbered_by", ["set_epoch", "series"])
def test_a_look_leaves_a_loaded_state_to_the_loop_of_its_pass(epoch, monkeypatch, numbered_by):
    monkeypatch.setattr(epoch, "is_in_series", numbered_by == "series")
    loader = EpochLoader(dataset_of(epoch))
    loader.load_state_dict({"manifest": epoch.digest, "consumed": 4 * SIZE})
    if numbered_by == "set_epoch":
        loader.set_epoch(3)
    assert [next(iter(loader)), *loader] == [EXPECTED[4], *EXPECTED[4:]]


@pytest.mark.parametrize(
    ("kind", "workers", "persistent"),
    [(EpochLoader, 0, False), (stateful, 0, False), (stateful, 2, False), (stateful, 2, True)],
)
@pytest.mark.usefixtures("failed_loaders")
def test_a_look_at_a_loaded_state_never_makes_a_loop_repeat(epoch, kind, workers, persistent):
    options = {"num_workers": workers, "persistent_workers": persistent}
    first, second = (kind(dataset_of(epoch), **options) for _ in range(2))
    second.load_state_dict([first.state_dict() for _ in first][3])
    assert next(iter(second)) == EXPECTED[4]
    with pytest.raises(RuntimeError, match="one batch from the loaded state"):
        next(iter(second))


def test_a_stateful_loader_with_rare_snapshots_goes_on_after_its_resumed_pass(epoch):
    first, second = (
        stateful(dataset_of(epoch), num_workers=1, snapshot_every_n_steps=5) for _ in range(2)
    )
    second.load_state_dict([first.state_dict() for _ in first][4])
    assert [list(second), list(second)] == [EXPECTED[5:], EXPECTED]


def test_the_persistent_workers_of_an_epoch_loader_follow_a_new_rank(epoch, monkeypatch):
    loader = EpochLoader(dataset_of(epoch), num_workers=1, persistent_workers=True)
    next(iter(loader))
    monkeypatch.setenv("RANK", "1")
    monkeypatch.setenv("WORLD_SIZE", "2")
    assert list(loader) == [batch[SIZE // 2 :] for batch in EXPECTED]


@pytest.mark.parametrize(("kind", "start"), [(plain, "fork"), (plain, "spawn"), (stateful, "fork")])
@pytest.mark.usefixtures("failed_loaders")
def test_other_persistent_workers_refuse_to_read_for_an_old_rank(epoch, monkeypatch, kind, start):
    options = {"num_workers": 1, "persistent_workers": True, "multiprocessing_context": start}
    loader = kind(dataset_of(epoch), **options)
    next(iter(loader))
    monkeypatch.setenv("RANK", "1")
    monkeypatch.setenv("WORLD_SIZE", "2")
    with pytest.raises(RuntimeError, match="has since become rank 1 of 2"):
        next(iter(loader))


@pytest.mark.usefixtures("failed_loaders")
def test_a_generator_that_only_one_of_the_workers_would_read_is_refused(epoch):
    def rows():
        for batch in dataset_of(epoch):
            yield {"batch": batch}

    generated = pytest.importorskip("datasets").IterableDataset.from_generator(rows)
    assert [row["batch"] for row in plain(generated, num_workers=1)] == EXPECTED
    with pytest.raises(RuntimeError, match="only its own turns"):
        next(iter(plain(generated, num_workers=2)))


def test_plain_persistent_workers_keep_a_given_rank(epoch, monkeypatch):
    dataset = EpochDataset(epoch, SIZE, tail="drop", rank=1, ranks=2)
    loader = plain(dataset, num_workers=1, persistent_workers=True)
    next(iter(loader))
    monkeypatch.setenv("RANK", "1")
    monkeypatch.setenv("WORLD_SIZE", "2")
    assert list(loader) == [batch[SIZE // 2 :] for batch in EXPECTED]


def test_a_loop_without_workers_begins_at_its_first_batch(epoch):
    loader = plain(dataset_of(epoch))
    first, second = iter(loader), iter(loader)
    loader.dataset.load_state_dict({"manifest": epoch.digest, "consumed": 4 * SIZE})
    assert [list(first), list(second)] == [EXPECTED[4:], EXPECTED]


def test_a_signal_never_finds_a_pass_with_anothers_position(epoch):
    def note(*_):
        place = Place.read(loader.state_dict())
        seen.add((place.pass_number, place.consumed))
        return note

    loader, seen, tracer = EpochLoader(dataset_of(epoch)), set(), sys.gettrace()
    loader.set_epoch(0)
    list(loader)
    sys.settrace(note)
    try:
        loader.set_epoch(1)
    finally:
        sys.settrace(tracer)
    assert seen == {(0, len(EXPECTED) * SIZE), (1, 0)}


def test_many_loaders_keep_few_descriptors(epoch):
    before = len([*Path("/proc/self/fd").iterdir()])
    _kept = [EpochLoader(dataset_of(epoch)) for _ in range(300)]
    assert len([*Path("/proc/self/fd").iterdir()]) - before < 60


def test_a_loader_that_was_made_during_a_validation_works_after_it(epoch):
    with torch.inference_mode():
        loader = EpochLoader(dataset_of(epoch))
    assert list(loader) == EXPECTED


def test_workers_of_the_next_epoch_draw_other_numbers_than_those_of_a_resumed_loop(epochs):
    def draws(epoch, consumed):
        loader = EpochLoader(dataset_of(epoch), lambda _: torch.rand(1).item(), num_workers=1)
        loader.load_state_dict({"manifest": epoch.digest, "consumed": consumed})
        return {*loader}

    torch.manual_seed(0)
    assert not draws(epochs[0], SIZE) & draws(epochs[1], 0)
