"""Makes Lightning resume where an `EpochLoader` was. See docs/internals/trainers.md.

Lightning guesses that place from counters of its own, and then drops the loader's state, or ends
the epoch early. So the counters are set from the state. Lightning has no public means for that.
"""

import itertools
import math
from collections.abc import Callable
from dataclasses import asdict
from fractions import Fraction
from functools import partial
from typing import Any

from eshuf.callers import calls_from, frames_of
from eshuf.position import Position

_PACKAGES = ("lightning.pytorch", "pytorch_lightning")
_FIT_LOOPS = [f"{package}.loops.fit_loop" for package in _PACKAGES]
_COMBINERS = [f"{package}.utilities.combined_loader" for package in _PACKAGES]
_CONNECTORS = [f"{package}.trainer.connectors.data_connector" for package in _PACKAGES]
_FINDERS = [f"{each}.callbacks.{x}_finder" for each in _PACKAGES for x in ("lr", "batch_size")]
_STAGES = ("ready", "started", "processed", "completed")


def notice(loader: object) -> None:
    """Acts if Lightning is setting this loader up for training, before it would load its state."""
    calls = [*calls_from(*_FIT_LOOPS)]
    if not calls or calls[0][1] != "setup_data":
        return
    fit = calls[0][0]
    if not _trains_on(fit, loader):
        return
    _outlast_finder(fit)
    for position in _positions(fit):
        position.progress = _Progress(fit)
    _before(fit, "teardown", partial(_keep_last_states, fit))
    methods = [method for _, method in calls]
    if methods == ["setup_data"]:  # For estimated_stepping_batches, before the checkpoint is read.
        _before(fit, "on_load_checkpoint", lambda: setattr(fit, "_combined_loader", None))
    elif methods == ["setup_data", "run"] and fit._loaded_from_state_dict:
        fit._loaded_from_state_dict = False  # Lightning measures a loader several times.
        _keep_states(fit)
        states = fit._combined_loader_states_to_load or _states_without_saved_ones(fit)
        if any("consumed" in state for state in states):
            fit._combined_loader_states_to_load = []
            _before(fit, "reset", _Resume(fit, states).apply)


def _outlast_finder(fit: Any) -> None:  # noqa: ANN401
    """A finder ends by restoring a checkpoint of its own, which drops the one that the run is yet
    to resume from. So that one is put back."""
    connector = fit.trainer._checkpoint_connector
    kept = connector._loaded_checkpoint, connector._ckpt_path

    def restore(*arguments: object) -> None:
        del connector.restore
        connector.restore(*arguments)
        connector._loaded_checkpoint, connector._ckpt_path = kept
        fit._combined_loader = None

    if connector._loaded_checkpoint and any(calls_from(*_FINDERS)):
        connector.restore = restore
        _before(fit.trainer, "_run_stage", partial(vars(connector).pop, "restore", None))


def _trains_on(fit: Any, loader: object) -> bool:  # noqa: ANN401
    return any(each is loader for each in getattr(fit._combined_loader, "flattened", ()))


def is_look(loader: object) -> bool:
    """Whether Lightning trains on this loader, and something else, such as a callback, calls."""
    fit, _ = next(calls_from(*_FIT_LOOPS), (None, ""))
    if fit is None or not _trains_on(fit, loader):
        return False
    return all(caller is not fit._combined_loader for caller, _ in calls_from(*_COMBINERS))


def loader_made_anew() -> object:
    """The loader that Lightning is replacing by a new one of its dataset, as for predict."""
    frames = (x for x in frames_of(*_CONNECTORS) if x.f_code.co_name == "_prepare_dataloader")
    return next((frame.f_locals.get("dataloader") for frame in frames), None)


def notice_opening() -> None:
    """Call it before anything that may fail or wait while Lightning asks for a loader."""
    for fit, method in calls_from(*_FIT_LOOPS):
        if method == "run" and fit._combined_loader is None and fit._combined_loader_states_to_load:
            _keep_states(fit)


