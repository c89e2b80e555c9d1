"""Times jobs on a bed of real machines while one machine fails or is slow.

It runs as bench.epoch.bed does, with one of --programs. Each fault strikes --runs times, first
before the job and then at even steps through it, and lasts until the commit. The last job of each
kind is read back and compared with its manifest.

The machines make the faults of --faults themselves. To cut a machine off, or to cap its link or its
disk, give --outside SECONDS: jobs then run one after another for that long, while you apply and
lift the fault by other means. Each job's time is printed as it ends.
"""

import argparse
import json
import os
import random
import signal
import statistics
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from bench.common import report, workload
from bench.epoch import bed_machine
from bench.epoch.bed import Bed, parse_arguments, prepare
from bench.epoch.bed_machine import METADATA_HOSTS, Node

PAUSE_BEFORE_WAKING_SECONDS = 22
SLOWNESS = 10


def signal_children(node: Node, role: str, number: int) -> None:
    for child in bed_machine.children(node.process.pid):
        if role in Path(f"/proc/{child}/cmdline").read_text().split("\0"):
            os.kill(child, number)


@contextmanager
def killed(node: Node, role: str = "worker") -> Iterator[None]:
    """The node would start them again at once, so it is held meanwhile."""
    node.process.send_signal(signal.SIGSTOP)
    signal_children(node, role, signal.SIGKILL)
    yield
    node.process.send_signal(signal.SIGCONT)


@contextmanager
def paused(node: Node) -> Iterator[None]:
    signal_children(node, "worker", signal.SIGSTOP)
    yield
    signal_children(node, "worker", signal.SIGCONT)


@contextmanager
def put_to_sleep(node: Node) -> Iterator[None]:
    signal_children(node, "worker", signal.SIGSTOP)
    yield


@contextmanager
def woken(node: Node) -> Iterator[None]:
    signal_children(node, "worker", signal.SIGCONT)
    yield


@contextmanager
def slow_cores(_node: Node) -> Iterator[None]:
    """Busy loops take nine tenths of the machine from two busy threads a core."""
    count = 2 * (SLOWNESS - 1) * len(os.sched_getaffinity(0))
    loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(count)]
    try:
        yield
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()


def coordinator_killed(node: Node) -> AbstractContextManager[None]:
    return killed(node, "coordinator")


Fault = Callable[[Node], AbstractContextManager[None]]
FAULTS: dict[str, Fault] = {
    "killed": killed,
    "paused": paused,
    "woken": woken,
    "slow-cores": slow_cores,
    "coordinator": coordinator_killed,
}


@dataclass
class Trials:
    bed: Bed
    node: Node
    is_victim: bool = False  # In this trial. So is the next.
    seconds: float = 0

    def job(self, fault: Fault | None, after_seconds: float) -> str:
        """Submits a job and returns it once it is committed. One machine strikes meanwhile."""
        machines, node = self.bed.machines, self.node
        with ExitStack() as stack:
            strikes = self.is_victim and fault is not coordinator_killed
            if fault and strikes and after_seconds == 0:
                stack.enter_context(fault(node))
            machines.gather()
            began = time.monotonic()
            submit = ["submit", "data", "--seed", workload.fresh_seed(), "--json"]
            status = machines.gather(machines.first and json.loads(node.call(*submit)))[0]
            if fault is coordinator_killed and machines.index < METADATA_HOSTS:
                strikes = self.drives(status["job"])
            if fault and strikes and (after_seconds > 0 or fault is coordinator_killed):
                time.sleep(max(0, began + after_seconds - time.monotonic()))
                stack.enter_context(fault(node))
            if machines.first:
                node.call("wait", status["job"])
            self.seconds = machines.gather(time.monotonic() - began)[0]
        return str(status["job"])

    def drives(self, job: str) -> bool:
        while not (name := json.loads(self.node.call("status", job, "--json")).get("coordinator")):
            time.sleep(0.02)
        return str(name).startswith(f"{self.bed.machines.address}-")

    def trial(self, fault: Fault | None, after_seconds: float, check: bool) -> report.Figures:
        bed, machines = self.bed, self.bed.machines
        self.is_victim = bed.worker_index == machines.gather(random.randrange(bed.worker_count))[0]
        if fault is woken:
            before = self.job(put_to_sleep, self.seconds / 2)
            if machines.first:
                self.node.call("rm", before)
            time.sleep(PAUSE_BEFORE_WAKING_SECONDS)
        if bed.args.cache_bytes:
            bed_machine.drop_page_cache()
        job, used = bed.timed(lambda: self.job(fault, after_seconds))
        expected = bed.args.workers * bed.worker_count
        while fault and machines.first and bed_machine.live_workers(self.node) < expected:
            time.sleep(0.5)
        if check:
            bed.read_back(self.node, job, job)
        if machines.first:
            self.node.call("rm", job)
        machines.gather()
        time.sleep(bed.args.rest)
        return {"seconds": self.seconds, "sent": used["sent"] / bed.data_bytes}

    def measure(self, fault: Fault | None, runs: int, usual_seconds: float) -> list[report.Figures]:
        return [self.trial(fault, usual_seconds * n / runs, n + 1 == runs) for n in range(runs)]

    def back_to_back(self, seconds: float) -> list[report.Figures]:
        machines, end, trials = self.bed.machines, time.monotonic() + seconds, []
        while machines.gather(time.monotonic() < end)[0]:
            trials.append(self.trial(None, 0, check=False))
            if machines.first:
                print(f"{time.time():.1f}: a job took {self.seconds:.2f} s", flush=True)
        return trials


def row(name: str, trials: list[report.Figures], usual_seconds: float) -> str:
    seconds = [trial["seconds"] for trial in trials]
    return (
        f"{name:<12} median {statistics.median(seconds):.2f} s, worst {max(seconds):.2f} s:"
        f" {max(seconds) / usual_seconds:.2f} times, {max(seconds) - usual_seconds:.2f} s more;"
        f" at most {max(trial['sent'] for trial in trials):.3f} bytes sent for each;"
        f" all: {' '.join(f'{each:.1f}' for each in seconds)}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="*", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--outside", type=float, metavar="SECONDS", help="after the other faults")
    parser.add_argument("--healthy-runs", type=int, default=5)
    args = parse_arguments(parser)
    bed, _ = prepare(args)
    (name,) = args.programs
    with bed.small_cache(), bed_machine.running(args, bed.machines, name) as node:
        trials = Trials(bed, node)
        trials.trial(None, 0, check=False)  # It opens the connections.
        healthy = trials.measure(None, args.healthy_runs, 0)
        usual_seconds = statistics.median(trial["seconds"] for trial in healthy)

        def show(fault: str, figures: list[report.Figures]) -> None:
            if bed.machines.first:
                print(row(fault, figures, usual_seconds), flush=True)

        show("no fault", healthy)
        for fault in args.faults:
            show(fault, trials.measure(FAULTS[fault], args.runs, usual_seconds))
        if args.outside:
            show("outside", trials.back_to_back(args.outside))


if __name__ == "__main__":
    main()
