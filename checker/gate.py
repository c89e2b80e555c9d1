"""Holds back requests that must not be forgotten, between a backup and the loss of the metadata."""

import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager

# The signals that a load heeds, and what it says.
END, HOLD, GO_ON = signal.SIGUSR1, signal.SIGUSR2, signal.SIGCONT
BEGUN = "The first datasets are in: faults may begin."
HELD = "Until SIGCONT, only requests are made that a restore may forget."


class Gate:
    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._is_open = True
        self._under_way = 0

    @contextmanager
    def request(self) -> Iterator[None]:
        with self._changed:
            self._changed.wait_for(lambda: self._is_open)
            self._under_way += 1
        try:
            yield
        finally:
            with self._changed:
                self._under_way -= 1
                self._changed.notify_all()

    def close(self) -> None:
        """Returns once no request is under way."""
        with self._changed:
            self._is_open = False
            self._changed.wait_for(lambda: not self._under_way)

    def open(self) -> None:
        with self._changed:
            self._is_open = True
            self._changed.notify_all()
