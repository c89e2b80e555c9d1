"""Machines of `eshuf node` in network namespaces, whose links can be cut, slowed and garbled.

Needs root, iproute2 and nftables. Nothing is added to this machine's own network or mounts.
"""

import ctypes
import json
import re
import secrets
import signal
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

from checker.client import Client

NAMED_HOSTS = 3


class Namespace:
    """A network and mounts of their own, which last until `stack` is closed."""

    def __init__(self, stack: ExitStack) -> None:
        command = ["unshare", "--net", "--mount", "sh", "-c", "echo; exec cat"]
        holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        stack.enter_context(holder)
        if holder.stdout is None or not holder.stdout.readline():
            raise RuntimeError("cannot make a network namespace")
        self.pid = holder.pid
        self.enter = ["nsenter", f"--target={self.pid}", "--net", "--mount"]

    def shell(self, script: str) -> str:
        return subprocess.check_output([*self.enter, "sh", "-ec", script], text=True)


class Machine(Namespace):
    def __init__(self, stack: ExitStack, switch: Namespace, number: int, folder: Path) -> None:
        super().__init__(stack)
        self.address = f"192.168.{1 + number // 250}.{1 + number % 250}"
        self.folder = folder / f"machine-{number}"
        self.log = folder / f"machine-{number}.log"
        self.command: list[str] = []
        self._switch, self._port = switch, f"port{number}"
        self._node: subprocess.Popen[bytes] | None = None
        self.folder.mkdir()
        switch.shell(f"""ip link add {self._port} type veth peer name eth0 netns {self.pid}
                         ip link set {self._port} master switch up""")
        self.shell(f"""ip address add {self.address}/16 dev eth0
                       ip link set eth0 up; ip link set lo up""")
        stack.callback(self.kill)

    def start(self) -> None:
        with self.log.open("ab") as log:
            command = [*self.enter, *self.command]
            self._node = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def processes(self, role: str) -> list[int]:
        """The pids of its running `workers`, `coordinators` or `etcd`."""
        status = [self.command[0], "cluster", "status", "--json", f"--dir={self.folder}"]
        entries = json.loads(subprocess.check_output([*self.enter, *status]))[role]
        return [entry["pid"] for entry in entries if entry["pid"]]

    def signal_node(self, number: int) -> None:
        """Signals `eshuf node` alone. While that is stopped, it restarts nothing."""
        if self._node is not None:
            self._node.send_signal(number)

    def kill(self) -> None:
        self.signal_node(signal.SIGKILL)
        if self._node is not None:
            self._node.wait()
        self._node = None

    def limit_link(self, mbit_per_second: float | None) -> None:
        """Limits each direction, behind a queue of 200 ms."""
        # A burst that holds the kernel's largest packet spares a fast link most of its CPU time.
        burst = "80k" if (mbit_per_second or 0) >= 32 else "16k"
        queue = f"tbf rate {mbit_per_second}mbit burst {burst} latency 200ms"
        queue = queue if mbit_per_second else "pfifo"
        self.shell(f"tc qdisc replace dev eth0 root {queue}")
        self._switch.shell(f"tc qdisc replace dev {self._port} root {queue}")

    def filter(self, hook: str, match: str, action: str = "drop") -> None:
        """Applies an nftables rule to the packets of `hook`, `input` or `output`."""
        chain = f"type filter hook {hook} priority 0; {match} counter {action};"
        self.shell(f"nft 'table ip faults {{ chain {hook} {{ {chain} }}; }}'")

    def drop_from(self, senders: Sequence["Machine"]) -> None:
        self.filter("input", f"ip saddr {{ {', '.join(x.address for x in senders)} }}")

    def cut_off(self) -> None:
        self.filter("input", "iifname eth0")
        self.filter("output", "oifname eth0")

    def heal(self) -> int:
        """Removes the rules, and returns how many packets they hit."""
        rules = self.shell("nft list ruleset; nft flush ruleset")
        return sum(map(int, re.findall(r"counter packets (\d+)", rules)))


class Lab:
    """Three named hosts without data, and machines of workers. Nothing runs yet."""

    def __init__(
        self, stack: ExitStack, program: Path, folder: Path, workers: int, workers_each: int
    ) -> None:
        self._worker_count = workers * workers_each
        self.switch = Namespace(stack)
        self.switch.shell("""ip link add name switch type bridge; ip link set switch up
                             ip address add 192.168.0.1/16 dev switch; ip link set lo up""")
        self.machines = [
            Machine(stack, self.switch, number, folder) for number in range(NAMED_HOSTS + workers)
        ]
        self.named, self.workers = self.machines[:NAMED_HOSTS], self.machines[NAMED_HOSTS:]
        secret = folder / "secret"
        secret.touch(0o600)
        secret.write_text(secrets.token_hex(32))
        for machine in self.machines:
            machine.command = [
                *(str(program), "node", f"--dir={machine.folder}", f"--secret-file={secret}"),
                f"--coordinators={','.join(host.address for host in self.named)}",
                *(f"--workers={workers_each * (machine in self.workers)}", "--memory=64MB"),
                "--plain-http",
            ]
        token = subprocess.check_output([program, "token", "--secret-file", secret], text=True)
        urls = [f"http://{host.address}:7400" for host in self.named]
        nodes = [Path(f"/proc/{x.pid}/root{x.folder}") for x in self.workers]  # With its mounts.
        self.admin = Client(program, urls, token.strip(), nodes=nodes)

    def start(self) -> None:
        for machine in self.machines:
            machine.start()
        self.wait_for_workers()

    def wait_for_workers(self) -> None:
        self.admin.wait_for_workers(self._worker_count)


@contextmanager
def _joined(namespace: Namespace) -> Iterator[None]:
    def join(descriptor: int) -> None:
        if ctypes.CDLL(None, use_errno=True).setns(descriptor, 0) != 0:
            raise OSError(ctypes.get_errno(), "setns")

    with Path("/proc/thread-self/ns/net").open() as home:
        with Path(f"/proc/{namespace.pid}/ns/net").open() as other:
            join(other.fileno())
        try:
            yield
        finally:
            join(home.fileno())


@contextmanager
def open_lab(program: Path, folder: Path, workers: int, workers_each: int = 1) -> Iterator[Lab]:
    """Meanwhile this thread, and the threads and processes it starts, are on the lab's network."""
    with ExitStack() as stack:
        lab = Lab(stack, program, folder, workers, workers_each)
        stack.enter_context(_joined(lab.switch))
        yield lab
