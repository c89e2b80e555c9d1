"""The place of a whole run, as one object for a checkpoint."""

import contextlib
import json
import logging
import weakref
from collections.abc import Mapping
from dataclasses import replace
from typing import TYPE_CHECKING, Any, TypeVar

from eshuf.match import Match
from eshuf.train.passes import LACKS_EPOCH, lacking_epoch
from eshuf.train.place import Place
from eshuf.train.position import Position

if TYPE_CHECKING:
    from eshuf.torch import EpochLoader

Loader = TypeVar("Loader", bound="EpochLoader")

_NOT_RESUMED = f"no loop has gone on from the loaded state. {LACKS_EPOCH}"
_CAME_BACK = (
    "the saved run had come back to epoch {} without a higher number of the pass, so that does not "
    "say how far it was: begin this resume by hand. From then on, call set_epoch with a rising "
    "number before each pass, and begin at bookmark.pass_number"
)
_LACKS_START = (
    "the state is from before the first pass over epoch {}, and does not say which number the run "
    "would have begun with: begin this resume where a new run begins. From then on, take "
    "max(first, bookmark.epoch) before `follow` in a new run too, or call set_epoch before you save"
)
_COUNTS_PASSES = (
    "if this run counts folders, begin with epoch {}: bookmark.epoch is {} for a run that counts "
    "its passes"
)
_OTHER_EPOCH = (
    "the Bookmark has loaded a state that is not of this loader's epoch: begin at bookmark.epoch, "
    "have it follow that epoch's loader, and give set_epoch the same numbers in every run"
)
_KEY_LENGTH = 16  # Of an order's hash.
_ANY = "any"  # The key for the epochs that 0.4.0 did not list.


def _key(place: Place) -> str:
    return str(place.order)[:_KEY_LENGTH]


def _progress(position: Position) -> object:
    return position.loops, position.place().consumed


