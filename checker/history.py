"""What clients sent and got back: a file with one JSON event a line."""

import json
import threading
import time
from collections.abc import Iterable
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

FINAL_STATES = ("committed", "failed", "cancelled")
ADDRESS_GRACE_S = 2  # How long a signed address may outlast what it was obtained with.

_BOOT_TIME = time.time() - time.monotonic()


def now() -> float:
    """Unix seconds that never step. One process uses each team, so its events are ordered."""
    return _BOOT_TIME + time.monotonic()


@dataclass
class Event:
    """A request that was `sent` at `begin`, and what the client had `got` by `end`.

    kind             sent                              got
    add              dataset, part, parts, data, cache
    remove-dataset   dataset
    change-source    dataset, file (it is about to be spoilt)
    mend-source      dataset, file (it is back, and has been added again)
    submit           the request                       state, error, waiting_for, all_copies,
    status, cancel                                     expires, bytes, bytes_moved
    remove, verify
    export           damaged, if a shard was spoilt    export (its state), error
    manifest                                           text
    read             shard or null, first, last;       bytes, sha256, etag
                     or positions: begin, end, stride
    locate           position                          record
    ranks-submit     the request                       wrong: not 0 if ranks got different jobs,
    ranks-read       job, and a Leg's fields           other batches than the reference's,
    ranks-stop       job, length, at                   or another position or carry
    chore            words (a load or removal for the ranks)
    withdraw         (the token or share in `grant`)
    token            (tried after a restore; `grant` names it if it was revoked)
    drain            target, a worker
    notice           target, a machine (`ok` if it was drained in time)
    maintain         target, a worker
    orphans          (they are removed)
    backup, restore  target, a file
    confirm          target, the restored file (all teams get their access back)
    half-restore     target, a file
    disk             target, a machine's folder        blobs, examples
    healing                                            counts of what is missing, outdated
    census           after: healing, drain or notice   the ids of datasets and of draining workers
    look             (for the latest census)           disks, as in disks.py
    memory                                             name, peak_rss_bytes, memory_bytes
    log              (of one machine)                  crashes, paths
    fault            name, clock_error_s
    loss             (of the metadata; noted once no host runs, and before one starts again)
    calm             (faults are over for this team, which now reads all that it has)

    Datasets NAME#1 and NAME#2 had the same name, one after the other.
    """

    kind: str
    team: str  # Empty for the administrator.
    begin: float
    end: float
    job: str = ""
    via: str = "http"  # Or "address" for a signed one, or a command's name.
    grant: str = ""  # The path of the token or share by which the team let someone else ask.
    status: int = 0  # As in client.Answer.
    ok: bool = False
    error: str = ""
    sent: dict[str, Any] = field(default_factory=dict)
    got: dict[str, Any] = field(default_factory=dict)


class Recorder:
    """Appends to a history, from any thread."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._lock = threading.Lock()

    def add(self, event: Event) -> None:
        with self._lock, self.path.open("a") as file:
            file.write(json.dumps(asdict(event)) + "\n")

    def note_fault(self, name: str, begin: float, clock_error_s: float = 0) -> None:
        sent = {"name": name, "clock_error_s": clock_error_s}
        self.add(Event("fault", "", begin, begin, sent=sent))

    def note_flipped_bits(self, files: Iterable[Path | str]) -> None:
        self.add(Event("flip", "", now(), now(), sent={"files": [*map(str, files)]}))


def load(paths: Iterable[Path]) -> list[Event]:
    lines = (line for path in paths for line in path.read_text().splitlines())
    return sorted((Event(**json.loads(line)) for line in lines), key=lambda event: event.begin)
