"""Runs reads ahead of their consumer."""

import contextlib
import os
import queue
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from typing import Any, TypeAlias, TypeVar

T = TypeVar("T")
_Inbox: TypeAlias = queue.SimpleQueue[tuple[Callable[[], Any], Future[Any]]]

_IDLE_SECONDS = 0.5

_idle: list[_Inbox] = []  # Of the threads that wait for another read.
os.register_at_fork(after_in_child=_idle.clear)


def prefetched(reads: Iterable[Callable[[], T]], ahead: int | Callable[[], int]) -> Iterator[T]:
    """Yields each read's result in order, while up to `ahead` later ones run in threads."""
    started: deque[Future[T]] = deque()
    for read in reads:
        started.append(start(read))
        while len(started) > (ahead() if callable(ahead) else ahead):
            yield started.popleft().result()
    while started:
        yield started.popleft().result()


def start(read: Callable[[], T]) -> Future[T]:
    """An executor's threads would hold up the program's exit for as long as a read retries."""
    outcome: Future[T] = Future()
    try:
        inbox = _idle.pop()
    except IndexError:
        inbox = queue.SimpleQueue()
        threading.Thread(target=_serve, args=(inbox,), daemon=True).start()
    inbox.put((read, outcome))
    return outcome


def _serve(inbox: _Inbox) -> None:
    _run(*inbox.get())
    while True:
        _idle.append(inbox)
        with contextlib.suppress(queue.Empty):
            _run(*inbox.get(timeout=_IDLE_SECONDS))
            continue
        with contextlib.suppress(ValueError):  # Then `start` has just taken it.
            return _idle.remove(inbox)
        _run(*inbox.get())


def _run(read: Callable[[], T], outcome: Future[T]) -> None:
    try:
        outcome.set_result(read())
    except BaseException as error:
        outcome.set_exception(error)
