"""Reads and sets the places of the loops that a Lightning trainer trains on.

Those are the iterators that Lightning itself has made. No other loop over a loader counts.
"""

import copy
import importlib
import importlib.util
from collections.abc import Sequence
from dataclasses import replace
from fractions import Fraction
from typing import Any

from torch.utils.data import DataLoader, IterableDataset

from eshuf.match import are_of_one_run
from eshuf.torch import EpochDataset, EpochLoader
from eshuf.train.batches import Batches
from eshuf.train.bookmark import Steps
from eshuf.train.fits import KEPT, training_loaders
from eshuf.train.lightning_checkpoint import Progress, Saved
from eshuf.train.loop import Loop
from eshuf.train.old_states import own_state, states_in
from eshuf.train.place import Place

# Lightning comes under two names, and each takes only its own callbacks.
PACKAGES = [
    importlib.import_module(name)
    for name in ("lightning.pytorch", "pytorch_lightning")
    if importlib.util.find_spec(name.partition(".")[0])
] or [importlib.import_module("lightning.pytorch")]

NOT_FOLLOWED = (
    "under Lightning, this training loader could not be resumed: return an EpochLoader from "
    "train_dataloader, without a bookmark, a wrapper or an __iter__ of your own, and change its "
    "batches in collate_fn or on_before_batch_transfer. A stream of other data needs a state_dict"
)
OUT_OF_STEP = (
    "Lightning does not take one batch of each EpochLoader for each of its own, as beside a loader "
    "without a length, so it cannot resume within an epoch: resume from an epoch's end"
)
_OTHER_SIZES = (
    "the training loaders would no longer keep in step: to resume within an epoch, keep their "
    "batch sizes, or change all by the same factor if all are EpochLoaders"
)
_NO_STATES = (
    "this checkpoint is from within an epoch, and does not have a state for each EpochLoader. "
    "Resume from an earlier one, or give the records of this epoch that all ranks had trained on "
    "as EpochCallback(saved_records=...)"
)


def _own(trainer: Any) -> list[Batches]:
    return [x.batches for x in training_loaders(trainer) if isinstance(x, EpochLoader)]


def _loops(trainer: Any) -> list[Loop]:
    """One for each `EpochLoader`."""
    iterators = trainer.fit_loop._combined_loader._iterator.iterators
    both = zip(training_loaders(trainer), iterators, strict=True)
    return [loop for loader, loop in both if isinstance(loader, EpochLoader)]


def follows_all(trainer: Any) -> bool:
    return len(_own(trainer)) == len(training_loaders(trainer))


def _is_stateful(loader: object) -> bool:
    """Whether Lightning saves and loads its state."""
    return hasattr(loader, "state_dict") and hasattr(loader, "load_state_dict")


def check_loaders(trainer: Any) -> None:
    """Any stream without a state may hide an `EpochLoader`, which a resume would begin again."""
    for loader in training_loaders(trainer):
        dataset = getattr(loader, "dataset", None)
        if isinstance(loader, EpochLoader):
            is_sound = type(loader).__iter__ is EpochLoader.__iter__
        elif isinstance(loader, Steps) or isinstance(dataset, EpochDataset):
            is_sound = False
        else:
            is_indexed = isinstance(loader, DataLoader) and not isinstance(dataset, IterableDataset)
            is_sound = is_indexed or isinstance(loader, Sequence) or _is_stateful(loader)
        if not is_sound:
            raise RuntimeError(NOT_FOLLOWED)


def _length(loader: Any) -> int | None:
    try:
        return len(loader)
    except (TypeError, NotImplementedError):
        return None


def _state(batches: Batches, consumed: int) -> Saved:
    return {**batches.state(consumed), "size": batches.global_batch_size}


def begin_epoch(trainer: Any) -> list[Saved]:
    """The states at its beginning."""
    check_loaders(trainer)
    return [_state(each, 0) for each in _own(trainer)]


def after_batch(trainer: Any, before: Progress) -> Progress:
    """A loader that had no batch left has begun again, or gives no more."""
    states, exact = [], before.exact
    for batches, loop, state in zip(_own(trainer), _loops(trainer), before.states, strict=True):
        has_ended = batches.count(state["consumed"]) == 0
        end = batches.end_of_batch(0 if has_ended else state["consumed"])
        states.append(_state(batches, end) if loop.consumed == end else state)
        exact &= loop.consumed == end or has_ended
    last = bool(trainer.is_last_batch)
    counts = before.epoch, before.batch + 1, before.total + 1
    place = Progress(*counts, states, trainer.global_step, last, exact=exact)
    return replace(place, first_epoch=before.first_epoch)


