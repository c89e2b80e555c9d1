"""When a rank compares its loops with those of the other ranks, and what it says of them."""

import threading
from collections.abc import Callable
from functools import partial
from typing import Protocol

from eshuf.read.samples import Samples
from eshuf.train.agreement import (
    Claim,
    Turn,
    agree,
    agree_in_any_order,
    agree_on_loop,
    announce_loop,
    turn_of,
)
from eshuf.world import Rank, place_in_process_group


class Cut(Protocol):
    """How `Batches` cuts an epoch."""

    epoch: Samples
    global_batch_size: int
    members: list[int] | None

    @property
    def tail(self) -> str: ...
    def rank(self) -> Rank: ...
    def check_reader(self) -> None: ...
    def count(self, consumed: int) -> int: ...


def _loops(batches: Cut, kind: str) -> str:
    """A name for the loops of this `kind` that the same ranks make."""
    return f"{kind} {batches.members}"


def _claim(batches: Cut, start: int) -> Claim:
    epoch, size, ranks = batches.epoch, batches.global_batch_size, batches.rank().ranks
    cut = f"with tail={batches.tail!r} for {ranks} ranks in batches of {size}"
    is_spent = start > 0 and not batches.count(start)
    return Claim(f"{epoch.order} {cut}", f"has {epoch.describe()} {cut}", start, is_spent)


def _agree_on_slices(batches: Cut) -> None:
    (rank, ranks), group = batches.rank(), place_in_process_group()
    if group and batches.members is None and ranks == group.ranks:  # Each has a slice of its own.
        words = f"reads the slices of rank {rank}"
        agree(f"slice {rank} {batches.epoch.order}", str(group.rank), words)


def comparison_at_take(batches: Cut, start: int) -> Callable[[], None] | None:
    """Prefetching threads run in any order, but all ranks take their passes in the same one."""
    if not place_in_process_group() or batches.rank().ranks == 1:
        return None
    answer, words, *_ = _claim(batches, start)
    claim = Claim(f"{answer} {start}", f"{words}, from record {start}", 0)
    return partial(_agree_in_main_thread, _loops(batches, "take"), claim)


def _agree_in_main_thread(loops: str, claim: Claim) -> None:
    if threading.current_thread() is threading.main_thread():
        agree_on_loop(loops, claim)


class Comparison:
    """Of one loop in the rank's process. One rank's main thread may take a first batch alone."""

    def __init__(self, batches: Cut, start: int) -> None:
        self._batches, self._start = batches, start
        self._is_made = self._has_failed = False
        self._fault: str | None = None
        self._loops = ""
        self._turn = Turn()

    def before_batch(self, number: int) -> None:
        """Call it before the loop gives the batch with this number, or ends."""
        batches, left = self._batches, self._batches.count(self._start)
        if number < 2:  # The first may have been a look from outside a wrapper.
            batches.check_reader()
        if self._has_failed:
            self._note_read(has_failed=False)
        if not self._is_made and place_in_process_group() and batches.rank().ranks > 1:
            claim = _claim(batches, self._start)
            if threading.current_thread() is threading.main_thread():
                self._loops = _loops(batches, "loop")
                announce_loop(self._loops, claim)
                if number or not left:
                    self._compare(agree_on_loop, claim)
            else:
                self._loops = _loops(batches, "thread")
                self._compare(agree_in_any_order, claim)
        if self._fault:
            raise ValueError(self._fault)
        self._turn.is_unfinished = number + 1 < left and not self._start

    def _compare(self, agree_on: Callable[[str, Claim], None], claim: Claim) -> None:
        self._is_made = True
        try:
            agree_on(self._loops, claim)
            _agree_on_slices(self._batches)
        except ValueError as error:
            self._fault = str(error)
        self._turn = turn_of(self._loops)

    def after_failure(self) -> None:
        if self._is_made and not self._fault:
            self._note_read(has_failed=True)

    def _note_read(self, *, has_failed: bool) -> None:
        self._has_failed = turn_of(self._loops).has_failed = has_failed
