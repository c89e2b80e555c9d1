"""The place of a whole run, as one object for a checkpoint."""

import contextlib
import json
import logging
import weakref
from collections.abc import Mapping
from dataclasses import replace
from typing import TYPE_CHECKING, Any, TypeVar

from eshuf.batches import Batches
from eshuf.match import Match
from eshuf.passes import LACKS_EPOCH, lacking_epoch
from eshuf.place import Place
from eshuf.position import Position

if TYPE_CHECKING:
    from eshuf.torch import EpochLoader

Loader = TypeVar("Loader", bound="EpochLoader")

_NOT_RESUMED = f"no loop has gone on from the loaded state. {LACKS_EPOCH}"


def _progress(position: Position) -> object:
    return position.loops, position.place().consumed


class Bookmark:
    """Follows the loader that trains, from epoch to epoch. It exists before any loader does, so a
    framework can restore it first: give it to Accelerate's `register_for_checkpointing`."""

    def __init__(self) -> None:
        self._loader: EpochLoader | None = None
        self._saved: dict[str, Any] | None = None  # Loaded, and no loop has gone on from it yet.
        # Whether the program takes `epoch` for the number of a pass. None until folders show it.
        self._counts_passes: bool | None = None
        self._loops = 0  # Those of the loader when it was given that.
        self._left = weakref.WeakKeyDictionary[Position, object]()  # Where earlier loaders were.

    @property
    def epoch(self) -> int:
        """The number of the epoch to begin with. If the run's folders do not have the numbers that
        it counts by, it is that which `set_epoch` was given. Until they show that, it is the lower
        of the two, which leaves nothing out whichever the run counts."""
        number = int(self._state()["epoch"])
        if self._state().get("pass") and self not in lacking_epoch:  # Only 0.4.0 had that key.
            lacking_epoch.add(self)
            self._report = weakref.finalize(self, logging.getLogger("eshuf").error, _NOT_RESUMED)
        return number

    def _end_doubt(self) -> None:
        if self in lacking_epoch:
            lacking_epoch.remove(self)
            self._report.detach()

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
        of its epoch."""
        batches, latest = loader.dataset.batches, self._place()
        if self._loader is not None and not batches.has(latest):
            self._loader.dataset.batches.epoch.passes.check_nothing_is_owed()
        self._note_epoch(batches, latest)
        loader._position.has_bookmark = True
        if saved := self._waiting():
            if self._loader is not None:
                self._loader._position.unload()
            self._give(saved, loader)
        elif self._loader is not None and self._loader is not loader and batches.has(latest):
            loader._position.go_on_after(self._loader._position)
        self._end_doubt()
        if self._loader is not None:
            self._left[self._loader._position] = _progress(self._loader._position)
        self._left.pop(loader._position, None)
        loader.dataset._followed = True
        self._loader, self._loops = loader, loader._position.loops
        return loader

    def _note_epoch(self, batches: Batches, latest: Place) -> None:
        if batches.epoch.is_in_series:
            self._counts_passes = False
        elif latest.epoch is None or batches.has(latest):
            if self in lacking_epoch and batches.epoch.number != self.epoch:
                self._counts_passes = True  # The number of a pass has led it to this folder.
        elif batches.epoch.number == latest.epoch:
            self._counts_passes = True
        elif latest.first_pass != latest.pass_number:  # Each folder has several passes.
            self._counts_passes = False
        elif batches.epoch.number < latest.epoch:
            self._counts_passes = True
        elif latest.pass_number == latest.epoch == batches.epoch.number - 1:
            self._counts_passes = bool(self._counts_passes)

    def state_dict(self) -> dict[str, str]:
        """One text, since torch.distributed.checkpoint loads only the keys that it expects."""
        if any(each.open_loops and _progress(each) != then for each, then in self._left.items()):
            raise RuntimeError(
                "a loop has gone on over a loader that this Bookmark no longer follows: call "
                "`follow` just before each training loop, and for no other loader"
            )
        if self._loader is not None:
            self._loader.state_dict()  # Which refuses loops that a resume could not repeat.
        return {"bookmark": json.dumps(self._state())}

    def load_state_dict(self, state: Mapping[str, str]) -> None:
        self._saved = saved = json.loads(state["bookmark"])
        self._counts_passes = saved.get("counts_passes")
        self._end_doubt()
        if self._loader is not None:
            position = self._loader._position
            position.end_loops()
            self._loops = position.loops
            position.refusal = (
                "the Bookmark has loaded a state that is not of this loader's epoch: begin at "
                "bookmark.epoch, and have it follow that epoch's loader"
            )
            with contextlib.suppress(ValueError):
                self._load(saved, self._loader)

    def _load(self, saved: dict[str, Any], loader: "EpochLoader") -> None:
        # A run that does not number its passes as its epochs may go through earlier ones again.
        is_apart = saved.get("pass") not in (None, loader.dataset.batches.epoch.number)
        try:
            loader.load_state_dict(saved | {"first_pass": 0} if is_apart else saved)
        except ValueError as error:
            if "pass" in saved:
                error.add_note(LACKS_EPOCH)
            raise

    def _give(self, saved: dict[str, Any], loader: "EpochLoader") -> None:
        if "manifest" in saved:
            self._load(saved, loader)
        else:  # It is from before the first loader.
            loader._position.refusal = None
            loader._position.unload()
            self._saved = None

    def _waiting(self) -> dict[str, Any] | None:
        if self._loader is not None and self._loader._position.loops != self._loops:
            self._saved = None
        return self._saved

    def _state(self) -> dict[str, Any]:
        if saved := self._waiting():
            return saved
        if self._loader is None:
            return {"epoch": 0}
        place = self._loader._position.place()
        number = place.epoch or 0
        if self._counts_passes:
            number = place.pass_number or number
        elif self._counts_passes is None and place.pass_number is not None:
            number = min(number, place.pass_number)
            place = replace(place, first_pass=min(number, place.first_pass or 0))
        return {**place.saved(), "epoch": number, "counts_passes": self._counts_passes}

    def _place(self) -> Place:
        state = self._state()
        return Place.read(state) if "manifest" in state else Place()
