"""Reads a node's folder as docs/internals/stored-formats.md specifies it, and asks no server."""

import contextlib
import fcntl
import json
import os
import struct
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

BLOB_END = struct.Struct("<Q8x")  # It begins with the size of the contents.
SIZE = struct.Struct("<I")
FLOCK = struct.Struct("hhqqi4x")

# folder, machine, rack, and blobs: for each OWNER/NAME, a block's records or 0.
Disk = dict[str, Any]


def look(nodes: Sequence[Path], pause_s: float = 0) -> dict[str, Disk]:
    """The disks of the running workers, by their ids.

    A copy that is being moved can be missed at both of its places, so all are read twice.
    """
    disks = _read(nodes)
    time.sleep(pause_s)
    for worker, disk in _read(nodes).items():
        disks.setdefault(worker, disk)["blobs"] |= disk["blobs"]
    return disks


def _read(nodes: Sequence[Path]) -> dict[str, Disk]:
    disks = {}
    for node in (node for node in nodes if (node / "settings.json").exists()):
        settings = json.loads((node / "settings.json").read_text())
        for lock in filter(_is_held, node.glob("locks/worker-*")):
            folder = node / lock.name
            machine = folder.name if settings["local"] else settings["machine"]
            worker = (folder / "identity").read_bytes()[7::-1].hex()
            rack = settings.get("rack") or machine
            disks[worker] = {
                "folder": str(folder),
                "machine": machine,
                "rack": rack,
                "blobs": _blobs(folder),
            }
    return disks


def _is_held(lock: Path) -> bool:
    with lock.open() as file:
        holder = fcntl.fcntl(file, fcntl.F_GETLK, FLOCK.pack(fcntl.F_WRLCK, 0, 0, 0, 0))
    return bool(FLOCK.unpack(holder)[0] != fcntl.F_UNLCK)


def _blobs(worker: Path) -> dict[str, int]:
    blobs = {}
    for owner, _, names in os.walk(worker / "blobs"):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                records = _records_in(Path(owner, name)) if place_of_block(name) else 0
                blobs[f"{Path(owner).name}/{name}"] = records
    return blobs


def place_of_block(name: str) -> tuple[int, ...]:
    """Its part, unit and index. Empty for any other blob."""
    kind, *numbers = name.split("-")[:4]
    return tuple(map(int, numbers)) if kind == "block" and numbers[0].isdigit() else ()


def _records_in(block: Path) -> int:
    """The sizes of its records end its contents. If they do not add up, it has none."""
    data = block.read_bytes()
    if len(data) < BLOB_END.size:
        return 0
    (table,) = BLOB_END.unpack(data[-BLOB_END.size :])
    records = total = 0
    while total + SIZE.size <= table < len(data):
        table -= SIZE.size
        total += SIZE.unpack_from(data, table)[0]
        records += 1
    return records if total == table else 0
