"""What a run has taken of its datasets, so that a later stage repeats nothing by mistake."""

import math
from typing import Any, NamedTuple

from eshuf.errors import RefusedError
from eshuf.match import Fields, Match, digests_in, spellings

_ROUNDING = 1e-8  # Repeats have nine decimals.


class _Taking(NamedTuple):
    """By the last epoch that had the dataset. A match saves it as a list."""

    stage: str  # The first digits of `Series._stage`.
    seed: str
    epoch: int
    holdout: str  # Empty without one.
    start: float  # In passes over the dataset, as are all the rest.
    end: float
    stretches: list[list[float]]  # The start and end of all that the run has taken, without gaps.


class Takings:
    """It keeps only those that bind a later stage: they end within a pass, or have a holdout."""

    def __init__(self, stage: str, seed: str, match: Match | None) -> None:
        self._stage, self._seed = stage[:16], seed
        saved = match or {}
        self._taken = {name: _Taking(*each) for name, each in saved.get("taken", {}).items()}
        self._digests: dict[str, str] = saved.get("noted", {}) | saved.get("digests", {})

    def add(self, number: int, preview: Fields) -> dict[str, list[Any]]:
        """Notes the epoch of this dry run, and returns what a match saves. Raises RefusedError if
        it would repeat an earlier stage's records, or hold others out."""
        digests = {} if preview.get("only_holdout") else digests_in(preview)
        holdout = (
            "holdout={holdout} by {holdout_by}".format(**preview) if "holdout" in preview else ""
        )
        by_digest = {self._digests.get(name): name for name in self._taken}
        taken = dict(self._taken)
        for (name, digest), source in zip(digests.items(), preview["sources"], strict=False):
            start, end = source["start"], round(source["start"] + source["repeat"], 9)
            now = _Taking(self._stage, self._seed, number, holdout, start, end, [[start, end]])
            for known in sorted(
                self._taken.keys() & {by_digest.get(digest), *spellings(name, preview)}
            ):
                taken.pop(known, None)
                _require_same_holdout(name, last := self._taken[known], now)
                if self._digests.get(known) == digest and last.seed == now.seed:
                    now = _after(name, last, now)
            if now.holdout or not _is_whole(now.end):
                taken[name] = now
        self._taken, self._digests = taken, self._digests | digests
        return {name: [*each] for name, each in taken.items()}


def _require_same_holdout(name: str, last: _Taking, now: _Taking) -> None:
    if last.holdout and last.holdout != now.holdout:
        raise RefusedError(
            f"the run has read {name} with {last.holdout}, and epoch {now.epoch} has "
            f"{now.holdout or 'no holdout'}, so it would mix training and validation records. Give "
            "the same holdout. If you mean to train on those records, leave out `match`"
        )


def _after(name: str, last: _Taking, now: _Taking) -> _Taking:
    """`now` with the stretches of `last`, which is of the same records in the same order."""
    if last.stage == now.stage and now.epoch <= last.epoch:  # It is resumed, or shuffled again.
        return last
    if _is_whole(last.end) or _is_whole(now.end - now.start):  # Each record comes equally often.
        return now
    if (now.epoch, now.end) != (last.epoch, last.end) and _repeats_early(last, now):
        raise RefusedError(
            f"the run has taken {name} up to {last.end:g} passes by epoch {last.epoch}, and with "
            f"these amounts epoch {now.epoch} would start at {now.start:g}, so records would come "
            "again before others have come. To change amounts, give `mixture`, with the earlier "
            "ones for the earlier epochs. If you mean to repeat records, leave out `match`"
        )
    joined: list[list[float]] = []
    for start, end in sorted([*last.stretches, *now.stretches]):
        if joined and start < joined[-1][1] + _ROUNDING:
            joined[-1] = [joined[-1][0], max(end, joined[-1][1])]
        elif end > math.floor(now.start):  # Earlier passes are over.
            joined.append([start, end])
    return now._replace(stretches=joined)


def _repeats_early(last: _Taking, now: _Taking) -> bool:
    """Each pass has all records in another order, so one that is begun early repeats some too. An
    equal repeat only skips epochs."""
    if any(min(end, now.end) - max(start, now.start) > _ROUNDING for start, end in last.stretches):
        return True
    is_within_pass = math.floor(last.end) <= now.start and now.end <= math.ceil(last.end)
    is_next = abs(now.start - last.end) < _ROUNDING
    is_equal = abs((now.end - now.start) - (last.end - last.start)) < _ROUNDING
    skips = now.start > last.end and (is_equal or last.stage == now.stage)
    return not (is_within_pass or is_next or skips)


def _is_whole(passes: float) -> bool:
    return abs(passes - round(passes)) < _ROUNDING
