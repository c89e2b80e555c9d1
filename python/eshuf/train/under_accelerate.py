"""What loaders and datasets know of Accelerate, which they must not import."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from eshuf.train.batches import Batches
from eshuf.train.callers import caller


def runs() -> bool:
    state = sys.modules.get("accelerate.state")
    return bool(state and state.is_initialized())


def divides() -> bool:
    """Whether `prepare` shares a loader's batches out among several processes."""
    return runs() and sys.modules["accelerate.state"].PartialState().num_processes > 1


def prepared_loader() -> Any:  # noqa: ANN401
    """The result of `prepare` that is calling, or None. It reads one batch ahead."""
    found = (caller(kind, "accelerate") for kind in ("DataLoaderShard", "DataLoaderDispatcher"))
    return next((each for each in found if each is not None), None)


def fault_of_state() -> RuntimeError | None:
    """If a prepared loader is calling whose state would be wrong. On several processes, it saves a
    dataset's from several batches ahead, or from a process that does not read. On one, it keeps
    that of its latest loop, and does not show when it is saved or how many batches were taken."""
    if not runs() or (loader := caller("DataLoaderAdapter", "accelerate")) is None:
        return None
    if divides():
        return RuntimeError(
            "on several ranks, Accelerate's use_stateful_dataloader would lose batches at a "
            "resume: use an EpochLoader and a Bookmark"
        )
    # Accelerate lists a loader once for each of its loops that has not ended.
    unended = sys.modules["accelerate.state"].GradientState().dataloader_references
    if sum(each is loader for each in unended) > 1:
        return RuntimeError(
            "with Accelerate's use_stateful_dataloader, this loop and one that has not ended would "
            "share a state, and a resume could repeat batches: let each loop run to its end and "
            "look with a loader that is not prepared, or use an EpochLoader and a Bookmark"
        )
    return None


class LoopEnd:
    """Tells `gather_for_metrics` what is padding, and `accumulate` when the loop ends."""

    end_of_dataloader = False
    remainder = 0

    def note_batch(self, batches: Batches, start: int) -> None:
        self.end_of_dataloader = batches.count(start) == 1
        records = len(batches.epoch) - start
        self.remainder = records if records < batches.global_batch_size else 0

    @contextmanager
    def announced(self) -> Iterator[None]:
        if not runs():
            yield
            return
        gradients = sys.modules["accelerate.state"].GradientState()
        gradients.dataloader_references += [self]
        try:
            yield
        finally:
            if gradients.initialized:
                others = [each for each in gradients.dataloader_references if each is not self]
                gradients.dataloader_references = others
