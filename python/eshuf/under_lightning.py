"""What an `EpochLoader` knows of `eshuf.lightning`, which it must not import."""

import weakref
from collections.abc import Sequence
from typing import Any

from eshuf.misuse import is_lightning_at
from eshuf.position import Position

_NO_CALLBACK = (
    "Lightning alone would resume an EpochLoader in the wrong place: add "
    "eshuf.lightning.EpochCallback() to the Trainer's callbacks"
)

# Each `EpochCallback` of a running `fit`, with the loaders' states in the checkpoint that it read.
callbacks = weakref.WeakKeyDictionary[object, Sequence[dict[str, Any]]]()


def before_measuring(position: Position) -> None:
    """Lightning asks once for a loader's length, which depends on what its patterns match."""
    if callbacks:
        position.kept_by_trainer = True
    elif is_lightning_at("setup_data"):
        position.kept_by_trainer = False
        raise RuntimeError(_NO_CALLBACK)
    for states in callbacks.values():
        for state in states:
            position.batches.epoch.take_match_of(state)


def before_saving(position: Position) -> None:
    """So that a checkpoint of the error above does not replace a good one."""
    if not position.kept_by_trainer and not callbacks and is_lightning_at("on_save_checkpoint"):
        raise RuntimeError(_NO_CALLBACK)
