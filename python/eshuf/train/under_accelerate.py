"""What loaders know of Accelerate, which they must not import."""

import sys
import threading
import traceback
from collections.abc import Iterator
from contextlib import contextmanager

USE_EPOCH_TRAINER = "In place of Hugging Face's Trainer, use eshuf.transformers.EpochTrainer"
_DIVIDED_AGAIN = (
    "Accelerate is reading a stream that it divides among the ranks, and these batches are divided "
    "already, so records would be lost: loop over an EpochLoader that is neither wrapped nor "
    f"prepared. {USE_EPOCH_TRAINER}"
)


def runs() -> bool:
    state = sys.modules.get("accelerate.state")
    return bool(state and state.is_initialized())


def is_reading_stream() -> bool:
    """Whether this call comes from a loader that Accelerate has prepared, over a dataset that it
    must divide by reading. A forked loader worker has the calls that started it."""
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe())) if runs() else ()
    own = (each for each in frames if each.f_globals.get("__name__") == "accelerate.data_loader")
    return any(_is_over_stream(frame.f_locals.get("self")) for frame in own)


def _may_read_stream_in_thread() -> bool:
    """No call leads from a wrapper's thread to its loader. Accelerate lists those being read, but
    also any whose loop was left, so the ranks' `group` can say that it is of other data."""
    if not runs() or threading.current_thread() is threading.main_thread():
        return False
    loaders = sys.modules["accelerate.state"].GradientState().dataloader_references
    return any(map(_is_over_stream, loaders))


def _is_over_stream(loader: object) -> bool:
    stream = sys.modules["torch.utils.data"].IterableDataset
    return isinstance(getattr(loader, "dataset", None), stream)


def refuse_second_division(*, has_group: bool, was_read_as_stream: bool) -> None:
    """For one of several ranks. A spawned loader worker is told what its parent saw."""
    if was_read_as_stream or is_reading_stream():
        raise RuntimeError(_DIVIDED_AGAIN)
    if not has_group and _may_read_stream_in_thread():
        advice = "If that stream is of other data, give the dataset the ranks' process `group`"
        raise RuntimeError(f"{_DIVIDED_AGAIN}. {advice}")


class LoopEnd:
    """Tells `gather_for_metrics` what is padding, and `accumulate` when the loop ends."""

    end_of_dataloader = False
    remainder = 0

    def note_batch(self, batches_left: int, records_left: int, size: int) -> None:
        """The counts include this batch."""
        self.end_of_dataloader = batches_left == 1
        self.remainder = records_left if records_left < size else 0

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
