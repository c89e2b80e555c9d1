"""A network namespace for each machine, behind a link that can be capped.

This process's own namespace routes between them. A bridge, as in checker/lab.py, would need an
entry for each pair of machines in the kernel's table of neighbours, which all namespaces share.
"""

import subprocess
from pathlib import Path

ROUTER = "10.88.0.1"
METADATA_ADDRESSES = "10.88.1.0/30"


def _batch(command: list[str], *lines: str) -> None:
    subprocess.run([*command, "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


def start_router() -> None:
    _batch(["ip"], "link set lo up", f"address add {ROUTER}/32 dev lo")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


def plain_queue(device: str, rate: str, is_new: bool) -> list[str]:
    """One queue of 100 ms, in which requests and heartbeats wait behind data, or are dropped."""
    verb = "add" if is_new else "change"
    return [f"qdisc {verb} dev {device} root handle 1: tbf rate {rate} burst 128k latency 100ms"]


def fair_queue(device: str, rate: str, is_new: bool) -> list[str]:
    """Requests, and all to or from the metadata hosts, pass the data, which is seldom dropped.

    That stands for the fq_codel of a real machine, which many virtual machines' kernels lack.
    """
    verb, on = "add" if is_new else "change", f"dev {device} parent 1:"
    shape = f"ceil {rate} cburst 72k quantum 9000"
    classes = [f"class {verb} {on} classid 1:1 htb rate {rate} burst 72k {shape}"]
    classes += [
        f"class {verb} {on}1 classid 1:{n} htb rate 8bit burst 1 {shape} prio {n}" for n in (2, 3)
    ]
    if not is_new:
        return classes
    urgent = (f"src {METADATA_ADDRESSES}", f"dst {METADATA_ADDRESSES}", "dport 7400 0xff00")
    return [
        f"qdisc add dev {device} root handle 1: htb default 3",
        *classes,
        *(f"qdisc add {on}{n} bfifo limit 3m" for n in (2, 3)),
        *(f"filter add {on} protocol ip u32 match ip {match} flowid 1:2" for match in urgent),
    ]


QUEUES = {"fair": fair_queue, "plain": plain_queue}


class Link:
    def __init__(self, number: int, folder: Path, queue: str) -> None:
        self.address = f"10.88.{1 + number // 250}.{1 + number % 250}"
        namespace = folder / f"net-{number}"
        self.enter = ["nsenter", f"--net={namespace}"]
        self._port, self._queue, self._is_capped = f"port{number}", QUEUES[queue], False
        namespace.touch()
        subprocess.run(["unshare", f"--net={namespace}", "true"], check=True)
        _batch(
            ["ip"],
            f"link add {self._port} mtu 9000 type veth peer name eth0 mtu 9000 netns {namespace}",
            f"link set {self._port} up",
            f"route add {self.address}/32 dev {self._port} src {ROUTER}",
        )
        _batch(
            [*self.enter, "ip"],
            *("link set lo up", f"address add {self.address}/32 dev eth0", "link set eth0 up"),
            *(f"route add {ROUTER}/32 dev eth0", f"route add 10.88.0.0/16 via {ROUTER}"),
        )

    def _ends(self) -> list[tuple[list[str], str]]:
        return [(["tc"], self._port), ([*self.enter, "tc"], "eth0")]

    def cap(self, bytes_a_second: float) -> None:
        """Each way. What is queued stays."""
        for tc, device in self._ends():
            _batch(tc, *self._queue(device, f"{8 * bytes_a_second:.0f}bit", not self._is_capped))
        self._is_capped = True

    def uncap(self) -> None:
        for tc, device in self._ends() * self._is_capped:
            _batch(tc, f"qdisc del dev {device} root")
        self._is_capped = False

    def cut(self) -> None:
        """Peers get neither a reset nor an error."""
        _batch(["ip"], f"route replace blackhole {self.address}/32")
        _batch([*self.enter, "ip"], "link set eth0 down")

    def traffic(self) -> tuple[int, int]:
        """The bytes that the machine has sent, and received."""
        counts = Path("/proc/net/dev").read_text().partition(f"{self._port}:")[2].split()
        return int(counts[0]), int(counts[8])
