"""Keeps a read that has failed from looking complete."""

from collections.abc import Iterator
from typing import TypeVar

T = TypeVar("T")


class NeverShort(Iterator[T]):
    """A generator that has raised would end normally at the next call."""

    def __init__(self, items: Iterator[T]) -> None:
        self._items = items
        self._error: BaseException | None = None

    def __next__(self) -> T:
        if self._error:
            raise self._error
        try:
            return next(self._items)
        except StopIteration:  # Its traceback would keep the callers' loops open.
            raise
        except BaseException as error:
            self._error = error
            raise

    def close(self) -> None:
        """Ends the read, as for a generator."""
        self._items = iter(())
