"""Follows the loops of a `DataLoader` or `StatefulDataLoader` that reads an `EpochDataset`.

Such a loader calls no dataset in the trainer's process, and its workers read ahead, so they cannot
tell a look at one batch from a loop. Without workers, a `StatefulDataLoader` hides that a loop was
left, since it keeps its iterator. So `follow` wraps the loaders' `__iter__` and `state_dict`.
"""

import contextlib
import functools
import importlib
import uuid
import weakref
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

from torch.utils.data import DataLoader, IterableDataset

from eshuf.train import loader_workers, under_accelerate, under_fabric, under_lightning
from eshuf.train.batches import Batches
from eshuf.train.comparison import Comparison, Reading, WrappedComparison
from eshuf.train.fits import is_kept
from eshuf.train.place import places_in
from eshuf.train.position import LOOK_AFTER_A_LOOP

_OWN_LOADER = "look at batches with a dataset and loader of their own, or use an EpochLoader"
_AFTER_THE_END = (
    "this state is from after the loop's end, so StatefulDataLoader would repeat the epoch: go on "
    "with the next epoch and load no state, or use an EpochLoader"
)
_AFTER_ONE_BATCH = (
    "the last loop took at most one batch from the loaded state, and this one would repeat the "
    f"epoch: let a resumed loop run to its end, and {_OWN_LOADER}"
)
_SAVED_A_LOOK = (
    "the state was saved after a loop of one batch, and a resume from it would skip a batch of "
    f"this loop: {_OWN_LOADER}"
)
_TWO_LOOPS = f"the state would be that of another loop than the one that trains: {_OWN_LOADER}"
_WORKERS_TAKEN = (
    "another loop has taken this one's persistent workers, so it would repeat the epoch: "
    f"{_OWN_LOADER}"
)


@dataclass(eq=False)
class _Crew:
    """The workers that a loader has started together, with what they read in their latest loop."""

    readings: list[Reading] = field(default_factory=list)
    state: Any = None  # The one that they were given, until a loop goes on from it.
    looked: bool = False  # As in a `Place`. They put it into their states.


@dataclass(eq=False)
class _Progress:
    """Of one loop. It outlasts the loop's iterator."""

    readings: list[Reading]
    state: Any  # From which it resumed.
    repeats: bool  # It lacks a state that may be meant for it, so it can only be a look.
    follows_more: bool  # An earlier loop of its pass has come further than one batch.
    given: int = 0  # Batches.
    has_ended: bool = False
    is_saved: bool = False  # After its first batch.
    has_workers: bool = True

    def start_in(self, batches: Batches) -> int:
        steps = max(0, self.state.get("_steps_since_snapshot", 0)) if self.state else 0
        return consumed_in(self.state, batches) + steps * batches.global_batch_size

    def has_more(self) -> bool:
        return any(x.count(self.start_in(x)) > self.given for x, *_ in [*self.readings])

    def may_be_a_look(self, *, is_open: bool) -> bool:
        """At an epoch's end, it is one only if it was dropped at once, or the run takes looks."""
        looked = any(place.looked for place in places_in(self.state))
        if self.has_ended or self.given > 1:
            return looked and not self.given
        return self.has_more() or looked or not (is_open or self.is_saved)

    def has_resumed(self) -> bool:
        return any(self.start_in(each.batches) for each in [*self.readings])