def _keep_states(fit: Any) -> None:  # noqa: ANN401
    """Until a resumed run has its loaders, Lightning would save checkpoints without their states,
    as it does after an error or a signal."""
    fit.on_save_checkpoint = partial(dict, combined_loader=fit._combined_loader_states_to_load)
    _before(fit, "on_run_start", partial(delattr, fit, "on_save_checkpoint"))


def _keep_last_states(fit: Any) -> None:  # noqa: ANN401
    """After `fit`, the program may loop over the loaders, and `validate` makes Lightning drop them.
    The states hold until Lightning's counters move."""
    if fit._combined_loader is not None and "on_run_start" not in vars(fit):  # See `_keep_states`.
        states = fit._combined_loader._state_dicts()
        fit.on_save_checkpoint = partial(_save_after_fit, fit, _counters(fit), states)


def _counters(fit: Any) -> object:  # noqa: ANN401
    batches, epochs = fit.epoch_loop.batch_progress, fit.epoch_progress
    return fit.trainer.global_step, asdict(batches), asdict(epochs)


def _save_after_fit(fit: Any, counters: object, states: list[dict[str, Any]]) -> Any:  # noqa: ANN401
    if counters != _counters(fit):
        return type(fit).on_save_checkpoint(fit)
    for state in states:
        if "consumed" in state:
            _uncount_short_epoch(fit, state)
    return {"combined_loader": states}


def _states_without_saved_ones(fit: Any) -> list[dict[str, Any]]:  # noqa: ANN401
    positions, batches = _positions(fit), fit.epoch_loop.batch_progress
    epochs = fit.epoch_progress.current
    if all(position.loaded for position in positions):
        loop = fit.trainer.current_epoch
        return [each.state() | {"loop": loop, "before": each.consumed} for each in positions]
    if batches.current.ready == 0 or (batches.is_last_batch and epochs.ready == epochs.processed):
        return [{"consumed": 0, "loop": epochs.processed}]
    raise RuntimeError(
        "this checkpoint is from within an epoch, and has no state of an EpochLoader, as when "
        "train_dataloader failed during a resume. Resume from an earlier one, or give this epoch's "
        'loader the state {"manifest": epoch.digest, "consumed": records trained on}'
    )


def notice_saving(state: dict[str, Any]) -> None:
    fit, method = next(calls_from(*_FIT_LOOPS), (None, ""))
    if method == "on_save_checkpoint":
        _uncount_short_epoch(fit, state)


def _uncount_short_epoch(fit: Any, state: dict[str, Any]) -> None:  # noqa: ANN401
    """After `fit`, Lightning counts an epoch that was cut short as complete, and a resume would
    first ask for the next one's loader. So the checkpoint gets the count from before that."""
    epochs, loop = fit.epoch_progress, state.get("loop")
    if loop == epochs.current.completed - 1 and not fit.epoch_loop.batch_progress.is_last_batch:

        def once() -> dict[str, Any]:
            del epochs.state_dict
            return {name: each | {"completed": loop} for name, each in epochs.state_dict().items()}

        epochs.state_dict = once


def _positions(fit: Any) -> list[Position]:  # noqa: ANN401
    found = (getattr(each, "_position", None) for each in fit._combined_loader.flattened)
    return [position for position in found if isinstance(position, Position)]


def _pacemaker(fit: Any) -> Position | None:  # noqa: ANN401
    """The loader whose end is the epoch's. None beside other loaders, whose place is not known."""
    positions, loaders = _positions(fit), fit._combined_loader
    has_others = len(positions) < len(loaders.flattened)
    saved = [each for each in positions if each.saved_size]
    factors = {Fraction(each.batches.global_batch_size, each.saved_size) for each in saved}
    if len(factors | {1} if has_others else factors) > 1:
        raise RuntimeError(
            "the training loaders would no longer keep in step: to resume within an epoch, keep "
            "their batch sizes, or change all by the same factor if all are EpochLoaders"
        )
    pick = min if loaders._mode == "min_size" else max
    return None if has_others else pick(positions, key=lambda each: each.batches.count())


