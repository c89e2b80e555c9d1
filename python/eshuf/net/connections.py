"""HTTP requests, on connections that the process keeps open between them."""

import atexit
import functools
import http.client
import io
import json
import os
import select
import socket
import ssl
import struct
import sys
import threading
import time
import urllib.parse
from collections.abc import Mapping
from typing import Any, NamedTuple

from eshuf.errors import UnavailableError

_IDLE_MAX = 128  # A process may have as few as 1,024 descriptors.
_IDLE_SECONDS = 50.0  # Servers wait for 60.
_TRUST_SECONDS = 60  # Reading the authorities takes longer than many requests do.


class Answer(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def describe(self) -> str:
        try:
            return f"{json.loads(self.body)['error']} (HTTP {self.status})"
        except (ValueError, KeyError, TypeError):
            return f"HTTP {self.status}"


class UnheardError(UnavailableError):
    """The request has certainly changed nothing, and never will."""


class _PlainSocket(socket.socket):
    """Receives a body in one call, and has the kernel keep the time. Python would make two calls
    for each piece that arrives, and wait for the interpreter after each."""

    def settimeout(self, seconds: float | None) -> None:
        self._patience_seconds = seconds = seconds or 0.0
        # A call that has got some bytes waits out its time, so silence is timed in several.
        for option, limit in (socket.SO_SNDTIMEO, seconds), (socket.SO_RCVTIMEO, seconds / 8):
            timeval = struct.pack("ll", *divmod(round(limit * 1e6), 10**6))
            self.setsockopt(socket.SOL_SOCKET, option, timeval)

    def recv_into(self, buffer: Any, nbytes: int = 0, flags: int = 0) -> int:  # noqa: ANN401
        if len(buffer) > io.DEFAULT_BUFFER_SIZE:  # Only a read of a known length is so large.
            flags |= socket.MSG_WAITALL
        deadline = time.monotonic() + self._patience_seconds
        while True:
            try:
                return super().recv_into(buffer, nbytes, flags)
            except BlockingIOError:
                if time.monotonic() >= deadline:
                    raise TimeoutError("timed out") from None


class _Idle(NamedTuple):
    server: tuple[str, str]
    since: float
    connection: http.client.HTTPConnection


class _Pool:
    """Any thread may call."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._idle: list[_Idle] = []  # The oldest first.

    def take(self, server: tuple[str, str]) -> http.client.HTTPConnection | None:
        with self._lock:
            idle = next((each for each in reversed(self._idle) if each.server == server), None)
            if idle is None:
                return None
            self._idle.remove(idle)
        closing = select.poll()
        closing.register(idle.connection.sock, select.POLLIN)
        if time.monotonic() - idle.since < _IDLE_SECONDS and not closing.poll(0):
            return idle.connection
        idle.connection.close()
        return self.take(server)

    def keep(self, server: tuple[str, str], connection: http.client.HTTPConnection) -> None:
        with self._lock:
            self._idle.append(_Idle(server, now := time.monotonic(), connection))
            while len(self._idle) > _IDLE_MAX or now - self._idle[0].since > _IDLE_SECONDS:
                self._idle.pop(0).connection.close()

    def forget(self) -> None:
        """For the only thread of a process. It sends nothing, so a parent's connections live on."""
        self._lock, self._idle, idle = threading.Lock(), [], self._idle
        for each in idle:
            each.connection.close()


_pool = _Pool()
os.register_at_fork(after_in_child=_pool.forget)
atexit.register(_pool.forget)


def request(
    url: str,
    timeout_seconds: float,
    headers: Mapping[str, str],
    body: bytes | None = None,
    method: str = "GET",
    reach_seconds: float = 0,
) -> Answer:
    """Raises UnavailableError. With `reach_seconds`, it does so once the server's machine has
    acknowledged nothing for that long. A server that is only busy has its whole timeout."""
    parts = urllib.parse.urlsplit(url)
    server, target = (parts.scheme, parts.netloc), parts._replace(scheme="", netloc="").geturl()
    while True:
        kept = _pool.take(server)
        connection = kept or _connect(*server, timeout_seconds, reach_seconds)
        try:
            connection.sock.settimeout(timeout_seconds)
            if sys.platform == "linux":
                limit = socket.TCP_USER_TIMEOUT, round(1000 * reach_seconds)
                connection.sock.setsockopt(socket.IPPROTO_TCP, *limit)
            connection.request(method, target, body, headers)
            response = connection.getresponse()
            answer = Answer(response.status, response.headers, response.read())
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            # A server may close an idle connection just as it is used again.
            if kept and method == "GET" and isinstance(error, ConnectionError | ssl.SSLError):
                continue
            raise UnavailableError(f"{parts.netloc}: {error}") from error
        if connection.sock:
            _pool.keep(server, connection)
        return answer


def accepts_connections(url: str, timeout_seconds: float) -> bool:
    """The machine's kernel answers this, however busy the server is."""
    parts = urllib.parse.urlsplit(url)
    try:
        address = parts.hostname, parts.port or (443 if parts.scheme == "https" else 80)
        socket.create_connection(address, timeout_seconds).close()
    except (OSError, ValueError):
        return False
    return True


def _connect(
    scheme: str, address: str, timeout_seconds: float, reach_seconds: float
) -> http.client.HTTPConnection:
    connection: http.client.HTTPConnection
    try:
        if scheme == "https":
            trust = _trust(ssl.get_default_verify_paths(), time.monotonic() // _TRUST_SECONDS)
            connection = http.client.HTTPSConnection(address, context=trust)
        else:
            connection = http.client.HTTPConnection(address)
        connection.timeout = reach_seconds or timeout_seconds
        http.client.HTTPConnection.connect(connection)
        if scheme == "https":  # The handshake waits for the server, and not just for its machine.
            connection.sock.settimeout(timeout_seconds)
            connection.sock = trust.wrap_socket(connection.sock, server_hostname=connection.host)
        else:
            connection.sock = _PlainSocket(fileno=connection.sock.detach())
            connection.sock.setblocking(True)
    except (OSError, http.client.HTTPException) as error:
        raise UnheardError(f"{address}: {error}") from error
    return connection


@functools.lru_cache(maxsize=1)
def _trust(_paths: ssl.DefaultVerifyPaths, _period: float) -> ssl.SSLContext:
    return ssl.create_default_context()
