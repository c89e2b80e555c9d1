"""An epoch as a PyTorch dataset of batches, and a loader that knows where it is."""

import os
import weakref
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NoReturn

from torch.utils.data import DataLoader, IterableDataset, get_worker_info

from eshuf import misuse, under_accelerate, under_lightning
from eshuf.batches import Batches, Tail
from eshuf.bookmark import Bookmark
from eshuf.loop import Loop, Workers, unchanged
from eshuf.never_short import NeverShort
from eshuf.position import Cursor, Position
from eshuf.samples import Batch, Samples
from eshuf.shared_flag import SharedFlag

__all__ = ["Bookmark", "EpochDataset", "EpochLoader"]


class EpochDataset(IterableDataset[Batch]):
    """Yields this rank's `Batches`, so its loader needs `batch_size=None`.

    Loader workers take turns, and the batches are the same for any number of them. A loaded state
    applies to the next loop only, and the length is always that of a whole loop.
    """

    def __init__(
        self,
        epoch: Samples,
        global_batch_size: int,
        *,
        tail: Tail,
        rank: int | None = None,
        ranks: int | None = None,
        group: Any = None,  # noqa: ANN401
    ) -> None:
        self.batches = Batches(
            epoch, global_batch_size, tail=tail, rank=rank, ranks=ranks, group=group
        )
        self._may_be_sharded_again = rank is None
        self._under_accelerate = False
        self._fault_of_loader: str | None = None
        self._followed = False  # A Bookmark follows an EpochLoader of it.
        self._loaded_elsewhere: Position | None = None
        self._position = Position(self.batches)  # Of this process's loops.
        self._has_state, self._read_ahead = SharedFlag(), SharedFlag()
        self._next = 0  # Where this loader worker's next global batch begins.
        self._resuming_worker = False
        self._wrappers: list[Callable[[], Any]] = []  # Accelerate's, of the latest loop.
        self._loop_ended = False
        self._disagreement: str | None = None
        _for_other_loaders[self] = None

    def __getstate__(self) -> dict[str, Any]:
        """A spawned loader worker cannot see who started it."""
        _compare_for_workers()
        return self.__dict__ | {
            "_under_accelerate": self._accelerate_runs(),
            "_fault_of_loader": misuse.fault_of_loader(),
            "_wrappers": [],
        }

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update(state)
        _for_other_loaders[self] = None

    def __len__(self) -> int:
        return self.batches.count()

    def __iter__(self) -> Iterator[Batch]:
        self._check_accelerate(self.batches.place().ranks)
        worker = get_worker_info()
        self._read_ahead.set(worker is not None)
        if worker is None:
            return NeverShort(self._read())
        if fault := self._disagreement or self._fault_of_loader or misuse.fault_of_loader():
            raise ValueError(fault)
        if not self._resuming_worker:
            self._position.consumed, self._next = 0, worker.id * self.batches.global_batch_size
        self._resuming_worker = False
        return NeverShort(self._read_in_turn(worker.num_workers))

    def _check_accelerate(self, ranks: int) -> None:
        if not self._accelerate_runs():
            return
        if self._followed or (self._loaded_elsewhere and self._loaded_elsewhere.loaded):
            raise RuntimeError(
                "the EpochLoader of this dataset keeps its place, and skips its batches itself: "
                "loop over that loader, without skip_first_batches"
            )
        if ranks > 1 and self._may_be_sharded_again:
            raise RuntimeError(
                "Accelerate would shard these batches a second time, and drop records: use an "
                "EpochLoader, or give rank=0 and ranks=1 to leave the sharding to Accelerate"
            )

    def _read(self) -> Iterator[Batch]:
        """It begins at its first `next`, since trainers make iterators that they never use."""
        self._wrappers = [*map(weakref.ref, misuse.wrappers_that_read_ahead())]
        self._loop_ended = False
        self._has_state.set(False)
        with self._position.in_loop(cursor := Cursor()) as start:
            batches = self.batches.read_alone(start)
            for batch in self.batches.compared(batches, start, with_start=True):
                self._position.pass_batch(cursor, start)
                start += self.batches.global_batch_size
                yield batch
                self._position.report_bypass(cursor)
        self._loop_ended = True

    def _read_in_turn(self, workers: int) -> Iterator[Batch]:
        if self._has_state or self._position.loaded:
            raise RuntimeError(
                "loader workers cannot tell which loop a dataset's state is for: load it into an "
                "EpochLoader, or use num_workers=0"
            )
        size = self.batches.global_batch_size
        for batch in self.batches.read_alone(self._next, workers):
            self._position.consumed = self._next + size
            self._next += workers * size
            yield batch

    def _is_read_ahead_by_accelerate(self) -> bool:
        """A wrapper's loop may end before its dataset does, and on several ranks after."""
        wrappers = [each() for each in self._wrappers]
        ended = (self._loop_ended if x is None else x.end_of_dataloader for x in wrappers)
        return not all(ended) and not misuse.is_torchdata_calling()

    def _accelerate_runs(self) -> bool:
        return self._under_accelerate or under_accelerate.runs()

    def state_dict(self) -> dict[str, Any]:
        """A `State`. In a loader worker it also says whose turn comes where."""
        if get_worker_info():
            state = self.batches.state(self._position.consumed)
            return {**state, "next": self._next, "turns": self._turns()}
        if self._read_ahead or self._is_read_ahead_by_accelerate():
            raise RuntimeError(
                "loaders and workers read ahead, so only their loader knows what was consumed: "
                "use the state_dict() of an EpochLoader or a StatefulDataLoader"
            )
        self._position.note_saving()
        return self._position.state()

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        if "turns" not in state:
            self._position.load(state)
            self._has_state.set(True)
            self._read_ahead.set(False)
            self._wrappers = []
            return
        self._position.consumed = self.batches.consumed_in(state)
        if state["turns"] != self._turns():
            raise ValueError(
                f"the state is for [loader workers, global batch size] = {state['turns']}, "
                f"not {self._turns()}. An EpochLoader's state is for any"
            )
        self._next, self._resuming_worker = state["next"], True

    def _turns(self) -> list[int]:
        worker = get_worker_info()
        return [worker.num_workers if worker else 0, self.batches.global_batch_size]


