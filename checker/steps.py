"""One machine's part in a step of a drill: a cluster that goes through faults under load.

Run each step on all machines at once, with the same arguments but for --me, and begin the next when
all have ended. The first three machines hold the metadata, the last one is the client, and the
others have the workers. No machine tells another what to do.
"""

import argparse
import hashlib
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

from checker.administrator import Administrator
from checker.bucket import Bucket
from checker.client import Client
from checker.daemon import Daemon
from checker.gate import BEGUN, END, GO_ON, HELD, HOLD
from checker.history import Event, Recorder, now
from checker.lab import NAMED_HOSTS
from checker.patience import Patience
from checker.racks import give_notice
from checker.server import Server, freeze
from checker.session import Session
from checker.storm import LONG_S, Fault, label, rage
from checker.targets import Targets, is_under_way

RACKS = 5
RANKS = 32
NOTICE_S = 120
WORKER_MACHINES_MIN = 8
PATIENCE_S = 300
FAULT_S = 20  # Long enough for the healer to begin.
MAINTENANCE_S = 3600
MEETING_S = 5
TIGHT_BYTES = 30_000_000
SPOILT_SHARE = 0.2
ROUNDS = 3  # Large jobs, one after another.
STALL_S = (1, 9)
CRAWL_S = (0.18, 0.02)  # Paused, and running.
STORM_S = 240
STORM_VICTIMS = 4  # At a time, on average.

STEPS: dict[str, Callable[["Part"], None]] = {}


def _step(action: Callable[["Part"], None]) -> Callable[["Part"], None]:
    STEPS[action.__name__.replace("_", "-")] = action
    return action


def _require(done: bool, what: str) -> None:
    if not done:
        raise RuntimeError(f"{what} did not end well")


def _flags_of_loads(teams: int, large_mb: float) -> list[list[str]]:
    small = [f"--teams={teams}", f"--largest-mb={large_mb / 10}", "--pause=2"]
    small.append(f"--export-mb={large_mb / 200}")
    large = ["--teams=1", f"--largest-mb={large_mb}"]
    return [
        [*small, "--client=0/5", f"--ranks={RANKS // 4}"],
        *([*small, f"--client={n}/5"] for n in range(1, 5)),
        [*large, "--seed=1", "--pause=10", f"--ranks={RANKS}"],
        [*large, "--seed=2", "--pause=3", f"--export-mb={large_mb}"],
    ]