class _Progress:
    """A batch is trained on once the optimizer has stepped, since no checkpoint holds gradients.
    A module that optimizes by hand need not tell Lightning of its steps, so there batches count."""

    def __init__(self, fit: Any) -> None:  # noqa: ANN401
        self._batches = fit.epoch_loop.batch_progress
        self._optimizer = fit.epoch_loop.automatic_optimization.optim_progress
        self._automatic = fit.trainer.lightning_module.automatic_optimization

    def __call__(self) -> dict[str, int]:
        step = self._optimizer.optimizer_steps if self._automatic else self._batches.total.processed
        return {"step": step, "batch": self._batches.current.processed}


def _before(fit: Any, method: str, action: Callable[[], None]) -> None:  # noqa: ANN401
    """Runs the action before the method's next call. The trainer can still be pickled."""
    setattr(fit, method, partial(_once, fit, method, action))


def _once(fit: object, method: str, action: Callable[[], None], *arguments: object) -> None:
    delattr(fit, method)
    action()
    getattr(fit, method)(*arguments)


def _count(tracker: object, *values: int) -> None:
    for stage, value in zip(_STAGES, values, strict=True):
        setattr(tracker, stage, value)


class _Resume:
    def __init__(self, fit: Any, states: list[dict[str, Any]]) -> None:  # noqa: ANN401
        self._fit, self._loaders = fit, fit._combined_loader
        self._progress = progress = fit.epoch_loop.batch_progress
        self._at_batch_end = progress.current.processed > progress.current.completed
        self._done = progress.current.ready  # The epoch's batches.
        own = next(state for state in states if "consumed" in state)
        self._made_for, epochs = fit.trainer.current_epoch, fit.epoch_progress.current
        self._epoch = own.get("loop", epochs.processed)
        if not (progress.is_last_batch and self._epoch < epochs.processed):
            states = [*map(self._without_untrained, states)]
        self._states = states
        self._within = any(s.get("consumed") for s in states if s.get("loop") == own.get("loop"))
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

    def _without_untrained(self, state: dict[str, Any]) -> dict[str, Any]:
        current = self._progress.current
        if "step" in state:
            untrained = state["step"] == _Progress(self._fit)()["step"]
        else:
            untrained = "consumed" in state and current.ready > current.processed
        if not untrained:
            return state
        self._done = min(self._done, state.get("batch", current.processed))
        self._progress.is_last_batch = self._at_batch_end = False
        size = _positions(self._fit)[0].batches.global_batch_size
        last = max(0, state["consumed"] - 1) // size * size  # 0.2.0 did not save where it began.
        return state | {"consumed": state.get("before", last)}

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
        total = self._progress.total.ready - self._progress.current.ready + self._done
        if self._within:
            self._enter_epoch()
        if not self._within:
            self._begin_epoch()
        self._count_epochs()
        self._count_batches(self._progress.total, total)
        fit.epoch_loop.val_loop._has_run = False  # A finder's validation is not this epoch's.
        fit._restarting = fit.epoch_loop.restarting = self._within

    def _enter_epoch(self) -> None:
        done = self._done
        if self._fit.max_batches == math.inf:
            raise RuntimeError(
                "beside a loader without a length, Lightning reads an EpochLoader ahead, so it "
                "cannot resume within an epoch: give that loader a length from the run's start"
            )
        for position in _positions(self._fit):
            position.follows_epochs = True
        if not self._progress.is_last_batch and (leader := _pacemaker(self._fit)):
            # The size of its batches may have changed.
            done = leader.batches.count() - leader.batches.count(leader.consumed)
            if done >= self._fit.max_batches:
                self._epoch, self._within = self._epoch + 1, False
        self._count_batches(self._progress.current, done)
        self._fit._data_fetcher.done = self._progress.is_last_batch

    def _begin_epoch(self) -> None:
        for position in _positions(self._fit):
            position.begin_anew(self._epoch)
        self._fit.epoch_loop._batches_that_stepped += self._at_batch_end
        self._at_batch_end = False

    def _count_epochs(self) -> None:
        for tracker in self._fit.epoch_progress.total, self._fit.epoch_progress.current:
            _count(tracker, *[self._epoch + self._within] * 2, self._epoch, self._epoch)

    def _count_batches(self, tracker: object, done: int) -> None:
        _count(tracker, done, done, done, done - self._at_batch_end)
