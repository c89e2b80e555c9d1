"""Finds the library that is calling, since none tells a dataset how it is used.

It looks on the call stack for objects of a library's public classes. What it finds only ever leads
to a refusal: no place depends on it.
"""

import inspect
from collections.abc import Iterator
from types import FrameType
from typing import Any


def _frames_in(packages: tuple[str, ...]) -> Iterator[FrameType]:
    prefixes = tuple(f"{package}." for package in packages)
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        if f"{frame.f_globals.get('__name__')}.".startswith(prefixes):
            yield frame


def is_called_from(*packages: str) -> bool:
    return any(_frames_in(packages))


def caller(kind: str, *packages: str) -> Any:  # noqa: ANN401
    """The innermost object of the class `kind` whose method in `packages` is running, or None."""
    for frame in _frames_in(packages):
        owner = frame.f_locals.get("self")
        if any(each.__name__ == kind for each in type(owner).__mro__):
            return owner
    return None
