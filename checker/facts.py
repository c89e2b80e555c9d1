"""What a history shows of each dataset and job: the earliest and the latest that things happened.

A request without an answer may have been applied at any time since it began, or never.
"""

import json
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

from checker import expected
from checker.history import ADDRESS_GRACE_S, FINAL_STATES, Event

NEVER = float("inf")
EXPIRY_ROUNDING_S = 1
REFUSAL_MEMORY_S = 15  # For how long readers may still be told of a source that has been mended.
_AMOUNT_FIELDS = (
    "repeat",
    "weights",
    "size",
    "records",
    "consumed",
    "holdout",
    "holdout_by",
    "only_holdout",
)


@dataclass(frozen=True)
class Violation:
    promise: int  # Its number in docs/guarantees.md.
    what: str
    event: Event


def first_begin(events: Iterable[Event]) -> float:
    return min((event.begin for event in events), default=NEVER)


def first_end(events: Iterable[Event]) -> float:
    return min((event.end for event in events), default=NEVER)


def state_shown(event: Event) -> str | None:
    """Being served data shows a commit as well as being told of it does."""
    if event.kind in ("read", "manifest", "locate"):
        return "committed" if event.ok or event.got.get("bytes") else None
    return event.got.get("state")


def is_after(event: Event, ending: float) -> bool:
    return event.begin > ending + (ADDRESS_GRACE_S if event.via == "address" else 0)


def _mixture(request: dict[str, Any]) -> dict[str, Any]:
    given = {name: request[name] for name in _AMOUNT_FIELDS if name in request}
    return {name: tuple(x) if isinstance(x, list) else x for name, x in given.items()}


def _series(submit: Event) -> str:
    """What the epochs that `keep_last` counts together have in common."""
    sent = submit.sent
    return json.dumps(
        [submit.team, sent["datasets"], sent["seed"], _mixture(sent) | {"consumed": ()}]
    )


@dataclass
class Dataset:
    events: list[Event] = field(default_factory=list)
    forgotten: float = NEVER  # When a restore may have taken it.

    def parts(self) -> list[list[Event]]:
        adds = [event for event in self.events if event.kind == "add"]
        return [[e for e in adds if e.sent["part"] == n] for n in range(adds[0].sent["parts"])]

    def data(self) -> list[expected.Data]:
        return [tuple(sends[0].sent["data"]) for sends in self.parts() if sends]

    def earliest_whole(self) -> float:
        return max(map(first_begin, self.parts()))

    def surely_whole(self) -> float:
        return max(first_end(e for e in sends if e.ok) for sends in self.parts())

    def earliest_removal(self) -> float:
        removals = (event for event in self.events if event.kind == "remove-dataset")
        return min(first_begin(removals), self.forgotten)

    def surely_removed(self) -> float:
        return first_end(e for e in self.events if e.kind == "remove-dataset" and e.ok)

    def explains(self, error: str, begin: float, end: float) -> bool:
        """Whether the error names its file, and that file was spoilt at some time in between."""
        mended = first_end(e for e in self.events if e.kind == "mend-source")
        changes = (e for e in self.events if e.kind == "change-source" and e.begin < end)
        return begin < mended and any(change.sent["file"] in error for change in changes)


class Job:
    """The events of the team that submitted it, and those of strangers."""

    def __init__(self, events: list[Event]) -> None:
        self.submit = next(event for event in events if event.kind == "submit")
        self.events = [event for event in events if event.team == self.submit.team]
        self.strangers = [event for event in events if event.team != self.submit.team]
        self.earliest_retirement = self.retirement_due = NEVER  # By `keep_last` or an expiry.
        self.forgotten = NEVER  # When a restore may have taken it.
        self.surely_removed = first_end(event for event in self.of("remove") if event.ok)
        self.surely_committed = first_end(self.showing("committed"))
        self.surely_ended = first_end(self.showing(*FINAL_STATES))

    @property
    def earliest_removal(self) -> float:
        return min(first_begin(self.of("remove")), self.earliest_retirement, self.forgotten)

    def retire(self, submits: list[Event], jobs: list["Job"]) -> None:
        """Takes the submissions and the jobs of its series, in order."""
        request = self.submit.sent
        if seconds := request.get("expire_after_seconds"):
            asked = first_begin(event for event in submits if event.sent == request)
            uncommitted = max([asked, *(e.begin for e in self.showing("queued", "running"))])
            self.earliest_retirement = uncommitted + seconds - EXPIRY_ROUNDING_S
            self.retirement_due = self.surely_committed + seconds
        elif keep := request.get("keep_last"):
            maybe_later = [
                event.begin
                for event in submits
                if "keep_last" in event.sent and event.sent != request
                if not event.ok or event.end > self.submit.begin
            ]
            surely_later = [
                job.surely_committed
                for job in jobs
                if "keep_last" in job.submit.sent and job.submit.begin > self.submit.end
            ]
            self.earliest_retirement = [*maybe_later, *[NEVER] * keep][keep - 1]
            self.retirement_due = sorted([*surely_later, *[NEVER] * keep])[keep - 1]

    def of(self, *kinds: str) -> list[Event]:
        return [event for event in self.events if event.kind in kinds]

    def showing(self, *states: str) -> list[Event]:
        return [event for event in self.events if state_shown(event) in states]

    def under_way_at(self, time: float) -> bool:
        return self.submit.end <= time < min(self.surely_ended, self.earliest_removal)


