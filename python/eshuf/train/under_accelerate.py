"""What loaders know of Accelerate, which they must not import."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager

from eshuf.train.batches import Batches


def runs() -> bool:
    state = sys.modules.get("accelerate.state")
    return bool(state and state.is_initialized())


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
