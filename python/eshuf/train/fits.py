"""What loaders know of `eshuf.lightning`, which they must not import."""

import sys
import weakref
from typing import Any, Protocol

from eshuf.match import Match

NO_CALLBACK = (
    "Lightning alone would resume an EpochLoader in the wrong place: add "
    "eshuf.lightning.EpochCallback() to the Trainer's callbacks"
)

# What Lightning saves of a loader whose place the callback keeps.
KEPT = {"kept_by": "eshuf.lightning.EpochCallback"}

# The trainers that have an `EpochCallback`, each with the matches of a checkpoint that it is about
# to go on from.
fits = weakref.WeakKeyDictionary[Any, list[Match]]()


def has_lightning() -> bool:
    """Whether the program has imported it or its Fabric, under any of their names."""
    return "lightning" in sys.modules or "lightning_fabric" in sys.modules


def training_loaders(trainer: Any) -> list[Any]:  # noqa: ANN401
    combined = trainer.fit_loop._combined_loader
    return [] if combined is None else list(combined.flattened)


def is_kept(loader: object) -> bool:
    """A trainer may also save its loaders after its `fit`."""
    return any(loader is each for trainer in [*fits] for each in training_loaders(trainer))


def _running() -> list[Any]:
    return [trainer for trainer in [*fits] if trainer.state.status == "running"]


def is_in_fit(loader: object) -> bool:
    return any(loader is each for trainer in _running() for each in training_loaders(trainer))


def matches_to_resume() -> list[Match]:
    return [match for trainer in _running() for match in fits[trainer]]


class _Loop(Protocol):
    @property
    def loader(self) -> object: ...
    @property
    def has_begun(self) -> bool: ...


class CallbackCheck:
    """Refuses to train under Lightning without the callback. Lightning takes it for a sampler.

    Lightning's training loop makes its iterator before it first gives the sampler an epoch. Its
    other loops, and Fabric, do that in the other order.
    """

    def __init__(self) -> None:
        self._loops = weakref.WeakSet[_Loop]()
        self._has_passed = self._awaits_loop = False

    def __reduce__(self) -> tuple[type, tuple[()]]:
        return type(self), ()

    def watch(self, loop: _Loop) -> None:
        self._loops.add(loop)

    def is_fabrics_turn(self) -> bool:
        """Whether Fabric may be making the iterator. So it seems in `Trainer.validate` too."""
        awaited, self._awaits_loop = self._awaits_loop, False
        return awaited and has_lightning() and not _running()

    def set_epoch(self, _number: int) -> None:
        self._awaits_loop = not _running()
        waiting = (loop.loader for loop in self._loops if not loop.has_begun)
        if not self._has_passed and not all(map(is_in_fit, waiting)):
            raise RuntimeError(NO_CALLBACK)
        self._has_passed = True
