"""An epoch as a PyTorch dataset of batches, and a loader that knows where it is."""

import itertools
import os
import sys
import weakref
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import torch
from torch.utils.data import DataLoader, IterableDataset, get_worker_info

from eshuf.batches import Batches, Tail
from eshuf.epoch import Batch, Epoch

_LOADER_WORKERS_MAX = 512


def _turn() -> tuple[int, int]:
    """This loader worker's number, and how many take turns. Without any, the loop reads itself."""
    worker = get_worker_info()
    return (worker.id, worker.num_workers) if worker else (0, 1)


def _unchanged(batch: Batch) -> Batch:
    return batch


def _shared_zeros(count: int) -> torch.Tensor:
    return torch.zeros(count, dtype=torch.int64).share_memory_()  # type: ignore[no-any-return,no-untyped-call]


class _NextStart:
    """Where the next loop begins. It lies in shared memory, since loader workers have copies of
    the dataset. Each worker has a cell, in which it leaves -1 - rank once it has begun there."""

    def __init__(self) -> None:
        self._cells, self._owner = _shared_zeros(_LOADER_WORKERS_MAX), os.getpid()

    def set(self, position: int) -> None:
        if self._owner != os.getpid():
            # This process is a rank, and its launcher gave the same memory to the other ranks.
            self._cells, self._owner = _shared_zeros(_LOADER_WORKERS_MAX), os.getpid()
        self._cells.fill_(position)

    def get(self, rank: int) -> int:
        cell = int(self._cells[_turn()[0]])
        if cell < 0 and cell != -1 - rank:
            raise RuntimeError("ranks share this dataset's state: load it in each rank's process")
        return max(cell, 0)

    def use_up(self, rank: int) -> None:
        worker, workers = _turn()
        if self._cells[worker] > 0:
            self._cells[worker::workers] = -1 - rank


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
    ) -> None:
        self.batches = Batches(epoch, global_batch_size, tail=tail, rank=rank, ranks=ranks)
        self._may_be_sharded_again = rank is None
        self._under_accelerate = False
        self._start = _NextStart()
        self._read_by_workers = _shared_zeros(1)
        self._consumed = 0
        self._next = 0  # Where this process's next global batch begins.
        self._resuming_worker = False

    def __getstate__(self) -> dict[str, Any]:
        return self.__dict__ | {"_under_accelerate": self._accelerate_runs()}

    def __len__(self) -> int:
        return self.batches.count()

    def __iter__(self) -> Iterator[Batch]:
        rank, ranks = self.batches.place()
        if ranks > 1 and self._may_be_sharded_again and self._accelerate_runs():
            raise RuntimeError(
                "Accelerate would shard these batches a second time, and drop records: use an "
                "EpochLoader, or give rank=0 and ranks=1 to leave the sharding to Accelerate"
            )
        self._read_by_workers.fill_(get_worker_info() is not None)
        resuming, self._resuming_worker = self._resuming_worker, False
        if not resuming:
            self._consumed = self._start.get(rank)
            self._next = self._consumed + _turn()[0] * self.batches.global_batch_size
        return self._read(rank, resuming)

    def _read(self, rank: int, resuming: bool) -> Iterator[Batch]:
        if not resuming:  # Only now, since trainers make iterators that they never use.
            self._start.use_up(rank)
        size, every = self.batches.global_batch_size, _turn()[1]
        for batch in self.batches.read(self._next, every):
            self._consumed = self._next + size
            self._next += every * size
            yield batch

    def _accelerate_runs(self) -> bool:
        state = sys.modules.get("accelerate.state")
        return self._under_accelerate or bool(state and state.is_initialized())

    def state_dict(self) -> dict[str, Any]:
        """A `State`. In a loader worker it also says whose turn comes where."""
        state = dict(self.batches.state(self._consumed))
        if get_worker_info():
            return state | {"next": self._next, "turns": self._turns()}
        if self._read_by_workers:
            raise RuntimeError(
                "loader workers read ahead, so only their loader knows what was consumed: "
                "use the state_dict() of an EpochLoader or a StatefulDataLoader"
            )
        return state

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        self._consumed = self.batches.consumed_in(state)
        if "turns" not in state:
            self._read_by_workers.fill_(0)
            self._start.set(self._consumed)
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


# Accelerate saves all loaders that it was ever given, and restores them by their order. A resumed
# run has not made those of the earlier epochs, so each state also holds those of all others.
_loaders: "weakref.WeakValueDictionary[int, EpochLoader]" = weakref.WeakValueDictionary()
_loader_numbers = itertools.count()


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
        collate_fn: Callable[[Batch], Any] = _unchanged,
        **options: Any,  # noqa: ANN401
    ) -> None:
        if not options.get("in_order", True):
            raise ValueError("in_order=False would give the ranks different global batches")
        super().__init__(dataset, batch_size=None, collate_fn=collate_fn, **options)
        self.sampler.set_epoch = self.set_epoch  # type: ignore[attr-defined]  # Lightning calls it.
        dataset._may_be_sharded_again = False
        self._consumed = dataset._consumed
        self._resuming = False
        self._loop: int | None = None
        _loaders[next(_loader_numbers)] = self

    def __iter__(self) -> Iterator[Any]:  # type: ignore[override]
        # A generator, since Lightning says which loop this is only after it has called `iter`.
        batches = self.dataset.batches
        if not self._resuming:
            self._consumed = self.dataset._start.get(batches.place().rank)
        self._resuming = False
        self.dataset._start.set(self._consumed)
        for batch in super().__iter__():
            self._consumed += batches.global_batch_size
            yield batch

    def set_epoch(self, loop: int) -> None:
        """Takes the trainer's number for the coming loop. Another loop's state does not apply."""
        if self._loop not in (None, loop):
            self._consumed, self._resuming = 0, False
        self._loop = loop

    def state_dict(self) -> dict[str, Any]:
        """A `State` that counts every batch that the loop was given. All ranks have the same."""
        if not self.dataset._accelerate_runs():
            return self._own_state()
        states = [each._own_state() for each in reversed(list(_loaders.values()))]
        return self._own_state() | {"latest": states}

    def _own_state(self) -> dict[str, Any]:
        state = dict(self.dataset.batches.state(self._consumed))
        return state if self._loop is None else state | {"loop": self._loop}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        if "turns" in state:
            raise ValueError("this is the state of one loader worker, not that of a loader")
        batches = self.dataset.batches
        digest = batches.epoch.digest
        if state.get("manifest") != digest or batches.count(state["consumed"]) == 0:
            state = next((s for s in state.get("latest", ()) if s["manifest"] == digest), state)
        self._consumed, self._resuming = batches.consumed_in(state), True
        self._loop = state.get("loop")
