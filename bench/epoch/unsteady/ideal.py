"""What happens to each machine during a job, and the shortest time that this leaves for the job."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from math import inf


@dataclass
class Life:
    """One machine. Times are seconds after the submit, and speeds are bytes a second, each way."""

    speed: float
    new_speeds: list[tuple[float, float]] = field(default_factory=list)  # From when; in order.
    stalls: list[tuple[float, float]] = field(default_factory=list)  # From when, until when.
    joins: float = 0  # A machine that joins later than 0 comes empty.
    notice: float = inf
    destroyed: float = inf

    def speed_at(self, moment: float) -> float:
        stalled = any(begin <= moment < end for begin, end in self.stalls)
        if stalled or not self.joins <= moment < self.destroyed:
            return 0
        return [self.speed, *(speed for since, speed in self.new_speeds if since <= moment)][-1]

    def changes(self) -> set[float]:
        stalls = (moment for stall in self.stalls for moment in stall)
        return {self.joins, self.destroyed, *stalls, *(since for since, _ in self.new_speeds)}


def ideal_seconds(wire_bytes: float, fleet: Sequence[Life], cache_bytes_each: float = 0) -> float:
    """The time in which the links that are there move each byte once, and each lost byte once more.

    A destroyed machine loses all that it has received. One that was there from the start also loses
    `cache_bytes_each`. The result is infinite if the fleet never holds all bytes at once.
    """
    received, now = [0.0] * len(fleet), 0.0
    for change in sorted({inf}.union(*(life.changes() for life in fleet))):
        speeds = [life.speed_at(now) for life in fleet]
        if sum(speeds) and (end := now + (wire_bytes - sum(received)) / sum(speeds)) <= change:
            return end
        for index, life in enumerate(fleet):
            received[index] += speeds[index] * (change - now)
            if life.destroyed == change:
                received[index] = 0
                wire_bytes += cache_bytes_each if life.joins == 0 else 0
        now = change
    return inf
