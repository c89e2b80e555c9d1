"""Times commands, and prints a row for each way."""

import os
import statistics
import subprocess
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from bench.common import report

TICKS = os.sysconf("SC_CLK_TCK")


def busy_seconds() -> float:
    """Of the cores that this process may use, whoever has used them."""
    ours = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    return sum(int(row[i]) for row in rows if row[0] in ours for i in (1, 2, 3, 6, 7)) / TICKS


def loop_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/task/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / TICKS


def measure(
    words: Sequence[object],
    environment: Mapping[str, str] | None = None,
    workers: Sequence[int] = (),
    keeps_output: bool = True,
) -> tuple[report.Figures, str]:
    """`loop` is the share of the time for which the busiest worker's event loop ran."""
    loops, busy, start = list(map(loop_seconds, workers)), busy_seconds(), time.monotonic()
    output = subprocess.PIPE if keeps_output else subprocess.DEVNULL
    done = subprocess.run(list(map(str, words)), env=environment, stdout=output, check=True)
    seconds = time.monotonic() - start
    loop = max((loop_seconds(p) - was for p, was in zip(workers, loops, strict=True)), default=0)
    figures = {"seconds": seconds, "cpu_seconds": busy_seconds() - busy, "loop": loop / seconds}
    return figures, (done.stdout or b"").decode()


@dataclass
class Table:
    title: str
    data_bytes: int
    rows: dict[str, list[report.Figures]] = field(default_factory=dict)

    def add(self, name: str, figures: report.Figures) -> None:
        report.log_run(f"{self.title}, {name}", figures, warmup=False)
        self.rows.setdefault(name, []).append(figures)

    def show(self) -> None:
        gigabytes = self.data_bytes / 1e9
        print(f"{self.title}, {gigabytes:.2g} GB | seconds (range) | GB/s | CPU-s a GB | loop")
        for name, runs in sorted(self.rows.items()):
            median = {key: statistics.median(run[key] for run in runs) for key in runs[0]}
            times = sorted(run["seconds"] for run in runs)
            cells = [name, f"{median['seconds']:.3g} ({times[0]:.3g} to {times[-1]:.3g})"]
            if gigabytes > 0.1:  # The kernel counts processor time in hundredths of a second.
                cells += [f"{gigabytes / median['seconds']:.2g}"]
                cells += [f"{median['cpu_seconds'] / gigabytes:.1f}", f"{median['loop']:.0%}"]
            print(*cells, sep=" | ", flush=True)
