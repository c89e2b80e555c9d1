"""Lets the workers of loaders other than `EpochLoader` ask their rank's process before a loop.

That process alone knows its present rank and can compare with the other ranks, and only the workers
know which datasets a wrapper reads. So a thread there answers the workers.
"""

import contextlib
import hmac  # noqa: F401  A fork would hang if the answering thread were importing it.
import os
import sys
import threading
import uuid
from collections.abc import Callable
from contextvars import ContextVar
from functools import cache
from multiprocessing import AuthenticationError, current_process
from multiprocessing.connection import Client, Listener
from typing import Any, NamedTuple

UNORDERED = "in_order=False would give the ranks different global batches"


class Launch(NamedTuple):
    """What a rank knew when it started a worker."""

    address: Any  # Where it answers.
    crew: uuid.UUID | None  # The workers that were started together, if their loops are followed.
    fault: Exception | None  # Why the worker's loader would lose or repeat batches,
    fault_of_state: Exception | None  # or would at a resume.

    def ask(self, question: Callable[[], bool]) -> bool:
        """Calls it in the rank's process, and raises what it raises."""
        with Client(self.address, authkey=current_process().authkey) as connection:
            connection.send(question)
            if isinstance(answer := connection.recv(), Exception):
                raise answer
        return bool(answer)


# While a loader starts its workers, and so for good in those that it forks.
launch = ContextVar[Launch | None]("launch", default=None)


def is_unordered(loader: object) -> bool:
    return not getattr(loader, "in_order", True)


def address() -> Any:  # noqa: ANN401
    """Where this process answers from now on."""
    return _address(os.getpid())


@cache
def _address(_process: int) -> Any:  # noqa: ANN401
    # On Linux it needs no file, which a long TMPDIR would rule out, or a cleaner delete.
    name = f"\0eshuf-{uuid.uuid4()}" if sys.platform == "linux" else None
    listener = Listener(name, backlog=128, authkey=current_process().authkey)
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
