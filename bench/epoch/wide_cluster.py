"""A cluster on one machine in which every worker is a host of its own. Needs root."""

import argparse
import os
import re
import secrets
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from bench.common.report import Figures
from bench.epoch.bed_machine import METADATA_HOSTS, await_workers, children
from bench.epoch.cluster import Cluster

METADATA_CORES = 2


def enter_own_network() -> None:
    """Starts this program again in a network namespace, where all of 10.88/16 is this machine."""
    if "ESHUF_BENCH_OWN_NETWORK" not in os.environ:
        environment = os.environ | {"ESHUF_BENCH_OWN_NETWORK": "1"}
        os.execvpe("unshare", ["unshare", "--net", *sys.orig_argv], environment)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["ip", "address", "add", "10.88.0.1/16", "dev", "lo"], check=True)


def address_of(host: int) -> str:
    return f"10.88.{host // 250}.{1 + host % 250}"


def cpu_seconds(pid: int) -> float:
    user, system = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def peak_bytes(pid: int) -> int:
    return 1024 * int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0])


@dataclass(frozen=True)
class WideCluster(Cluster):
    """Its counters raise once a process has ended, so no restart goes unnoticed."""

    worker_pids: list[int]
    metadata_pids: list[int]  # Coordinators and etcd.

    def counters(self) -> Figures:
        return {
            "workers_cpu": sum(map(cpu_seconds, self.worker_pids)),
            "metadata_cpu": sum(map(cpu_seconds, self.metadata_pids)),
        }

    def levels(self) -> Figures:
        sockets = re.findall(r"TCP: inuse (\d+)", Path("/proc/net/sockstat").read_text())[0]
        return {
            "connections": int(sockets) // 2,
            "peak_rss_mb": max(map(peak_bytes, self.worker_pids)) / 1e6,
        }


def worker_cores() -> list[int]:
    return sorted(os.sched_getaffinity(0))[METADATA_CORES:]


@contextmanager
def wide_cluster(args: argparse.Namespace, folder: Path) -> Iterator[WideCluster]:
    """On the cores that this process may use. The first two are for the metadata hosts."""
    shared = worker_cores()
    metadata_cores = sorted(os.sched_getaffinity(0))[:METADATA_CORES]
    metadata = [address_of(host) for host in range(METADATA_HOSTS)]
    (folder / "secret").touch(0o600)
    (folder / "secret").write_text(secrets.token_hex(32))
    secret = f"--secret-file={folder / 'secret'}"

    def start(address: str, workers: int, cores: list[int]) -> int:
        command = ["taskset", "-c", ",".join(map(str, cores)), args.eshuf, "node", secret]
        command += [f"--dir={folder / address}", f"--coordinators={','.join(metadata)}"]
        command += [f"--listen={address}", f"--advertise={address}", "--plain-http"]
        command += [f"--machine={address}"]
        command += [f"--workers={workers}", f"--memory={args.memory}", f"--copies={args.copies}"]
        with (folder / f"{address}.log").open("w") as log:
            nodes.append(stack.enter_context(subprocess.Popen(command, stderr=log)))
        return nodes[-1].pid

    nodes: list[subprocess.Popen[bytes]] = []
    with ExitStack() as stack:
        try:
            metadata_nodes = [start(address, 0, metadata_cores) for address in metadata]
            # A worker plans for the cores that it starts with, and may later use any that is free.
            worker_nodes = [
                start(address_of(METADATA_HOSTS + host), 1, [shared[host % len(shared)]])
                for host in range(args.hosts)
            ]
            token = subprocess.check_output([args.eshuf, "token", secret], text=True).strip()
            environment = dict(os.environ) | {
                "ESHUF_URL": ",".join(f"http://{address}:7400" for address in metadata),
                "ESHUF_TOKEN": token,
            }
            await_workers(Cluster(args.eshuf, environment), args.hosts)
            workers = [pid for node in worker_nodes for pid in children(node)]
            for thread in (t for pid in workers for t in Path(f"/proc/{pid}/task").iterdir()):
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), shared)
            servers = [pid for node in metadata_nodes for pid in children(node)]
            yield WideCluster(args.eshuf, environment, workers, servers)
        finally:
            for node in nodes:
                node.terminate()