_for_other_loaders = weakref.WeakKeyDictionary[EpochDataset, None]()  # The oldest first.


def _compare_for_workers() -> None:
    """Other loaders run none of this code in the rank's process, so it compares its datasets with
    the other ranks' before it starts any process. A loader worker then raises the error."""
    for dataset in [*_for_other_loaders]:
        try:
            dataset.batches.compare_epoch("workers")
        except ValueError as error:
            dataset._disagreement = str(error)


os.register_at_fork(before=_compare_for_workers)


class EpochLoader(DataLoader[Any]):
    """A DataLoader whose state fits any number of ranks and loader workers, and any batch size.

    `collate_fn` turns a batch's records into what the trainer takes, in the loader workers.
    """

    dataset: EpochDataset

    def __init__(
        self,
        dataset: EpochDataset,
        collate_fn: Callable[[Batch], Any] = unchanged,
        **options: Any,  # noqa: ANN401
    ) -> None:
        if type(dataset).__iter__ is not EpochDataset.__iter__:
            raise TypeError(
                f"an EpochLoader reads batches by position, and would never call "
                f"{type(dataset).__name__}.__iter__: filter or change the records in collate_fn"
            )
        if options.pop("batch_size", None) is not None:  # Lightning passes None when it predicts.
            raise TypeError("an EpochLoader takes its batch size from its dataset")
        super().__init__(dataset, batch_size=None, collate_fn=collate_fn, **options)
        if misuse.is_unordered(self):
            raise ValueError(misuse.UNORDERED)
        elsewhere = dataset._loaded_elsewhere
        if "batch_sampler" in options and elsewhere and elsewhere.loaded:  # So does Lightning.
            raise RuntimeError(
                "Lightning predicts with a loader of its own, which would lack the loaded state: "
                "load it into the dataset"
            )
        self._position = Position(dataset.batches)
        self._workers = Workers()
        _for_other_loaders.pop(dataset, None)
        self.sampler.set_epoch = self._position.before_loop  # type: ignore[attr-defined]

    @property
    def _is_accelerate_prepared(self) -> NoReturn:
        """The first thing that `prepare` asks of a loader."""
        raise RuntimeError(
            "an EpochLoader is already divided among the ranks, so leave it out of `prepare`. To "
            "have it in checkpoints, give an eshuf.torch.Bookmark to register_for_checkpointing, "
            "and loop over bookmark.follow(loader)"
        )

    def __len__(self) -> int:
        under_lightning.before_measuring(self._position)
        return super().__len__()

    def __iter__(self) -> Iterator[Any]:  # type: ignore[override]
        self._take_datasets_state()
        self.dataset._read_ahead.set(True)
        return Loop(self, self._position, self._workers)

    def _take_datasets_state(self) -> None:
        if self.dataset._position.loaded:
            self.load_state_dict(self.dataset._position.state())

    def set_epoch(self, number: int) -> None:
        """Numbers the coming pass, for a loader that is used again. A state says which pass it is
        of, and does not apply to a later one."""
        self._position.set_pass(number)

    def state_dict(self) -> dict[str, Any]:
        """A `State` that counts every batch that the loop was given. All ranks have the same."""
        under_lightning.before_saving(self._position)
        self._take_datasets_state()
        self._position.note_saving()
        return self._position.state()

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        if "turns" in state:
            raise ValueError("this is the state of one loader worker, not that of a loader")
        self.dataset.batches.epoch.take_match_of(state)
        self._position.load(state)
        self.dataset._position.unload()
        self.dataset._has_state.set(False)
        self.dataset._read_ahead.set(True)
        self.dataset._loaded_elsewhere = self._position
