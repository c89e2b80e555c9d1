"""Nodes in racks on this machine, each at a loopback address of its own. It needs no root."""

import secrets
import signal
import subprocess
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path

from checker.client import Client
from checker.daemon import Daemon, wait_until
from checker.loopback import reserve_network
from checker.server import Server

STOP_PATIENCE_S = 600


class Racks:
    """Hosts hold the metadata, and `machines` have one worker each. Nothing runs yet."""

    def __init__(
        self,
        program: Path,
        folder: Path,
        racks: Sequence[int],
        flags: Sequence[str],
        environment: Mapping[str, str],
    ) -> None:
        network = reserve_network()
        hosts = [f"{network}.{number}" for number in (1, 2, 3)]
        secret = folder / "secret"
        secret.touch(0o600)
        secret.write_text(secrets.token_hex(32))
        common = [f"--coordinators={','.join(hosts)}", f"--secret-file={secret}", *flags]

        def server(address: str, own: str) -> Server:
            its = [*common, f"--listen={address}", own]
            return Server(program, its, environment, folder / address, Daemon(folder, address))

        self.hosts = [server(host, "--workers=0") for host in hosts]
        addresses = (f"{network}.{number}" for number in range(10, 255))
        self.racks = [
            [server(next(addresses), f"--rack=r{rack}") for _ in range(size)]
            for rack, size in enumerate(racks)
        ]
        self.machines = [machine for rack in self.racks for machine in rack]
        token = subprocess.check_output([program, "token", "--secret-file", secret], text=True)
        urls, nodes = [f"http://{x}:7400" for x in hosts], [x.folder for x in self.machines]
        self.admin = Client(program, urls, token.strip(), nodes=nodes)

    def start(self) -> None:
        """Starts all that do not run, and waits for their workers."""
        for server in self.hosts + self.machines:
            if not server.node.pid():
                server.start()
        self.admin.wait_for_workers(len(self.machines))


def kill(servers: Iterable[Server]) -> None:
    """All at once, as a loss of power does."""
    running = [server for server in servers if server.node.pid()]
    for server in running:
        server.node.signal(signal.SIGKILL)
    wait_until(
        lambda: not any(x.node.pid() or x.pids() for x in running),
        "all have ended",
        STOP_PATIENCE_S,
    )


def destroy(servers: Sequence[Server]) -> None:
    kill(servers)
    for server in servers:
        server.wipe()


def give_notice(servers: Sequence[Server]) -> bool:
    """Destroys them once all have stopped. Returns whether each had said that it was drained."""
    earlier = [server.logged("node_drained") for server in servers]
    for server in servers:
        server.node.signal(signal.SIGTERM)
    for server in servers:
        server.node.wait(STOP_PATIENCE_S)
    destroy(servers)
    return all(x.logged("node_drained") > n for x, n in zip(servers, earlier, strict=True))


@contextmanager
def running(racks: Racks) -> Iterator[Racks]:
    try:
        racks.start()
        yield racks
    finally:
        destroy(racks.hosts + racks.machines)
