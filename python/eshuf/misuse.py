"""Recognizes libraries that are about to lose or repeat batches, so that they can be refused.

They tell a dataset nothing, so this looks at the call stack. What it finds only ever raises an
error: no position depends on it.
"""

import inspect
import re
from collections.abc import Iterator
from types import FrameType
from typing import Any

UNORDERED = "in_order=False would give the ranks different global batches"

_STATEFUL = r"torchdata\.stateful_dataloader\.stateful_dataloader"
_LOADERS = rf"torch\.utils\.data\.dataloader|{_STATEFUL}"


def _frames_of(modules: str) -> Iterator[FrameType]:
    """From the innermost on. A forked process also finds those that led to its fork."""
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        if re.fullmatch(modules, str(frame.f_globals.get("__name__"))):
            yield frame


def is_unordered(loader: object) -> bool:
    return not getattr(loader, "in_order", True)


def fault_of_loader() -> str | None:
    """Why the loader that is starting this worker would lose or repeat batches."""
    for frame in _frames_of(_LOADERS):
        if frame.f_code.co_name != "_get_iterator":
            continue
        loader = frame.f_locals["self"]
        if is_unordered(loader) and loader.num_workers > 1:
            return UNORDERED
        if (getattr(loader, "next_iter_state", None) or {}).get("_iterator_finished"):
            return (
                "this state is from after the loop's end, so StatefulDataLoader would repeat the "
                "epoch: go on with the next epoch and load no state, or use an EpochLoader"
            )
    return None


def is_lightning_at(method: str) -> bool:
    """Whether this method of Lightning's loop over epochs is calling."""
    frames = _frames_of(r"(lightning\.pytorch|pytorch_lightning)\.loops\.\w+_loop")
    frame = next(frames, None)
    return bool(frame and frame.f_code.co_qualname == f"_FitLoop.{method}")


def is_torchdata_calling() -> bool:
    return any(_frames_of(_STATEFUL))


def wrappers_that_read_ahead() -> list[Any]:
    """Those that Accelerate's `prepare` made of a plain loader, if one is asking for a batch."""
    callers = (frame.f_locals.get("self") for frame in _frames_of(r"accelerate\.data_loader"))
    kinds = "DataLoaderShard", "DataLoaderDispatcher"
    return [caller for caller in callers if type(caller).__name__ in kinds]
