"""How far an `EpochLoader` has come. Nothing else holds that: its workers are told what to read."""

from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from typing import Any

from eshuf.batches import Batches


class Position:
    def __init__(self, batches: Batches) -> None:
        self.batches = batches
        self.consumed = 0
        self.loaded = False  # Then the next loop begins at `consumed`.
        self.follows_epochs = False  # Then it does so only in the state's own epoch.
        self.loads = 0
        self.open_loops = 0
        self.trains = False  # An optimizer was seen to step within one of its loops.
        self.steps: Callable[[], int] | None = None  # A trainer's count of batches trained on.
        self._before = 0  # Where the last batch began.
        self._step: int | None = None  # `steps` when it was given out.
        self._loop: int | None = None

    def begin(self) -> int:
        """Where a new loop starts. It uses a loaded state up."""
        if not self.loaded:
            self.clear()
        self.loaded = False
        return self.consumed

    @contextmanager
    def in_loop(self) -> Iterator[None]:
        self.open_loops += 1
        yield
        self.open_loops -= 1

    def clear(self) -> None:
        self.consumed, self._before, self._step, self.loaded = 0, 0, None, False

    def pass_batch(self, start: int) -> None:
        end, step = start + self.batches.global_batch_size, self.steps() if self.steps else None
        self._before, self.consumed, self._step = start, end, step

    def set_epoch(self, loop: int) -> None:
        """Takes a trainer's number for the coming loop. That alone is no reason to drop a loaded
        state, since Fabric counts from 0 in each run."""
        if loop != self._loop and (self.follows_epochs or not self.loaded):
            self.clear()
        self._loop = loop

    def state(self) -> dict[str, Any]:
        state = dict(self.batches.state(self.consumed))
        if self._loop is not None:
            state |= {"loop": self._loop, "before": self._before}
        return state if self._step is None else state | {"step": self._step}

    def load(self, state: Mapping[str, Any]) -> None:
        self.batches.epoch.take_match_of(state)
        self.consumed = self._before = self.batches.consumed_in(state)
        self.loaded, self._loop, self._step = True, state.get("loop"), None
        self.loads += 1
