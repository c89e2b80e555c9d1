"""How far the loops over an `EpochLoader`, or over a bare `EpochDataset`, have come."""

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
        self.saved_size: int | None = None  # Of a batch, in the run that saved the loaded state.
        self.open_loops: set[object] = set()
        self.bypassed: set[object] = set()  # Those that were open at the saving of another's state.
        self._described: object = None  # The loop that `consumed` is of.
        self.trains = False  # An optimizer was seen to step within one of its loops.
        self.progress: Callable[[], dict[str, int]] = dict  # A trainer's `step` and `batch`.
        self._before = 0  # Where the first batch since the trainer's last step began.
        self._progress: dict[str, int] = {}  # When that batch was given out.
        self._loop: int | None = None

    def begin(self, loop: object) -> int:
        """Where a new loop starts. It uses a loaded state up."""
        if not self.loaded:
            self.consumed = 0
        self.loaded, self._described = False, loop
        return self.consumed

    @contextmanager
    def in_loop(self, loop: object) -> Iterator[None]:
        self.open_loops.add(loop)
        try:
            yield
        finally:
            self.open_loops.remove(loop)
            self.bypassed.discard(loop)

    def describes_open_loop(self) -> bool:
        return self._described in self.open_loops

    def note_saving(self) -> None:
        self.bypassed |= self.open_loops - {self._described}

    def report_bypass(self, loop: object) -> None:
        if loop in self.bypassed:
            self.bypassed.remove(loop)
            raise RuntimeError(
                "during this loop, the state of another loop was saved, from which this one would "
                "resume in the wrong place: look at batches with a dataset and loader of their own"
            )

    def clear(self) -> None:
        self.begin_anew(self._loop)

    def begin_anew(self, loop: int | None) -> None:
        """In one statement, since a signal's handler may save the state."""
        self.consumed, self._before, self._progress, self._loop = 0, 0, {}, loop
        self.loaded = False

    def pass_batch(self, loop: object, start: int) -> None:
        now = self.progress()
        if not now or now["step"] != self._progress.get("step"):
            self._before, self._progress = start, now
        self.consumed, self._described = start + self.batches.global_batch_size, loop

    def set_epoch(self, loop: int) -> None:
        """Takes a trainer's number for the coming loop. That alone is no reason to drop a loaded
        state, since Fabric counts from 0 in each run."""
        if loop != self._loop and (self.follows_epochs or not self.loaded):
            self.begin_anew(loop)
        self._loop = loop

    def state(self) -> dict[str, Any]:
        state = dict(self.batches.state(self.consumed))
        if self._loop is not None:
            state |= {
                "loop": self._loop,
                "before": self._before,
                "size": self.batches.global_batch_size,
            }
        return state | self._progress

    def load(self, state: Mapping[str, Any]) -> None:
        self.batches.epoch.take_match_of(state)
        self.consumed = self._before = self.batches.consumed_in(state)
        self.loaded, self._loop, self._progress = True, state.get("loop"), {}
        self.saved_size = state.get("size")
        self.loads += 1
