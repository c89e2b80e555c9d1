"""When a rank compares its loops with those of the other ranks, and what it says of them."""

import threading
from typing import TYPE_CHECKING

from eshuf.agreement import Claim, agree, agree_on_loop, turn_of
from eshuf.world import place_in_process_group

if TYPE_CHECKING:
    from eshuf.batches import Batches


def _is_divided(batches: "Batches") -> bool:
    return place_in_process_group() is not None and batches.rank().ranks > 1


def _loops(batches: "Batches", kind: str) -> str:
    """A name for the loops of this `kind` that the same ranks make."""
    return f"{kind} {batches.members}"


def _compare(batches: "Batches", kind: str, start: int, *, once: bool = False) -> str | None:
    """How the other ranks' next loop of this `kind` differs, if it does. With `once`, a loop
    like the one before it does not count."""
    try:
        if not _is_divided(batches) or (group := place_in_process_group()) is None:
            return None
        epoch, size, (rank, ranks) = batches.epoch, batches.global_batch_size, batches.rank()
        cut = f"with tail={batches.tail!r} for {ranks} ranks in batches of {size}"
        claim = Claim(f"{epoch.order} {cut}", f"has {epoch.describe()} {cut}", start)
        if not once or turn_of(_loops(batches, kind)).answer != claim.answer:
            agree_on_loop(_loops(batches, kind), claim)
        if batches.members is None and ranks == group.ranks:  # Each has a slice of its own.
            agree(
                f"slice {rank} {epoch.order}", str(group.rank), f"reads the slices of rank {rank}"
            )
    except ValueError as error:
        return str(error)
    return None


class Comparison:
    """Of one loop in the rank's process. One rank may take a first batch alone."""

    def __init__(self, batches: "Batches", start: int) -> None:
        self._batches, self._start = batches, start
        # Threads run in any order, so their loops meet only those over epochs of the same length.
        in_order = threading.current_thread() is threading.main_thread()
        self._kind = "loop" if in_order else f"thread {len(batches.epoch)}"
        self._is_made = self._has_failed = False
        self._fault: str | None = None

    def before_batch(self, number: int) -> None:
        """Call it before the loop gives the batch with this number, or ends."""
        if self._has_failed:
            self._note_read(has_failed=False)
        if not self._is_made and (number or not self._batches.count(self._start)):
            self._is_made, self._fault = True, _compare(self._batches, self._kind, self._start)
        if self._fault:
            raise ValueError(self._fault)

    def after_failure(self) -> None:
        if self._is_made and not self._fault:
            self._note_read(has_failed=True)

    def _note_read(self, *, has_failed: bool) -> None:
        self._has_failed = turn_of(_loops(self._batches, self._kind)).has_failed = has_failed


class WorkersComparison:
    """Of the loops that other loaders' workers make over one dataset. When such a loop begins,
    nothing tells it from a look at one batch, which a rank may take alone."""

    def __init__(self, batches: "Batches") -> None:
        self._batches = batches
        self._faults: dict[str, str | None] = {}  # By the kind of loop.

    def at_launch(self, *, is_wrapped: bool) -> None:
        """Only an epoch's first loop counts here. Nothing says which datasets a wrapper holds, so
        one that may be wrapped meets only those of its length."""
        kind = f"wrapped {len(self._batches.epoch)}" if is_wrapped else "workers"
        if kind not in self._faults and place_in_process_group():
            self._faults[kind] = _compare(self._batches, kind, 0, once=True)

    def at_start(self, worker: int, start: int | None, *, is_wrapped: bool) -> None:
        """`start` is None unless the worker was given a state."""
        self.at_launch(is_wrapped=is_wrapped)
        for fault in filter(None, self._faults.values()):
            raise ValueError(fault)
        if not _is_divided(batches := self._batches):
            return
        if worker == 0:
            turn_of(_loops(batches, self._long)).unproved += 1
            first = turn_of(self._first)
            is_first, first.resumed = first.resumed is None, first.resumed or bool(start)
            if is_first and start:
                agree(self._first, "resumes", "resumes from a state")
        if start is not None:
            kind = f"worker {worker} {batches.epoch.order} {batches.global_batch_size}"
            claim = Claim(str(start), f"has a loader worker that begins after {start} records", 0)
            agree_on_loop(_loops(batches, kind), claim)

    def when_long(self, start: int) -> None:
        """The loop has gone further than workers read ahead, so it is no look. Such loops can be
        counted alike on all ranks, until one has ended in doubt."""
        if not _is_divided(self._batches):
            return
        if not turn_of(self._first).resumed:
            agree(self._first, "begins", "begins after 0 records")
        turn = turn_of(_loops(self._batches, self._long))
        if turn.unproved == 1 and (fault := _compare(self._batches, self._long, start)):
            raise ValueError(fault)

    @property
    def _long(self) -> str:
        return f"long {len(self._batches.epoch)}"

    @property
    def _first(self) -> str:
        return _loops(self._batches, f"first {self._batches.epoch.order}")
