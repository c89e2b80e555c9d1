"""Moves a `Place` through the loops over an `EpochLoader`, or over a bare `EpochDataset`."""

import uuid
import weakref
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from typing import Any

from eshuf.train.batches import Batches
from eshuf.train.fits import is_kept
from eshuf.train.passes import Passes
from eshuf.train.place import Place

_NUMBER_THE_PASSES = "call an EpochLoader's set_epoch with a higher number before each pass"
_OWN_LOADER = "look at batches with a dataset and loader of their own"
_BETWEEN_PASSES = (
    "the loaded state is from after a loop's end, so it is unclear whether this loop is the empty "
    "rest of that pass or a new one: begin with the next pass and load no state. Passes that are "
    "numbered with loader.set_epoch resume from anywhere"
)
_SECOND_PASS = (
    "the state was saved after the last loop's end, and a resume from it would leave this loop "
    f"out: {_NUMBER_THE_PASSES}, and evaluate with another dataset and loader"
)
_AFTER_ONE_BATCH = (
    "the last loop took at most one batch from the loaded state, so it is unclear if this one "
    f"resumes there or is a new pass: {_OWN_LOADER}, or {_NUMBER_THE_PASSES}"
)
_SAVED_A_LOOK = (
    "the state was saved after a loop of one batch, and a resume from it would skip a batch of "
    f"this loop: {_OWN_LOADER}, or {_NUMBER_THE_PASSES}"
)
_AFTER_A_PREVIEW = (
    "the last loop took the loaded state, and was left early and without a save, so this one would "
    f"begin the pass again: {_OWN_LOADER}, or {_NUMBER_THE_PASSES}"
)
_TWO_LOOPS = (
    "a loop is open, and the state would be that of another loop, from which it would resume in "
    f"the wrong place: {_OWN_LOADER}"
)
LOOK_AFTER_A_LOOP = (
    "the state would be that of a loop of one batch after a longer one, and if that was a look, a "
    f"resume would repeat the pass: {_OWN_LOADER}. If it trained, save before you leave the loop, "
    f"or {_NUMBER_THE_PASSES}"
)
_PREVIEW_AFTER_A_LOOP = (
    "the state would be that of a further, shorter loop in a numbered pass, and if that was a "
    f"preview, a resume would repeat the pass: {_OWN_LOADER}, or {_NUMBER_THE_PASSES}"
)
_LOADED_A_LOOK = (
    "the loaded state was saved after a loop of one batch, and this run makes such a loop too, so "
    f"that batch may not have been trained on: resume from another checkpoint, and {_OWN_LOADER}"
)
_GIVEN_AWAY = (
    "the loaded state has this pass's number, and another loop has gone on from it, so this one "
    "may repeat records: begin with the saved pass, and load the state into that pass's loader"
)
_LOST_PASS = (
    "this run makes several passes over an epoch, so the empty loop with which it resumed may have "
    f"left one out: resume with the next pass and load no state, and {_NUMBER_THE_PASSES}"
)


@dataclass(eq=False)
class Cursor:
    """One loop. One that has given a single batch may be just a look at the data."""

    consumed: int | None = None  # Until it begins, unless a trainer has said where.
    given: int = 0  # Batches.
    pass_number: int | None = None
    is_saved: bool = False
    is_second: bool = False  # It began after its epoch was saved as done, so it must not train.
    is_further: bool = False  # Its pass has a number, which `set_epoch` gave to an earlier loop.
    resumes_pass: bool = False  # From a loaded place, in a pass that is known as one.
    took_rest: bool = False  # One batch used a loaded place up, and it was not asked for more.
    fault: str | None = None  # Why it may not go on.


