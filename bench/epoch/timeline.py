"""Where a job's time goes, from the kernel's counters on each machine that has a worker."""

import statistics
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import pairwise

from bench.common.report import Figures

INTERVAL_SECONDS = 0.5
PHASES = {"read": "reading", "sent": "sending", "received": "receiving", "written": "writing"}
DONE = 0.98  # A machine has ended a phase once it has moved this share of its bytes.
FULL = 0.8  # A link, disk or processor is the limit while it runs at this share of its capacity.
IDLE = 0.25  # A link is idle below this share.


@dataclass(frozen=True)
class Caps:
    """Of a machine that has a worker. The link's and the disk's are bytes a second, each way."""

    link: float
    disk: float
    cores: int


@contextmanager
def sampling(counters: Callable[[], Figures]) -> Iterator[list[Figures]]:
    """Fills the list with what the counters have gained since the start, and when."""
    samples: list[Figures] = []
    first, start, ended = counters(), time.monotonic(), threading.Event()

    def sample() -> None:
        gained = {name: round(value - first[name], 2) for name, value in counters().items()}
        samples.append(gained | {"at": round(time.monotonic() - start, 2)})

    def keep_sampling() -> None:
        while not ended.wait(INTERVAL_SECONDS):
            sample()

    sample()
    thread = threading.Thread(target=keep_sampling)
    thread.start()
    try:
        yield samples
    finally:
        ended.set()
        thread.join()
        sample()


def end_of(samples: list[Figures], counter: str) -> float:
    return next(s["at"] for s in samples if s[counter] >= DONE * samples[-1][counter])


def activity(rates: Figures, caps: Caps) -> str:
    """What held a machine back in one interval. The first cause that fits counts."""
    cores = caps.cores
    sends, receives = rates["sent"] / caps.link, rates["received"] / caps.link
    causes = {
        "receiving at the link's rate": receives >= FULL,
        "sending at the link's rate": sends >= FULL,
        "computing, or waiting for its host's processor": rates["cpu"] + rates["stolen"]
        >= FULL * cores,
        "on disk": max(rates["read"], rates["written"]) >= FULL * caps.disk,
        "waiting, with both directions idle": max(sends, receives) < IDLE,
        "waiting for senders": receives < IDLE,
        "waiting for receivers or for work": sends < IDLE,
    }
    return next((cause for cause, fits in causes.items() if fits), "waiting, with links part used")


def activities(samples: list[Figures], until: float, caps: Caps) -> dict[str, float]:
    seconds: dict[str, float] = {}
    for before, after in pairwise(samples):
        if (span := after["at"] - before["at"]) > 0 and before["at"] < until:
            cause = activity({name: (after[name] - before[name]) / span for name in after}, caps)
            seconds[cause] = seconds.get(cause, 0) + min(span, until - before["at"])
    return seconds


def why_last(samples: list[Figures], usual: Figures, caps: Caps) -> str:
    total = samples[-1]
    if total["received"] > 1.15 * usual["received"]:
        return "more work"
    if total["stolen"] > 1.5 * usual["stolen"] or total["cpu"] > 1.5 * usual["cpu"]:
        return "a slower machine"
    spent = activities(samples, end_of(samples, "written"), caps)
    waited = sum(seconds for cause, seconds in spent.items() if cause.startswith("waiting"))
    return "waiting for others" if waited > sum(spent.values()) / 4 else "busy to the end"


def marks(values: list[float]) -> tuple[float, float, float]:
    """Of half of the values, of nine tenths, and of all."""
    ordered = sorted(values)
    return ordered[len(ordered) // 2], ordered[len(ordered) * 9 // 10], ordered[-1]


def table(machines: list[list[Figures]], caps: Caps) -> str:
    """In Markdown, with a row for each finding."""
    usual = {name: statistics.median(m[-1][name] for m in machines) for name in machines[0][-1]}
    rows = {}
    for counter, phase in PHASES.items():
        half, most, last = marks([end_of(samples, counter) for samples in machines])
        rows[f"{phase} has ended on half; 90%; all"] = f"{half:.1f}; {most:.1f}; {last:.1f} s"
    most = marks([end_of(samples, "written") for samples in machines])[1]
    spent = [activities(samples, most, caps) for samples in machines]
    for cause in sorted({cause for each in spent for cause in each}):
        share = statistics.fmean(each.get(cause, 0) for each in spent) / most
        rows[f"up to the 90%: {cause}"] = f"{share:.0%}"
    late = [samples for samples in machines if end_of(samples, "written") >= most]
    reasons = Counter(why_last(samples, usual, caps) for samples in late).most_common()
    rows["why the last tenth were last"] = ", ".join(f"{why} ({n})" for why, n in reasons)
    for name, unit in (("cpu", "CPU-seconds"), ("stolen", "seconds taken by the host")):
        half, most, last = marks([samples[-1][name] for samples in machines])
        rows[f"{unit}: median; 90%; most"] = f"{half:.1f}; {most:.1f}; {last:.1f}"
    return "\n".join(f"| {finding} | {value} |" for finding, value in rows.items())