class Part:
    """The steps stand in the order in which a drill takes them."""

    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.folder, machines = args, args.folder, args.machines.split(",")
        self.name = machines[args.me]
        self.named, self.workers = machines[:NAMED_HOSTS], machines[NAMED_HOSTS:-1]
        if len(self.workers) < WORKER_MACHINES_MIN:
            raise ValueError(f"a drill needs {WORKER_MACHINES_MIN} machines with workers")
        self.is_client = self.name == machines[-1]
        self.victims = random.Random(0).sample(self.workers, len(self.workers))
        self.drained = self.victims[-min(3, len(self.workers) // 4) :]
        self.folder.mkdir(parents=True, exist_ok=True)

        token = subprocess.check_output([args.eshuf, "token", "--secret-file", args.secret_file])
        self.api = Client(
            args.eshuf, [f"http://{x}:7400" for x in self.named], token.decode().strip()
        )
        self.admin = Administrator(self.api, Recorder(self.folder / "steps.jsonl"), Patience())
        self.admin.patience.allow(PATIENCE_S + args.storm_seconds * (args.step == "storm"))
        self.bucket = Bucket(machines[-1], hashlib.sha256(token).hexdigest()[:32])
        self.relayed = replace(self.bucket, port=self.bucket.port + 1)  # As eshuf reaches it.
        sources = self.bucket.storage if args.cache else None
        session = Session("admin", self.api, self.admin.recorder, sources=sources)
        self.targets = Targets(session, self.admin.patience)
        os.environ.update(self.relayed.environment)
        flags = [
            *(f"--coordinators={','.join(self.named)}", f"--advertise={self.name}", "--plain-http"),
            f"--workers={args.workers_each * (self.name in self.workers)}",
            *(f"--memory={args.memory}", f"--secret-file={args.secret_file}"),
            *(f"--rack=r{args.me % RACKS}", f"--drain-on-term={NOTICE_S}"),
        ]
        node = Daemon(self.folder, "node")
        self.server = Server(args.eshuf, flags, {}, args.disk, node)
        self.minio, self.relay = Daemon(self.folder, "minio"), Daemon(self.folder, "relay")
        loads = _flags_of_loads(args.teams, args.large_mb) * self.is_client
        self.loads = {Daemon(self.folder, f"load-{n}"): its for n, its in enumerate(loads)}
        self.backup = self.folder / "backup.json"

    @_step
    def start(self) -> None:
        """Starts the cluster, a bucket and the load."""
        if not self.is_client:
            self.server.start()
            return
        self.bucket.serve(self.minio, self.args.minio, self.args.disk)
        self._start_relay()
        self._wait_for_workers()
        storage = self.bucket.storage
        for load, flags in self.loads.items():
            command = [sys.executable, "-m", "checker", "run", self.folder / f"{load.name}.jsonl"]
            command += [f"--eshuf={self.args.eshuf}", "--seconds=36000", *flags]
            command += ["--cache", storage.root, storage.url] * self.args.cache
            load.start([*command, "--export", storage.root, storage.url], self.api.environment)
        self.targets.prepare(int(self.args.large_mb * 1e6))
        for load in self.loads:
            load.wait_for_line(BEGUN, PATIENCE_S)

    @_step
    def restart(self) -> None:
        """A machine reboots in the middle of a large job."""
        self._meet()
        if self.is_client:
            self.targets.run("restart")
        elif self._is_victim(1):
            self._reboot(self._aim("restart", "a machine rebooted"), 1)

    @_step
    def pause(self) -> None:
        """A machine is paused in the middle of a large job, and the job's coordinator is killed."""
        pids = self.server.pids() if self._is_victim(0) else []
        self._meet()
        if self.is_client:
            self.targets.run("pause")
        elif self.name in self.named:
            job = self.targets.follow("pause", is_under_way)
            if job["attempts"] == 1 and job.get("coordinator", "").startswith(f"{self.name}-"):
                self._reboot("the driver of large jobs killed", FAULT_S / 2)
        elif pids:
            self._note(self._aim("pause", "a machine paused"))
            freeze(pids)
            time.sleep(FAULT_S)
            freeze(pids, signal.SIGCONT)

    @_step
    def stall(self) -> None:
        """A third of the machines stall for seconds, again and again, during large jobs."""
        if self.is_client:
            self._run_rounds()
        elif self._is_victim(*range(len(self.workers) // 3)):
            end = time.monotonic() + 2 * FAULT_S
            while time.monotonic() < end:
                self._pause_for("a machine stalled", random.uniform(*STALL_S))
                time.sleep(random.uniform(*STALL_S) / 2)

    @_step
    def split(self) -> None:
        """A machine slows down in each of some large jobs, and the driver dies in a split."""
        if self.is_client:
            self._run_rounds()
        for number, seed in enumerate(self._rounds()):
            if self.name in self.named:
                self._die_in_a_split(seed)
            elif self._is_victim(number):
                self._crawl_through(seed)
            elif self._is_victim(*range(ROUNDS)):
                self.targets.follow(seed)

    @_step
    def churn(self) -> None:
        """During large jobs, machines get notice and others are lost. Empty ones join."""
        if self.is_client:
            self._run_rounds()
        elif self._is_victim(0, 1):
            time.sleep(FAULT_S / 4 + FAULT_S / 2 * self._is_victim(1))
            self._destroy("churn: a machine destroyed", self.server.pids())
        elif self._is_victim(*range(2, 2 + len(self.workers) // 3)):
            for _ in range(2):
                time.sleep(random.uniform(0, FAULT_S / 2))
                self._take_notice("churn: a notice")
                time.sleep(FAULT_S / 4)
                self._note("churn: an empty machine joined")
                self.server.start_and_wait()

    @_step
    def fill(self) -> None:
        """Half of the disks are full, and then the others are tight too."""
        if self.name not in self.workers:
            return
        is_early = self.victims.index(self.name) % 2 == 0
        time.sleep(0 if is_early else FAULT_S / 2)
        self._note("a disk filled")
        self.server.fill(0 if is_early else TIGHT_BYTES)
        time.sleep(FAULT_S if is_early else FAULT_S / 2)
        self.server.free()

    @_step
    def drain(self) -> None:
        """Some machines are drained, one of them with bad sectors, while another reboots."""
        if self.is_client:
            self._note("machines drained")
            _require(self.admin.drain(self.drained), "the drain")
        elif self._is_victim(2):
            self._reboot("a machine rebooted", FAULT_S / 2)
        elif self.name == self.drained[0]:
            self._spoil()

    @_step
    def spoil(self) -> None:
        """Two machines get bad sectors, again and again."""
        for _ in range(5 if self._is_victim(0, 1) else 0):
            self._spoil()
            time.sleep(FAULT_S / 5)

    @_step
    def lose_drained(self) -> None:
        """The drained machines and the two with bad sectors are destroyed at once."""
        is_lost = self.name in self.drained or self._is_victim(0, 1)
        self._lose_in_a_job(is_lost, "a machine destroyed after the drain")

    @_step
    def lose_at_commit(self) -> None:
        """Two machines are destroyed between a large job's commit and its spares."""
        pids = self.server.pids() if self._is_victim(2, 3) else []
        self._meet()
        if self.is_client:
            self.targets.run("commit")
        elif pids:
            when = "after" if self.targets.follow("commit")["all_copies"] else "before"
            self._destroy(f"a machine destroyed {when} the spares", pids)

    @_step
    def notice(self) -> None:
        """A third of the machines get notice, and are destroyed once they have stopped."""
        if self._is_victim(*range(len(self.workers) // 3)):
            self._take_notice("a machine given notice")
            self._come_back()

    @_step
    def maintain(self) -> None:
        """Two machines stop for maintenance. One stays away long, and the other returns empty."""
        if self._is_victim(4):
            self._maintain_for("a machine in maintenance", LONG_S[0])
        elif self._is_victim(5):
            self._begin_maintenance("a disk replaced in maintenance")
            time.sleep(FAULT_S / 4)
            self.server.wipe()
            self.server.start_and_wait()

    @_step
    def outage(self) -> None:
        """For over a minute, a host and a machine are off, one is paused, and one is full."""
        seconds = random.uniform(*LONG_S)
        if self.name == self.named[0] or self._is_victim(0):
            self._reboot("a machine off", seconds)
        elif self._is_victim(1):
            self._pause_for("a machine paused", seconds)
        elif self._is_victim(2):
            self._fill_for("a disk filled", seconds)

    @_step
    def lose_racks(self) -> None:
        """Two racks are destroyed in the middle of a large job, while the store is away."""
        self._fail_store("the store away", self.relay.kill)
        is_lost = self.name in self.workers and self.args.me % RACKS < 2
        self._lose_in_a_job(is_lost, "a machine destroyed with its rack")

    @_step
    def lose_tenth(self) -> None:
        """So is a random tenth, or two machines without --cache, while the store throttles."""
        count = max(3, len(self.workers) // 10) if self.args.cache else 2
        self._fail_store("the store throttling", lambda: self._start_relay("--throttle"))
        is_lost = self.name in random.Random(1).sample(self.workers, count)
        self._lose_in_a_job(is_lost, "a random machine destroyed")

    @_step
    def storm(self) -> None:
        """Machines and the store fail at random, several at a time."""
        faults: list[Fault] = [partial(self._reboot, "storm: a reboot")]
        faults.append(partial(self._pause_for, "storm: a pause"))
        share = 0.1
        if self.is_client:
            faults, share = [self._fail_store_for], 0.2
        elif self.name in self.workers:
            faults.append(partial(self._fill_for, "storm: a disk filled"))
            faults.append(partial(self._maintain_for, "storm: maintenance"))
            faults.append(self._leave_for)
            share = min(0.25, STORM_VICTIMS / len(self.workers))
            if self.args.cache or self._is_victim(0, 1):
                faults.append(partial(self._reboot, "storm: a disk lost", wipe=True))
            if self._is_victim(0, 1):
                share = 0.4
        rage(faults, self.args.storm_seconds, share)

    @_step
    def calm(self) -> None:
        """The cluster heals."""
        if self.is_client:
            self._wait_for_workers()
            self._wait_for_healing()
        if self.is_client and not self.args.cache:
            self.admin.begin_census("healing")
            self.targets.wait_for_copies()

    @_step
    def count(self) -> None:
        """Each machine notes what its disk holds. Take it only after `calm`."""
        if self.name in self.workers:
            self.admin.look([self.server.folder], MEETING_S)

    @_step
    def back_up(self) -> None:
        """Most of the load is held back, and the metadata is saved."""
        for load in self.loads:
            load.signal(HOLD)
        for load in self.loads:
            load.wait_for_line(HELD, PATIENCE_S)
        if self.is_client:
            _require(self.admin.back_up(self.backup), "the backup")

    @_step
    def lose_two(self) -> None:
        """Two machines are destroyed, so that the data moves away from where the backup has it."""
        if self._is_victim(4, 5):
            self._destroy("a machine destroyed after the backup", self.server.pids())

    @_step
    def lose_metadata(self) -> None:
        """All metadata hosts are destroyed."""
        if self.name in self.named:
            self._note("a metadata host destroyed")
            self.server.kill()
            self.server.wipe()

    @_step
    def go_on(self) -> None:
        """All of the load goes on."""
        if self.is_client:
            self.admin.note_loss()
        for load in self.loads:
            load.signal(GO_ON)

    @_step
    def restore_half(self) -> None:
        """The metadata hosts come back empty, and a restore stops halfway."""
        if self.name in self.named:
            self.server.start_and_wait()
        elif self.is_client:
            time.sleep(FAULT_S / 2)
            _require(self.admin.restore_half(self.backup), "the first restore")
            time.sleep(FAULT_S / 2)

    @_step
    def restore(self) -> None:
        """The restore is repeated."""
        if self.is_client:
            _require(self.admin.restore(self.backup), "the restore")
            time.sleep(FAULT_S / 2)

    @_step
    def watch(self) -> None:
        """Counts a fault that has just been made from outside, and waits while it lasts."""
        if self.is_client:
            self._note("a fault from outside")
            time.sleep(FAULT_S)

    @_step
    def reboot(self) -> None:
        """All servers are killed, unless they have lost power, and start again."""
        if self.is_client:
            time.sleep(FAULT_S / 4)
            self._wait_for_workers()
            time.sleep(FAULT_S / 2)
        else:
            self._reboot("a machine restarted with all others", 2)

    @_step
    def finish(self) -> None:
        """The teams read and remove all that they have."""
        for load in self.loads:
            load.signal(END)
        if self.is_client:
            self.targets.finish()
        for load in self.loads:
            load.wait(2 * PATIENCE_S)
            _require("Traceback" not in load.log.read_text(), str(load.log))

    @_step
    def inspect(self) -> None:
        """Each server waits until its disk is empty, and notes what its log tells."""
        if not self.is_client:
            self.admin.wait_for_empty_disks(self.server.folder)
            self.admin.recorder.add(Event("log", "", now(), now(), got=self.server.read_log()))

    @_step
    def stop(self) -> None:
        """Ends all that the steps have started."""
        for daemon in (*self.loads, self.minio, self.relay, self.server.node):
            daemon.kill()

    def _is_victim(self, *numbers: int) -> bool:
        return self.victims.index(self.name) in numbers if self.name in self.victims else False

    def _note(self, fault: str, seconds: float = 0) -> None:
        self.admin.recorder.note_fault(label(fault, seconds), now())

    def _wait_for_workers(self) -> None:
        self.api.wait_for_workers(len(self.workers) * self.args.workers_each)

    def _meet(self) -> None:
        """Machines begin a step at slightly different times, but their clocks agree."""
        time.sleep(MEETING_S - time.time() % MEETING_S)

    def _aim(self, seed: str, fault: str) -> str:
        """Returns in the middle of a large job if it can, and says so in the fault's name."""
        job = self.targets.follow(seed, is_under_way)
        return f"{fault} in a large job" if job["state"] == "running" else fault

    def _lose_in_a_job(self, is_lost: bool, fault: str) -> None:
        pids = self.server.pids() if is_lost else []
        self._meet()
        if self.is_client:
            self.targets.run(self.args.step)
        elif pids:
            self._destroy(self._aim(self.args.step, fault), pids)

    def _rounds(self) -> list[str]:
        return [f"{self.args.step}-{number}" for number in range(ROUNDS)]

    def _run_rounds(self) -> None:
        for seed in self._rounds():
            self.targets.run(seed)

    def _crawl_through(self, seed: str) -> None:
        pids = self.server.pids()
        self.targets.follow(seed, lambda job: job["progress"] > 0)
        self._note("a machine at a tenth of its speed")
        with ThreadPoolExecutor() as pool:
            job = pool.submit(self.targets.follow, seed)
            while not job.done():
                for number, seconds in zip((signal.SIGSTOP, signal.SIGCONT), CRAWL_S, strict=True):
                    freeze(pids, number)
                    time.sleep(seconds)

    def _die_in_a_split(self, seed: str) -> None:
        pids, name = self.server.pids(), self.targets.follow(seed, lambda _: True)["job"]
        with ThreadPoolExecutor() as pool:
            job = pool.submit(self.targets.follow, seed)
            while not job.done() and not self.server.is_splitting(name):
                time.sleep(0.01)
            if not job.done():
                freeze(pids)
                when = "in mid-split" if self.server.is_splitting(name) else "after its job"
                self._reboot(f"the driver killed {when}", FAULT_S / 4)

    def _take_notice(self, fault: str) -> None:
        self._note(fault)
        begin, ok, sent = now(), give_notice([self.server]), {"target": self.name}
        self.admin.recorder.add(Event("notice", "", begin, now(), ok=ok, sent=sent))

    def _start_relay(self, *flags: str) -> None:
        self.relay.kill()
        places = [self.name, self.relayed.port, self.bucket.port]
        self.relay.start([sys.executable, "-m", "checker.relay", *places, *flags], {})

    def _fail_store(self, fault: str, strike: Callable[[], None]) -> None:
        """The step goes on meanwhile, and its process ends only once the store is back."""
        if self.is_client:
            self._note(fault)
            strike()
            threading.Timer(FAULT_S, self._start_relay).start()

    def _fail_store_for(self, seconds: float) -> None:
        self.relay.kill()
        if throttles := random.random() < 0.5:
            self._start_relay("--throttle")
        self._note(f"storm: the store {'throttling' if throttles else 'away'}", seconds)
        time.sleep(seconds)
        self._start_relay()

    def _pause_for(self, fault: str, seconds: float) -> None:
        if pids := self.server.pids():
            pids = random.sample(pids, random.choice([1, len(pids)]))
            freeze(pids)
            self._note(fault, seconds)
            time.sleep(seconds)
            freeze(pids, signal.SIGCONT)

    def _fill_for(self, fault: str, seconds: float) -> None:
        self.server.fill(0)
        self._note(fault, seconds)
        time.sleep(seconds)
        self.server.free()

    def _begin_maintenance(self, fault: str, seconds: float = 0) -> None:
        _require(self.admin.maintain([self.name], MAINTENANCE_S), "the call for maintenance")
        self._note(fault, seconds)
        self.server.stop(PATIENCE_S)

    def _maintain_for(self, fault: str, seconds: float) -> None:
        self._begin_maintenance(fault, seconds)
        time.sleep(seconds)
        self.server.start_and_wait()
        _require(self.admin.maintain([self.name], 0), "maintenance")

    def _leave_for(self, seconds: float) -> None:
        """Other faults may keep it from draining in time, so it keeps its disk."""
        self._note("storm: a notice", seconds)
        self.server.stop(PATIENCE_S)
        time.sleep(seconds)
        self.server.start_and_wait()

    def _spoil(self) -> None:
        self.server.spoil(SPOILT_SHARE)
        self._note("bad sectors")

    def _reboot(self, fault: str, seconds: float, wipe: bool = False) -> None:
        self._note(fault, seconds)
        self.server.kill()
        time.sleep(seconds)
        if wipe:
            self.server.wipe()
        self.server.start_and_wait()

    def _destroy(self, fault: str, pids: list[int]) -> None:
        """The machine falls silent, and comes back empty. Returns once the cluster has healed."""
        freeze(pids)
        self._note(fault)
        time.sleep(FAULT_S / 4)
        self.server.kill()
        self.server.wipe()
        self._come_back()

    def _come_back(self) -> None:
        self.server.start_and_wait()
        self._wait_for_healing()

    def _wait_for_healing(self) -> None:
        time.sleep(FAULT_S / 4)
        # A cache survives the next loss without, and cannot heal while its source is spoilt.
        _require(self.args.cache or self.admin.wait_for_healing(), "healing")


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python3 -m checker.steps",
        description=__doc__,
        epilog="\n".join(f"{name:<16}{step.__doc__}" for name, step in STEPS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("step", choices=STEPS, metavar="STEP")
    parser.add_argument("--machines", required=True, help="their names, with commas between")
    parser.add_argument("--me", type=int, required=True, help="this one's place, from 0")
    parser.add_argument("--secret-file", type=Path, required=True)
    parser.add_argument("--disk", type=Path, required=True, help="a file system to fill and wipe")
    parser.add_argument("--folder", type=Path, required=True, help="for logs and histories")
    parser.add_argument("--workers-each", type=int, default=2)
    parser.add_argument("--memory", default="128MB")
    parser.add_argument("--teams", type=int, default=30, help="beside two with large datasets")
    parser.add_argument("--large-mb", type=float, default=600, help="the largest datasets' size")
    parser.add_argument("--storm-seconds", type=float, default=STORM_S)
    parser.add_argument("--cache", action="store_true", help="of sources, some of which change")
    parser.add_argument("--eshuf", type=Path, default="eshuf")
    parser.add_argument("--minio", type=Path, default="minio")
    args = parser.parse_args()
    STEPS[args.step](Part(args))


if __name__ == "__main__":
    main()
