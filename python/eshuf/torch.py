"""An epoch as a PyTorch dataset of batches, and a loader that knows where it is."""

from collections.abc import Callable, Iterator, Mapping
from typing import Any

from torch.utils.data import DataLoader, IterableDataset, get_worker_info

from eshuf import under_accelerate, under_lightning
from eshuf.batches import Batches, Tail
from eshuf.callers import calls_from
from eshuf.epoch import Batch, Epoch
from eshuf.loop import Loop, Workers, unchanged
from eshuf.never_short import NeverShort
from eshuf.next_start import NextStart, share, shared_zeros
from eshuf.position import Position

_STATEFUL = "torchdata.stateful_dataloader.stateful_dataloader"
_LOADER_MODULES = (DataLoader.__module__, _STATEFUL)
_UNORDERED = "in_order=False would give the ranks different global batches"


def _turn() -> tuple[int, int]:
    """This loader worker's number, and how many take turns. Without any, the loop reads itself."""
    worker = get_worker_info()
    return (worker.id, worker.num_workers) if worker else (0, 1)


def _is_unordered(loader: object) -> bool:
    return not getattr(loader, "in_order", True)


def _fault_of_loader() -> str | None:
    """Why the loader that is starting this worker would lose or repeat batches."""
    for loader, method in calls_from(*_LOADER_MODULES):
        if method != "_get_iterator":
            continue
        if _is_unordered(loader) and loader.num_workers > 1:
            return _UNORDERED
        if (getattr(loader, "next_iter_state", None) or {}).get("_iterator_finished"):
            return (
                "this state is from after the loop's end, so StatefulDataLoader would repeat the "
                "epoch: go on with the next epoch and load no state, or use an EpochLoader"
            )
    return None


