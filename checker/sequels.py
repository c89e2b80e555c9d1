"""The epochs of a run that changes on its way, as docs/internals/order.md defines them.

Where eshuf compares keys to tell what a run has given, this simply remembers it.
"""

import math
from dataclasses import dataclass, field
from fractions import Fraction
from itertools import pairwise
from typing import NamedTuple

from checker.expected import BILLION, draws, order


class Appearance(NamedTuple):
    source: str
    record: int
    point: int


@dataclass
class Source:
    count: int
    left_out: set[int] = field(default_factory=set)  # Excluded or held out.
    span: range = range(0)
    stops: list[tuple[int, Fraction]] = field(default_factory=list)  # A span's end, the share left.
    given: set[Appearance] = field(default_factory=set)

    def span_for(self, amount: int) -> range:
        start, left = self.span.start, Fraction(amount)
        ends = sorted({start, *(end for end, _ in self.stops if end > start)})
        for low, high in pairwise(ends):
            density = math.prod(share for end, share in self.stops if end > low)
            if density * (high - low) >= left:
                return range(start, low + math.ceil(left / density))
            left -= density * (high - low)
        return range(start, ends[-1] + math.ceil(left))


@dataclass
class Run:
    seed: str
    sources: dict[str, Source]
    names: list[str] = field(default_factory=list)  # These two are of the latest epoch.
    output: list[Appearance] = field(default_factory=list)

    def shuffle(self, epoch: int, repeats: dict[str, Fraction | None]) -> None:
        """Without a repeat, a source gives the rest of what the latest epoch had of it."""
        by_number: list[Appearance | None] = []
        for name, repeat in repeats.items():
            source = self.sources[name]
            if repeat:
                source.span = source.span_for(int(repeat * BILLION))
            offsets = draws(f"eshuf-mix-1:{self.seed}", range(source.count))
            for low in source.span[::BILLION]:
                for record, offset in enumerate(offsets):
                    it = Appearance(name, record, low + (offset - low) % BILLION)
                    is_out = record in source.left_out or it in source.given
                    by_number.append(it if it.point in source.span and not is_out else None)
        self.names = list(repeats)
        self.output = [x for n in order(len(by_number), self.seed, epoch) if (x := by_number[n])]

    def stop(self, position: int | None) -> None:
        """Without a position, the whole epoch has been read."""
        for source in (self.sources[name] for name in self.names):
            if position is None:
                source.span = range(source.span.stop, source.span.stop)
            elif position:
                source.stops.append((source.span.stop, 1 - Fraction(position, len(self.output))))
        for appearance in self.output[: position or 0]:
            self.sources[appearance.source].given.add(appearance)
