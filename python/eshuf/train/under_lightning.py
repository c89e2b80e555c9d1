"""What loaders and datasets know of `eshuf.lightning`, which they must not import."""

from collections.abc import Sized
from typing import Any

from torch.utils.data import DataLoader

from eshuf.train.callers import caller
from eshuf.train.fits import PACKAGES, calling_trainer, fits, states_to_resume
from eshuf.train.place import Place
from eshuf.train.position import Position

_NO_CALLBACK = (
    "Lightning alone would resume an EpochLoader in the wrong place: add "
    "eshuf.lightning.EpochCallback() to the Trainer's callbacks"
)
NOT_FOLLOWED = (
    "under Lightning, this training loader could not be resumed: return an EpochLoader from "
    "train_dataloader, and change its batches in collate_fn or on_before_batch_transfer. A "
    "subclass or wrapper must keep its length, and must not skip batches or read ahead"
)


def position_of(loader: Any) -> Position | None:  # noqa: ANN401
    """The one that the callback keeps for a training loader: that of an `EpochLoader`, of an
    `EpochDataset` that a plain loader reads without workers, or of either in a thin wrapper."""
    if isinstance(own := getattr(loader, "_position", None), Position):
        return own
    if isinstance(loader, DataLoader) and (loader.num_workers or hasattr(loader, "state_dict")):
        return None
    parts = [each for each in getattr(loader, "__dict__", {}).values() if isinstance(each, Sized)]
    inner = {x for each in parts if isinstance(x := getattr(each, "_position", None), Position)}
    if len(inner) != 1 or not isinstance(loader, Sized):
        return None
    [position] = inner
    return position if len(loader) == position.batches.count() else None


def keeps_its_own(loader: object) -> bool:
    """Whether a resume goes by the state that Lightning saves of this training loader."""
    is_stateful = hasattr(loader, "state_dict") and hasattr(loader, "load_state_dict")
    return is_stateful and position_of(loader) is None


def before_measuring(position: Position) -> None:
    """Lightning asks once for a loader's length, which depends on what its patterns match."""
    for state in states_to_resume():
        position.batches.epoch.take_match_of(Place.read(state))


def _training_loaders() -> Any:  # noqa: ANN401
    """Lightning's `CombinedLoader` of them if that is calling, or None."""
    combined = caller("CombinedLoader", *PACKAGES)
    return combined if getattr(calling_trainer(), "training", False) else None


def begins_training_loop() -> bool:
    """Then Lightning has left the loader's earlier loops, though they may not be freed yet."""
    return _training_loaders() is not None


def fault_of_reader(reader: object, *, is_stateful: bool = False) -> RuntimeError | None:
    """If Lightning begins a training loop whose place nobody keeps. `reader` is a `Position`, or
    another library's loader."""
    if (combined := _training_loaders()) is None:
        return None
    if (fit := fits.get(calling_trainer())) is None or fit.is_torn_down:
        return RuntimeError(_NO_CALLBACK)
    fit.kept.add(reader)
    if any(position_of(each) is reader for each in combined.flattened):
        return None
    if is_stateful and any(map(keeps_its_own, combined.flattened)):
        return None
    return RuntimeError(NOT_FOLLOWED)


def before_saving() -> None:
    """So that a checkpoint of the error above does not replace a good one."""
    if caller("CombinedLoader", *PACKAGES) is not None and calling_trainer() not in fits:
        raise RuntimeError(_NO_CALLBACK)
