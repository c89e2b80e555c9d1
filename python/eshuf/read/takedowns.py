"""Carries a position over to the same epoch with more exclusions. The other records keep their
numbers and their order."""

from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple

from eshuf.read.runs import Runs

_NUMBERS_HELD = 1 << 16
_ALIKE = "seed", "epoch", "dataset_ids", "holdout", "holdout_by", "only_holdout"


class Numbers(NamedTuple):
    """Of an epoch's records, by their positions."""

    length: int
    read: Callable[[Runs], Iterator[int]]

    def between(self, begin: int, end: int) -> Iterator[int]:
        end = min(end, self.length)
        return self.read(Runs(begin, end)) if begin < end else iter(())


def differs_only_by_takedown(earlier: Mapping[str, Any], later: Mapping[str, Any]) -> bool:
    """Both are the status of a job."""
    return all(earlier.get(name) == later.get(name) for name in _ALIKE) and all(
        (one["start"], one["repeat"]) == (other["start"], other["repeat"])
        and one.get("excluded", 0) <= other.get("excluded", 0)
        for one, other in zip(earlier["sources"], later["sources"], strict=True)
    )


def moved_position(position: int, earlier: Numbers, later: Numbers) -> int | None:
    """The position in `later` between the records that lay on either side of this one.

    None if those are no neighbours there, as when records have come back.
    """
    gone = earlier.length - later.length
    if gone < 0 or not 0 <= position <= earlier.length:
        return None
    lowest, moved = max(0, position - gone), later.length
    for begin in range(position, position + gone + 1, _NUMBERS_HELD):
        unread = set(earlier.between(begin, min(begin + _NUMBERS_HELD, position + gone + 1)))
        window = enumerate(later.between(lowest, position + 1), lowest)
        if (found := next((at for at, number in window if number in unread), None)) is not None:
            moved = found
            break
    if moved == 0:
        return 0
    last = next(later.between(moved - 1, moved))
    return moved if last in earlier.between(max(0, lowest - 1), position) else None
