"""Reads by index. It reads ahead along the steps that a sampler has been taking."""

import math
import os
import pickle
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import chain, islice, pairwise
from typing import Any, TypeAlias

from eshuf.arguments import without_mask
from eshuf.read.prefetch import prefetched
from eshuf.read.runs import Runs

# The selected items in order. Each run that it is given is whole.
Read: TypeAlias = Callable[[Runs], Iterator[Any]]

_HELD_BYTES = 16 << 20
_ITEM_OVERHEAD_BYTES = 256
_REFILLS = 16  # For each turnover of the held items.
_REMEMBERED_RUNS = 8
_EVIDENCE = 4  # So many consecutive positions, or evenly spaced runs, are expected to go on.
_DISORDER = 256  # Threads that share a sampler are within so many steps of each other.
_READS_AT_ONCE = 8


def expected_after(asked: Sequence[range], count: int) -> Runs | None:
    """What a sampler will ask for among `count` positions, from its latest run on, if it shows."""
    *before, now = asked[-_EVIDENCE:]
    strides = {b.start - a.start for a, b in pairwise([*before, now])}
    if len(before) == _EVIDENCE - 1 and len(strides) == 1 == len({*map(len, before)}):
        run, stride = len(before[0]), strides.pop()
        if len(now) <= run < stride and now.start + run <= count:
            last = range(now.start, count - run + 1, stride)[-1]
            return Runs(now.start, last + run, now.start, run, stride)
    if len(now) >= _EVIDENCE:
        return Runs(now[-1], count)
    ends = {each[end] for each in asked for end in (0, -1)}
    if len(asked) < _REMEMBERED_RUNS or len(ends) < _EVIDENCE or now[-1] < max(ends):
        return None
    step = math.gcd(*(now[-1] - end for end in ends), *(1 for each in asked if len(each) > 1))
    if now[-1] - min(ends) > _DISORDER * step:
        return None
    return Runs(now[-1], count, now[-1], 1, step)


class _Ahead:
    """A read of the expected positions, and the latest items that it gave."""

    def __init__(self, runs: Runs, read: Read, held_max: int) -> None:
        self.runs, self._items, self._held_max = runs, read(runs), held_max
        self.held: list[Any] = []
        self._dropped = 0

    def place(self, position: int) -> int:
        """Among the held items or after them, or else negative."""
        runs = self.runs
        strides, phase = divmod(position - runs.begin, runs.stride)
        if phase >= runs.run or position >= runs.end:
            return -1
        return strides * runs.run + phase - self._dropped

    def is_near(self, position: int) -> bool:
        return 0 <= self.place(position) - len(self.held) < self._held_max

    def advance(self, position: int) -> None:
        refill = max(1, self._held_max // _REFILLS)
        self.held += islice(self._items, self.place(position) - len(self.held) + refill)
        if (spare := len(self.held) - self._held_max) > refill:
            del self.held[:spare]
            self._dropped += spare


class _Sampler:
    """What one process has asked for."""

    def __init__(self, read: Read, count: int, held_max: int) -> None:
        self._read, self._count, self._held_max = read, count, held_max
        self.lock = threading.Lock()
        self._asked: deque[range] = deque(maxlen=_REMEMBERED_RUNS - 1)
        self._begin = self.end = -1  # Of the latest run.
        self._ahead: _Ahead | None = None
        # A position, and the items from there on. It is only ever replaced, and so needs no lock.
        self.ready: tuple[int, list[Any]] = 0, []

    def take(self, position: int) -> Any:  # noqa: ANN401
        """None if nothing says that reading ahead would pay."""
        if position != self.end:
            if self.end > 0:
                self._asked.append(range(self._begin, self.end))
            self._begin = position
        self.end = position + 1
        ahead = self._ahead
        if ahead and 0 <= (place := ahead.place(position)) < len(ahead.held):
            return ahead.held[place]
        runs = expected_after([*self._asked, range(self._begin, self.end)], self._count)
        if not (ahead and ahead.is_near(position)) or (runs and _is_sparser(runs, ahead.runs)):
            if runs is None:
                return None
            ahead = _Ahead(runs, self._read, self._held_max)
        self._ahead = None  # Unless the read succeeds.
        ahead.advance(position)
        self._ahead = ahead
        place = ahead.place(position)
        self.ready = position, ahead.held[place:] if ahead.runs.stride == 1 else []
        return ahead.held[place]


def _is_sparser(runs: Runs, other: Runs) -> bool:
    return runs.run * other.stride < other.run * runs.stride


def _pickled(read: Read, runs: Runs) -> Iterator[bytes]:
    return map(pickle.dumps, read(runs))


class Lookup:
    """Any thread may call. A fork or a copy begins afresh.

    Items that are `mutable` are held as pickles, so that each caller gets its own.
    """

    def __init__(self, read: Read, count: int, bytes_of_all: int, *, mutable: bool) -> None:
        self._read: Read = partial(_pickled, read) if mutable else read
        self._all, self._mutable = range(count), mutable
        item_bytes = bytes_of_all // max(1, count) + _ITEM_OVERHEAD_BYTES
        self._held_max = max(_REFILLS, _HELD_BYTES // item_bytes)
        self._of_process: dict[int, _Sampler] = {}
        self._latest: _Sampler | None = None

    def __getstate__(self) -> dict[str, Any]:
        return self.__dict__ | {"_of_process": {}, "_latest": None}

    def one(self, index: int | slice) -> Any:  # noqa: ANN401
        if (sampler := self._latest) and type(index) is int and index == sampler.end:
            first, items = sampler.ready
            if 0 <= index - first < len(items):
                sampler.end = index + 1
                return pickle.loads(items[index - first]) if self._mutable else items[index - first]
        try:
            position = self._all[index]
        except IndexError:
            raise self._outside() from None
        if isinstance(position, range):
            return self.many(position)
        sampler = self._of_process.get(os.getpid()) or self._sampler()
        with sampler.lock:
            item = sampler.take(position)
        if item is None:
            [item] = self._read(Runs(position, position + 1))
        return pickle.loads(item) if self._mutable else item

    def many(self, indexes: Iterable[int]) -> list[Any]:
        if not isinstance(indexes, range):
            indexes = without_mask(indexes, "positions")
        try:
            positions: list[int] = [*map(self._all.__getitem__, indexes)]
        except IndexError:
            raise self._outside() from None
        sampler = self._of_process.get(os.getpid()) or self._sampler()
        with sampler.lock:
            items = [*map(sampler.take, positions)]
        if None in items:
            missing = [place for place, item in enumerate(items) if item is None]
            found = self._read_runs([positions[place] for place in missing])
            for place, item in zip(missing, found, strict=True):
                items[place] = item
        return [*map(pickle.loads, items)] if self._mutable else items

    def _outside(self) -> IndexError:
        return IndexError(f"that is no position among {len(self._all)}")

    def _sampler(self) -> _Sampler:
        sampler = _Sampler(self._read, len(self._all), self._held_max)
        self._latest = self._of_process.setdefault(os.getpid(), sampler)
        return self._latest

    def _read_runs(self, positions: list[int]) -> list[Any]:
        runs: list[Runs] = []
        for position in positions:
            begin = runs.pop().begin if runs and runs[-1].end == position else position
            runs.append(Runs(begin, position + 1))
        reads = (partial(self._read_all, each) for each in runs)
        return [*chain.from_iterable(prefetched(reads, _READS_AT_ONCE))]

    def _read_all(self, runs: Runs) -> list[Any]:
        return list(self._read(runs))
