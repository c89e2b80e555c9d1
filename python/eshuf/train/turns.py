"""The batches of one worker of a loader other than `EpochLoader`. Such workers take turns."""

from collections.abc import Callable, Iterator, Mapping
from typing import Any, TypeAlias

from torch.utils.data import get_worker_info

from eshuf.read.never_short import NeverShort
from eshuf.read.samples import Batch
from eshuf.train.batches import Batches
from eshuf.train.callers import is_called_from
from eshuf.train.place import Place

# Is told which worker begins, and after how many records if it has a state. It raises, or says
# whether the program has looked at a batch of this loader.
Check: TypeAlias = Callable[[int, int | None], bool]


class Turns:
    """In one loop, from its beginning or from this worker's `state`."""

    def __init__(self, batches: Batches, state: Mapping[str, Any] | None = None) -> None:
        worker, size = get_worker_info(), batches.global_batch_size
        self._batches = batches
        self._worker, self._workers = (worker.id, worker.num_workers) if worker else (0, 0)
        self._consumed, self._next = 0, self._worker * size
        self._looked = False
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
        place = Place(consumed=min(self._consumed, len(self._batches.epoch)), looked=self._looked)
        return {**self._batches.named(place).saved(), "next": self._next, "turns": turns}

    def read(self, check: Check) -> Iterator[Batch]:
        """An error here would end a persistent worker without a word, so it waits for the first
        batch, unless the worker is new and resumes."""
        resumes, self.resumes, fault = self.resumes, False, None
        try:
            if self._workers > 1 and is_called_from("datasets.iterable_dataset"):
                raise RuntimeError(
                    "Hugging Face's datasets gives each generator to one loader worker, which "
                    "would read only its own turns: use an EpochLoader, or at most one worker"
                )
            self._looked = check(self._worker, self._consumed if resumes else None)
        except Exception as error:
            if resumes:
                raise
            fault = error
        return NeverShort(self._read(fault))

    def _read(self, fault: Exception | None) -> Iterator[Batch]:
        if fault:
            raise fault
        size = self._batches.global_batch_size
        for batch in self._batches.read_alone(self._next, self._workers):
            self._consumed = self._next + size
            self._next += self._workers * size
            yield batch
