"""One machine of a test bed: its eshuf node, its page cache and the kernel's counters."""

import argparse
import json
import mmap
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from bench.common.machines import Machines
from bench.common.report import Figures
from bench.epoch.cluster import Cluster

METADATA_HOSTS = 3
START_SECONDS_MAX = 120


def drop_page_cache() -> None:
    os.sync()
    Path("/proc/sys/vm/drop_caches").write_text("3")


def take_memory(bytes_left: int) -> mmap.mmap:
    """Leaves so much of the machine's memory to eshuf and the page cache, until it is closed."""
    drop_page_cache()
    fields = dict(line.split(":") for line in Path("/proc/meminfo").read_text().splitlines())
    available = 1024 * int(fields["MemAvailable"].split()[0])
    return mmap.mmap(-1, available - bytes_left, mmap.MAP_PRIVATE | mmap.MAP_POPULATE)


def disk_counters(folder: Path) -> Figures:
    device = folder.stat().st_dev
    disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    return {"read": 512 * int(disk[2]), "written": 512 * int(disk[6])}


def counters(args: argparse.Namespace) -> Figures:
    """Of the whole machine: bytes on the link and on the disk of --dir, and CPU-seconds."""
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    user, nice, system, _, _, irq, soft_irq, stolen = ticks
    link = Path(f"/sys/class/net/{args.interface}/statistics")
    return {
        "sent": int((link / "tx_bytes").read_text()),
        "received": int((link / "rx_bytes").read_text()),
        "stolen": stolen / os.sysconf("SC_CLK_TCK"),
        **disk_counters(args.dir),
        "cpu": (user + nice + system + irq + soft_irq) / os.sysconf("SC_CLK_TCK"),
    }


def blob_bytes(node_folder: Path) -> int:
    """Blobs may be removed meanwhile."""
    total = 0
    for blobs in node_folder.glob("*/blobs"):
        for folder, _, names in os.walk(blobs):
            for name in names:
                with suppress(FileNotFoundError):
                    total += Path(folder, name).stat().st_size
    return total


def live_workers(cluster: Cluster) -> int:
    try:
        return sum(
            bool(w["live"]) for w in json.loads(cluster.call("workers", "--json"))["workers"]
        )
    except subprocess.CalledProcessError:
        return 0


def await_workers(cluster: Cluster, count: int) -> None:
    deadline = time.monotonic() + START_SECONDS_MAX
    while live_workers(cluster) < count:
        if time.monotonic() > deadline:
            raise RuntimeError(f"the cluster of {cluster.program} did not start")
        time.sleep(0.5)


def children(pid: int) -> list[int]:
    listings = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(child) for listing in listings for child in listing.read_text().split()]


@dataclass(frozen=True)
class Node(Cluster):
    """The cluster as this machine sees it, and this machine's part of it."""

    process: subprocess.Popen[bytes]
    folder: Path

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def destroy(self) -> None:
        self.kill()
        shutil.rmtree(self.folder)


@contextmanager
def running(
    args: argparse.Namespace, machines: Machines, name: str, folder: Path | None = None
) -> Iterator[Node]:
    """The cluster of one program, on the data that it had when it last ran."""
    program, folder = args.programs[name], folder or args.dir / name
    metadata = machines.addresses[:METADATA_HOSTS]
    workers = args.workers if machines.index >= METADATA_HOSTS else 0
    secret = ["--secret-file", str(args.dir / "secret")]
    node = [program, "node", f"--coordinators={','.join(metadata)}", f"--dir={folder}"]
    node += [*secret, f"--workers={workers}", f"--memory={args.memory}"]
    node += [f"--copies={args.copies}", *args.node_flags.split()]
    # The releases with which we compare lack these flags.
    known_flags = subprocess.check_output([program, "node", "--help"], text=True)
    if "--plain-http" in known_flags:
        node.append("--plain-http")
    if args.racks and "--rack" in known_flags:
        node.append(f"--rack=rack-{machines.index % args.racks}")
    address = {
        "ESHUF_URL": ",".join(f"http://{host}:7400" for host in metadata),
        "ESHUF_TOKEN": subprocess.check_output([program, "token", *secret], text=True).strip(),
    }
    machines.gather()  # Workers that start much later than the others would be given up.
    with (args.dir / f"{name}.log").open("a") as log:
        process = subprocess.Popen([*node, f"--advertise={machines.address}"], stderr=log)
    cluster = Node(program, dict(os.environ) | address, process, folder)
    try:
        if machines.first:
            await_workers(cluster, args.workers * (len(machines.addresses) - METADATA_HOSTS))
        machines.gather()
        time.sleep(args.rest)
        yield cluster
        machines.gather()
    finally:
        process.terminate()
        process.wait()
    machines.gather()
