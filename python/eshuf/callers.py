"""Finds the library that is calling, since loaders and trainers tell a dataset nothing."""

import inspect
from collections.abc import Iterator
from types import FrameType
from typing import Any


def frames_of(*modules: str) -> Iterator[FrameType]:
    """Each running method of those modules, from the innermost on.

    A forked process also finds those that led to its fork.
    """
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        if frame.f_globals.get("__name__") in modules and "self" in frame.f_locals:
            yield frame


def calls_from(*modules: str) -> Iterator[tuple[Any, str]]:
    """The object and name of each of those methods."""
    for frame in frames_of(*modules):
        yield frame.f_locals["self"], frame.f_code.co_name
