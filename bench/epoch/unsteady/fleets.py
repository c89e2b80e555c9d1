"""The named fleets. Each is a pure function of a seed, and most take one number."""

import random
from collections.abc import Callable
from dataclasses import dataclass
from itertools import count, takewhile

from bench.epoch.unsteady.ideal import Life

STALL_SECONDS = (0.3, 2.0)
NOTICE_SECONDS = 30


@dataclass(frozen=True)
class Setting:
    workers: int
    speed: float  # Of a usual link, in bytes a second.
    steady_seconds: float  # The ideal of the steady fleet.
    horizon_seconds: float  # Nothing is planned for later.
    seed: int

    def dice(self, purpose: object) -> random.Random:
        """Each purpose has its own, so that fleets which share a fault have the same one."""
        return random.Random(f"{self.seed}/{purpose}")

    def every(self, seconds: float) -> list[float]:
        """From 0 to the horizon."""
        return list(takewhile(lambda x: x < self.horizon_seconds, count(0, seconds)))


def _add_stalls(setting: Setting, fleet: list[Life], share: float) -> list[Life]:
    mean_gap = sum(STALL_SECONDS) / 2 * (1 - share) / share
    for index, life in enumerate(fleet):
        dice, end = setting.dice(index), -100.0  # So that the submit is no special moment.
        while end < setting.horizon_seconds:
            begin = end + dice.expovariate(1 / mean_gap)
            end = begin + dice.uniform(*STALL_SECONDS)
            if end > 0:
                life.stalls.append((max(begin, 0), end))
    return fleet


def _replace(setting: Setting, gap: float, notice: float | None) -> list[Life]:
    fleet, dice = steady(setting), setting.dice("losses")
    staying = list(fleet)
    for moment in setting.every(gap)[1:]:
        leaving = staying.pop(dice.randrange(len(staying)))
        leaving.destroyed = moment + (notice or 0)
        if notice:
            leaving.notice = moment
        fleet.append(Life(setting.speed, joins=moment))
        staying.append(fleet[-1])
    return fleet


def steady(setting: Setting) -> list[Life]:
    """nothing is wrong"""
    return [Life(setting.speed) for _ in range(setting.workers)]


def stalls(setting: Setting, share: float = 0.04) -> list[Life]:
    """each machine is frozen for N of the time, 0.3 to 2 s at once"""
    return _add_stalls(setting, steady(setting), share)


def unequal(setting: Setting, slow: float = 0.6) -> list[Life]:
    """a quarter of the links have N of the speed"""
    fleet = steady(setting)
    for life in setting.dice("slow").sample(fleet, len(fleet) // 4):
        life.speed *= slow
    return fleet


def both(setting: Setting, share: float = 0.04) -> list[Life]:
    """stalls:N and unequal"""
    return _add_stalls(setting, unequal(setting), share)


def mixed(setting: Setting) -> list[Life]:
    """links of 1 : 2 : 4, with the usual sum"""
    weights = [2 ** (index % 3) for index in range(setting.workers)]
    setting.dice("slow").shuffle(weights)
    return [Life(setting.speed * weight * len(weights) / sum(weights)) for weight in weights]


def borrowed(setting: Setting, seconds: float = 10) -> list[Life]:
    """stalls:0.06, and every N s another quarter of the links have a third of the speed"""
    fleet, dice = steady(setting), setting.dice("slow")
    for moment in setting.every(seconds):
        slow = dice.sample(range(len(fleet)), len(fleet) // 4)
        for index, life in enumerate(fleet):
            speed = life.speed / 3 if index in slow else life.speed
            if speed != life.speed_at(moment):
                life.new_speeds.append((moment, speed))
    return _add_stalls(setting, fleet, 0.06)


def busy(setting: Setting) -> list[Life]:
    """steady, but other processes spin on the same cores"""
    return steady(setting)


def lost(setting: Setting, moment: float = 0.9) -> list[Life]:
    """one machine is destroyed, after N times the steady ideal"""
    fleet = steady(setting)
    setting.dice("losses").choice(fleet).destroyed = moment * setting.steady_seconds
    return fleet


def spot(setting: Setting, gap: float = 0.25) -> list[Life]:
    """three waves, N steady ideals apart, each destroy an eighth, and empty machines follow"""
    fleet, dice = steady(setting), setting.dice("losses")
    for wave in (1, 2, 3):
        moment = wave * gap * setting.steady_seconds
        there = [life for life in fleet if life.speed_at(moment)]
        for life in dice.sample(there, setting.workers // 8):
            life.destroyed = moment
            fleet.append(Life(setting.speed, joins=moment + setting.steady_seconds / 10))
    return fleet


def replaced(setting: Setting, seconds: float = 3) -> list[Life]:
    """every N s one machine is destroyed, and an empty one joins"""
    return _replace(setting, seconds, None)


def noticed(setting: Setting, seconds: float = 5) -> list[Life]:
    """every N s one machine gets 30 s of notice, and an empty one joins"""
    return _replace(setting, seconds, NOTICE_SECONDS)


def doubling(setting: Setting, moment: float = 0.2) -> list[Life]:
    """as many empty machines join, after N times the steady ideal"""
    joins = moment * setting.steady_seconds
    return steady(setting) + [Life(setting.speed, joins=joins) for _ in range(setting.workers)]


_STAYING = (steady, stalls, unequal, both, mixed, borrowed, busy)
_CHANGING = (lost, spot, replaced, noticed, doubling)
FLEETS: dict[str, Callable[..., list[Life]]] = {x.__name__: x for x in (*_STAYING, *_CHANGING)}

# These would lose a stored dataset, or could not use new machines to send it.
DEFAULT_DATASETS = {"spot": "cached-s3", "replaced": "cached", "doubling": "cached"}


def plan(fleet: str, setting: Setting) -> list[Life]:
    """`fleet` is NAME or NAME:N."""
    name, *numbers = fleet.split(":")
    return FLEETS[name](setting, *map(float, numbers))


def describe() -> str:
    return "\n".join(
        f"  {':'.join([name, *map(str, make.__defaults__ or ())]):14}{make.__doc__}"
        for name, make in FLEETS.items()
    )
