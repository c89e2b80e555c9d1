"""HTTP requests, and calls to a cluster's coordinators that outlast their failures."""

import contextlib
import http.client
import itertools
import json
import random
import time
import urllib.parse
import uuid
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from eshuf.errors import NotFoundError, QuotaError, RefusedError, UnavailableError

_TIMEOUT_SECONDS_MIN = 1.0
_TIMEOUT_SECONDS_MAX = 60.0
_PAUSE_SECONDS_MAX = 1.0
_REBUILDING_PAUSE_SECONDS = 0.25
_SILENT_SECONDS = 10.0
_REFUSALS = {404: NotFoundError, 429: QuotaError}


class Answer(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def describe(self) -> str:
        try:
            return f"{json.loads(self.body)['error']} (HTTP {self.status})"
        except (ValueError, KeyError, TypeError):
            return f"HTTP {self.status}"


def request(
    url: str,
    timeout_seconds: float,
    headers: Mapping[str, str],
    body: bytes | None = None,
    method: str = "GET",
) -> Answer:
    """A request on a connection of its own. Raises UnavailableError."""
    parts = urllib.parse.urlsplit(url)
    kind = http.client.HTTPSConnection if parts.scheme == "https" else http.client.HTTPConnection
    try:
        with contextlib.closing(kind(parts.netloc, timeout=timeout_seconds)) as connection:
            target = parts._replace(scheme="", netloc="").geturl()
            connection.request(method, target, body, headers)
            response = connection.getresponse()
            return Answer(response.status, response.headers, response.read())
    except (OSError, http.client.HTTPException) as error:
        raise UnavailableError(f"{parts.netloc}: {error}") from error


class Patience:
    """The one rule for how long a call or a read waits, passed down to all that it does.

    It goes on while a coordinator says that the epoch is being rebuilt, and fails after `seconds`
    without that.
    """

    def __init__(self, seconds: float, first_timeout_seconds: float = 5.0) -> None:
        self._seconds = seconds
        self._first_timeout_seconds = first_timeout_seconds
        self._deadline = time.monotonic() + seconds
        self._pause_seconds_max = _PAUSE_SECONDS_MAX

    def note_rebuilding(self) -> None:
        self._deadline = time.monotonic() + max(self._seconds, _PAUSE_SECONDS_MAX)
        self._pause_seconds_max = _REBUILDING_PAUSE_SECONDS

    def attempts(self) -> Iterator[float]:
        """Yields a timeout for each attempt. Timeouts and the pauses between attempts grow."""
        timeout_seconds, pause_seconds = self._first_timeout_seconds, 0.05
        yield timeout_seconds
        while time.monotonic() < self._deadline:
            time.sleep(random.SystemRandom().uniform(pause_seconds / 2, pause_seconds))
            pause_seconds = min(2 * pause_seconds, self._pause_seconds_max)
            timeout_seconds = min(2 * timeout_seconds, _TIMEOUT_SECONDS_MAX)
            yield timeout_seconds

    def limit(self, timeout_seconds: float) -> float:
        """The timeout, cut to half of the time that is left, so that others can still be asked."""
        half_left = (self._deadline - time.monotonic()) / 2
        return max(_TIMEOUT_SECONDS_MIN, min(timeout_seconds, half_left))

    def give_up(self, cause: object) -> UnavailableError:
        return UnavailableError(f"gave up after {self._seconds:g} s: {cause}")


class Api:
    """Any thread may call."""

    def __init__(self, urls: str, token: str, patience_seconds: float) -> None:
        self.patience_seconds = patience_seconds
        self._token = token.strip()
        self._urls = _addresses_in(urls, "http")
        self._silent_until: dict[str, float] = {}
        if not self._urls:
            raise ValueError(f"{urls!r} names no coordinator")
        random.SystemRandom().shuffle(self._urls)

    def call(
        self,
        path: str,
        body: object = None,
        wait_seconds: int = 0,
        first_bytes: int | None = None,
        patience: Patience | None = None,
        method: str = "GET",
    ) -> bytes:
        """The body of the answer, which the coordinator may hold back for `wait_seconds`."""
        content = None if body is None else json.dumps(body).encode()
        headers = {} if first_bytes is None else {"Range": f"bytes=0-{first_bytes - 1}"}
        patience = patience or Patience(self.patience_seconds)
        request_id, numbers = uuid.uuid4().hex, itertools.count(1)
        for timeout_seconds in patience.attempts():
            for url in self._worth_asking():
                if method != "GET":  # The coordinator then makes the earlier attempts void.
                    headers["Eshuf-Attempt"] = f"{request_id}/{next(numbers)}"
                timeout = patience.limit(timeout_seconds) + wait_seconds
                try:
                    return self._ask(method, url, path, timeout, headers, content, patience)
                except UnavailableError as error:
                    failure = error
        raise patience.give_up(failure)

    def _worth_asking(self) -> list[str]:
        """One that gave no answer is left alone for a while, or each 503 would lead to it again."""
        now, urls = time.monotonic(), self._urls
        return [url for url in urls if self._silent_until.get(url, now) <= now] or urls

    def _ask(
        self,
        method: str,
        url: str,
        path: str,
        timeout: float,
        headers: dict[str, str],
        body: bytes | None,
        patience: Patience,
    ) -> bytes:
        token = {"Authorization": f"Bearer {self._token}"}
        try:
            answer = request(url + path, timeout, headers | token, body, method)
        except UnavailableError:
            self._silent_until[url] = time.monotonic() + _SILENT_SECONDS
            raise
        self._silent_until.pop(url, None)
        scheme = urllib.parse.urlsplit(url).scheme
        named = _addresses_in(answer.headers.get("Eshuf-Coordinators", ""), scheme)
        if "Eshuf-Rebuilding" in answer.headers:
            patience.note_rebuilding()
        if answer.status == 307:
            answer = request(answer.headers["Location"], timeout, headers)
        if answer.status >= 500 or (answer.status == 429 and "RateLimit-Limit" in answer.headers):
            raise UnavailableError(answer.describe())
        if answer.status >= 300:
            raise _REFUSALS.get(answer.status, RefusedError)(answer.describe())
        self._urls = list(dict.fromkeys([url, *self._urls, *named]))
        return answer.body


def _addresses_in(text: str, default_scheme: str) -> list[str]:
    addresses = filter(None, (part.strip().rstrip("/") for part in text.split(",")))
    return [
        address if "://" in address else f"{default_scheme}://{address}" for address in addresses
    ]
