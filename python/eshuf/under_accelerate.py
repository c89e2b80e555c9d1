"""What an `EpochLoader` does so that Accelerate can save it, restore it and see its last batch."""

import sys
import weakref
from collections.abc import Mapping
from typing import Any

from eshuf.callers import calls_from
from eshuf.position import Position


def runs() -> bool:
    state = sys.modules.get("accelerate.state")
    return bool(state and state.is_initialized())


def _prepared() -> list[Position]:
    """Those of the Accelerator that is saving or loading its state now, the oldest first."""
    for accelerator, method in calls_from("accelerate.accelerator"):
        if method in ("save_state", "load_state"):
            found = (getattr(each, "_position", None) for each in accelerator._dataloaders)
            return [position for position in found if isinstance(position, Position)]
    return []


def state_of(position: Position) -> dict[str, Any]:
    """Accelerate saves all loaders that it was ever given, and restores them by their order. A
    resumed run has not made those of earlier epochs, so each state holds the other loaders' too."""
    newest_first = _prepared()[::-1]
    latest = sorted(newest_first, key=_is_idle)
    return _own_state(position) | {"latest": [_own_state(each) for each in latest]}


def _is_idle(position: Position) -> bool:
    if position in _resume.waiting:
        return _resume.waiting[position]
    return position.open_loops == 0


def _own_state(position: Position) -> dict[str, Any]:
    if _resume.has_left_behind(position):
        return dict(position.batches.state(0)) | {"idle": True}
    return position.state() | {"idle": _is_idle(position)}


class _Resume:
    """The loaders that were restored together. One that was idle, or between two loops, either
    trains and has finished its epoch, or validates and owes a whole loop."""

    def __init__(self) -> None:
        self.waiting: weakref.WeakKeyDictionary[Position, bool] = weakref.WeakKeyDictionary()
        self.begun = self.training = False

    def has_left_behind(self, position: Position) -> bool:
        return self.training and self.waiting.get(position, False)


_resume = _Resume()


def _state_for(position: Position, state: Mapping[str, Any]) -> Mapping[str, Any]:
    """The state at a loader's place in the order is its own only if no loader is missing."""
    digest, latest = position.batches.epoch.digest, state.get("latest", ())
    digests = [each.batches.epoch.digest for each in _prepared()]
    if not digests or (state.get("manifest") == digest and len(digests) >= len(latest)):
        return state
    found = [each for each in latest if each["manifest"] == digest]
    if digests.count(digest) > 1 and len({each["consumed"] for each in found}) > 1:
        raise RuntimeError(
            "several prepared EpochLoaders read this epoch, and it is unclear which saved state is "
            "whose: give `prepare` only the loader that trains"
        )
    return found[0] if found else state


def restore(position: Position, state: Mapping[str, Any]) -> None:
    state = _state_for(position, state)
    position.load(state)
    _resume.begun = _resume.training = False
    _resume.waiting.pop(position, None)
    if "idle" in state and position.consumed:
        _resume.waiting[position] = state["idle"]


def before_loop(position: Position) -> None:
    if position not in _resume.waiting:
        return
    if _resume.has_left_behind(position):
        position.clear()
    elif not _resume.waiting[position]:
        _resume.training = True
    elif _resume.begun or not all(_resume.waiting.values()):
        raise RuntimeError(
            "Accelerate has restored several EpochLoaders, and this one was between two loops, so "
            "it is unclear whether its epoch is done: give `prepare` only the loader that trains"
        )
    _resume.begun = True
    del _resume.waiting[position]


class LoopEnd:
    """Tells `gather_for_metrics` what is padding, and `accumulate` when the loop ends."""

    def __init__(self) -> None:
        self.end_of_dataloader, self.remainder = False, 0
        self._gradients = sys.modules["accelerate.state"].GradientState()
        self._gradients._add_dataloader(self)

    def note_batch(self, position: Position, start: int) -> None:
        batches = position.batches
        self.end_of_dataloader = batches.count(start) == 1
        records = len(batches.epoch) - start
        self.remainder = records if records < batches.global_batch_size else 0
        _resume.training |= _resume.begun

    def close(self) -> None:
        if self._gradients.initialized:
            self._gradients._remove_dataloader(self)