class _Loops:
    """Of one loader."""

    def __init__(self, loader: object) -> None:
        self._loader = weakref.ref(loader)
        self.crew = _Crew()
        self.is_launched = False  # For the next loop.
        self.latest: _Progress | None = None  # The loop that the loader's state is of.
        self.open = weakref.WeakSet["_Loop"]()

    def has_lost_state(self) -> bool:
        """Whether a loaded state has gone to what may be a look. Lightning may end an epoch after
        one batch, and its callback checks the place."""
        last = None if is_kept(self._loader()) else self.latest
        return bool(last and last.has_resumed() and last.may_be_a_look(is_open=bool(self.open)))

    def check_new_loop(self) -> None:
        """Within an open loop, it may be a look itself."""
        if (last := self.latest) is None or self.open or is_kept(self._loader()):
            return
        if last.repeats or self.has_lost_state():
            raise RuntimeError(_AFTER_ONE_BATCH)
        if last.given == 1 and last.has_more() and not last.has_ended:
            self.crew.looked = True
            if last.is_saved:
                raise RuntimeError(_SAVED_A_LOOK)

    def check_state(self) -> None:
        if last := self.latest:
            others = [each.progress for each in self.open if each.progress is not last]
            has_rival = any(x.given + x.has_resumed() > 1 for x in others)
            trains = last.given > 1 and len(others) < len(self.open)
            if last.repeats or not last.has_workers or (has_rival and not trains):
                raise RuntimeError(_TWO_LOOPS)
            is_single = last.given == 1 and not (last.has_ended or self.open)
            if is_single and last.follows_more and not is_kept(self._loader()):
                raise RuntimeError(LOOK_AFTER_A_LOOP)
            last.is_saved = last.given > 0


_crews = weakref.WeakValueDictionary[uuid.UUID, _Crew]()
_loops = weakref.WeakKeyDictionary[Any, _Loops]()


class _Loop(Iterator[Any]):
    """Stands in for the loader's own iterator."""

    def __init__(self, loader: Any, source: Any, progress: _Progress) -> None:  # noqa: ANN401
        self._loader, self._source, self.progress = loader, source, progress
        self._loops = _loops[loader]
        self._crew = self._loops.crew  # Whose workers may yet report.
        self._comparison: Comparison | WrappedComparison = WrappedComparison(progress.readings)
        if loader.num_workers and (batches := _batches_of(loader)):
            self._comparison = Comparison(batches, progress.start_in(batches))

    def __getattr__(self, name: str) -> Any:  # noqa: ANN401
        return getattr(self._source, name)

    def __next__(self) -> Any:  # noqa: ANN401
        own = self.progress
        if not own.has_workers:
            raise RuntimeError(_WORKERS_TAKEN)
        if own.repeats and own.given:
            raise RuntimeError(_AFTER_ONE_BATCH)
        self._comparison.before_batch(own.given)
        self.take_state()
        try:
            batch = next(self._source)
        except StopIteration:
            own.has_ended = True
            self._loops.open.discard(self)
            self._comparison.before_batch(own.given + 1)
            raise
        except Exception:
            self._comparison.after_failure()
            raise
        own.given += 1
        return batch

    def take_state(self) -> None:
        """A StatefulDataLoader would save the iterator that it has made last."""
        own, loops = self.progress, self._loops
        if loops.latest is not own and self in loops.open:
            loops.latest = own
            if self._loader._iterator is not None:
                self._loader._iterator = self._source


def _after_loop(loops: _Loops, progress: _Progress) -> None:
    """A look hands the state back to the loop around it."""
    if loops.latest is progress and progress.given < 2 and (others := [*loops.open]):
        max(others, key=lambda each: each.progress.given).take_state()


def _batches_of(loader: Any) -> Batches | None:  # noqa: ANN401
    """Unless its dataset is wrapped."""
    batches = getattr(loader.dataset, "__dict__", {}).get("batches")
    return batches if isinstance(batches, Batches) else None


@contextlib.contextmanager
def _telling_workers(loader: Any, crew: uuid.UUID | None) -> Iterator[None]:  # noqa: ANN401
    state, is_stateful = (
        getattr(loader, "next_iter_state", None),
        hasattr(loader, "next_iter_state"),
    )
    fault: Exception | None = under_lightning.fault_of_reader(loader, is_stateful=is_stateful)
    if loader_workers.is_unordered(loader) and loader.num_workers > 1:
        fault = ValueError(loader_workers.UNORDERED)
    elif state and state.get("_iterator_finished"):
        fault = ValueError(_AFTER_THE_END)
    faults = fault, under_accelerate.fault_of_state()
    address = loader_workers.address() if loader.num_workers else None
    token = loader_workers.launch.set(loader_workers.Launch(address, crew, *faults))
    try:
        yield
    finally:
        loader_workers.launch.reset(token)


