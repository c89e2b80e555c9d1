"""Calls to a cluster's coordinators that outlast their failures."""

import json
import random
import time
import urllib.parse
import uuid
from collections.abc import Iterator

from eshuf.errors import NotFoundError, QuotaError, RefusedError, UnavailableError
from eshuf.net.connections import UnheardError, accepts_connections, request

_TIMEOUT_SECONDS_MIN = 1.0
_TIMEOUT_SECONDS_MAX = 60.0
_PAUSE_SECONDS_MAX = 1.0
_REBUILDING_PAUSE_SECONDS = 0.25
_SILENT_SECONDS = 10.0
_CONNECT_SECONDS = 0.3
_REFUSALS = {404: NotFoundError, 429: QuotaError}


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
        self._has_chosen = len(self._urls) == 1
        if not self._urls:
            raise ValueError(f"{urls!r} names no coordinator")
        random.SystemRandom().shuffle(self._urls)

    def call(
        self,
        path: str,
        body: object = None,
        wait_seconds: int = 0,
        patience: Patience | None = None,
        method: str = "GET",
    ) -> bytes:
        """The body of the answer, which the coordinator may hold back for `wait_seconds`."""
        content = None if body is None else json.dumps(body).encode()
        headers: dict[str, str] = {}
        patience = patience or Patience(self.patience_seconds)
        request_id, number = uuid.uuid4().hex, 1
        for timeout_seconds in patience.attempts():
            self._choose_first(patience.limit(timeout_seconds))
            for url in self._worth_asking():
                if method != "GET":  # The coordinator then makes the earlier attempts void.
                    headers["Eshuf-Attempt"] = f"{request_id}/{number}"
                timeout = patience.limit(timeout_seconds) + wait_seconds
                try:
                    return self._ask(method, url, path, timeout, headers, content, patience)
                except UnavailableError as error:
                    failure = error
                    # Making an attempt void takes a write to etcd, and every rank may be calling.
                    number += not isinstance(error, UnheardError)
        raise patience.give_up(failure)

    def _choose_first(self, timeout: float) -> None:
        """Puts a ready coordinator first. A machine that has vanished refuses nothing, and would
        cost the first call its whole timeout. A coordinator that has just restarted holds calls."""
        if self._has_chosen:
            return
        self._has_chosen = True
        for url in filter(lambda one: accepts_connections(one, _CONNECT_SECONDS), self._urls):
            try:
                if request(url + "/readyz", timeout, {}).status == 200:
                    self._urls = list(dict.fromkeys([url, *self._urls]))
                    return
            except UnavailableError:
                self._silent_until[url] = time.monotonic() + _SILENT_SECONDS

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
        # With the URLs, a coordinator can tell that the request is meant for another cluster.
        urls = ",".join(dict.fromkeys([url, *self._urls]))
        caller = {"Authorization": f"Bearer {self._token}", "Eshuf-Urls": urls}
        try:
            answer = request(url + path, timeout, headers | caller, body, method)
        except UnavailableError:
            self._silent_until[url] = time.monotonic() + _SILENT_SECONDS
            raise
        self._silent_until.pop(url, None)
        scheme = urllib.parse.urlsplit(url).scheme
        named = _addresses_in(answer.headers.get("Eshuf-Coordinators", ""), scheme)
        if "Eshuf-Rebuilding" in answer.headers:
            patience.note_rebuilding()
        if answer.status == 429 and "RateLimit-Limit" in answer.headers:
            raise UnheardError(answer.describe())
        if answer.status >= 500:
            raise UnavailableError(answer.describe())
        if answer.status == 404 and answer.describe().startswith("no such path"):
            raise RefusedError(f"{answer.describe()}: this package needs a newer cluster")
        if answer.status >= 300:
            raise _REFUSALS.get(answer.status, RefusedError)(answer.describe())
        self._urls = list(dict.fromkeys([url, *self._urls, *named]))
        return answer.body


def _addresses_in(text: str, default_scheme: str) -> list[str]:
    addresses = filter(None, (part.strip().rstrip("/") for part in text.split(",")))
    return [
        address if "://" in address else f"{default_scheme}://{address}" for address in addresses
    ]
