"""Takes machines in network namespaces through all of checker.steps, and checks the histories."""

import argparse
import os
import random
import subprocess
import sys
import time
from pathlib import Path

from checker.history import Recorder, now
from checker.lab import Lab, open_lab
from checker.steps import STEPS, STORM_S
from checker.storm import SHORT_S, draw_length, label

CLIENT = "192.168.0.1"
CORES_EACH = 4
DISK_SIZE = "8G"
SLOW_MBIT_S = (16, 48)  # The links of two machines in the step `split`.
# Also after these steps, copies are counted.
COUNTED = ("churn", "lose-drained", "notice", "maintain", "restore")


class Drill:
    def __init__(self, lab: Lab, folder: Path, flags: list[str], storm_s: float) -> None:
        self.lab, self.folder, self.storm_s = lab, folder, storm_s
        self.flags = [*flags, f"--storm-seconds={storm_s}"]
        for machine in lab.machines:
            image = machine.folder.with_suffix(".image")
            machine.shell(f"""mkfs.ext4 -q -m 0 -E lazy_journal_init {image} {DISK_SIZE} >/dev/null
                              mount -o loop,discard,noinit_itable {image} {machine.folder}
                              rm {image}""")

    def run(self, left_out: list[str]) -> None:
        *steps, stop = (step for step in STEPS if step not in left_out)
        try:
            for step in steps:
                if step == "watch":
                    self._partition()
                slow = list(zip(self.lab.workers, SLOW_MBIT_S, strict=False)) * (step == "split")
                for machine, mbit_per_second in slow:
                    machine.limit_link(mbit_per_second)
                self._take(step)
                for machine, _ in slow:
                    machine.limit_link(None)
                for machine in self.lab.machines if step == "watch" else []:
                    machine.heal()
                for extra in ("calm", "count") if step in COUNTED else ():
                    self._take(extra)
        finally:
            self._take(stop)

    def _partition(self) -> None:
        minority = [self.lab.named[1], *self.lab.workers[:3]]
        majority = [machine for machine in self.lab.machines if machine not in minority]
        for machine in self.lab.machines:
            machine.drop_from(majority if machine in minority else minority)

    def _break_links(self, seconds: float) -> None:
        machines = random.sample(self.lab.machines, len(self.lab.machines))
        count = random.randint(1, len(machines) // 4)
        few, others = machines[:count], machines[count:]
        kind = random.choice(["a partition", "a one-way partition", "a feud", "lost packets"])
        if kind == "a feud":
            others = others[: len(others) // 3]
        begin = now()
        for machine in few:
            if kind == "lost packets":
                machine.filter("input", "iifname eth0 numgen random mod 10 == 0")
            else:
                machine.drop_from(others)
        for machine in others if kind == "a partition" else []:
            machine.drop_from(few)
        time.sleep(seconds)
        if sum(machine.heal() for machine in machines):
            name = label(f"storm: {kind}", seconds)
            Recorder(self.folder / "notes-0/links.jsonl").note_fault(name, begin)
        time.sleep(random.uniform(*SHORT_S))

    def _take(self, step: str) -> None:
        machines, cores = self.lab.machines, sorted(os.sched_getaffinity(0))
        began = time.monotonic()

        def part(number: int, disk: Path) -> list[str]:
            return [
                *(sys.executable, "-m", "checker.steps", step, f"--me={number}", *self.flags),
                f"--machines={','.join(machine.address for machine in machines)},{CLIENT}",
                *(f"--disk={disk}", f"--folder={self.folder}/notes-{number}"),
            ]

        commands = [part(len(machines), self.folder / "bucket")]
        for number, machine in enumerate(machines):
            own = (cores[(number * CORES_EACH + n) % len(cores)] for n in range(CORES_EACH))
            pinned = ["taskset", "--cpu-list", ",".join(map(str, own))]
            commands.append(
                [*machine.enter, f"--wd={Path.cwd()}", *pinned, *part(number, machine.folder)]
            )
        processes = list(map(subprocess.Popen, commands))
        while step == "storm" and any(process.poll() is None for process in processes):
            self._break_links(draw_length(began + self.storm_s - time.monotonic()))
        failures = sum(process.wait() != 0 for process in processes)
        print(f"{step:<16}{time.monotonic() - began:4.0f} s", flush=True)
        if failures:
            raise RuntimeError(f"{step} failed on {failures} machines")


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python3 -m checker.drill",
        description=__doc__,
        epilog="Other flags, such as --workers-each, --memory and --minio, go to each step.",
    )
    parser.add_argument("eshuf", type=Path)
    parser.add_argument("folder", type=Path, help="a new one, for the disks and the histories")
    parser.add_argument("--machines", type=int, default=20, help="with workers")
    parser.add_argument("--storm-seconds", type=float, default=STORM_S)
    parser.add_argument("--without", nargs="+", default=[], choices=STEPS, metavar="STEP")
    args, flags = parser.parse_known_args()
    eshuf, folder = args.eshuf.resolve(), args.folder.resolve()
    folder.mkdir()
    os.environ["PYTHONPATH"] = str(Path(__file__).parents[1] / "python")
    with open_lab(eshuf, folder, args.machines) as lab:
        flags += [f"--eshuf={eshuf}", f"--secret-file={folder}/secret"]
        Drill(lab, folder, flags, args.storm_seconds).run(args.without)
    histories = folder.glob("notes-*/*.jsonl")
    sys.exit(subprocess.call([sys.executable, "-m", "checker", "check", *histories]))


if __name__ == "__main__":
    main()
