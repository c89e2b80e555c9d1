"""What a run has taken of its datasets, so that a later stage repeats nothing by mistake.

Each record has one place from 0 to 1, in every pass over its dataset: see docs/internals/order.md.
"""

from collections.abc import Sequence
from itertools import pairwise
from typing import Any, NamedTuple, TypeAlias

from eshuf.errors import RefusedError
from eshuf.match import Fields, Match, digests_in, spellings

_DECIMALS = 9  # Of a repeat.

_Stretches: TypeAlias = Sequence[Sequence[float]]  # The start and end of each, as places.


class _Taking(NamedTuple):
    """By the last epoch that had the dataset. A match saves it as a list."""

    stage: str  # The first digits of `Series._stage`.
    seed: str
    epoch: int
    holdout: str  # Empty without one.
    start: float  # In passes over the dataset. So is the next.
    end: float
    ahead: _Stretches  # Where the records have come once more than elsewhere.
    has_jumped: bool = False  # Other amounts have moved the start since all had come equally often.


class Takings:
    """It keeps only those that bind a later stage: with an unfinished pass, or a holdout."""

    def __init__(self, stage: str, seed: str, match: Match | None) -> None:
        self._stage, self._seed = stage[:16], seed
        saved = match or {}
        self._taken = {name: _Taking(*each) for name, each in saved.get("taken", {}).items()}
        self._digests: dict[str, str] = saved.get("noted", {}) | saved.get("digests", {})

    def add(self, number: int, preview: Fields, *, are_new: bool) -> dict[str, list[Any]]:
        """Notes the epoch of this dry run, and returns what a match saves. Raises RefusedError if
        it would repeat an earlier stage's records, or hold others out. `are_new` is the user's word
        that its unknown datasets are no changed copies."""
        digests = {} if preview.get("only_holdout") else digests_in(preview)
        holdout = (
            "holdout={holdout} by {holdout_by}".format(**preview) if "holdout" in preview else ""
        )
        by_digest = {self._digests.get(name): name for name in self._taken}
        taken, left_out, unknown = dict(self._taken), dict(self._taken), []
        for (name, digest), source in zip(digests.items(), preview["sources"], strict=False):
            start, end = source["start"], round(source["start"] + source["repeat"], _DECIMALS)
            now = _Taking(self._stage, self._seed, number, holdout, start, end, _arc(start, end))
            earlier = self._taken.keys() & {by_digest.get(digest), *spellings(name, preview)}
            if not earlier:
                unknown.append(name)
            for known in sorted(earlier):
                left_out.pop(known, None)
                taken.pop(known, None)
                _require_same_holdout(name, last := self._taken[known], now)
                if self._digests.get(known) == digest and last.seed == now.seed:
                    now = _after(name, last, now)
            if now.holdout or now.ahead:
                taken[name] = now
        if holdout and unknown and not are_new:
            self._refuse_disguised(number, left_out, unknown)
        self._taken, self._digests = taken, self._digests | digests
        return {name: [*each] for name, each in taken.items()}

    def _refuse_disguised(self, number: int, left_out: dict[str, _Taking], new: list[str]) -> None:
        """A changed copy has the held-out records in other places. A run with `mixture` checks the
        datasets of its own stage sooner."""
        missing = [
            name
            for name, last in left_out.items()
            if last.holdout.endswith(" by position") and last.stage != self._stage
        ]
        if missing:
            raise RefusedError(
                f"epoch {number} leaves out {', '.join(missing)[:500]}, of which records are held "
                "out by position. Those would come if a changed copy is among its new datasets: "
                f"{', '.join(new)[:500]}. If they are other data, give `new_sources=True`"
            )


def _require_same_holdout(name: str, last: _Taking, now: _Taking) -> None:
    if last.holdout and last.holdout != now.holdout:
        raise RefusedError(
            f"the run has read {name} with {last.holdout}, and epoch {now.epoch} has "
            f"{now.holdout or 'no holdout'}, so it would mix training and validation records. Give "
            "the same holdout. If you mean to train on those records, give `match={}`"
        )


def _after(name: str, last: _Taking, now: _Taking) -> _Taking:
    """`now` counted together with `last`, which is of the same records in the same order."""
    if last.stage == now.stage and now.epoch <= last.epoch:  # It is resumed, or shuffled again.
        return last
    if not last.ahead:
        return now
    if (now.epoch, now.end) == (last.epoch, last.end):  # Another request has given the same epoch.
        return now._replace(ahead=last.ahead, has_jumped=last.has_jumped)
    counts = _counts([*last.ahead, *now.ahead])
    least, most = min(counts.values()), max(counts.values())
    has_jumped = last.has_jumped or not _goes_on(last, now)
    if has_jumped and most - least > 1:
        raise RefusedError(
            f"the run has taken {name} up to {last.end:g} passes by epoch {last.epoch}, and with "
            f"these amounts epoch {now.epoch} would go from {now.start:g} to {now.end:g}, so "
            "records would come again before others have come. To change amounts, give `mixture`, "
            "with the earlier ones for the earlier epochs, from a checkpoint before they changed. "
            "If you mean to repeat records, give `match={}`"
        )
    ahead: list[list[float]] = []
    for (start, end), count in counts.items():
        if least < count == most:
            ahead.append([ahead.pop()[0] if ahead and ahead[-1][1] == start else start, end])
    return now._replace(ahead=ahead, has_jumped=has_jumped and bool(ahead))


def _goes_on(last: _Taking, now: _Taking) -> bool:
    """Whether `now` starts where `last` ended, or has only skipped epochs, as its user chose."""
    skipped = (now.epoch - last.epoch - 1) * (last.end - last.start)  # At the earlier amounts.
    is_due = not round(last.end + skipped - now.start, _DECIMALS)
    skips = now.start > last.end and (is_due or last.stage == now.stage)
    return skips or _place(now.start) == _place(last.end)


def _place(passes: float) -> float:
    return round(passes % 1, _DECIMALS) % 1


def _arc(start: float, end: float) -> _Stretches:
    """The places that an epoch has once more than the others."""
    start, end = _place(start), _place(end)
    stretches = [[start, end]] if start <= end else [[0, end], [start, 1]]
    return [each for each in stretches if each[0] < each[1]]


def _counts(stretches: _Stretches) -> dict[tuple[float, float], int]:
    """How many of the stretches have each part of a pass, in its order."""
    cuts = sorted({0.0, 1.0}.union(*stretches))
    return {(a, b): sum(start <= a < end for start, end in stretches) for a, b in pairwise(cuts)}
