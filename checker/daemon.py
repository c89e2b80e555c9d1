"""A program that outlasts the command which started it, and which a later command can signal."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path


def _start_of(pid: int) -> str | None:
    """It tells a process from a later one with the same id. None if it has ended."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return fields[19] if fields[0] != "Z" else None
    return None


def has_ended(pid: int) -> bool:
    """With all its threads, the last of which closes its files."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return not _start_of(pid) and len(list(Path(f"/proc/{pid}/task").iterdir())) <= 1
    return True


def wait_until(condition: Callable[[], object], what: str, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited in vain until {what}")
        time.sleep(0.1)


@dataclass(frozen=True)
class Daemon:
    folder: Path
    name: str

    @property
    def log(self) -> Path:
        return self.folder / f"{self.name}.log"

    @property
    def _note(self) -> Path:
        return self.folder / f"{self.name}.pid"

    def start(self, command: Sequence[object], environment: Mapping[str, str]) -> None:
        with self.log.open("ab") as log:
            process = subprocess.Popen(
                list(map(str, command)),
                env=os.environ | dict(environment),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self._note.write_text(f"{process.pid} {_start_of(process.pid)}")

    def pid(self) -> int | None:
        if not self._note.exists():
            return None
        pid, start = self._note.read_text().split()
        return int(pid) if _start_of(int(pid)) == start else None

    def signal(self, number: int) -> None:
        if pid := self.pid():
            os.kill(pid, number)

    def wait_for_line(self, line: str, seconds: float) -> None:
        wait_until(lambda: line in self.log.read_text() or not self.pid(), line, seconds)
        if not self.pid():
            raise RuntimeError(f"{self.name} has ended: {self.log.read_text()[-1000:]}")

    def wait(self, seconds: float) -> None:
        wait_until(lambda: not self.pid(), f"{self.name} has ended", seconds)

    def kill(self) -> None:
        if pid := self.pid():
            os.killpg(pid, signal.SIGKILL)
        self.wait(60)
