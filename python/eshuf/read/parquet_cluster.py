"""Parquet rows on a cluster, where they are in an encoding that the program eshuf decodes."""

import contextlib
import os
import signal
import socket
import struct
import subprocess
import threading
from collections.abc import Iterator
from functools import cached_property, partial

import pyarrow as pa

from eshuf.errors import RefusedError
from eshuf.net.api import Api
from eshuf.read.cluster_epoch import ClusterEpoch, Reshuffle, SummarisedEpoch, Summary
from eshuf.read.parquet_epoch import ParquetEpoch, open_file
from eshuf.read.prefetch import prefetched
from eshuf.read.runs import Runs

_MESSAGE_BYTES = 2 << 20
_MESSAGES_AHEAD = 3
_SIZE = struct.Struct("<Q")


class ParquetClusterEpoch(ParquetEpoch, SummarisedEpoch):
    def __init__(
        self, summary: Summary, api: Api, job_path: str, reshuffle: Reshuffle | None
    ) -> None:
        super().__init__(summary, job_path)
        self._rows = ClusterEpoch(summary, api, job_path, reshuffle)
        self._rows_header = api.call(f"{job_path}/header")

    def _ask_job(self, path: str) -> bytes:
        return self._rows._ask_job(path)

    def _read_numbers(self, runs: Runs) -> Iterator[int]:
        return self._rows._read_numbers(runs)

    def _read_footer(self) -> bytes:
        return self._empty_file

    @cached_property
    def _empty_file(self) -> bytes:
        with contextlib.closing(_Decoder(self._rows_header)) as decoder:
            return bytes(decoder.file_of([]))

    def _tables(self, runs: Runs) -> Iterator[pa.Table]:
        with contextlib.closing(_Decoder(self._rows_header)) as decoder:
            reads = (partial(decoder.decode, rows) for rows in _bundles(self._rows.read(runs)))
            yield from prefetched(reads, _MESSAGES_AHEAD)


def _bundles(rows: Iterator[bytes]) -> Iterator[list[bytes]]:
    bundle, size = [], 0
    for row in rows:
        bundle.append(row)
        size += len(row) + _SIZE.size
        if size >= _MESSAGE_BYTES:
            yield bundle
            bundle, size = [], 0
    if bundle:
        yield bundle


@contextlib.contextmanager
def _signals_blocked() -> Iterator[None]:
    """A child keeps the mask. A launcher signals all of a trainer's processes, and the trainer
    may mean to go on. The decoder ends with its input."""
    before = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, before)


class _Decoder:
    """A process of `eshuf decode-rows`. Any thread may call."""

    def __init__(self, header: bytes) -> None:
        self._command = [os.environ.get("ESHUF_PROGRAM", "eshuf"), "decode-rows"]
        self._lock = threading.Lock()
        self._socket, theirs = socket.socketpair()
        self._socket.settimeout(None)
        self._unsent = _SIZE.pack(len(header)) + header
        self._failure = ""
        with theirs, _signals_blocked():
            try:
                self._process = subprocess.Popen(
                    self._command,
                    stdin=theirs.fileno(),
                    stdout=theirs.fileno(),
                    stderr=subprocess.PIPE,
                    text=True,
                )
            except FileNotFoundError as error:
                self._socket.close()
                raise RefusedError(
                    f"Parquet rows from a cluster are decoded by the program {self._command[0]}. "
                    "Put it on the PATH, or set ESHUF_PROGRAM to its path"
                ) from error

    def decode(self, rows: list[bytes]) -> pa.Table:
        file = open_file(pa.BufferReader(self.file_of(rows)))
        groups = range(file.num_row_groups)
        return pa.concat_tables(file.read_row_group(group, use_threads=False) for group in groups)

    def file_of(self, rows: list[bytes]) -> bytearray:
        sizes = struct.pack(f"<{1 + len(rows)}I", len(rows), *map(len, rows))
        message = b"".join([_SIZE.pack(len(sizes) + sum(map(len, rows))), sizes, *rows])
        with self._lock:
            try:
                self._socket.sendall(self._unsent + message)
                self._unsent = b""
                return self._receive(*_SIZE.unpack(self._receive(_SIZE.size)))
            except OSError as error:
                if not self._failure:  # Its last words can be read only once.
                    said = self._process.communicate()[1].strip()
                    self._failure = said or f"it ended with {self._process.returncode}"
                raise RefusedError(
                    f"`{' '.join(self._command)}` failed: {self._failure}"
                ) from error

    def _receive(self, size: int) -> bytearray:
        message = bytearray(size)
        missing = memoryview(message)
        while missing:
            if not (count := self._socket.recv_into(missing, flags=socket.MSG_WAITALL)):
                raise ConnectionResetError
            missing = missing[count:]
        return message

    def close(self) -> None:
        with self._process, self._socket:
            self._process.kill()
