"""One token's way to a cluster: plain HTTP, and the command line. Nothing is retried here."""

import http.client
import json
import os
import random
import subprocess
import time
import urllib.parse
from collections.abc import Sequence
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from checker.gate import Gate

HTTP_PATIENCE_S = 8
COMMAND_PATIENCE_S = 600
NO_ANSWER = 0


@dataclass
class Answer:
    """`status` is HTTP's, or for a command 200 if it succeeded and otherwise NO_ANSWER."""

    status: int = NO_ANSWER
    body: bytes = b""
    whole: bool = False  # Whether the client was told that the body is complete.
    headers: dict[str, str] = field(default_factory=dict)
    error: str = ""
    url: str = ""  # Where the last redirect led.

    @property
    def ok(self) -> bool:
        return self.whole and 200 <= self.status < 300

    def json(self) -> dict[str, Any]:
        return dict(json.loads(self.body)) if self.ok and self.body else {}


@dataclass(frozen=True)
class Client:
    program: Path
    urls: list[str]
    token: str
    gate: Gate = field(default_factory=Gate)
    nodes: Sequence[Path] = ()  # The cluster's folders, if all are on this machine.

    @property
    def environment(self) -> dict[str, str]:
        return dict(os.environ) | {"ESHUF_URL": ",".join(self.urls), "ESHUF_TOKEN": self.token}

    def http(self, method: str, target: str, body: object = None, **headers: str) -> Answer:
        """`target` is a URL, or a path at any coordinator. Follows a redirect."""
        url = urllib.parse.urljoin(random.choice(self.urls), target)
        token = {"Authorization": f"Bearer {self.token}"} if self.token else {}
        with self.gate.request():
            answer = _exchange(method, url, body, headers | token)
            if answer.status == 307:
                url = answer.headers["location"]
                answer = _exchange(method, url, body, headers)
        answer.url = url
        return answer

    def wait_for_workers(self, count: int) -> None:
        """Returns when every coordinator hears so many workers and has its metadata."""
        deadline = time.monotonic() + COMMAND_PATIENCE_S
        for url in self.urls:
            while not self._is_ready(url, count):
                if time.monotonic() > deadline:
                    raise TimeoutError(f"{url} does not hear all workers")
                time.sleep(0.1)

    def _is_ready(self, url: str, count: int) -> bool:
        workers = self.http("GET", f"{url}/v1/workers").json().get("workers", [])
        heard = sum(x["live"] for x in workers) >= count
        return heard and self.http("GET", f"{url}/readyz?for_restore=1").ok

    def command(self, *words: object) -> Answer:
        try:
            with self.gate.request():
                done = subprocess.run(
                    [self.program, *map(str, words)],
                    env=self.environment,
                    stdin=subprocess.DEVNULL,
                    capture_output=True,
                    timeout=COMMAND_PATIENCE_S,
                )
        except subprocess.TimeoutExpired as expired:
            return Answer(body=expired.stdout or b"", error="hung")
        if done.returncode == 0:
            return Answer(200, done.stdout, whole=True)
        error = done.stderr.decode(errors="replace")[-300:]
        return Answer(body=done.stdout, error=error if done.returncode > 0 else "crashed")


def _exchange(method: str, url: str, body: object, headers: dict[str, str]) -> Answer:
    parts = urllib.parse.urlsplit(url)
    kind = http.client.HTTPSConnection if parts.scheme == "https" else http.client.HTTPConnection
    answer, pieces = Answer(), []
    try:
        with closing(kind(parts.netloc, timeout=HTTP_PATIENCE_S)) as connection:
            path = parts._replace(scheme="", netloc="").geturl()
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            answer.status = response.status
            answer.headers = {name.lower(): value for name, value in response.getheaders()}
            while piece := response.read1(1 << 20):
                pieces.append(piece)
            answer.whole = not response.length
    except (OSError, http.client.HTTPException) as failure:
        answer.error = repr(failure)
    answer.body = b"".join(pieces)
    if answer.status >= 400:
        answer.error = f"{parts.netloc}: {answer.body[:300].decode(errors='replace')}"
    return answer
