"""Evenly spaced runs of positions: one reader's share of an epoch."""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import TypeVar

T = TypeVar("T")


@dataclass(frozen=True)
class Runs:
    """The positions p in [begin, end) for which (p - offset) mod stride < run."""

    begin: int
    end: int
    offset: int = 0
    run: int = 1
    stride: int = 1

    def __len__(self) -> int:
        return max(0, self._count_below(self.end) - self._count_below(self.begin))

    @property
    def is_sparse(self) -> bool:
        return 4 * self.run < self.stride

    def _count_below(self, position: int) -> int:
        strides, phase = divmod(position - self.offset, self.stride)
        return strides * self.run + min(phase, self.run)

    def next_from(self, position: int) -> int:
        """The first selected position from `position` on, or `end`."""
        phase = (position - self.offset) % self.stride
        return min(self.end, position if phase < self.run else position + self.stride - phase)

    def first(self, count: int) -> "Runs":
        """The first `count` of these positions, or all."""
        strides, phase = divmod(self._count_below(self.begin) + count, self.run)
        return self.within(self.begin, self.offset + strides * self.stride + phase)

    def within(self, begin: int, end: int) -> "Runs":
        return replace(self, begin=max(begin, self.begin), end=min(end, self.end))

    def pick(self, records: list[T], first: int) -> list[T]:
        """The selected ones of `records`, which lie at the positions from `first` on."""
        picked: list[T] = []
        for part in self.slices(first, len(records)):
            picked += records[part]
        return picked

    def slices(self, first: int, count: int) -> Iterator[slice]:
        """Where the selected ones lie among `count` records at the positions from `first` on."""
        begin, end = max(first, self.begin), min(first + count, self.end)
        if begin >= end:
            return
        if self.run == self.stride:
            yield slice(begin - first, end - first)
            return
        for start in range(begin - (begin - self.offset) % self.stride, end, self.stride):
            if start + self.run > begin:
                yield slice(max(start, begin) - first, min(start + self.run, end) - first)