def _snapshot(loader: Any) -> Saved:
    """torchdata would begin a loader again that has finished before the epoch has."""
    state: Saved = copy.deepcopy(loader.state_dict())
    return state | {"_iterator_finished": False} if "_iterator_finished" in state else state


def with_stateful(trainer: Any, place: Progress) -> Progress:
    """Lightning would save other stateful loaders later, when they may have given more batches."""
    loaders = [*filter(_is_stateful, training_loaders(trainer))]
    if all(isinstance(each, EpochLoader) for each in loaders):
        return replace(place, stateful=[])
    return replace(place, stateful=[{"state": _snapshot(x), "length": _length(x)} for x in loaders])


def with_old_states(place: Progress, loop: Saved) -> Progress:
    """Up to 0.5.0, a `StatefulDataLoader` could read an `EpochDataset`, and had its place."""
    saved = loop["state_dict"].get("combined_loader", [])
    if place.stateful is not None:
        saved = [each["state"] for each in place.stateful]
    states = [own_state(each) for each in saved if any(states_in(each))]
    has_more = place.batch and len(states) > len(place.states)
    return replace(place, states=states) if has_more else place


def with_kept_loaders(loop: Saved) -> Saved:
    """Up to 0.5.0, Lightning also saved a place for each `EpochLoader`, which takes none now."""
    saved = loop["state_dict"].get("combined_loader", [])
    states = [KEPT if any(states_in(each)) else each for each in saved]
    return loop | {"state_dict": {"combined_loader": states}}


def places_of(place: Progress) -> list[Place]:
    return [*map(Place.read, place.states)]


def has_same_data(trainer: Any, place: Progress) -> bool:
    return any(batches.has(each) for batches in _own(trainer) for each in places_of(place))


def go_on_after(trainer: Any, place: Progress) -> None:
    """A program under Lightning has no bookmark whose match it could give to `Client.epochs`."""
    own, saved = _own(trainer), [each.match or {} for each in places_of(place)]
    for index, epoch in enumerate(batches.epoch for batches in own):
        if any(are_of_one_run(match, epoch.match or {}) for match in saved):
            continue
        # Loaders may have come, gone or moved. One on other datasets stands for that in its place.
        in_its_place = [saved[index]] if len(own) == len(saved) else []
        for match in filter(None, [*filter(epoch.has_dataset_of, saved)] or in_its_place):
            epoch.go_on_after(match)


def enter_epoch(trainer: Any, place: Progress, saved_records: int | None) -> Progress:
    """Sets the loops to the place, and counts its batches in their present size."""
    own, limit = _own(trainer), trainer.num_training_batches
    stateful = filter(_is_stateful, training_loaders(trainer))
    if any(_length(x) != saved["length"] for x, saved in zip(stateful, place.stateful or ())):  # noqa: B905
        raise RuntimeError(_OTHER_SIZES)
    if not own and not place.states:
        return place
    loops, states = _loops(trainer), place.states
    if not place.exact or any(loop.has_begun for loop in loops):
        raise RuntimeError(OUT_OF_STEP)
    if not states and saved_records is not None:
        states = [_state(each, saved_records) for each in own]
    if len(states) != len(own):
        raise RuntimeError(_NO_STATES)
    starts = [batches.consumed_in(state) for batches, state in zip(own, states, strict=True)]
    sizes = [each.global_batch_size for each in own]
    factors = {Fraction(x, state.get("size", x)) for x, state in zip(sizes, states, strict=True)}
    if len(factors if follows_all(trainer) else factors | {1}) > 1:
        raise RuntimeError(_OTHER_SIZES)
    batch = place.batch
    if follows_all(trainer):  # The epoch ends with one of them, or at a limit.
        both = zip(own, starts, strict=True)
        leader, start = max(both, key=lambda x: (x[0].count() == limit, x[0].count()))
        batch = leader.count() - leader.count(start)
    if last := place.last or batch >= limit:
        batch, starts = limit, [len(each.epoch) for each in own]
    for loop, start in zip(loops, starts, strict=True):
        loop.start = start
    states = [*map(_state, own, starts)]
    return replace(place, batch=batch, last=last, states=states)
