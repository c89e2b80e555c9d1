"""What loaders know of Accelerate, which they must not import."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager

USE_EPOCH_TRAINER = "In place of Hugging Face's Trainer, use eshuf.transformers.EpochTrainer"
_DIVIDED_AGAIN = (
    "Accelerate is reading a stream that it divides among the ranks, and these batches are divided "
    "already, so records would be lost: loop over an EpochLoader that is neither wrapped nor "
    "prepared. If that stream is of other data, give the dataset the ranks' process `group`. "
    f"{USE_EPOCH_TRAINER}"
)

_has_read_on = False  # Past a first batch, in any loop of this process.


def runs() -> bool:
    state = sys.modules.get("accelerate.state")
    return bool(state and state.is_initialized())


def refuse_second_division(batches_given: int) -> None:
    """For a loop that may be within a wrapper. Accelerate still lists a loader whose loop was left,
    as by a short validation, so its list counts only until this process has read on in a loop."""
    global _has_read_on
    if runs() and not _has_read_on:
        stream = sys.modules["torch.utils.data"].IterableDataset
        loaders = sys.modules["accelerate.state"].GradientState().dataloader_references
        if any(isinstance(getattr(each, "dataset", None), stream) for each in loaders):
            raise RuntimeError(_DIVIDED_AGAIN)
        _has_read_on = batches_given > 0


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
