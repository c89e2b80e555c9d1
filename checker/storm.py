"""Faults that come at random times, so that those of several machines overlap."""

import random
import time
from collections.abc import Callable, Sequence

SHORT_S = (0, 25)
LONG_S = (65, 130)  # Past the minute for which commands and the healer wait.
LONG_SHARE = 0.15
START_S = 3  # For a server that has just been started.

Fault = Callable[[float], None]  # It lasts so many seconds, and is undone when it returns.


def draw_length(seconds_left: float) -> float:
    """A long one only if the storm has time for it."""
    long = random.uniform(*LONG_S)
    is_long = random.random() < LONG_SHARE and long < seconds_left
    return long if is_long else random.uniform(*SHORT_S)


def label(fault: str, seconds: float) -> str:
    return f"{fault}, for over a minute" if seconds >= LONG_S[0] else fault


def rage(faults: Sequence[Fault], seconds: float, share: float) -> None:
    """One of the faults is in force for at least about that share of the time."""
    end, mean_calm = time.monotonic() + seconds, SHORT_S[1] / 2 * (1 / share - 1)
    while time.monotonic() + (calm := START_S + random.expovariate(1 / mean_calm)) < end:
        time.sleep(calm)
        random.choice(faults)(draw_length(end - time.monotonic()))
