"""Runs reads ahead of their consumer."""

import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from typing import TypeVar

T = TypeVar("T")


def prefetched(reads: Iterable[Callable[[], T]], ahead: int) -> Iterator[T]:
    """Yields each read's result in order, while up to `ahead` later ones run in threads."""
    started: deque[Future[T]] = deque()
    for read in reads:
        started.append(start(read))
        if len(started) > ahead:
            yield started.popleft().result()
    while started:
        yield started.popleft().result()


def start(read: Callable[[], T]) -> Future[T]:
    """An executor's threads would hold up the program's exit for as long as a read retries."""
    outcome: Future[T] = Future()
    threading.Thread(target=_run, args=(read, outcome), daemon=True).start()
    return outcome


def _run(read: Callable[[], T], outcome: Future[T]) -> None:
    try:
        outcome.set_result(read())
    except BaseException as error:
        outcome.set_exception(error)
