"""Real nodes on one machine, and the faults that a plan gives them."""

import argparse
import json
import os
import secrets
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from math import inf
from pathlib import Path

from bench.epoch.bed_machine import METADATA_HOSTS, await_workers, children
from bench.epoch.cluster import Cluster
from bench.epoch.unsteady.ideal import Life
from bench.epoch.unsteady.network import Link
from bench.teams.crowd import Api


class Machine:
    def __init__(self, link: Link, folder: Path, node: subprocess.Popen[bytes]) -> None:
        self.link, self.folder, self.node = link, folder, node
        self.is_destroyed = False
        self._last_counters: Counter[str] = Counter()

    def signal(self, number: int) -> None:
        """To all its processes. Nobody waits for the node, so its id stays its own."""
        os.killpg(self.node.pid, number)

    def give_notice(self) -> None:
        os.kill(self.node.pid, signal.SIGTERM)

    def destroy(self) -> None:
        self._last_counters = self.counters()
        self.is_destroyed = True
        self.link.cut()
        self.signal(signal.SIGKILL)
        shutil.rmtree(self.folder, ignore_errors=True)

    def block_bytes(self) -> int:
        return sum(x.stat().st_size for x in self.folder.glob("worker-*/blobs/*/block-[0-9]*"))

    def counters(self) -> Counter[str]:
        """Bytes of its link, and of its file calls. A node's include those of ended workers."""
        if self.is_destroyed:
            return self._last_counters
        totals = Counter(sent=self.link.traffic()[0])
        for pid in (self.node.pid, *children(self.node.pid)):
            with suppress(FileNotFoundError, ProcessLookupError):
                words = Path(f"/proc/{pid}/io").read_text().split()
                totals.update(read=int(words[1]), written=int(words[3]))
        return totals


class Lab:
    """Three metadata hosts, which are neither capped nor frozen, and machines of one worker each.

    It must run in network and process namespaces of its own, whose end is its only cleaning up.
    """

    def __init__(
        self, args: argparse.Namespace, environment: dict[str, str], node_flags: list[str]
    ) -> None:
        self._args, self._secret = args, args.dir / "secret"
        self._secret.touch(0o600)
        self._secret.write_text(secrets.token_hex(32))
        links = [Link(number, args.dir, args.queue) for number in range(METADATA_HOSTS)]
        token = Cluster(args.eshuf, environment).call("token", "--secret-file", self._secret)
        address = {"ESHUF_URL": ",".join(f"http://{link.address}:7400" for link in links)}
        address["ESHUF_TOKEN"] = token.decode().strip()
        self.cluster = Cluster(args.eshuf, environment | address)
        self._flags = [f"--coordinators={','.join(link.address for link in links)}", *node_flags]
        self.machines: dict[int, Machine] = {}  # By their place in the plan.
        self.drivers_killed = 0
        self._hosts = [self._start(link, workers=0) for link in links]
        for index in range(args.workers):
            self._add(index, None)
        await_workers(self.cluster, args.workers)

    def _start(self, link: Link, workers: int) -> Machine:
        args, name = self._args, link.address
        command = [*link.enter, args.eshuf, "node", *self._flags, "--plain-http"]
        command += [f"--dir={args.dir / name}", f"--secret-file={self._secret}"]
        command += [f"--advertise={name}", f"--machine={name}"]
        command += [f"--workers={workers}", f"--memory={args.memory}"]
        with (args.logs / f"{name}.log").open("w") as log:
            node = subprocess.Popen(
                command,
                env=self.cluster.environment,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        return Machine(link, args.dir / name, node)

    def _add(self, index: int, speed: float | None) -> None:
        link = Link(METADATA_HOSTS + index, self._args.dir, self._args.queue)
        if speed:
            link.cap(speed)
        self.machines[index] = self._start(link, workers=1)

    def standing(self) -> dict[int, Machine]:
        return {index: x for index, x in self.machines.items() if not x.is_destroyed}

    def cap(self, fleet: list[Life]) -> None:
        for index, machine in self.standing().items():
            machine.link.cap(fleet[index].speed)

    def uncap(self) -> None:
        for machine in self.standing().values():
            machine.link.uncap()

    def counters(self) -> Counter[str]:
        return sum((machine.counters() for machine in self.machines.values()), Counter())

    def share_copies(self) -> None:
        """Saves memory: the copies of a block never change, so one file can serve for all."""
        first: dict[tuple[str, str], Path] = {}
        for path in self._args.dir.glob("*/worker-*/blobs/*/block-[0-9]*"):
            other = first.setdefault((path.parent.name, path.name), path)
            with suppress(FileNotFoundError):  # A worker may delete a surplus copy meanwhile.
                if not path.samefile(other):
                    (link := self._args.dir / "link").hardlink_to(other)
                    link.replace(path)

    def kill_driver(self) -> None:
        """The coordinator that drives the running job, if one still runs. Its node restarts it."""
        jobs = Api(self.cluster).ask("GET", "/v1/jobs")["jobs"]
        drivers = [job["coordinator"] for job in jobs if job["state"] == "running"]
        for host in self._hosts:
            status = json.loads(
                self.cluster.call("cluster", "status", "--json", "--dir", host.folder)
            )
            for coordinator in status["coordinators"]:
                if coordinator["name"] in drivers:
                    os.kill(coordinator["pid"], signal.SIGKILL)
                    self.drivers_killed += 1

    def _live(self, index: int, life: Life, is_reached: Callable[[float], bool]) -> None:
        if life.joins > 0:
            if not is_reached(life.joins):
                return
            self._add(index, life.speed)
        machine = self.machines[index]
        events = [(life.notice, machine.give_notice), (life.destroyed, machine.destroy)]
        events += [(since, partial(machine.link.cap, speed)) for since, speed in life.new_speeds]
        for begin, end in life.stalls:
            events += [(begin, partial(machine.signal, signal.SIGSTOP))]
            events += [(end, partial(machine.signal, signal.SIGCONT))]
        for moment, act in sorted(events, key=lambda event: event[0]):
            if moment == inf or not is_reached(moment):
                break
            act()
        machine.signal(signal.SIGCONT)

    def _record_traffic(self, is_reached: Callable[[float], bool]) -> None:
        with (self._args.logs / "links.csv").open("w") as file:
            print("second,address,sent,received", file=file)
            second = 0
            while is_reached(second):
                for link in [machine.link for machine in list(self.machines.values())]:
                    print(second, link.address, *link.traffic(), sep=",", file=file)
                second += 1

    @contextmanager
    def playing(self, fleet: list[Life], driver_killed: float | None) -> Iterator[None]:
        """The plan's clock starts now. Afterwards no machine is frozen, joins or is destroyed."""
        start, over = time.monotonic(), threading.Event()

        def is_reached(moment: float) -> bool:
            return not over.wait(start + moment - time.monotonic())

        def kill_driver_at(moment: float) -> None:
            if is_reached(moment):
                self.kill_driver()

        with ThreadPoolExecutor(len(fleet) + 2) as pool:
            threads = [pool.submit(self._live, *each, is_reached) for each in enumerate(fleet)]
            threads.append(pool.submit(self._record_traffic, is_reached))
            if driver_killed is not None:
                threads.append(pool.submit(kill_driver_at, driver_killed))
            try:
                yield
            finally:
                over.set()
        for thread in threads:
            thread.result()
