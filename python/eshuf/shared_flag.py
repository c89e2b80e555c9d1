"""A flag that a process shares with its loader workers."""

import os
from typing import Any

import torch

_SHARED_AT_ONCE = 4000  # PyTorch copies more with threads, which hang in a forked process.

_spare: dict[object, torch.Tensor] = {}


class SharedFlag:
    """Many lie in one piece of shared memory, since each piece holds a file descriptor."""

    def __init__(self) -> None:
        # PyTorch moves a whole piece when it is passed on under another strategy.
        user = os.getpid(), torch.multiprocessing.get_sharing_strategy()  # type: ignore[no-untyped-call]
        spare = _spare.pop(user, ())
        with torch.inference_mode(False):  # Or it could not be changed after a validation.
            piece = spare if len(spare) else _shared(torch.zeros(_SHARED_AT_ONCE))
            self._cell: Any = piece[:1]
            _spare[user] = piece[1:]  # type: ignore[assignment]

    def __setstate__(self, state: dict[str, Any]) -> None:
        """A copy by `deepcopy` or `pickle` is not shared yet, unlike that of a worker."""
        self._cell = _shared(state["_cell"])

    def __bool__(self) -> bool:
        return bool(self._cell)

    def set(self, value: bool) -> None:
        self._cell.fill_(value)


def _shared(tensor: torch.Tensor) -> torch.Tensor:
    return tensor if tensor.is_shared() else tensor.share_memory_()  # type: ignore[no-untyped-call]