class Position:
    def __init__(self, batches: Batches) -> None:
        self.batches = batches
        self.loops = 0  # Begun so far.
        self.has_bookmark = False
        self.first_followed: int | None = None  # The number of the first pass that it has seen.
        self.held: int | None = None  # Where a trainer wants the loops that are yet to be made.
        self.refusal: str | None = None  # Why no loop may begin before a state is loaded.
        self.unbegun = weakref.WeakSet[Cursor]()
        self.open_loops: set[Cursor] = set()
        self._name = uuid.uuid4()  # A later loader may get its `id`.
        self._place = Place()  # Without the epoch, which a saved match may replace.
        self._latest: Cursor | None = None  # The loop that `_place` is of.
        self._loaded: Place | None = None  # Until a loop from there has gone past its first batch.
        self._tried = False  # A loop has begun at `_loaded`.
        self._furthest = 0  # The records that any loop of this pass has come to.
        self._has_looked = False  # In this run, and since the last save.
        self.pass_is_coming = False
        self._needs_number: str | None = None  # Why no other loop may begin in this pass.

    def __getstate__(self) -> dict[str, Any]:
        """A copy has none of the loops."""
        return self.__dict__ | {"unbegun": None, "open_loops": set()}

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__ = state | {"unbegun": weakref.WeakSet()}

    @property
    def kept_by_trainer(self) -> bool:
        """Then no resume depends on `save`."""
        return is_kept(self)

    @property
    def loaded(self) -> Place | None:
        """The place that the next loop goes on from. A later pass does not."""
        return self._loaded if self._passes_to_loaded() >= 0 else None

    def _passes_to_loaded(self) -> int:
        """A run that begins at an epoch's number goes through that epoch's earlier passes again.
        Any other lower number is from a program that counts anew in each run."""
        loaded, own = self._loaded, self._place.pass_number
        if loaded is None or loaded.pass_number is None or own is None:
            return 0
        first = loaded.first_pass
        repeats = self._resumes_by_epoch() and first is not None and first <= own
        return loaded.pass_number - own if repeats or own > loaded.pass_number else 0

    def _resumes_by_epoch(self) -> bool:
        return self.has_bookmark or self.batches.epoch.is_in_series

    @property
    def _passes(self) -> Passes:
        return self.batches.epoch.passes

    def go_on_after(self, other: "Position") -> None:
        """This loader makes the next pass over the same epoch."""
        self._place = replace(self._place, first_pass=other.place().first_pass)
        self.take_over(other)
        self._passes.given_away = other._passes.given_away

    def start(self) -> int:
        """Of the next loop. A pass before the loaded one has nothing left."""
        if self._passes_to_loaded() > 0:
            return len(self.batches.epoch)
        return self.loaded.consumed if self.loaded else 0

    def place(self) -> Place:
        if self.loaded and self._latest is None:
            return self.batches.named(self.loaded)
        place, first = self._place, self._passes.first
        if first is not None and place.first_pass is not None and first < place.first_pass:
            place = replace(place, first_pass=first, changes_loaders=True)
        reused = place.reused or self._passes.habits.repeats
        is_single = self._latest is not None and self._latest.given == 1 and not self.open_loops
        ended = self._has_ended()
        place = replace(place, ended=ended, reused=reused, may_be_look=is_single and not ended)
        return self.batches.named(place)

    def save(self) -> Place:
        """The place for a checkpoint. From now on, a loop is refused if a resume from that
        checkpoint could not repeat it."""
        if self.kept_by_trainer:
            self._pass_over_look()
        place, latest = self.place(), self._latest
        if self.kept_by_trainer or latest is None:
            return place
        if latest.is_second:
            raise RuntimeError(_SECOND_PASS)
        if place.may_be_look and place.consumed < self._furthest:
            raise RuntimeError(LOOK_AFTER_A_LOOP)
        is_left = latest.given > 1 and not self.open_loops
        if is_left and latest.is_further and place.consumed < self._furthest:
            raise RuntimeError(_PREVIEW_AFTER_A_LOOP)
        trains = latest.given > 1 and latest in self.open_loops
        rivals = [each for each in self._other_loops() if each.consumed != place.consumed]
        if not trains and any(each.given > 1 for each in rivals):
            raise RuntimeError(_TWO_LOOPS)
        for each in rivals:
            each.fault = _TWO_LOOPS
        if place.ended:
            self._needs_number = _SECOND_PASS
            self._passes.is_done |= self._is_numbered_by_epoch()
        elif place.may_be_look:
            self._needs_number = _SAVED_A_LOOK
        latest.is_saved, self._has_looked = True, False
        return place

    def load(self, place: Place) -> None:
        """Raises ValueError unless it is in this epoch."""
        self.batches.check(place)
        self.end_loops()
        number = self._place.pass_number if self.pass_is_coming else place.pass_number
        own = replace(place, pass_number=number, consumed=0)
        self._loaded, self._place, self._latest = place, own, None
        self.refusal, self._needs_number, self._tried = None, None, False
        self._furthest = place.consumed if self.loaded else 0
        passes = self._passes
        passes.owed, passes.given_away = place, None
        passes.is_done = passes.has_skipped = False

    def end_loops(self) -> None:
        for each in [*self.open_loops]:
            each.fault = "a state was loaded during this loop: begin a new loop"

    def forget_loops(self) -> None:
        """They were left, and only wait to be freed."""
        self.open_loops.clear()

    def take_over(self, other: "Position") -> None:
        """Moves a loaded place here."""
        if place := other.loaded:
            self.load(place)
            self._tried = other._tried
            other.unload()

    def unload(self) -> None:
        self._loaded, self._needs_number, self._furthest = None, None, 0
        self.rewind()

    def rewind(self, _number: int = 0) -> None:
        """To where the next loop will begin. Frameworks call it as their sampler's `set_epoch`.
        Fabric counts from 0 in each run, so their number means nothing."""
        self._enter_pass(self._place.pass_number)

    def set_pass(self, number: int) -> None:
        before = self._place.pass_number
        # A state without a number goes to a pass with any.
        if self._needs_number != _SAVED_A_LOOK if before is None else number > before:
            self._needs_number = None
        if number != before:
            self._furthest = 0
            self._enter_pass(number)
        self.pass_is_coming = True
        self._take_owed()

    def _enter_pass(self, number: int | None) -> None:
        if number is None and self._has_ended() and not self._is_numbered_by_epoch():
            self._furthest = 0
        reused = self._place.reused or self._has_ended()
        first = min((x for x in (self._place.first_pass, number) if x is not None), default=None)
        place = replace(
            self._place, pass_number=number, first_pass=first, consumed=0, reused=reused
        )
        self._place, self._latest = place, None  # At once, since a signal's handler may save them.

    def resume_for_trainer(self, consumed: int) -> None:
        """Gives a start, which no look can take away, to the iterators that a trainer has made. A
        generator makes its iterator only for the first batch, so then the start is `held`."""
        self._loaded, self.refusal = None, None
        self.held = None if self.unbegun else consumed
        for cursor in self.unbegun:
            cursor.consumed = consumed

    def new_cursor(self) -> Cursor:
        self.unbegun.add(cursor := Cursor())
        return cursor

    @contextmanager
    def in_loop(self, cursor: Cursor) -> Iterator[int]:
        """Begins a loop, and gives its start."""
        start = cursor.consumed = self._begin() if cursor.consumed is None else cursor.consumed
        cursor.pass_number = self._place.pass_number
        cursor.is_second = self._is_numbered_by_epoch() and self._passes.is_done
        cursor.is_further = cursor.pass_number is not None and not self.pass_is_coming
        is_one_pass = cursor.pass_number is not None or self._is_numbered_by_epoch()
        is_alone = not (self.open_loops or self.kept_by_trainer)
        cursor.resumes_pass = is_one_pass and start > 0 and is_alone
        self.unbegun.discard(cursor)
        self.open_loops.add(cursor)
        self.pass_is_coming = False
        self._note_pass(cursor.pass_number)
        if self._passes_to_loaded() <= 0:
            self._describe(cursor)
            self._loaded = self.loaded and replace(self.loaded, pass_number=cursor.pass_number)
            self._tried = True
            self.loops += 1
            if self.first_followed is None:
                self.first_followed = cursor.pass_number
        try:
            yield start
        finally:
            is_known = cursor in self.open_loops
            self.open_loops.discard(cursor)
            if is_known and not cursor.fault and cursor.pass_number == self._place.pass_number:
                self._after_loop(cursor)

    def _note_pass(self, number: int | None) -> None:
        """Tells the epoch's other loaders of a loop that begins."""
        passes, loaded = self._passes, self._loaded
        if number is not None and self.batches.epoch.is_in_series:
            passes.first = number if passes.first is None else min(passes.first, number)
        if self._passes_to_loaded() > 0:
            passes.has_skipped = True
        elif loaded:
            passes.owed = None
            # A state of 0.4.0 does not say whether its epoch has had a pass with this number.
            is_lower = number is not None and number < (loaded.pass_number or 0)
            if is_lower and loaded.first_pass is None and self._resumes_by_epoch():
                passes.given_away = loaded.pass_number

    def _take_owed(self) -> None:
        """In a run with a loader for each pass, the place may have been loaded into another."""
        owed = self._passes.owed if self.pass_is_coming and not self.has_bookmark else None
        if owed and owed.changes_loaders and not self._loaded and self.batches.has(owed):
            self.load(owed)
            self._passes.given_away = owed.pass_number

    def _note_reader(self) -> None:
        """At a loop's second batch. Beside another loader, this one may just be evaluating."""
        passes = self._passes
        passes.readers.add(self._name)
        is_unnumbered = self.batches.epoch.is_in_series and self._place.pass_number is None
        if is_unnumbered and self._place.reused and len(passes.readers) == 1:
            passes.habits.repeats = True
            if passes.habits.resumed_after_loop:
                raise RuntimeError(_LOST_PASS)

    def _after_loop(self, cursor: Cursor) -> None:
        if cursor.took_rest and cursor is self._latest and not (cursor.is_saved or self.unbegun):
            self._needs_number = _AFTER_ONE_BATCH
        is_left = self.batches.count(cursor.consumed or 0) > 0 and not self.open_loops
        if is_left and cursor.given > 1 and cursor.resumes_pass and not cursor.is_saved:
            self._needs_number = _AFTER_A_PREVIEW
        if is_left and cursor.given == 1:
            self._place, self._has_looked = replace(self._place, looked=True), not cursor.is_saved
            self._needs_number = _SAVED_A_LOOK if cursor.is_saved else self._needs_number
        if cursor is self._latest:
            self._pass_over_look()
        elif (
            self._latest
            and self._latest in self.open_loops
            and self._latest.given < 2 <= cursor.given
        ):
            self._describe(cursor)

    def _pass_over_look(self) -> None:
        if self._latest and self._latest.given < 2 and (others := self._other_loops()):
            self._describe(max(others, key=lambda each: (each.given, each.consumed)))

    def _begin(self) -> int:
        if (held := self.held) is not None and self.kept_by_trainer:
            self.held = held if self.batches.count(held) else None  # It may cycle.
            return held
        self._take_owed()
        refusal = self.refusal if self._passes_to_loaded() <= 0 else None
        if fault := refusal or (not self.kept_by_trainer and self._doubt()):
            raise RuntimeError(fault)
        self.rewind()
        return self.start()

    def _doubt(self) -> str | None:
        """Why it is unclear which pass the next loop is, for this run or for a resume. An epoch's
        number can stand for that of the pass, as long as the epoch has only one."""
        number, by_epoch = self._place.pass_number, self._is_numbered_by_epoch()
        if self._needs_number:
            return self._needs_number
        if (saved := self.loaded) is None:
            is_gone = self.pass_is_coming and number == self._passes.given_away
            return _GIVEN_AWAY if is_gone else None
        if self._passes_to_loaded() > 0:
            return None
        if saved.may_be_look and self._has_looked:
            return _LOADED_A_LOOK
        left = self.batches.count(saved.consumed)
        is_clear = (number is not None and left > 0) or (by_epoch and left > 1)
        if self._tried and saved.consumed and not is_clear and not self.open_loops:
            return _AFTER_ONE_BATCH
        if saved.ended and not (saved.pass_number is not None and self.pass_is_coming):
            self.refusal = _BETWEEN_PASSES  # For the loop after the empty one.
            self._passes.habits.resumed_after_loop |= by_epoch
            return None if by_epoch else _BETWEEN_PASSES
        # From a checkpoint of 0.4.0, torch.distributed.checkpoint loads no pass and no end.
        lacks_pass = number and saved.order and saved.epoch is None and saved.pass_number is None
        return _BETWEEN_PASSES if lacks_pass and not left else None

    def _is_numbered_by_epoch(self) -> bool:
        own = self._place
        return self.batches.epoch.is_in_series and own.pass_number is None and not own.reused

    def _has_ended(self) -> bool:
        consumed = self._place.consumed
        return consumed > 0 == self.batches.count(consumed) and self._latest not in self.open_loops

    def _other_loops(self) -> list[Cursor]:
        """The open ones of this pass, beside the latest."""
        others = self.open_loops - {self._latest}
        return [x for x in others if not x.fault and x.pass_number == self._place.pass_number]

    def _describe(self, cursor: Cursor) -> None:
        self._place, self._latest = replace(self._place, consumed=cursor.consumed or 0), cursor

    def before_batch(self, cursor: Cursor) -> None:
        """The loop is asked for a batch, which it may not have."""
        if cursor.fault:
            raise RuntimeError(cursor.fault)
        cursor.took_rest = False
        if cursor.given > 1 and cursor.pass_number == self._place.pass_number:
            self._describe(cursor)
        if cursor.given == 1 and not self.kept_by_trainer:
            self._note_reader()
        if cursor.given or self.kept_by_trainer or self._is_whole_rest(cursor):
            self._use_up()

    def _is_whole_rest(self, cursor: Cursor) -> bool:
        """A loop at the epoch's end is no look, unless the program has numbers, or takes looks."""
        may_look = self._place.looked or self._place.pass_number is not None
        return not may_look and self.batches.count(cursor.consumed or 0) == 0

    def _use_up(self) -> None:
        if self._passes_to_loaded() <= 0:
            self._loaded = None

    def after_failure(self, cursor: Cursor) -> None:
        """A loop that has given nothing leaves a loaded place to the next."""
        self._tried &= cursor.given > 0

    def pass_batch(self, cursor: Cursor, start: int) -> None:
        cursor.consumed = min(start + self.batches.global_batch_size, len(self.batches.epoch))
        cursor.given += 1
        self._furthest = max(self._furthest, cursor.consumed)
        self._describe(cursor)
        if self._loaded and self._is_whole_rest(cursor) and not self._is_numbered_by_epoch():
            cursor.took_rest = start > 0
            self._use_up()
