"""What an `EpochLoader` does so that Accelerate can save it, restore it and see its last batch."""

import functools
import itertools
import sys
import weakref
from collections.abc import Callable, Mapping
from typing import Any

from torch.optim.optimizer import register_optimizer_step_post_hook

from eshuf.callers import calls_from
from eshuf.position import Position


def runs() -> bool:
    state = sys.modules.get("accelerate.state")
    return bool(state and state.is_initialized())


def _accelerator() -> object:
    """The one that is saving or loading its state now, if any."""
    calls = calls_from("accelerate.accelerator")
    return next((each for each, method in calls if method in ("save_state", "load_state")), None)


def _prepared(accelerator: object) -> list[Position]:
    """The oldest first."""
    found = (getattr(each, "_position", None) for each in getattr(accelerator, "_dataloaders", ()))
    return [position for position in found if isinstance(position, Position)]


def state_of(position: Position) -> dict[str, Any]:
    """Accelerate saves all loaders that it was ever given, and restores them by their order. A
    resumed run has not made those of earlier epochs, so each state holds the other loaders' too."""
    newest_first = _prepared(_accelerator())[::-1]
    latest = sorted(newest_first, key=_is_idle)
    return _own_state(position) | {"latest": [_own_state(each) for each in latest]}


def _is_idle(position: Position) -> bool:
    if position in _resume.waiting:
        return _resume.waiting[position]
    return position.open_loops == 0


def _own_state(position: Position) -> dict[str, Any]:
    if _resume.has_left_behind(position):
        return dict(position.batches.state(0)) | {"idle": True}
    return position.state() | {"idle": _is_idle(position), "trains": position.trains}


class _Resume:
    """The loaders that were restored together, and were never seen to train. One that was idle, or
    between two loops, validates and owes a whole loop, unless it may be the one that trains."""

    def __init__(self) -> None:
        self.waiting: weakref.WeakKeyDictionary[Position, bool] = weakref.WeakKeyDictionary()
        self.begun = False
        self.training = False  # Another loader than the idle ones is known to train.
        self.accelerator: Callable[[], object] = lambda: None

    def has_left_behind(self, position: Position) -> bool:
        return self.training and self.waiting.get(position, False)


_resume = _Resume()


def _state_for(
    position: Position, state: Mapping[str, Any], prepared: list[Position]
) -> Mapping[str, Any]:
    """The state at a loader's place in the order is its own only if no loader is missing."""
    latest = state.get("latest", ())
    for each, saved in itertools.product(prepared, latest):
        each.batches.epoch.take_match_of(saved)
    digest, digests = position.batches.epoch.digest, [x.batches.epoch.digest for x in prepared]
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
    accelerator = _accelerator()
    own = _state_for(position, state, _prepared(accelerator))
    position.load(own)
    position.trains = own.get("trains", False)
    _resume.waiting.pop(position, None)
    if accelerator:
        _resume.accelerator, _resume.begun = weakref.ref(accelerator), False
        _resume.training = any(each.get("trains") for each in state.get("latest", ()))
        if position.consumed and not position.trains:
            _resume.waiting[position] = own.get("idle", _is_finished(position))


def _is_finished(position: Position) -> bool:
    return position.batches.count(position.consumed) == 0


def before_loop(position: Position) -> None:
    if position not in _resume.waiting:
        return
    if _resume.has_left_behind(position):
        position.clear()
    elif not _resume.waiting[position]:
        _resume.training = True
    elif (
        _resume.begun
        or not all(_resume.waiting.values())
        or (_is_finished(position) and len(_prepared(_resume.accelerator())) > 1)
    ):
        raise RuntimeError(
            "several EpochLoaders are prepared, no optimizer has stepped in a loop over any, and "
            "this one was saved between two loops, so it is unclear whether its epoch is done: "
            "give `prepare` only the loader that trains"
        )
    _resume.begun = True
    del _resume.waiting[position]


_looping: list[Position] = []


@functools.cache
def _watch_optimizers() -> None:
    def note_step(*_: object) -> None:
        for position in _looping:
            position.trains = _resume.training = True

    register_optimizer_step_post_hook(note_step)


class LoopEnd:
    """Tells `gather_for_metrics` what is padding, and `accumulate` when the loop ends."""

    def __init__(self, position: Position) -> None:
        _watch_optimizers()
        _looping.append(position)
        self._position = position
        self.end_of_dataloader, self.remainder = False, 0
        self._gradients = sys.modules["accelerate.state"].GradientState()
        self._gradients._add_dataloader(self)

    def note_batch(self, start: int) -> None:
        batches = self._position.batches
        self.end_of_dataloader = batches.count(start) == 1
        records = len(batches.epoch) - start
        self.remainder = records if records < batches.global_batch_size else 0
        _resume.training |= _resume.begun

    def close(self) -> None:
        _looping.remove(self._position)
        if self._gradients.initialized:
            self._gradients._remove_dataloader(self)
