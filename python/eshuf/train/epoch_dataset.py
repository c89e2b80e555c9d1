"""An epoch as a PyTorch dataset of batches."""

import itertools
import uuid
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from typing import Any, Unpack

from torch.utils.data import IterableDataset, get_worker_info

from eshuf.read.never_short import NeverShort
from eshuf.read.samples import Batch, Samples
from eshuf.train import (
    loader_workers,
    other_loaders,
    under_accelerate,
    under_fabric,
    under_lightning,
)
from eshuf.train.batches import Batches, Division, Tail
from eshuf.train.callers import is_called_from
from eshuf.train.comparison import Reading, compare_resume, is_divided
from eshuf.train.place import Place
from eshuf.train.position import Cursor, Position
from eshuf.train.turns import Turns
from eshuf.world import Rank

_SEARCHED_MAX = 1000  # Objects within a loader.


class EpochDataset(IterableDataset[Batch]):
    """Yields this rank's `Batches`, so its loader needs `batch_size=None`.

    Loader workers take turns, and the batches are the same for any number of them. A loaded state
    applies to the next loop only, and the length is always that of a whole loop.
    """

    def __init__(
        self, epoch: Samples, global_batch_size: int, *, tail: Tail, **division: Unpack[Division]
    ) -> None:
        self.batches = Batches(epoch, global_batch_size, tail=tail, **division)
        self._is_given_rank = division.get("rank") is not None
        self._followed = False  # A Bookmark follows an EpochLoader of it.
        self._loaded_elsewhere: Position | None = None
        self._position = Position(self.batches)  # Of this process's loops.
        self._read_elsewhere = False  # By workers or an EpochLoader, since the last load.
        self._prepared: Callable[[], Any] | None = None  # Accelerate's loader, of the latest loop.
        self._turns: Turns | None = None  # In a loader worker.
        self._enlist()

    def _enlist(self) -> None:
        self._name = uuid.uuid4()
        _datasets[self._name] = self
        under_fabric.adapt(reads_dataset)

    def __getstate__(self) -> dict[str, Any]:
        """A spawned loader worker cannot see who started it."""
        return self.__dict__ | {"_prepared": None, "launch": loader_workers.launch.get()}

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update(state)
        if launch := self.__dict__.pop("launch"):
            loader_workers.launch.set(launch)
        else:
            self._enlist()

    def __len__(self) -> int:
        under_lightning.before_measuring(self._position)
        return self.batches.count()

    def __iter__(self) -> Iterator[Batch]:
        if get_worker_info():
            if not (self._turns and self._turns.resumes):
                self._turns = Turns(self.batches)
            return self._turns.read(self._check_in_worker)
        self._check_accelerate()
        is_stateful = is_called_from("torchdata")
        if fault := under_lightning.fault_of_reader(self._position, is_stateful=is_stateful):
            raise fault
        if is_stateful and under_lightning.begins_training_loop():
            self._position.forget_loops()
        self._read_elsewhere = False
        return NeverShort(self._read(self._position.new_cursor()))

    def _check_accelerate(self) -> None:
        ranks = self.batches.rank().ranks
        if not under_accelerate.runs():
            return
        if self._followed or (self._loaded_elsewhere and self._loaded_elsewhere.loaded):
            raise RuntimeError(
                "the EpochLoader of this dataset keeps its place, and skips its batches itself: "
                "loop over that loader, without skip_first_batches"
            )
        if ranks > 1 and (under_accelerate.divides() or not self._is_given_rank):
            raise RuntimeError(
                "Accelerate would shard these batches a second time, and drop records: use an "
                "EpochLoader, or give rank=0 and ranks=1 to leave the sharding to Accelerate"
            )

    def _read(self, cursor: Cursor) -> Iterator[Batch]:
        """It begins at its first `next`, since trainers make iterators that they never use."""
        under_fabric.before_loop()
        prepared = under_accelerate.prepared_loader()
        self._prepared = None if prepared is None else weakref.ref(prepared)
        del prepared
        with self._position.in_loop(cursor) as start:
            self._position.before_batch(cursor)
            try:
                for batch in self.batches.compared(start):
                    self._position.pass_batch(cursor, start)
                    start += self.batches.global_batch_size
                    yield batch
                    self._position.before_batch(cursor)
            except Exception:
                self._position.after_failure(cursor)
                raise

    def _check_in_worker(self, worker: int, start: int | None) -> bool:
        self._check_accelerate()
        if (launch := loader_workers.launch.get()) is None:
            return False
        if launch.fault:
            raise launch.fault
        rank = self.batches.rank()
        return launch.ask(partial(_check_for_worker, self._name, launch.crew, rank, worker, start))

    def _before_workers_loop(self, rank: Rank) -> None:
        self._check_accelerate()
        if self._position.loaded:
            raise RuntimeError(
                "loader workers cannot tell which loop a dataset's state is for: load it into an "
                "EpochLoader, or use num_workers=0"
            )
        if rank != (own := self.batches.rank()):
            raise RuntimeError(
                f"this loader worker reads for rank {rank.rank} of {rank.ranks}, and its process "
                f"has since become rank {own.rank} of {own.ranks}: start the process group before "
                "persistent workers, or use an EpochLoader"
            )
        self._read_elsewhere = True

    def _is_read_ahead(self) -> bool:
        """A prepared loader's loop may end before its dataset does, and on several ranks after."""
        if self._prepared is None or is_called_from("torchdata"):
            return self._read_elsewhere
        loader = self._prepared()
        ended = self._position.place().ended if loader is None else loader.end_of_dataloader
        return self._read_elsewhere or not ended

    def state_dict(self) -> dict[str, Any]:
        """A `State`. In a loader worker it also says whose turn comes where."""
        in_worker, launch = get_worker_info(), loader_workers.launch.get()
        fault = launch.fault_of_state if in_worker and launch else None
        if fault := fault or under_accelerate.fault_of_state():
            raise fault
        if in_worker:
            return (self._turns or Turns(self.batches)).state()
        if self._is_read_ahead():
            raise RuntimeError(
                "loaders and workers read ahead, so only their loader knows what was consumed: "
                "use the state_dict() of an EpochLoader or a StatefulDataLoader"
            )
        # Other loaders cannot number their passes, so only a resume refuses one that has ended.
        # A prepared one asks at each batch, also of a look.
        place = self._position.place()
        is_binding = self.batches.epoch.is_in_series if place.ended else not self._prepared
        return {**(self._position.save() if is_binding else place).saved()}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        if "turns" in state:
            self._turns = Turns(self.batches, state)
        else:
            self._position.load(Place.read(state))
            self._read_elsewhere, self._prepared = False, None


