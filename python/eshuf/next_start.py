"""Where the next loop of a loader other than `EpochLoader` begins."""

import multiprocessing
import os
import secrets
import weakref
from typing import Any

import torch
from torch.utils.data import get_worker_info

_REMEMBERED_LOOPS = 509
_LOOP_BITS = 62
_SHARED_AT_ONCE = 4000  # PyTorch copies more with threads, which hang in a forked process.

_spare: dict[object, torch.Tensor] = {}


def shared_zeros(count: int) -> torch.Tensor:
    """Many lie in one piece of shared memory, since each piece holds a descriptor, and Accelerate
    keeps the loaders of all epochs."""
    # PyTorch moves a whole piece when it is passed on under another strategy.
    user = os.getpid(), torch.multiprocessing.get_sharing_strategy()  # type: ignore[no-untyped-call]
    spare = _spare.pop(user, None)
    with torch.inference_mode(False):  # Or they could not be changed after a validation.
        if spare is None or len(spare) < count:
            spare = share(torch.zeros(_SHARED_AT_ONCE, dtype=torch.int64))
        _spare[user] = spare[count:]
        return spare[:count]


def share(tensor: torch.Tensor) -> torch.Tensor:
    """In place. A copy by `deepcopy` or `pickle` needs it again, unlike that of a worker."""
    return tensor if tensor.is_shared() else tensor.share_memory_()  # type: ignore[no-untyped-call]


class NextStart:
    """It lies in shared memory, since loader workers have copies of the dataset. It goes to one
    loop as a whole, because a worker may join its loop late, or never."""

    def __init__(self) -> None:
        self._loops = 0  # That this loader worker has begun.
        self._allocate(0)
        _all.add(self)

    def __getstate__(self) -> dict[str, Any]:
        self.own()
        return self.__dict__

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update(state)
        for tensor in self._position, self._taker, self._begun:
            share(tensor)
        _all.add(self)

    def _allocate(self, position: int) -> None:
        self._owner = os.getpid()
        self._position, self._taker = shared_zeros(1).fill_(position), shared_zeros(1)
        self._begun = shared_zeros(_REMEMBERED_LOOPS)

    def own(self) -> None:
        """A launcher gives the same memory to all its ranks. Each takes a copy before it changes
        anything, or starts loader workers."""
        if self._owner != os.getpid() and get_worker_info() is None:
            self._allocate(self.pending())

    def set(self, position: int) -> None:
        if self._owner != os.getpid():
            self._allocate(0)
        self._position.fill_(position)
        self._taker.fill_(0)

    def pending(self) -> int:
        return 0 if self._taker else int(self._position)

    def take(self) -> int:
        if position := self.pending():
            self.set(0)
        return position

    def begin(self) -> int:
        """The start of the caller's loop. It is the same for all of that loop's workers."""
        self.own()
        loop = self._name_loop() % 2**_LOOP_BITS + 1
        if self.pending() and self._begun[loop % _REMEMBERED_LOOPS] != loop:
            self._taker.fill_(loop)
        self._begun[loop % _REMEMBERED_LOOPS] = loop
        return int(self._position) if self._taker == loop else 0

    def _name_loop(self) -> int:
        """Workers that were started together share a seed, which a program may repeat, and a queue
        for their results, which is new each time."""
        worker = get_worker_info()
        if worker is None:
            return secrets.randbits(_LOOP_BITS)
        self._loops += 1
        results = multiprocessing.current_process()._args[3]  # type: ignore[attr-defined]
        pipe = os.fstat(results._writer.fileno()).st_ino
        return hash((worker.seed - worker.id, pipe, self._loops))


_all = weakref.WeakSet[NextStart]()


def _own_all() -> None:
    for start in list(_all):
        start.own()


os.register_at_fork(before=_own_all)
