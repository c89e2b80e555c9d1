"""Lightning's trainers that have an `EpochCallback`, and the loaders whose places it keeps.

Lightning calls no hook for certain when a `fit` fails. So nothing here has to be taken back: it
holds only while the trainer itself says that it runs.
"""

import weakref
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

from eshuf.train.callers import caller

PACKAGES = "lightning.pytorch", "pytorch_lightning"


@dataclass
class Fit:
    """A trainer's latest."""

    states: Sequence[dict[str, Any]] = ()  # Of the loaders in its checkpoint, until it trains.
    kept: weakref.WeakSet[object] = field(default_factory=weakref.WeakSet)
    is_torn_down: bool = False  # So if the trainer trains, its callback has been removed.


fits = weakref.WeakKeyDictionary[Any, Fit]()


def calling_trainer() -> Any:  # noqa: ANN401
    return caller("Trainer", *PACKAGES)


def _runs(trainer: Any) -> bool:  # noqa: ANN401
    return bool(trainer.state.status == "running" and trainer.state.fn == "fit")


def states_to_resume() -> list[dict[str, Any]]:
    return [state for trainer, fit in [*fits.items()] if _runs(trainer) for state in fit.states]


def is_kept(reader: object) -> bool:
    """Whether a `fit` trains on this position or loader, or its trainer now saves it."""
    trainers = (trainer for trainer, fit in [*fits.items()] if reader in fit.kept)
    return any(_runs(each) or each is calling_trainer() for each in trainers)
