"""A folder or a bucket that both the workers and the checker use."""

import random
import urllib.error
import urllib.parse
import urllib.request
from dataclasses import dataclass
from pathlib import Path

from checker.client import HTTP_PATIENCE_S


@dataclass(frozen=True)
class Storage:
    """Only the checker may change it, and it must not fail at `url`."""

    root: str  # As the workers know it.
    url: str  # Where the checker can read and write it without credentials, by `file:` or HTTP.

    def read(self, name: str) -> bytes | None:
        try:
            with urllib.request.urlopen(f"{self.url}/{name}", timeout=10 * HTTP_PATIENCE_S) as file:
                return bytes(file.read())
        except urllib.error.URLError as error:
            if isinstance(error.reason, FileNotFoundError) or getattr(error, "code", 0) == 404:
                return None
            raise

    def write(self, name: str, body: bytes | None) -> None:
        """Without a body, it deletes the file."""
        url = f"{self.url}/{name}"
        path = Path(urllib.parse.unquote(urllib.parse.urlsplit(url).path))
        if not url.startswith("file:"):
            request = urllib.request.Request(url, body, method="DELETE" if body is None else "PUT")
            urllib.request.urlopen(request, timeout=10 * HTTP_PATIENCE_S).close()
        elif body is None:
            path.unlink(missing_ok=True)
        else:
            path.write_bytes(body)

    def damage(self, name: str, draw: random.Random) -> bool:
        """Deletes the file, cuts it short or changes one byte, if it is there."""
        if (body := self.read(name)) is None:
            return False
        spoilt = [None, body[: len(body) // 2], body[:-1] + b"?", b"?" + body[1:]]
        self.write(name, draw.choice(spoilt) if body else None)
        return True
