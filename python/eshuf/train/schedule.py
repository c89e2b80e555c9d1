"""How many optimizer steps a run of several passes has. These are pure functions."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple


class Course(NamedTuple):
    """A run as it is known in one of its passes."""

    passes: float  # The last may be a part of one.
    number: int  # Of the present pass.
    length: int  # Its samples.
    later: Sequence[int]  # Those of the next passes. Any others count as being like the present.
    drops_tail: bool

    def steps_left(self, consumed: int, size: int) -> int:
        """In the present pass after so many samples, at `size` samples a step."""
        beyond_end = self._count(self.length, size) - self._within(self.number, self.length, size)
        return max(0, self._count(self.length - consumed, size) - beyond_end)

    def later_steps(self, size: int) -> int:
        first, count = self.number + 1, max(1, self._count(self.length, size))
        known = (max(1, self._within(n, each, size)) for n, each in enumerate(self.later, first))
        others = math.ceil(self.passes * count) - (first + len(self.later)) * count
        return sum(known) + max(0, others)

    def part_done(self, consumed: int, size: int) -> float:
        """Of the present pass's steps."""
        count = max(1, self._count(self.length, size))
        return (count - self._count(self.length - consumed, size)) / count

    def _count(self, length: int, size: int) -> int:
        return length // size if self.drops_tail else -(-length // size)

    def _within(self, number: int, length: int, size: int) -> int:
        """It rounds as the plain `Trainer` does."""
        count = self._count(length, size)
        return min(count, math.ceil(self.passes * count) - number * count)


@dataclass(frozen=True)
class Plan:
    """The length of the learning rate's schedule. Its fields are keys of a checkpoint."""

    passes: float
    step_size: int
    steps: int
    number: int | None = None  # The last pass whose real length has counted,
    later: int = 0  # and the steps that stand for those after it.

    def fitted(self, course: Course, needed: int) -> "Plan":
        """With the real length of the present pass, and no shorter than the run. As under the plain
        `Trainer`, a callback that ends an epoch or makes steps larger does not shorten it."""
        plan = self
        if self.number != course.number:
            later = course.later_steps(self.step_size)
            real = course.steps_left(0, self.step_size) + later
            change = 0 if self.number is None else real - self.later
            plan = replace(self, steps=self.steps + change, number=course.number, later=later)
        return replace(plan, steps=max(1, plan.steps, needed))
