"""This machine's `eshuf node`, and the faults that the machine can bring upon itself."""

import contextlib
import errno
import json
import os
import random
import shutil
import signal
import subprocess
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from checker.daemon import Daemon, has_ended, wait_until

SECTOR_BYTES = 512
PATIENCE_S = 60

# Events in a server's log that show which paths a run has taken, and that its faults were felt.
PATHS = (
    *("job_in_waves", "job_makes_way", "job_gives_way", "range_woven", "range_spilled"),
    *("rebuild_done", "source_reread", "worker_silent", "disk_full", "node_drained"),
    *("worker_late", "task_split", "range_narrowed"),
)


@dataclass(frozen=True)
class Server:
    program: Path
    flags: Sequence[str]
    environment: Mapping[str, str]
    disk: Path
    node: Daemon

    @property
    def folder(self) -> Path:
        return self.disk / "node"

    @property
    def _filler(self) -> Path:
        return self.disk / "filler"

    def start(self) -> None:
        command = [self.program, "node", f"--dir={self.folder}", *self.flags]
        self.node.start(command, self.environment)

    def start_and_wait(self) -> None:
        earlier = self.logged("node_started")
        self.start()
        wait_until(lambda: self.logged("node_started") > earlier, "it has started", PATIENCE_S)

    def logged(self, event: str) -> int:
        return self.node.log.read_bytes().count(f'"{event}"'.encode())

    def is_splitting(self, job: str) -> bool:
        """Whether its coordinator drives that job, and has split one of its tasks."""
        log = self.node.log.read_bytes()
        split, left = (
            log.rfind(f'"{event}","detail":"job {job}'.encode())
            for event in ("task_split", "job_left")
        )
        return split > max(left, log.rfind(b'"node_started"'))

    def stop(self, patience_s: float) -> None:
        self.node.signal(signal.SIGTERM)
        self.node.wait(patience_s)

    def kill(self) -> None:
        """Returns once its processes have given up their ports."""
        pids = self.pids()
        self.node.kill()
        wait_until(lambda: all(map(has_ended, pids)), "its processes have ended", PATIENCE_S)

    def pids(self) -> list[int]:
        command = [str(self.program), "cluster", "status", "--json", f"--dir={self.folder}"]
        status = json.loads(subprocess.check_output(command))
        entries = [*status["workers"], *status["coordinators"], *status["etcd"]]
        return [entry["pid"] for entry in entries if entry["pid"]]

    def wipe(self) -> None:
        # A process that has just been killed may still finish a write.
        while self.folder.exists():
            shutil.rmtree(self.folder, ignore_errors=True)

    def fill(self, bytes_left: int) -> None:
        if self.disk.stat().st_dev == self.node.folder.stat().st_dev:
            raise ValueError(f"{self.disk} must be a file system of its own, since it gets filled")
        with self._filler.open("ab") as filler:
            while (bytes_over := shutil.disk_usage(self.disk).free - bytes_left) > 1 << 16:
                try:
                    size = os.fstat(filler.fileno()).st_size
                    os.posix_fallocate(filler.fileno(), size, bytes_over // 2)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    return

    def free(self) -> None:
        self._filler.unlink(missing_ok=True)

    def spoil(self, share: float) -> None:
        """Garbles a sector in that share of the blobs and drafts."""
        walk = (Path(parent, name) for parent, _, names in os.walk(self.folder) for name in names)
        paths = [x for x in walk if {"blobs", "drafts"} & set(x.relative_to(self.folder).parts)]
        for path in random.sample(paths, round(share * len(paths))):
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                if (size := file.seek(0, os.SEEK_END)) < SECTOR_BYTES:
                    continue
                file.seek(random.randrange(size // SECTOR_BYTES) * SECTOR_BYTES)
                file.write(random.randbytes(SECTOR_BYTES))

    def read_log(self) -> dict[str, Any]:
        log = self.node.log.read_text(errors="replace")
        ended = [line for line in log.splitlines() if '"process_ended"' in line]
        return {
            "crashes": [line for line in ended if "etcd-" not in line],  # Those end to rejoin.
            "paths": {name: self.logged(name) for name in PATHS},
        }


def freeze(pids: Sequence[int], number: int = signal.SIGSTOP) -> None:
    for pid in pids:
        os.kill(pid, number)
