"""One loop over an `EpochLoader`. It names each batch that it wants by its position."""

import hashlib
import weakref
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from typing import Any, NoReturn

import torch
from torch._utils import ExceptionWrapper
from torch.utils.data import DataLoader, Dataset, get_worker_info

from eshuf.read.samples import Batch
from eshuf.train.batches import Batches
from eshuf.train.comparison import Comparison
from eshuf.train.under_accelerate import LoopEnd

_OPTIONS = (
    "num_workers",
    "pin_memory",
    "pin_memory_device",
    "timeout",
    "worker_init_fn",
    "multiprocessing_context",
    "prefetch_factor",
    "persistent_workers",
)
_NO_SECOND_TRY = (
    "a framework's wrapper cannot go on after this error. To catch it, leave the EpochLoader out "
    "of Fabric's setup_dataloaders, and move each batch with fabric.to_device"
)


def unchanged(batch: Batch) -> Batch:
    return batch


class LoopEnded(BaseException):
    """No `Exception`, since a program that caught one and read on would get a short epoch."""


class _CollateError:
    """Stands in for a batch. Like a DataLoader, the loop raises it and can then go on."""

    def __init__(self, error: Exception) -> None:
        self._error: Any = error
        if worker := get_worker_info():
            self._error = ExceptionWrapper(where=f"in loader worker {worker.id}")  # type: ignore[no-untyped-call]

    def reraise(self) -> NoReturn:
        if not isinstance(self._error, Exception):
            self._error.reraise()
        raise self._error


class _ByPosition(Dataset[Any]):
    """Reads ahead, on the guess that loader workers are asked in turn."""

    def __init__(self, batches: Batches, collate: Callable[[Batch], Any]) -> None:
        self.batches, self._collate = batches, collate
        self._ahead: dict[int, Iterator[Batch]] = {}

    def __getitem__(self, start: int) -> Any:  # noqa: ANN401
        worker = get_worker_info()
        every = worker.num_workers if worker else 1
        stream = self._ahead.pop(start, None) or self.batches.read_alone(start, every)
        batch = next(stream)
        self._ahead = {start + every * self.batches.global_batch_size: stream}
        try:
            return self._collate(batch)
        except Exception as error:
            return _CollateError(error)


class _Starts:
    """A sampler, since a DataLoader keeps the one that it was made with."""

    starts = range(0)

    def __iter__(self) -> Iterator[int]:
        return iter(self.starts)


def _seeding(generator: torch.Generator, batches: Batches, start: int) -> torch.Generator:
    """For the workers' seeds. Only a loop from the beginning moves the program's generator, so a
    resume leaves dropout alone. So the place counts too, or two loops could get the same seeds."""
    source = generator.clone_state() if start else generator
    draw = torch.empty((), dtype=torch.int64, device=source.device).random_(generator=source)
    seed = hashlib.sha256(f"{draw} {batches.epoch.digest} {start}".encode()).digest()[:8]
    return torch.Generator(source.device).manual_seed(int.from_bytes(seed, "big"))


class Workers:
    """Reads for a loader's loops. Persistent workers serve one loop at a time."""

    def __init__(self) -> None:
        self.lent = 0
        self._kept: DataLoader[Any] | None = None
        self._made_for: object = None  # A state may replace the epoch, and a group the rank.

    def read(self, loader: DataLoader[Any], batches: Batches, start: int) -> Iterator[Any]:
        # Frameworks change the loader's options after it was made.
        wanted = batches.epoch.digest, batches.rank()
        inner = self._kept if self._made_for == wanted else None
        if inner is None:
            inner = DataLoader(
                _ByPosition(batches, loader.collate_fn),
                batch_size=None,
                sampler=_Starts(),
                collate_fn=unchanged,
                **{name: getattr(loader, name) for name in _OPTIONS},
            )
        size = batches.global_batch_size
        inner.sampler.starts = range(start, start + size * batches.count(start), size)  # type: ignore[attr-defined]
        inner.generator = _seeding(loader.generator or torch.default_generator, batches, start)
        if loader.persistent_workers:
            self._kept, self._made_for = inner, wanted
            self.lent += 1
        return iter(inner)

    def discard(self) -> None:
        """They end once no loop uses them, and the next loop starts others."""
        self._kept = None


class Loop(Iterator[Any]):
    """It begins at its first `next`, since trainers make iterators that they never use.

    `check` is told the loader and the number of batches so far, before each.
    """

    is_ahead = False  # Of training, so that its last batch says nothing of the step that trains.
    is_in_generator = False  # Fabric's, which says after an error that the loop is over.

    def __init__(
        self,
        loader: DataLoader[Any],
        batches: Batches,
        workers: Workers,
        start: int = 0,
        check: Callable[[Any, int], None] | None = None,
    ) -> None:
        self.loader, self.start = loader, start
        self.consumed: int | None = None  # The position of the next batch, once the loop has begun.
        self._batches, self._workers, self._check = batches, workers, check
        self._source: Iterator[Any] | None = None
        self._lent = self._given = 0
        self._end, self._open = LoopEnd(), ExitStack()
        weakref.finalize(self, self._open.close)

    @property
    def has_begun(self) -> bool:
        return self.consumed is not None

    def __next__(self) -> Any:  # noqa: ANN401
        batches = self._batches
        start = self.consumed = self._begin() if self.consumed is None else self.consumed
        if self._check:
            self._check(self.loader, self._given)
        self._comparison.before_batch(self._given)
        if batches.count(start) == 0:
            self._source = None
            self._open.close()
            raise StopIteration
        try:
            batch = self._read(start)
            self.consumed, self._given = batches.end_of_batch(start), self._given + 1
            if isinstance(batch, _CollateError):
                batch.reraise()
        except Exception as error:
            self._comparison.after_failure()
            if self.is_in_generator:
                raise LoopEnded(_NO_SECOND_TRY) from error
            if isinstance(error, StopIteration):
                raise RuntimeError(f"StopIteration was raised for the batch at {start}") from error
            raise
        left = batches.count(start), len(batches.epoch) - start
        self._end.note_batch(*left, batches.global_batch_size)
        return batch

    def _begin(self) -> int:
        if get_worker_info():
            raise RuntimeError("each worker of another loader would repeat this one's batches")
        self._batches.rank()
        if not self.is_ahead:
            self._open.enter_context(self._end.announced())
        self._comparison = Comparison(self._batches, self.start)
        return self.start

    def _read(self, start: int) -> Any:  # noqa: ANN401
        """After any error, the next call begins anew at the same batch."""
        source, self._source = self._source, None
        if source is None or self._lent != self._workers.lent:
            source = self._workers.read(self.loader, self._batches, start)
            self._lent = self._workers.lent
        try:
            batch = next(source)
        except BaseException:
            self._workers.discard()  # One of them may have died.
            raise
        self._source = source
        return batch
