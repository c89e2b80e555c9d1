"""Reads a folder through any file system of fsspec."""

import asyncio
import contextlib
import functools
import os
import pickle
import sys
import threading
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any, ClassVar

from eshuf.errors import RefusedError
from eshuf.net.api import Patience
from eshuf.read.s3_trouble import trouble_of
from eshuf.read.stores import S3Store, read_across_gaps


@dataclass(frozen=True)
class FsspecStore:
    pickled_filesystem: bytes  # fsspec pickles only the arguments that made it.
    folder: str
    patience_seconds: float
    gap_bytes: ClassVar[int] = S3Store.gap_bytes

    def read(self, name: str, begin: int = 0, end: int | None = None) -> bytes:
        filesystem, turn = _connect(os.getpid(), self.pickled_filesystem)
        path, patience = f"{self.folder.rstrip('/')}/{name}", Patience(self.patience_seconds)
        for _ in patience.attempts():
            try:
                with turn:
                    return bytes(filesystem.cat_file(path, start=begin, end=end))
            except (FileNotFoundError, NotADirectoryError, KeyError) as error:  # The last is zip's.
                raise RefusedError(f"{self.folder} has no {name}") from error
            except PermissionError as error:
                raise RefusedError(f"{path}: {error}") from error
            except Exception as error:
                if not _is_passing(error):
                    raise
                failure = error
        raise patience.give_up(f"{path}: {failure}") from failure

    def read_each(self, name: str, ranges: Iterable[tuple[int, int]]) -> Iterator[bytes]:
        return read_across_gaps(functools.partial(self.read, name), ranges, self.gap_bytes)


def _is_passing(error: Exception) -> bool:
    """File systems over HTTP use aiohttp, whose errors are none of Python's own."""
    if http := sys.modules.get("aiohttp"):
        if isinstance(error, http.ClientResponseError):
            return trouble_of(error.status, "") == "passing"
        if isinstance(error, http.ClientConnectionError | http.ClientPayloadError):
            return not isinstance(error, http.ClientSSLError)
    return isinstance(error, ConnectionError | TimeoutError | asyncio.TimeoutError)


@functools.cache
def _connect(_process: int, pickled: bytes) -> tuple[Any, contextlib.AbstractContextManager[Any]]:
    """One for each process, since no fork may use its parent's. Threads take turns, unless the
    file system is asynchronous, as those of object stores are."""
    filesystem = pickle.loads(pickled)
    return filesystem, contextlib.nullcontext() if filesystem.async_impl else threading.Lock()
