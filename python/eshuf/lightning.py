"""A callback that makes Lightning resume at the first batch that it had not trained on.

See docs/internals/trainers.md.
"""

import importlib
import importlib.util
from dataclasses import asdict, replace
from fractions import Fraction
from typing import Any

from eshuf import under_lightning
from eshuf.lightning_checkpoint import (
    Place,
    Saved,
    counted_to,
    place_without_callback,
    start_of_resume,
)
from eshuf.position import Position
from eshuf.torch import EpochLoader

# Lightning comes under two names, and each takes only its own callbacks.
_PACKAGES = [
    importlib.import_module(name)
    for name in ("lightning.pytorch", "pytorch_lightning")
    if importlib.util.find_spec(name.partition(".")[0])
] or [importlib.import_module("lightning.pytorch")]
_Callback: Any = type("Callback", tuple(package.Callback for package in _PACKAGES), {})

_KEY = "eshuf"
_RESTORED_LATE = (_KEY, "loops", "epoch", "global_step", "optimizer_states", "lr_schedulers")
_OUT_OF_STEP = (
    "Lightning does not take one batch of each EpochLoader for each of its own, as beside a loader "
    "without a length, so it cannot resume within an epoch: resume from an epoch's end"
)


class EpochCallback(_Callback):  # type: ignore[misc]
    """Keeps the place of the training `EpochLoader`s in each checkpoint."""

    def __init__(self) -> None:
        self._taken = Place(0, 0, 0)  # After the last batch.
        self._trained: Place | None = None  # After the last one that the weights have in them.
        self._loaded: Saved = {}  # Of a checkpoint, until training goes on from it.
        self._training = self._resumed_within = False

    def setup(self, trainer: Any, pl_module: Any, stage: str) -> None:
        if stage == "fit":
            self._loaded = {}
            under_lightning.callbacks[self] = []
            if _processed(trainer) == 0:  # It may have served another trainer.
                self._trained = None

    def teardown(self, trainer: Any, pl_module: Any, stage: str) -> None:
        self._loaded = {}
        self._leave()

    def on_exception(self, trainer: Any, *_: Any) -> None:
        self._follow(trainer)
        for position in _positions(trainer):  # Lightning may not have measured them yet.
            position.kept_by_trainer = True
        self._leave()

    def _leave(self) -> None:
        self._training = False
        under_lightning.callbacks.pop(self, None)

    def on_save_checkpoint(self, trainer: Any, pl_module: Any, checkpoint: Saved) -> None:
        self._follow(trainer)
        if self._loaded:  # As after an error, or for a finder, which then restores what it saved.
            checkpoint.update(self._loaded)
        elif self._trained:
            # Only an EpochLoader can be told that it has no batch left.
            validating = trainer.validating and len(_loaders(trainer)) == len(_positions(trainer))
            checkpoint[_KEY] = asdict(replace(self._trained, validating=validating))

    def on_load_checkpoint(self, trainer: Any, pl_module: Any, checkpoint: Saved) -> None:
        if trainer.state.fn != "fit" or self._training:
            return
        loop, step = checkpoint["loops"]["fit_loop"], checkpoint["global_step"]
        if _KEY in checkpoint:
            place = Place(**checkpoint[_KEY])
        else:
            place = place_without_callback(loop, step, automatic=pl_module.automatic_optimization)
        place = self._trained = replace(start_of_resume(place, loop), step=step)
        is_done = 0 <= trainer.max_steps <= step or 0 <= trainer.max_epochs <= place.epoch
        loop = checkpoint["loops"]["fit_loop"] = counted_to(place, loop, is_done=is_done)
        checkpoint[_KEY] = asdict(place)
        self._loaded = {key: checkpoint[key] for key in _RESTORED_LATE if key in checkpoint}
        under_lightning.callbacks[self] = place.states
        # Lightning does this only after `configure_optimizers`, which may ask for a loader.
        trainer.fit_loop.load_state_dict(loop)

    def on_train_start(self, trainer: Any, pl_module: Any) -> None:
        if self._loaded:
            self._resume(trainer, Place(**self._loaded[_KEY]))
        else:
            self.on_train_epoch_start(trainer, pl_module)
        self._loaded, self._training = {}, True
        under_lightning.callbacks[self] = []

    def _resume(self, trainer: Any, place: Place) -> None:
        if (trainer.current_epoch, trainer.global_step) != (place.epoch, place.step):
            raise RuntimeError(
                f"Lightning has not restored epoch {place.epoch} and step {place.step}"
            )
        self._resumed_within = place.within
        if self._resumed_within:
            place = _enter_epoch(trainer, place)
            # Only now is it known how many batches the epoch has.
            loop = counted_to(place, self._loaded["loops"]["fit_loop"]) | {"state_dict": {}}
            trainer.fit_loop.load_state_dict(loop)
            trainer.fit_loop.reset()
        trainer.fit_loop.epoch_loop.restarting = self._resumed_within
        self._taken = self._trained = place

    def on_train_epoch_start(self, trainer: Any, pl_module: Any) -> None:
        states = [_state(each, each.start()) for each in _positions(trainer)]
        place = Place(trainer.current_epoch, 0, _processed(trainer), states, trainer.global_step)
        self._taken = self._trained = place
        self._resumed_within = False

    def on_train_batch_end(self, trainer: Any, *_: Any) -> None:
        self._follow(trainer)
        if self._resumed_within and not self._taken.exact:
            raise RuntimeError(_OUT_OF_STEP)

    def _follow(self, trainer: Any) -> None:
        """A batch is trained on once the optimizer has stepped, since no checkpoint holds
        gradients. A module that optimizes by hand need not tell Lightning of its steps."""
        if not self._training:
            return
        automatic = trainer.lightning_module.automatic_optimization
        stepped = automatic and trainer.global_step > self._taken.step
        if stepped or _processed(trainer) > self._taken.total:
            taken = _after_batch(trainer, self._taken)
            trained = taken if stepped or not automatic else self._trained
            self._taken, self._trained = taken, trained  # At once, since Ctrl-C may save them.


