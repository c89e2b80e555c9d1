"""The batches of one worker of a loader other than `EpochLoader`. Such workers take turns."""

from collections.abc import Iterator, Mapping
from typing import Any, Protocol

from torch.utils.data import get_worker_info

from eshuf.batches import Batches
from eshuf.callers import is_called_from
from eshuf.never_short import NeverShort
from eshuf.samples import Batch


class Checks(Protocol):
    """Of a worker's loop, which begins after `start` records, or has no state. Each may raise."""

    def at_start(self, worker: int, start: int | None) -> None: ...
    def before_batch(self, worker: int, start: int, number: int) -> None: ...


class Turns:
    """In one loop, from its beginning or from this worker's `state`."""

    def __init__(self, batches: Batches, state: Mapping[str, Any] | None = None) -> None:
        worker, size = get_worker_info(), batches.global_batch_size
        self._batches = batches
        self._worker, self._workers = (worker.id, worker.num_workers) if worker else (0, 0)
        self._consumed, self._next = 0, self._worker * size
        self.resumes = state is not None  # Until it is read.
        if state is None:
            return
        self._consumed, self._next = batches.consumed_in(state), state["next"]
        if state["turns"] != [self._workers, size]:
            raise ValueError(
                f"the state is for [loader workers, global batch size] = {state['turns']}, "
                f"not {[self._workers, size]}. An EpochLoader's state is for any"
            )

    def state(self) -> dict[str, Any]:
        turns = [self._workers, self._batches.global_batch_size]
        return {**self._batches.state(self._consumed), "next": self._next, "turns": turns}

    def read(self, checks: Checks) -> Iterator[Batch]:
        """An error here would end a persistent worker without a word, so it waits for the first
        batch, unless the worker is new and resumes."""
        resumes, self.resumes, fault = self.resumes, False, None
        try:
            if self._workers > 1 and is_called_from("datasets.iterable_dataset"):
                raise RuntimeError(
                    "Hugging Face's datasets gives each generator to one loader worker, which "
                    "would read only its own turns: use an EpochLoader, or at most one worker"
                )
            checks.at_start(self._worker, self._consumed if resumes else None)
        except Exception as error:
            if resumes:
                raise
            fault = error
        return NeverShort(self._read(checks, fault))

    def _read(self, checks: Checks, fault: Exception | None) -> Iterator[Batch]:
        if fault:
            raise fault
        size, start = self._batches.global_batch_size, self._consumed
        for number, batch in enumerate(self._batches.read_alone(self._next, self._workers)):
            checks.before_batch(self._worker, start, number)
            self._consumed = self._next + size
            self._next += self._workers * size
            yield batch
