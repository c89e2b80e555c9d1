"""Lets the workers of loaders other than `EpochLoader` ask their rank's process before a loop.

Such a loader runs no code of eshuf in that process, which alone knows its present rank and can
compare with the other ranks. So a thread there answers the workers.
"""

import contextlib
import hmac  # noqa: F401  A fork would hang if the answering thread were importing it.
import os
import sys
import threading
import uuid
import weakref
from collections.abc import Callable
from functools import cache
from multiprocessing import AuthenticationError, current_process
from multiprocessing.connection import Client, Listener
from typing import Any, NamedTuple

from torch.utils.data import IterableDataset

from eshuf import under_accelerate, under_lightning
from eshuf.batches import Batches
from eshuf.callers import caller
from eshuf.place import places_in

UNORDERED = "in_order=False would give the ranks different global batches"
_AFTER_THE_END = (
    "this state is from after the loop's end, so StatefulDataLoader would repeat the epoch: go on "
    "with the next epoch and load no state, or use an EpochLoader"
)


class Launch(NamedTuple):
    """What a rank knew when it started a worker."""

    address: Any  # Where it answers.
    loader: int  # The `id` of the worker's loader.
    ahead: int  # The batches that a worker is asked for before the loop has taken one.
    fault: Exception | None  # Why the worker's loader would lose or repeat batches,
    fault_of_state: Exception | None  # or would at a resume.

    def ask(self, question: Callable[[], None]) -> None:
        """Calls it in the rank's process, and raises what it raises."""
        with Client(self.address, authkey=current_process().authkey) as connection:
            connection.send(question)
            if error := connection.recv():
                raise error


def is_unordered(loader: object) -> bool:
    return not getattr(loader, "in_order", True)


_loaders = weakref.WeakValueDictionary[int, Any]()
_resumed_from = weakref.WeakKeyDictionary[Any, Any]()  # The state of a loader's latest loop.


def starting_loader() -> Any:  # noqa: ANN401
    """The loader of an iterable dataset that is starting a worker, or None."""
    loader = caller("DataLoader", "torch.utils.data", "torchdata")
    return loader if isinstance(getattr(loader, "dataset", None), IterableDataset) else None


def launch_of(loader: Any) -> Launch:  # noqa: ANN401
    _loaders[id(loader)] = loader
    if state := getattr(loader, "next_iter_state", None):
        _resumed_from[loader] = state
    fault: Exception | None = under_lightning.fault_of_reader(None)
    if is_unordered(loader) and loader.num_workers > 1:
        fault = ValueError(UNORDERED)
    elif state and state.get("_iterator_finished"):
        fault = ValueError(_AFTER_THE_END)
    faults = fault, under_accelerate.fault_of_state()
    return Launch(_address(os.getpid()), id(loader), loader.prefetch_factor, *faults)


def check_last_loop(loader_id: int, batches: Batches) -> None:
    """A StatefulDataLoader gives its state to one loop, even if that only looks at a batch. While
    the workers of its next loop start, it still tells how far that one came."""
    loader = _loaders.get(loader_id)
    if loader is None or loader not in _resumed_from or loader.next_iter_state:
        return
    # With persistent workers, it has forgotten the steps since its last snapshot by now.
    tells = not loader.persistent_workers or loader.snapshot_every_n_steps == 1
    if tells and not under_lightning.callbacks and getattr(loader, "_iterator", None) is not None:
        states = _resumed_from[loader], loader.state_dict()
        size = batches.global_batch_size
        start, end = (
            consumed_in(x, batches) + size * max(0, x.get("_steps_since_snapshot", 0))
            for x in states
        )
        if start and end <= start + size and batches.count(end):
            raise RuntimeError(
                "the last loop took at most one batch from the loaded state, and this one would "
                "repeat the epoch: look at batches with a dataset and loader of their own"
            )
    del _resumed_from[loader]


def consumed_in(state: object, batches: Batches) -> int:
    """As of the latest snapshot in a StatefulDataLoader's state."""
    return max((each.consumed for each in places_in(state) if batches.has(each)), default=0)


@cache
def _address(_process: int) -> Any:  # noqa: ANN401
    # On Linux it needs no file, which a long TMPDIR would rule out, or a cleaner delete.
    address = f"\0eshuf-{uuid.uuid4()}" if sys.platform == "linux" else None
    listener = Listener(address, backlog=128, authkey=current_process().authkey)
    os.register_at_fork(after_in_child=listener.close)  # Or a dead rank's workers would wait on it.
    threading.Thread(target=_answer, args=(listener,), daemon=True).start()
    return listener.address


def _answer(listener: Listener) -> None:
    while True:
        # A worker may be ended at any time.
        with (
            contextlib.suppress(EOFError, OSError, AuthenticationError),
            listener.accept() as worker,
        ):
            try:
                worker.send(worker.recv()())
            except Exception as error:
                worker.send(error)
