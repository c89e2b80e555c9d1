"""An epoch as a PyTorch dataset of batches."""

import itertools
import operator
import os
import uuid
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from typing import Any, Unpack

from torch.utils.data import IterableDataset, get_worker_info

from eshuf import loader_workers, under_accelerate, under_fabric, under_lightning
from eshuf.batches import Batches, Division, Tail
from eshuf.callers import is_called_from
from eshuf.comparison import WorkersComparison
from eshuf.never_short import NeverShort
from eshuf.place import Place
from eshuf.position import Cursor, Position
from eshuf.samples import Batch, Samples
from eshuf.turns import Turns
from eshuf.world import Rank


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
        self._comparison = WorkersComparison(self.batches)
        self._has_epoch_loader = False
        self._enlist()

    def _enlist(self) -> None:
        self._name = uuid.uuid4()
        _datasets[self._name] = self
        under_fabric.adapt(reads_dataset)

    def __getstate__(self) -> dict[str, Any]:
        """A spawned loader worker cannot see who started it."""
        return self.__dict__ | {"_prepared": None, "launch": _present_launch()}

    def __setstate__(self, state: dict[str, Any]) -> None:
        global _launch
        self.__dict__.update(state)
        if launch := self.__dict__.pop("launch"):
            _launch = launch
        else:
            self._enlist()

    def __len__(self) -> int:
        under_lightning.before_measuring(self._position)
        return self.batches.count()

    def __iter__(self) -> Iterator[Batch]:
        if get_worker_info():
            if not (self._turns and self._turns.resumes):
                self._turns = Turns(self.batches)
            return self._turns.read(_ChecksByRank(self))
        self._check_accelerate()
        if fault := under_lightning.fault_of_reader(self._position):
            raise fault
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

    def _before_workers_loop(self, rank: Rank, loader_id: int) -> None:
        """In the rank's process."""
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
        loader_workers.check_last_loop(loader_id, self.batches)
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
        in_worker = get_worker_info()
        fault = _launch.fault_of_state if in_worker and _launch else None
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


def holds_dataset(holder: object, depth: int = 4) -> bool:
    """Whether an `EpochDataset` is among the parts of a loader or a wrapper."""
    if isinstance(holder, EpochDataset) or depth == 0:
        return isinstance(holder, EpochDataset)
    parts = holder if isinstance(holder, list | tuple) else getattr(holder, "__dict__", {}).values()
    some = itertools.islice(parts, 32)
    return any(holds_dataset(each, depth - 1) for each in some if isinstance(each, Iterable))


def reads_dataset(loader: object) -> bool:
    dataset = getattr(loader, "dataset", None)
    return isinstance(dataset, IterableDataset) and holds_dataset(dataset)


_datasets = weakref.WeakValueDictionary[uuid.UUID, EpochDataset]()
_launch: loader_workers.Launch | None = None  # Of this process, if it is a loader worker.


class _ChecksByRank:
    """Has the original of a worker's dataset make them, in the rank's process."""

    def __init__(self, dataset: EpochDataset) -> None:
        self._dataset = dataset

    def at_start(self, worker: int, start: int | None) -> None:
        own, info = self._dataset, get_worker_info()
        own._check_accelerate()
        if _launch is None:
            return
        if _launch.fault:
            raise _launch.fault
        self._ask("_before_workers_loop", own.batches.rank(), _launch.loader)
        self._ask(
            "_comparison.at_start", worker, start, is_wrapped=info and info.dataset is not own
        )

    def before_batch(self, worker: int, start: int, number: int) -> None:
        if _launch and (worker, number) == (0, _launch.ahead + 1):
            self._ask("_comparison.when_long", start)

    def _ask(self, method: str, *arguments: object, **keywords: object) -> None:
        if _launch:
            _launch.ask(
                partial(_call_original, self._dataset._name, method, *arguments, **keywords)
            )


def _call_original(name: uuid.UUID, method: str, *arguments: object, **keywords: object) -> None:
    if (dataset := _datasets.get(name)) is not None:  # The worker may have made it.
        operator.attrgetter(method)(dataset)(*arguments, **keywords)


def _present_launch() -> loader_workers.Launch | None:
    """Datasets are compared here, since workers of several loaders would ask in any order."""
    if (loader := loader_workers.starting_loader()) is None:
        return None
    if isinstance(loader.dataset, EpochDataset):
        loader.dataset._comparison.at_launch(is_wrapped=False)
    else:
        for dataset in [each for each in _datasets.values() if not each._has_epoch_loader]:
            dataset._comparison.at_launch(is_wrapped=True)
    return loader_workers.launch_of(loader)


def _before_fork() -> None:
    global _launch
    if not get_worker_info():
        _launch = _present_launch()


os.register_at_fork(before=_before_fork)
