"""Faults that come at random times, so that those of several machines overlap."""

import random
import time
from collections.abc import Callable, Sequence

LONGEST_S = 25
START_S = 3  # For a server that has just been started.

Fault = Callable[[float], None]  # It lasts so many seconds, and is undone when it returns.


def rage(faults: Sequence[Fault], seconds: float, share: float) -> None:
    """One of the faults is in force for about that share of the time."""
    end, mean_calm = time.monotonic() + seconds, LONGEST_S / 2 * (1 / share - 1)
    while time.monotonic() + (calm := START_S + random.expovariate(1 / mean_calm)) < end:
        time.sleep(calm)
        random.choice(faults)(random.uniform(0, LONGEST_S))