@contextlib.contextmanager
def _launching(loader: Any) -> Iterator[None]:  # noqa: ANN401
    """Around a call that needs workers for the loader's next loop."""
    loops, is_stateful = (
        _loops.setdefault(loader, _Loops(loader)),
        hasattr(loader, "next_iter_state"),
    )
    if loader._iterator is None and (is_stateful or loader.persistent_workers):
        loops = _loops[loader] = _Loops(loader)  # A state was loaded, or the workers were ended.
    loops.check_new_loop()
    if loops.is_launched:
        yield
        return
    crew = _crews[name := uuid.uuid4()] = _Crew(state=getattr(loader, "next_iter_state", None))
    crew.looked = loops.crew.looked or any(place.looked for place in places_in(crew.state))
    with _telling_workers(loader, name):
        yield
    loops.crew, loops.is_launched = crew, True


def _begin_loop(loader: Any, own_iter: Callable[[Any], Any]) -> _Loop:  # noqa: ANN401
    if batches := _batches_of(loader):
        under_fabric.before_loop()
    if loader.persistent_workers and (loops := _loops.get(loader)) and loops.latest:
        loops.crew.readings = []
    with _launching(loader):
        source = own_iter(loader)
    loops = _loops[loader]
    if under_lightning.begins_training_loop():
        loops.open.clear()
    for each in loops.open:
        each.progress.has_workers &= each._source is not source
    readings = [Reading(batches, 0, 0)] if batches else loops.crew.readings
    is_one_pass = bool(batches and batches.epoch.is_in_series)
    if is_one_pass and not loader.num_workers:
        readings = []  # The dataset keeps a loaded place through a look.
    last = loops.latest
    if last and not is_one_pass and (last.has_ended or (last.readings and not last.has_more())):
        last = None
    follows_more = bool(last and (last.follows_more or last.given > 1 or last.has_resumed()))
    repeats = loader.num_workers > 0 and loops.has_lost_state()
    loops.latest = _Progress(readings, loops.crew.state, repeats, follows_more)
    loops.crew.state, loops.is_launched = None, loader.persistent_workers
    loops.open.add(loop := _Loop(loader, source, loops.latest))
    weakref.finalize(loop, _after_loop, loops, loops.latest)
    return loop


def _give_state(loader: Any, own_state: Callable[[Any], Any]) -> Any:  # noqa: ANN401
    if fault := under_accelerate.fault_of_state():
        raise fault
    if loader._iterator is None:  # It starts the next loop's workers, to ask them.
        with _launching(loader):
            return own_state(loader)
    if loops := _loops.get(loader):
        loops.check_state()
    return own_state(loader)


def follow(reads_eshuf: Callable[[Any], bool]) -> None:
    """Any other loader gives its own iterator and state, and nothing is kept of it."""

    def wrap(kind: type, name: str, around: Callable[[Any, Callable[[Any], Any]], Any]) -> None:
        @functools.wraps(own := getattr(kind, name))
        def method(loader: Any) -> Any:  # noqa: ANN401
            if (loader.num_workers or kind is not DataLoader) and reads_eshuf(loader):
                return around(loader, own)
            if not (loader.num_workers and isinstance(loader.dataset, IterableDataset)):
                return own(loader)
            with _telling_workers(loader, None):  # They may come by a dataset in another way.
                return own(loader)

        setattr(kind, name, method)

    wrap(DataLoader, "__iter__", _begin_loop)
    with contextlib.suppress(ImportError):
        stateful = importlib.import_module("torchdata.stateful_dataloader").StatefulDataLoader
        wrap(stateful, "__iter__", _begin_loop)
        wrap(stateful, "state_dict", _give_state)


def note_reading(name: uuid.UUID, reading: Reading) -> bool:
    """Of a worker of that crew. Returns whether the program takes looks at its loader."""
    crew = _crews.get(name, _Crew())
    crew.readings.append(reading)
    return crew.looked


def consumed_in(state: object, batches: Batches) -> int:
    """As of the latest snapshot in a StatefulDataLoader's state."""
    return max((each.consumed for each in places_in(state) if batches.has(each)), default=0)
