"""Makes Lightning resume where an `EpochLoader` was. See docs/internals/trainers.md.

Lightning guesses that place from counters of its own, and then drops the loader's state, or ends
the epoch early. So the counters are set from the state. Lightning has no public means for that.
"""

import itertools
from collections.abc import Callable
from functools import partial
from typing import Any

from eshuf.callers import calls_from
from eshuf.position import Position

_FIT_LOOPS = ("lightning.pytorch.loops.fit_loop", "pytorch_lightning.loops.fit_loop")
_STAGES = ("ready", "started", "processed", "completed")


def notice(loader: object) -> None:
    """Acts if Lightning is setting this loader up for training, before it would load its state."""
    calls = [*calls_from(*_FIT_LOOPS)]
    if not calls or calls[0][1] != "setup_data":
        return
    fit = calls[0][0]
    if all(each is not loader for each in getattr(fit._combined_loader, "flattened", ())):
        return
    for position in _positions(fit):
        position.steps = partial(_steps, fit.epoch_loop.batch_progress)
    methods = [method for _, method in calls]
    if methods == ["setup_data"]:  # For estimated_stepping_batches, before the checkpoint is read.
        _before(fit, "on_load_checkpoint", lambda: setattr(fit, "_combined_loader", None))
    elif methods == ["setup_data", "run"]:
        states = fit._combined_loader_states_to_load
        if any("consumed" in state for state in states):
            fit._combined_loader_states_to_load = []
            _before(fit, "reset", _Resume(fit, states).apply)


def notice_saving(state: dict[str, Any]) -> None:
    """After `fit`, Lightning counts an epoch that was cut short as complete, and a resume would
    first ask for the next one's loader. So the checkpoint gets the count from before that."""
    fit, method = next(calls_from(*_FIT_LOOPS), (None, ""))
    if fit is None or method != "on_save_checkpoint":
        return
    epochs, loop = fit.epoch_progress, state.get("loop")
    if loop == epochs.current.completed - 1 and not fit.epoch_loop.batch_progress.is_last_batch:

        def once() -> dict[str, Any]:
            del epochs.state_dict
            return {name: each | {"completed": loop} for name, each in epochs.state_dict().items()}

        epochs.state_dict = once


def _positions(fit: Any) -> list[Position]:  # noqa: ANN401
    found = (getattr(each, "_position", None) for each in fit._combined_loader.flattened)
    return [position for position in found if isinstance(position, Position)]


def _steps(progress: Any) -> int:  # noqa: ANN401
    return int(progress.total.processed)


def _before(fit: Any, method: str, action: Callable[[], None]) -> None:  # noqa: ANN401
    """Runs the action before the method's next call."""

    def once(*arguments: object) -> None:
        delattr(fit, method)
        action()
        getattr(fit, method)(*arguments)

    setattr(fit, method, once)


def _count(tracker: object, *values: int) -> None:
    for stage, value in zip(_STAGES, values, strict=True):
        setattr(tracker, stage, value)


class _Resume:
    def __init__(self, fit: Any, states: list[dict[str, Any]]) -> None:  # noqa: ANN401
        self._fit, self._loaders = fit, fit._combined_loader
        self._progress = progress = fit.epoch_loop.batch_progress
        self._at_batch_end = progress.current.processed > progress.current.completed
        fetched = any(state.get("step") == _steps(progress) for state in states)
        if fetched or progress.current.ready > progress.current.processed:  # But not trained on.
            states = [s | {"consumed": s["before"]} if "before" in s else s for s in states]
            progress.is_last_batch = False
        self._states = states
        own = next(state for state in states if "consumed" in state)
        self._made_for, epochs = fit.trainer.current_epoch, fit.epoch_progress.current
        self._epoch = own.get("loop", epochs.processed)
        self._within = own["consumed"] > 0
        ended = self._at_batch_end or self._epoch < epochs.processed
        if self._within and progress.is_last_batch and ended:
            self._epoch, self._within = self._epoch + 1, False
        # At once, or Lightning would skip a last epoch that was cut short.
        epochs.processed = min(self._epoch, epochs.processed)
        # These too, before Lightning measures the loaders, or finds that it has nothing to do.
        for position, state in itertools.product(_positions(fit), states):
            position.batches.epoch.take_match_of(state)
        if self._within and self._epoch == self._made_for:
            self._loaders._load_state_dicts(states)

    def apply(self) -> None:
        fit = self._fit
        if fit._combined_loader is not self._loaders:  # That run had nothing left to do.
            return
        if self._epoch < self._made_for:
            self._count_epochs()
            fit._combined_loader = None
            fit.setup_data()
        if self._within and self._epoch != self._made_for:
            fit._combined_loader._load_state_dicts(self._states)
        if self._within:
            self._enter_epoch()
        if not self._within:
            self._begin_epoch()
        self._count_epochs()
        self._count_batches(self._progress.total, self._progress.total.processed)
        fit._restarting = fit.epoch_loop.restarting = self._within

    def _enter_epoch(self) -> None:
        loaders, done = self._fit._combined_loader, self._progress.current.processed
        for position in _positions(self._fit):
            position.follows_epochs = True
        if len(loaders.flattened) == 1 and not self._progress.is_last_batch:
            [position] = _positions(self._fit)  # The size of its batches may have changed.
            done = position.batches.count() - position.batches.count(position.consumed)
            if done >= self._fit.max_batches:
                self._epoch, self._within = self._epoch + 1, False
        self._count_batches(self._progress.current, done)

    def _begin_epoch(self) -> None:
        for position in _positions(self._fit):
            position.clear()
        self._fit.epoch_loop._batches_that_stepped += self._at_batch_end
        self._at_batch_end = False

    def _count_epochs(self) -> None:
        for tracker in self._fit.epoch_progress.total, self._fit.epoch_progress.current:
            _count(tracker, *[self._epoch + self._within] * 2, self._epoch, self._epoch)

    def _count_batches(self, tracker: object, done: int) -> None:
        _count(tracker, done, done, done, done - self._at_batch_end)
