"""Reads and sets the places of the loaders that a Lightning trainer trains on."""

import copy
import importlib
import importlib.util
from dataclasses import replace
from fractions import Fraction
from typing import Any

from torch.utils.data import DataLoader

from eshuf.train.epoch_dataset import EpochDataset, holds_dataset, reads_dataset
from eshuf.train.fits import fits
from eshuf.train.lightning_checkpoint import (
    Progress,
    Saved,
)
from eshuf.train.other_loaders import consumed_in
from eshuf.train.place import Place, places_in
from eshuf.train.position import Position
from eshuf.train.under_lightning import NOT_FOLLOWED, keeps_its_own, position_of

# Lightning comes under two names, and each takes only its own callbacks.
PACKAGES = [
    importlib.import_module(name)
    for name in ("lightning.pytorch", "pytorch_lightning")
    if importlib.util.find_spec(name.partition(".")[0])
] or [importlib.import_module("lightning.pytorch")]

OUT_OF_STEP = (
    "Lightning does not take one batch of each EpochLoader for each of its own, as beside a loader "
    "without a length, so it cannot resume within an epoch: resume from an epoch's end"
)
_OTHER_SIZES = (
    "the training loaders would no longer keep in step: to resume within an epoch, keep their "
    "batch sizes, or change all by the same factor if all are EpochLoaders"
)


def _loaders(trainer: Any) -> list[object]:
    return list(PACKAGES[0].utilities.CombinedLoader(trainer.train_dataloader).flattened)


def followed(trainer: Any) -> list[Position]:
    return [*filter(None, map(position_of, _loaders(trainer)))]


def follows_all(trainer: Any) -> bool:
    return all(map(position_of, _loaders(trainer)))


def keep(trainer: Any) -> None:
    fits[trainer].kept.update([*followed(trainer), *_stateful_of_epochs(trainer)])


def release(trainer: Any) -> None:
    for position in followed(trainer):
        position.held = None


def _stateful(trainer: Any) -> list[Any]:
    """The loaders whose states Lightning saves and loads."""
    return [
        x for x in _loaders(trainer) if hasattr(x, "state_dict") and hasattr(x, "load_state_dict")
    ]


def _length(loader: Any) -> int | None:
    try:
        return len(loader)
    except (TypeError, NotImplementedError):
        return None


def _state(position: Position, consumed: int) -> Saved:
    return {**position.batches.state(consumed), "size": position.batches.global_batch_size}


def begin_epoch(trainer: Any) -> list[Saved]:
    """The states at its beginning."""
    for loader in _loaders(trainer):
        is_stateful = isinstance(loader, DataLoader) and keeps_its_own(loader)
        if not position_of(loader) and not is_stateful and holds_dataset(loader):
            raise RuntimeError(NOT_FOLLOWED)
    release(trainer)
    return [_state(each, each.start()) for each in followed(trainer)]


def after_batch(trainer: Any, before: Progress) -> Progress:
    """A loader that had no batch left has begun again, or gives no more."""
    states, exact = [], before.exact
    for position, state in zip(followed(trainer), before.states, strict=True):
        has_ended = position.batches.count(state["consumed"]) == 0
        after = _state(position, state["size"] + (0 if has_ended else state["consumed"]))
        is_there = any(loop.consumed == after["consumed"] for loop in [*position.open_loops])
        states.append(after if is_there else state)
        exact &= is_there or has_ended
    last = bool(trainer.is_last_batch)
    counts = before.epoch, before.batch + 1, before.total + 1
    place = Progress(*counts, states, trainer.global_step, last, exact=exact)
    return replace(place, first_epoch=before.first_epoch)


def _snapshot(loader: Any) -> Saved:
    """torchdata would begin a loader again that has finished before the epoch has."""
    state: Saved = copy.deepcopy(loader.state_dict())
    return state | {"_iterator_finished": False} if "_iterator_finished" in state else state


def reads_ahead(trainer: Any) -> bool:
    """Whether a loader that keeps its own place is past an epoch's first batch."""
    return any(
        consumed_in(each.state_dict(), each.dataset.batches)
        > each.dataset.batches.global_batch_size
        for each in _stateful_of_epochs(trainer)
    )


def _stateful_of_epochs(trainer: Any) -> list[Any]:
    own = filter(keeps_its_own, _loaders(trainer))
    return [each for each in own if isinstance(getattr(each, "dataset", None), EpochDataset)]


def places_of(place: Progress) -> list[Place]:
    return [x for state in [*place.states, *(place.stateful or ())] for x in places_in(state)]


def with_stateful(trainer: Any, place: Progress) -> Progress:
    """Lightning would save such loaders later, when they may have given more batches."""
    if not any(map(keeps_its_own, _loaders(trainer))):
        return replace(place, stateful=[])
    own: dict[object, Saved] = dict(zip(followed(trainer), place.states, strict=True))
    stateful = [
        {"state": own.get(position_of(x)) or _snapshot(x), "length": _length(x)}
        for x in _stateful(trainer)
    ]
    return replace(place, stateful=stateful)


def has_same_data(trainer: Any, place: Progress) -> bool:
    own = [*followed(trainer), *(each.dataset for each in _stateful_of_epochs(trainer))]
    return any(each.batches.has(x) for each in own for x in places_of(place))


def _resume_stateful(trainer: Any, place: Progress) -> None:
    """Lightning has loaded their states."""
    for loader, saved in zip(_stateful(trainer), place.stateful or (), strict=False):
        if _length(loader) != saved["length"]:
            raise RuntimeError(_OTHER_SIZES)
    is_ahead = trainer.num_training_batches == float("inf")
    if is_ahead and any(holds_dataset(x) or reads_dataset(x) for x in _loaders(trainer)):
        raise RuntimeError(OUT_OF_STEP)
    for position in (each.dataset._position for each in _stateful_of_epochs(trainer)):
        if position.unbegun:
            position.resume_for_trainer(position.start())


def enter_epoch(trainer: Any, place: Progress) -> Progress:
    """Sets the loaders to the place, and counts its batches in their present size."""
    positions, batches = followed(trainer), trainer.num_training_batches
    _resume_stateful(trainer, place)
    if not positions:
        return replace(place, states=[])
    if not place.exact:
        raise RuntimeError(OUT_OF_STEP)
    states = place.states or [{**each.place().saved()} for each in positions if each.loaded]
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
        raise RuntimeError(_OTHER_SIZES)
    batch = place.batch
    if not has_others:  # The epoch ends with one of them, or at a limit.
        leader = max(positions, key=lambda x: (x.batches.count() == batches, x.batches.count()))
        batch = leader.batches.count() - leader.batches.count(starts[leader])
    if last := place.last or batch >= batches:
        batch, starts = batches, {each: len(each.batches.epoch) for each in positions}
    for position, start in starts.items():
        position.resume_for_trainer(start)
    states = [_state(*each) for each in starts.items()]
    return replace(place, batch=batch, last=last, states=states)