class History:
    def __init__(self, events: list[Event]) -> None:
        self.events = events
        self.calm = {event.team: event.begin for event in events if event.kind == "calm"}
        self.faults = [event for event in events if event.kind == "fault"]
        self.datasets: dict[tuple[str, str], Dataset] = defaultdict(Dataset)
        self.withdrawals: dict[str, list[Event]] = defaultdict(list)
        for event in events:
            if event.kind == "withdraw":
                self.withdrawals[event.grant].append(event)
        self._restores, self._confirmations = self.of("restore"), self.of("confirm")
        by_job = defaultdict(list)
        for event in events:
            if event.job and not self._is_rightly_refused(event) and not self.is_shut_out(event):
                by_job[event.job].append(event)
            if "dataset" in event.sent:
                self.datasets[event.team, event.sent["dataset"]].events.append(event)
        backups = [event.begin for event in self.of("backup") if event.ok]
        self._rollbacks = [
            (max(x for x in backups if x < loss.begin), loss.begin) for loss in self.of("loss")
        ]
        self.jobs = [Job(self._without_reruns(its)) for its in by_job.values()]
        self._retire_jobs()
        for job in self.jobs:
            job.forgotten = self.undoing(job.submit)
        for dataset in self.datasets.values():
            added = (next((e for e in sends if e.ok), None) for sends in dataset.parts())
            dataset.forgotten = min(map(self.undoing, filter(None, added)), default=NEVER)

    def undoing(self, event: Event) -> float:
        """When the metadata was lost, if the backup may lack what this event did or saw."""
        losses = (loss for backup, loss in self._rollbacks if backup < event.end)
        return min((loss for loss in losses if event.begin < loss), default=NEVER)

    def _without_reruns(self, events: list[Event]) -> list[Event]:
        """A job that commits after a backup runs again, and cannot be read meanwhile."""
        commits = [event for event in events if state_shown(event) == "committed"]
        if not commits:
            return events
        loss = self.undoing(min(commits, key=lambda event: event.end))
        again = first_end(event for event in commits if event.begin > loss)

        def is_of_rerun(event: Event) -> bool:
            is_refused = event.status in (0, 409) and not state_shown(event)
            is_read = event.kind in ("read", "manifest")
            shows = is_refused if is_read else state_shown(event) in ("queued", "running")
            return shows and loss < event.end and event.begin < again

        return [events[0], *(event for event in events[1:] if not is_of_rerun(event))]

    def of(self, *kinds: str) -> list[Event]:
        return [event for event in self.events if event.kind in kinds]

    def may_be_closed(self, event: Event) -> bool:
        """Whether it overlaps the time from a restore's beginning to its teams' confirmation."""
        return any(
            restore.begin < event.end
            and event.begin < first_end(e for e in self._confirmations_after(restore) if e.ok)
            for restore in self._restores
        )

    def is_surely_closed(self, event: Event) -> bool:
        return any(
            restore.ok
            and restore.end < event.begin
            and event.end < first_begin(self._confirmations_after(restore))
            for restore in self._restores
        )

    def _confirmations_after(self, restore: Event) -> list[Event]:
        return [event for event in self._confirmations if event.begin > restore.begin]

    def is_shut_out(self, event: Event) -> bool:
        """Whether it is a team's request that was refused, perhaps since the team was closed."""
        is_refused = event.status in (401, 403) or "closed after a restore" in event.error
        return is_refused and bool(event.team) and self.may_be_closed(event)

    def _retire_jobs(self) -> None:
        submits, jobs = defaultdict(list), defaultdict(list)
        for submit in self.of("submit"):
            submits[_series(submit)].append(submit)
        for job in self.jobs:
            jobs[_series(job.submit)].append(job)
        for series, its_jobs in jobs.items():
            for job in its_jobs:
                job.retire(submits[series], its_jobs)

    def _is_rightly_refused(self, event: Event) -> bool:
        """A restore ends the addresses that were signed before it."""
        asked = event.sent.get("asked", NEVER)
        restores = (e for e in self._restores if event.status == 403 and asked < e.end)
        return not state_shown(event) and event.end > first_begin(
            [*self.withdrawals[event.grant], *restores]
        )

    def is_too_late(self, event: Event) -> bool:
        """Whether its token or share had surely ended."""
        return is_after(event, first_end(e for e in self.withdrawals[event.grant] if e.ok))

    def inputs(self, submit: Event) -> list[Dataset]:
        return [self.datasets[submit.team, name] for name in submit.sent["datasets"]]

    def recipe(self, job: Job) -> expected.Recipe:
        request = job.submit.sent
        return expected.Recipe(
            sources=tuple(tuple(dataset.data()) for dataset in self.inputs(job.submit)),
            seed=request["seed"],
            epoch=request["epoch"],
            shards=request["shards"],
            **_mixture(request),
        )
