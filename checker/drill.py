"""Takes machines in network namespaces through all of checker.steps, and checks the histories."""

import argparse
import os
import subprocess
import sys
import time
from pathlib import Path

from checker.lab import Lab, open_lab
from checker.steps import STEPS

CLIENT = "192.168.0.1"
CORES_EACH = 4
DISK_SIZE = "8G"


class Drill:
    def __init__(self, lab: Lab, folder: Path, flags: list[str]) -> None:
        self.lab, self.folder, self.flags = lab, folder, flags
        for machine in lab.machines:
            image = machine.folder.with_suffix(".image")
            machine.shell(f"""mkfs.ext4 -q -m 0 -E lazy_journal_init {image} {DISK_SIZE} >/dev/null
                              mount -o loop,discard,noinit_itable {image} {machine.folder}
                              rm {image}""")

    def run(self) -> None:
        *steps, stop = STEPS
        try:
            for step in steps:
                if step == "watch":
                    self._partition()
                self._take(step)
                for machine in self.lab.machines if step == "watch" else []:
                    machine.heal()
        finally:
            self._take(stop)

    def _partition(self) -> None:
        minority = [self.lab.named[1], *self.lab.workers[:3]]
        majority = [machine for machine in self.lab.machines if machine not in minority]
        for machine in self.lab.machines:
            machine.drop_from(majority if machine in minority else minority)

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
    args, flags = parser.parse_known_args()
    eshuf, folder = args.eshuf.resolve(), args.folder.resolve()
    folder.mkdir()
    with open_lab(eshuf, folder, args.machines) as lab:
        Drill(lab, folder, [*flags, f"--eshuf={eshuf}", f"--secret-file={folder}/secret"]).run()
    histories = folder.glob("notes-*/*.jsonl")
    sys.exit(subprocess.call([sys.executable, "-m", "checker", "check", *histories]))


if __name__ == "__main__":
    main()