class Bookmark:
    """Follows the loader that trains, from epoch to epoch. It exists before any loader does, so a
    framework can restore it first: give it to Accelerate's `register_for_checkpointing`."""

    def __init__(self) -> None:
        self._loader: EpochLoader | None = None
        self._saved: dict[str, Any] | None = None  # Loaded, and no loop has gone on from it yet.
        self._is_in_series = False  # The loader's epoch was, when it was followed.
        # Outside a series, the first and last pass over each epoch that the run has left, if they
        # have numbers.
        self._made: dict[str, list[int]] = {}
        self._has_fallen = False  # A pass had a lower number than an earlier one.
        self._needs_number = False  # The loader's epoch has had numbered passes.
        self._loops = 0  # Those of the loader when it was given that.
        self._has_trained = False  # A loop had begun before that, and since any load.
        self._was_asked = False  # For `epoch`, before it had a loader.
        self._left = weakref.WeakKeyDictionary[Position, object]()  # Where earlier loaders were.

    @property
    def epoch(self) -> int:
        """The number of the epoch to begin with. Outside `Client.epochs` a run may count its
        passes instead, so it is the pass's number if that is lower. Passes that the run has made
        are then empty, so nothing is lost or repeated whichever it counts."""
        state, place = self._state(), self._place()
        if self._waiting() and self._has_come_back(place):
            raise RuntimeError(_CAME_BACK.format(place.epoch))
        if self._waiting() and state.get("lacks_start"):
            raise RuntimeError(_LACKS_START.format(place.epoch))
        self._was_asked |= self._loader is None
        if state.get("pass") and self not in lacking_epoch:  # Only 0.4.0 had that key.
            lacking_epoch.add(self)
            self._report = weakref.finalize(self, logging.getLogger("eshuf").error, _NOT_RESUMED)
        return int(state["epoch"])

    def _end_doubt(self) -> None:
        if self in lacking_epoch:
            lacking_epoch.remove(self)
            self._report.detach()

    def _has_come_back(self, place: Place) -> bool:
        """To an epoch, and the number of its pass does not show that."""
        made, own = self._made.get(_key(place)), place.pass_number
        return made is not None and (self._has_fallen or own is None or own in made)

    def _last_pass(self) -> int | None:
        """Over the epochs that the run has left."""
        return max((each[-1] for each in self._made.values() if each), default=None)

    def _note_fall(self, position: Position, before: int | None) -> None:
        own = position.first_followed
        self._has_fallen |= own is not None and before is not None and own < before

    @property
    def pass_number(self) -> int:
        """The number that the loader's `set_epoch` was last given, or 0."""
        return self._place().pass_number or 0

    @property
    def match(self) -> Match | None:
        """What the run's patterns stood for, for `Client.epochs`."""
        return self._place().match

    def follow(self, loader: Loader) -> Loader:
        """Makes this the loader that trains, and returns it. It gets a loaded state, which must be
        of its epoch, unless the run has made numbered passes over that epoch before."""
        position, last = loader._position, self._loader
        position.has_bookmark, self._needs_number = True, False
        if saved := self._waiting():
            if last is not None:
                last._position.refusal = None
                last._position.unload()
            self._give(saved, loader)
        elif last is not None and last is not loader:
            self._note_fall(last._position, self._last_pass())
            self._needs_number = bool(self._made.get(_key(position.place())))
            if position.batches.has(place := last._position.place()):
                self._needs_number = place.pass_number is not None
                position.go_on_after(last._position)
            elif last._position.loops and not self._is_in_series:
                own = place.pass_number
                self._made[_key(place)] = [] if own is None else [self._first_pass(place), own]
        self._end_doubt()
        if last is not None:
            self._has_trained |= last._position.loops != self._loops
            self._left[last._position] = _progress(last._position)
        self._left.pop(position, None)
        loader.dataset._followed = True
        self._is_in_series = position.batches.epoch.is_in_series
        self._loader, self._loops, position.first_followed = loader, position.loops, None
        return loader

    def _first_pass(self, place: Place) -> int:
        """Of all that the run has made over this epoch, to which it may have come back."""
        if _ANY in self._made:
            return 0
        return min([place.first_pass or 0, *self._made.get(_key(place), [])])

    def state_dict(self) -> dict[str, str]:
        """One text, since torch.distributed.checkpoint loads only the keys that it expects."""
        if any(each.open_loops and _progress(each) != then for each, then in self._left.items()):
            raise RuntimeError(
                "a loop has gone on over a loader that this Bookmark no longer follows: call "
                "`follow` just before each training loop, and for no other loader"
            )
        if self._loader is not None:
            position = self._loader._position
            if self._needs_number and position.loops == self._loops and not position.pass_is_coming:
                raise RuntimeError(
                    "this loader does not have the number of its pass yet, so a resume would "
                    "repeat the epoch's earlier passes: call set_epoch before you save"
                )
            self._loader.state_dict()  # Which refuses loops that a resume could not repeat.
        return {"bookmark": json.dumps(self._state())}

    def load_state_dict(self, state: Mapping[str, str]) -> None:
        self._saved = saved = json.loads(state["bookmark"])
        self._made = dict(saved.get("made", {}))
        self._has_fallen, self._needs_number = saved.get("has_fallen", False), False
        self._has_trained = False
        self._end_doubt()
        if self._loader is not None:
            position = self._loader._position
            position.end_loops()
            self._loops, position.first_followed = position.loops, None
            position.refusal = _OTHER_EPOCH
            with contextlib.suppress(ValueError):
                self._load(saved, self._loader)

    def _load(self, saved: dict[str, Any], loader: "EpochLoader") -> None:
        position = loader._position
        own = position.batches.named(Place())
        made = self._made.get(_key(own)) or self._made.get(_ANY)
        if made and not position.batches.has(Place.read(saved)):
            first, last = made
            position.load(replace(own, first_pass=first, pass_number=last + 1))
            position.refusal = _OTHER_EPOCH  # Of any pass but those, which are empty.
            return
        # A run that does not number its passes as its epochs may go through earlier ones again.
        is_apart = saved.get("pass") not in (None, loader.dataset.batches.epoch.number)
        try:
            loader.load_state_dict(saved | {"first_pass": 0} if is_apart else saved)
        except ValueError as error:
            if "pass" in saved:
                error.add_note(LACKS_EPOCH)
            elif (number := Place.read(saved).epoch) not in (None, saved["epoch"]):
                error.add_note(_COUNTS_PASSES.format(number, saved["epoch"]))
            raise

    def _give(self, saved: dict[str, Any], loader: "EpochLoader") -> None:
        if "manifest" in saved:
            self._load(saved, loader)
        else:  # It is from before the first loader.
            loader._position.refusal = None
            loader._position.unload()
            self._saved = None

    def _waiting(self) -> dict[str, Any] | None:
        if self._saved and self._loader is not None and self._loader._position.loops != self._loops:
            position = self._loader._position
            if "manifest" in self._saved:
                self._note_fall(position, Place.read(self._saved).pass_number)
            old, own = self._saved.get("pass", 0), position.first_followed
            if 0 < old <= (own or 0) and not self._is_in_series:
                self._made[_ANY] = [0, old - 1]
            self._saved = None
        return self._saved

    def _state(self) -> dict[str, Any]:
        if saved := self._waiting():
            return saved
        if self._loader is None:
            return {"epoch": 0}
        place = self._loader._position.place()
        number, own = place.epoch or 0, place.pass_number
        self._note_fall(self._loader._position, self._last_pass())
        is_unused = own is None and self._loader._position.loops == self._loops
        count = self._last_pass() if is_unused else own
        is_unbegun = is_unused and not (self._has_trained or place.consumed)
        if is_unbegun:
            count = 0  # Its first pass may yet get any number.
        if count is not None and not (self._is_in_series or self._has_fallen):
            number = min(number, count)
        if own is not None and not self._is_in_series:
            place = replace(place, first_pass=min(number, self._first_pass(place)))
        history = {"made": self._made, "has_fallen": self._has_fallen}
        if is_unbegun and number != (place.epoch or 0) and not self._was_asked:
            history["lacks_start"] = True  # The run may begin at either, or at any other.
        return {**place.saved(), "epoch": number, **history}

    def _place(self) -> Place:
        state = self._state()
        return Place.read(state) if "manifest" in state else Place()