class EpochDataset(IterableDataset[Batch]):
    """Yields this rank's `Batches`, so its loader needs `batch_size=None`.

    Loader workers take turns, and the batches are the same for any number of them. A loaded state
    applies to the next loop only, and the length is always that of a whole loop.
    """

    def __init__(
        self,
        epoch: Epoch,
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
        self._loaded_elsewhere: Position | None = None
        self._start = NextStart()
        self._read_by_workers = shared_zeros(1)
        self._reached = Position(self.batches)  # By this process's loops.
        self._next = 0  # Where this process's next global batch begins.
        self._resuming_worker = False
        self._wrappers: set[int] = set()  # Those of Accelerate that read the latest loop ahead.
        self._loop_ended = False

    def __getstate__(self) -> dict[str, Any]:
        """A spawned loader worker cannot see who started it."""
        return self.__dict__ | {
            "_under_accelerate": self._accelerate_runs(),
            "_fault_of_loader": _fault_of_loader(),
        }

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update(state)
        share(self._read_by_workers)

    def __len__(self) -> int:
        return self.batches.count()

    def __iter__(self) -> Iterator[Batch]:
        self._check_loader(self.batches.place().ranks)
        self._read_by_workers.fill_(get_worker_info() is not None)
        resuming, self._resuming_worker = self._resuming_worker, False
        if not resuming:
            self._go_to(self._start.begin() if get_worker_info() else self._start.pending())
        return NeverShort(self._read())

    def _go_to(self, consumed: int) -> None:
        self._reached.begin(None)
        self._reached.consumed = consumed
        self._next = consumed + _turn()[0] * self.batches.global_batch_size

    def _check_loader(self, ranks: int) -> None:
        if get_worker_info() and (fault := self._fault_of_loader or _fault_of_loader()):
            raise ValueError(fault)
        if not self._accelerate_runs():
            return
        if ranks > 1 and self._may_be_sharded_again:
            raise RuntimeError(
                "Accelerate would shard these batches a second time, and drop records: use an "
                "EpochLoader, or give rank=0 and ranks=1 to leave the sharding to Accelerate"
            )
        if self._loaded_elsewhere and self._loaded_elsewhere.loaded:
            raise RuntimeError(
                "the EpochLoader has a loaded state, and skips its batches itself: "
                "loop over that loader, without skip_first_batches"
            )

    def _read(self) -> Iterator[Batch]:
        if not get_worker_info():  # Only now, since trainers make iterators that they never use.
            self._go_to(self._start.begin())
        start, size, every = self._next, self.batches.global_batch_size, _turn()[1]
        self._wrappers, self._loop_ended = under_accelerate.callers_that_read_ahead(), False
        with self._reached.in_loop(loop := object()):
            for batch in self.batches.read(start, every):
                self._reached.pass_batch(loop, start)
                start = self._next = start + every * size
                yield batch
                self._reached.report_bypass(loop)
        self._loop_ended = True

    def _is_read_ahead(self) -> bool:
        if not self._wrappers or any(calls_from(_STATEFUL)):
            return False
        return any(under_accelerate.has_batches_left(x, self._loop_ended) for x in self._wrappers)

    def _accelerate_runs(self) -> bool:
        return self._under_accelerate or under_accelerate.runs()

    def state_dict(self) -> dict[str, Any]:
        """A `State`. In a loader worker it also says whose turn comes where."""
        state = dict(self.batches.state(self._reached.consumed))
        if get_worker_info():
            return state | {"next": self._next, "turns": self._turns()}
        if self._read_by_workers or self._is_read_ahead():
            raise RuntimeError(
                "loaders and workers read ahead, so only their loader knows what was consumed: "
                "use the state_dict() of an EpochLoader or a StatefulDataLoader"
            )
        self._reached.note_saving()
        return state

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        consumed = self._reached.consumed = self.batches.consumed_in(state)
        if "turns" not in state:
            self._read_by_workers.fill_(0)
            self._wrappers = set()
            self._start.set(consumed)
            return
        if state["turns"] != self._turns():
            raise ValueError(
                f"the state is for [loader workers, global batch size] = {state['turns']}, "
                f"not {self._turns()}. An EpochLoader's state is for any"
            )
        self._next, self._resuming_worker = state["next"], True

    def _turns(self) -> list[int]:
        worker = get_worker_info()
        return [worker.num_workers if worker else 0, self.batches.global_batch_size]


class EpochLoader(DataLoader[Any]):
    """A DataLoader whose state fits any number of ranks and loader workers, and any batch size.

    `collate_fn` turns a batch's records into what the trainer takes, in the loader workers.
    """

    dataset: EpochDataset

    # With these, Accelerate does not shard the loader again, and puts its state in checkpoints.
    _is_accelerate_prepared = True
    use_stateful_dataloader = True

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
        if _is_unordered(self):
            raise ValueError(_UNORDERED)
        self._position: Position = Position(dataset.batches)
        self._workers = Workers()
        original = under_lightning.loader_made_anew()
        if isinstance(original, EpochLoader) and original._position.loaded:
            self._position = original._position
        self.sampler.set_epoch = self._position.set_epoch  # type: ignore[attr-defined]
        dataset._may_be_sharded_again = False
        self._take_datasets_state()

    def __len__(self) -> int:
        under_lightning.notice(self)
        return super().__len__()

    def __iter__(self) -> Iterator[Any]:  # type: ignore[override]
        self._take_datasets_state()
        self.dataset._read_by_workers.fill_(1)
        is_look = under_lightning.is_look(self)
        return Loop(
            self, Position(self.dataset.batches) if is_look else self._position, self._workers
        )

    def _take_datasets_state(self) -> None:
        if consumed := self.dataset._start.take():
            self.load_state_dict(self.dataset.batches.state(consumed))

    def set_epoch(self, loop: int) -> None:
        self._position.set_epoch(loop)

    def state_dict(self) -> dict[str, Any]:
        """A `State` that counts every batch that the loop was given. All ranks have the same."""
        position = self._position
        position.note_saving()
        state = under_accelerate.state_of(position) if under_accelerate.runs() else position.state()
        under_lightning.notice_saving(state)
        return state

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        if "turns" in state:
            raise ValueError("this is the state of one loader worker, not that of a loader")
        under_accelerate.restore(self._position, state)
        self.dataset._start.take()
        self.dataset._loaded_elsewhere = self._position