def holds_dataset(holder: object, owners: int = 0) -> bool:
    """Whether an `EpochDataset` is among the iterable parts of a loader or a wrapper. The way to it
    may lead through so many `owners` that are not iterable, such as a data module."""
    found, seen = [(holder, owners)], {id(holder)}
    for each, spare in itertools.islice(found, _SEARCHED_MAX):  # It grows meanwhile.
        if isinstance(each, EpochDataset):
            return True
        parts: Iterable[object] = getattr(each, "__dict__", {}).values()
        if isinstance(each, list | tuple | dict):
            parts = itertools.islice(each.values() if isinstance(each, dict) else each, 32)
        for part in [*parts]:
            left = spare - (not isinstance(part, Iterable))
            if left >= 0 and id(part) not in seen and not isinstance(part, str | bytes):
                seen.add(id(part))
                found.append((part, left))
    return False


def reads_dataset(loader: object) -> bool:
    dataset = getattr(loader, "dataset", None)
    return isinstance(dataset, IterableDataset) and holds_dataset(dataset, owners=1)


_datasets = weakref.WeakValueDictionary[uuid.UUID, EpochDataset]()
other_loaders.follow(reads_dataset)


def _check_for_worker(
    name: uuid.UUID, crew: uuid.UUID | None, rank: Rank, worker: int, start: int | None
) -> bool:
    """In the rank's process."""
    if (dataset := _datasets.get(name)) is None:  # The worker has made it.
        return False
    dataset._before_workers_loop(rank)
    if crew is None:
        if is_divided(dataset.batches):
            raise RuntimeError(
                "the ranks cannot compare this loop, since its loader does not show that it reads "
                "an EpochDataset: keep that in an attribute of its wrapper, or use an EpochLoader"
            )
        return False
    reading = Reading(dataset.batches, worker, start or 0)
    if start is not None:
        compare_resume(reading)
    return other_loaders.note_reading(crew, reading)