def _loaders(trainer: Any) -> list[object]:
    return list(_PACKAGES[0].utilities.CombinedLoader(trainer.train_dataloader).flattened)


def _positions(trainer: Any) -> list[Position]:
    return [each._position for each in _loaders(trainer) if isinstance(each, EpochLoader)]


def _processed(trainer: Any) -> int:
    return int(trainer.fit_loop.epoch_loop.batch_progress.total.processed)


def _state(position: Position, consumed: int) -> Saved:
    return {**position.batches.state(consumed), "size": position.batches.global_batch_size}


def _after_batch(trainer: Any, before: Place) -> Place:
    """A loader that had no batch left has begun again, or gives no more."""
    states, exact = [], before.exact
    for position, state in zip(_positions(trainer), before.states, strict=True):
        has_ended = position.batches.count(state["consumed"]) == 0
        after = _state(position, state["size"] + (0 if has_ended else state["consumed"]))
        is_there = any(loop.consumed == after["consumed"] for loop in position.open_loops)
        states.append(after if is_there else state)
        exact &= is_there or has_ended
    last = bool(trainer.is_last_batch)
    counts = before.epoch, before.batch + 1, before.total + 1
    return Place(*counts, states, trainer.global_step, last, exact=exact)


def _enter_epoch(trainer: Any, place: Place) -> Place:
    """Sets the loaders to the place, and counts its batches in their present size."""
    positions, batches = _positions(trainer), trainer.num_training_batches
    if not positions:
        return replace(place, states=[])
    if not place.exact or not all(each.unbegun for each in positions):
        raise RuntimeError(_OUT_OF_STEP)
    states = place.states or [each.state() for each in positions if each.loaded]
    if len(states) != len(positions):
        raise RuntimeError(
            "this checkpoint is from within an epoch, and does not have a state for each "
            "EpochLoader. Resume from an earlier one, or give this epoch's loader the state "
            '{"manifest": epoch.digest, "consumed": records trained on}'
        )
    starts = {x: x.batches.consumed_in(state) for x, state in zip(positions, states, strict=True)}
    sizes = [each.batches.global_batch_size for each in positions]
    factors = {Fraction(x, state.get("size", x)) for x, state in zip(sizes, states, strict=True)}
    has_others = len(positions) < len(_loaders(trainer))
    if len(factors | {1} if has_others else factors) > 1:
        raise RuntimeError(
            "the training loaders would no longer keep in step: to resume within an epoch, keep "
            "their batch sizes, or change all by the same factor if all are EpochLoaders"
        )
    batch = place.batch
    if not has_others:  # The epoch ends with one of them, or at a limit.
        leader = max(positions, key=lambda x: (x.batches.count() == batches, x.batches.count()))
        batch = leader.batches.count() - leader.batches.count(starts[leader])
    if last := place.last or batch >= batches:
        batch, starts = batches, {each: len(each.batches.epoch) for each in positions}
    for position, start in starts.items():
        position.resume_unbegun(start)
    states = [_state(*each) for each in starts.items()]
    return replace(place, batch=batch, last=last, states=states)
