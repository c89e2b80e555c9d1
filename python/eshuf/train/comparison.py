"""When a rank compares its loops with those of the other ranks, and what it says of them."""

import threading
from collections import Counter
from typing import TYPE_CHECKING, NamedTuple

from eshuf.train.agreement import (
    Claim,
    Turn,
    agree,
    agree_on_loop,
    agree_on_opened,
    announce_loop,
    turn_of,
)
from eshuf.world import place_in_process_group

if TYPE_CHECKING:
    from eshuf.train.batches import Batches


def is_divided(batches: "Batches") -> bool:
    return place_in_process_group() is not None and batches.rank().ranks > 1


def _loops(batches: "Batches", kind: str) -> str:
    """A name for the loops of this `kind` that the same ranks make."""
    return f"{kind} {batches.members}"


def _claim(batches: "Batches", start: int) -> Claim:
    epoch, size, ranks = batches.epoch, batches.global_batch_size, batches.rank().ranks
    cut = f"with tail={batches.tail!r} for {ranks} ranks in batches of {size}"
    return Claim(f"{epoch.order} {cut}", f"has {epoch.describe()} {cut}", start)


def _agree_on_slices(batches: "Batches") -> None:
    (rank, ranks), group = batches.rank(), place_in_process_group()
    if group and batches.members is None and ranks == group.ranks:  # Each has a slice of its own.
        words = f"reads the slices of rank {rank}"
        agree(f"slice {rank} {batches.epoch.order}", str(group.rank), words)


def _agree_on_epoch(batches: "Batches", kind: str) -> None:
    """For a loop that has no fixed place among the others."""
    agree_on_opened(
        _loops(batches, f"opened {kind}"), batches.epoch.order, _claim(batches, 0).words
    )


class Comparison:
    """Of one loop in the rank's process. One rank may take a first batch alone."""

    def __init__(self, batches: "Batches", start: int) -> None:
        self._batches, self._start = batches, start
        self._is_made = self._has_failed = False
        self._fault: str | None = None
        self._loops = ""
        self._turn = Turn()

    def before_batch(self, number: int) -> None:
        """Call it before the loop gives the batch with this number, or ends."""
        batches, left = self._batches, self._batches.count(self._start)
        if self._has_failed:
            self._note_read(has_failed=False)
        if not self._is_made and is_divided(batches):
            # Threads run in any order, so their loops are counted for each length of epoch.
            in_order = threading.current_thread() is threading.main_thread()
            self._loops = _loops(batches, "loop" if in_order else f"thread {len(batches.epoch)}")
            announce_loop(self._loops, claim := _claim(batches, self._start))
            if number or not left:
                self._compare(claim, in_order=in_order)
        if self._fault:
            raise ValueError(self._fault)
        self._turn.is_unfinished = number + 1 < left and not self._start

    def _compare(self, claim: Claim, *, in_order: bool) -> None:
        self._is_made = True
        try:
            agree_on_loop(self._loops, claim)
            if not in_order:
                _agree_on_epoch(self._batches, "threads")
            _agree_on_slices(self._batches)
        except ValueError as error:
            self._fault = str(error)
        self._turn = turn_of(self._loops)

    def after_failure(self) -> None:
        if self._is_made and not self._fault:
            self._note_read(has_failed=True)

    def _note_read(self, *, has_failed: bool) -> None:
        self._has_failed = turn_of(self._loops).has_failed = has_failed


class Reading(NamedTuple):
    """What a worker of another loader than `EpochLoader` has begun to read."""

    batches: "Batches"
    worker: int
    start: int


def compare_resume(reading: Reading) -> None:
    """A worker that was given a state compares before its first batch."""
    batches, worker, start = reading
    if is_divided(batches):
        kind = f"worker {worker} {batches.epoch.order} {batches.global_batch_size}"
        claim = Claim(str(start), f"has a loader worker that begins after {start} records", 0)
        agree_on_loop(_loops(batches, kind), claim)


class WrappedComparison:
    """Of one loop whose workers read datasets inside a wrapper, at any time and in any order. They
    add to `readings` before they give a batch of one."""

    def __init__(self, readings: list[Reading]) -> None:
        self._readings, self._compared = readings, 0
        self._asked = Counter[str]()
        self._number: int | None = None  # Among such loops.
        self._fault: str | None = None

    def before_batch(self, number: int) -> None:
        while number and not self._fault and self._compared < len(self._readings):
            self._compared += 1
            try:
                self._compare(*self._readings[self._compared - 1])
            except ValueError as error:
                self._fault = str(error)
        if self._fault:
            raise ValueError(self._fault)

    def _compare(self, batches: "Batches", worker: int, start: int) -> None:
        if not is_divided(batches):
            return
        if self._number is None:
            turn = turn_of(_loops(batches, "wrapped"))
            self._number = turn.passes = turn.passes + 1
        epoch, claim = batches.epoch, _claim(batches, start)
        loop = _loops(batches, f"wrapped {self._number} {worker}")
        _agree_on_epoch(batches, f"wrapped {self._number}")
        self._agree(f"{loop} {len(epoch)}", str(epoch.number), claim.words)
        words = f"begins after {start} records and {claim.words}"
        self._agree(f"{loop} {epoch.order}", f"{claim.answer} {start}", words)
        _agree_on_slices(batches)

    def _agree(self, question: str, answer: str, words: str) -> None:
        self._asked[question] += 1
        agree(f"{question} {self._asked[question]}", answer, words)

    def after_failure(self) -> None:
        """No rank can read on alone within a wrapper."""
