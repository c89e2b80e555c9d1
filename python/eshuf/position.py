"""How far the loops over an `EpochLoader`, or over a bare `EpochDataset`, have come."""

import weakref
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any

from eshuf.batches import Batches

_BETWEEN_PASSES = (
    "the loaded state is from after a loop's end, so it is unclear whether this loop is the empty "
    "rest of that pass or a new one: begin with the next pass and load no state. Passes that are "
    "numbered with loader.set_epoch resume from anywhere"
)
_SECOND_PASS = (
    "the state was saved after the last loop's end, and a resume from it would leave this loop "
    "out: call an EpochLoader's set_epoch with a new number before each pass, and evaluate with "
    "another dataset and loader"
)


class Cursor:
    """The place of one loop."""

    consumed: int | None = None  # Until it begins, unless a trainer has said where.


class Position:
    def __init__(self, batches: Batches) -> None:
        self.batches = batches
        self.consumed = 0
        self.loads = self.loops = 0  # So far.
        self.kept_by_trainer = False  # Then no resume depends on `state`.
        self.refusal: str | None = None  # Why no loop may begin before a state is loaded.
        self.unbegun = weakref.WeakSet[Cursor]()
        self.open_loops: set[Cursor] = set()
        self._bypassed: set[Cursor] = set()  # They were open at the saving of another's state.
        self._described: Cursor | None = None  # The loop that `consumed` is of.
        self._loaded: dict[str, Any] | None = None  # The state that the next loop begins with.
        self._pass: int | None = None  # The program's number for the latest or the coming loop.
        self._pass_is_coming = False
        self._reused = False  # A loop has followed a whole one.
        self._end_is_saved = False  # In a state that makes a loop in this pass empty.

    def __getstate__(self) -> dict[str, Any]:
        """A copy has none of the loops."""
        return self.__dict__ | {"unbegun": None, "open_loops": set()}

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__ = state | {"unbegun": weakref.WeakSet()}

    @property
    def loaded(self) -> bool:
        """Whether the next loop goes on from a loaded state. A later pass does not."""
        saved = self._loaded
        if saved is None or self._pass is None:
            return saved is not None
        return bool(self._pass <= saved.get("pass", self._pass))

    def start(self) -> int:
        """Of the next loop."""
        return self.consumed if self.loaded else 0

    @contextmanager
    def in_loop(self, cursor: Cursor) -> Iterator[int]:
        """Begins a loop, and gives its start. That uses a loaded state up."""
        if cursor.consumed is None:
            self._check_pass()
            self.rewind()
            cursor.consumed = self.consumed
        self.unbegun.discard(cursor)
        self._loaded, self._described, self._pass_is_coming = None, cursor, False
        self.open_loops.add(cursor)
        self.loops += 1
        try:
            yield cursor.consumed
        finally:
            self.open_loops.remove(cursor)
            self._bypassed.discard(cursor)

    def _check_pass(self) -> None:
        """A state from after a loop gives an empty one. That is right only if the program is
        still in that pass, and has not counted it as done. An epoch's number can stand for that
        of the pass, as long as the epoch has only one. A resume cannot tell that, so the run that
        saves must not begin a second."""
        if self.refusal:
            raise RuntimeError(self.refusal)
        if self._end_is_saved:
            raise RuntimeError(_SECOND_PASS)
        saved = self._loaded or {}
        if saved.get("ended") and not ("pass" in saved and self._pass_is_coming):
            self.refusal = _BETWEEN_PASSES  # For the loop after the empty one.
            if not self._is_numbered_by_epoch():
                raise RuntimeError(self.refusal)

    def _is_numbered_by_epoch(self) -> bool:
        return self.batches.epoch.is_in_series and self._pass is None and not self._reused

    def _is_finished(self) -> bool:
        return self.consumed > 0 and self.batches.count(self.consumed) == 0

    def _has_ended(self) -> bool:
        return not self._loaded and self._is_finished() and self._described not in self.open_loops

    def rewind(self) -> None:
        """To where the next loop will begin."""
        if not self.loaded:
            self._reused |= self._is_finished()
            self.consumed = 0

    def before_loop(self, _number: int) -> None:
        """Frameworks call it as their sampler's `set_epoch`. Fabric counts from 0 in each run, so
        the number means nothing."""
        self.rewind()

    def unload(self) -> None:
        self._loaded, self._end_is_saved = None, False
        self.rewind()

    def resume_unbegun(self, consumed: int) -> None:
        """Gives a start to the iterators that a trainer has made, which no look can take away."""
        self._loaded, self.refusal, self.consumed = None, None, consumed
        for cursor in self.unbegun:
            cursor.consumed = consumed

    def pass_batch(self, cursor: Cursor, start: int) -> None:
        end = min(start + self.batches.global_batch_size, len(self.batches.epoch))
        self.consumed, cursor.consumed, self._described = end, end, cursor

    def set_pass(self, number: int) -> None:
        self._end_is_saved &= number == self._pass
        if number != self._pass and self._loaded is None:
            reused = self._reused or self._is_finished()
            # In one statement, since a signal's handler may save the state.
            self.consumed, self._pass, self._reused = 0, number, reused
        self._pass, self._pass_is_coming = number, True

    def note_saving(self) -> None:
        if not self.kept_by_trainer:
            self._bypassed |= self.open_loops - {self._described}
            is_numbered = self._pass is not None or self._is_numbered_by_epoch()
            self._end_is_saved |= is_numbered and self._has_ended()

    def report_bypass(self, cursor: Cursor) -> None:
        if cursor in self._bypassed:
            self._bypassed.remove(cursor)
            raise RuntimeError(
                "during this loop, the state of another loop was saved, from which this one would "
                "resume in the wrong place: look at batches with a dataset and loader of their own"
            )

    def state(self) -> dict[str, Any]:
        if self._loaded and self.loaded:
            return self._loaded | self.batches.state(self.consumed)
        state = dict(self.batches.state(0 if self._loaded else self.consumed))
        if self._pass is not None:
            state["pass"] = self._pass
        if self._reused:
            state["reused"] = True
        if self._has_ended():
            state["ended"] = True
        return state

    def load(self, state: Mapping[str, Any]) -> None:
        self.consumed = self.batches.consumed_in(state)
        self._loaded = {name: state[name] for name in ("pass", "reused", "ended") if name in state}
        self._loaded["consumed"] = self.consumed
        self._reused, self.refusal = state.get("reused", False), None
        self._end_is_saved = False
        if not self._pass_is_coming:
            self._pass = state.get("pass")
        self.loads += 1
