"""Judges a history by the numbered promises of docs/guarantees.md."""

import json
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import chain, groupby, pairwise

from checker import census, content
from checker.facts import (
    NEVER,
    REFUSAL_MEMORY_S,
    History,
    Job,
    Violation,
    first_begin,
    first_end,
    is_after,
    state_shown,
)
from checker.history import FINAL_STATES, Event

COMMAND_PATIENCE_S = 60
START_S = 10
UNEXPLAINED_WAIT_S = 30
RETIREMENT_DELAY_S = 120


def _check_refusals(_: History, job: Job) -> Iterator[Violation]:
    uncommitted = job.showing("queued", "running", "failed", "cancelled")
    last_uncommitted = max((event.begin for event in uncommitted), default=-NEVER)
    never_committed = bool(job.showing("failed", "cancelled"))
    for read in job.of("read", "manifest", "locate"):
        if state_shown(read) and (never_committed or read.end < last_uncommitted):
            yield Violation(3, "an uncommitted job was read", read)


def _check_finality(_: History, job: Job) -> Iterator[Violation]:
    told = [event for event in job.events if "state" in event.got]
    ends = [event for event in told if event.got["state"] in FINAL_STATES]
    if first := min(ends, key=lambda event: event.end, default=None):
        for event in told:
            is_later = event.begin > first.end or event.got["state"] in FINAL_STATES
            if is_later and event.got["state"] != first.got["state"]:
                yield Violation(4, f"the job was {first.got['state']} before", event)
    for event in job.of("read", "manifest"):
        if event.status == 409 and event.begin > job.surely_committed:
            yield Violation(4, "a committed job was refused as uncommitted", event)
    for event in job.showing("cancelled")[:1]:
        if event.end < min(first_begin(job.of("cancel")), job.earliest_removal):
            yield Violation(4, "nobody had cancelled the job", event)


def _is_kept_to_the_end(history: History, job: Job) -> bool:
    calm = history.calm.get(job.submit.team, NEVER)
    return job.surely_committed < NEVER and calm < job.earliest_removal


def _check_job_is_kept(history: History, job: Job) -> Iterator[Violation]:
    for event in job.events:
        others = (e for e in job.of("remove") if e is not event)
        may_be_gone = min(first_begin(others), job.earliest_retirement, job.forgotten)
        if event.status == 404 and event.end < may_be_gone:
            yield Violation(6, "a job that nobody had removed was gone", event)
    whole = [read for read in job.of("read") if read.ok and read.sent == {"shard": None}]
    calm = history.calm.get(job.submit.team, NEVER)
    if _is_kept_to_the_end(history, job) and not any(read.begin > calm for read in whole):
        yield Violation(6, "a committed epoch could not be read after the faults", job.submit)


def _check_visibility(_: History, job: Job) -> Iterator[Violation]:
    for event in job.strangers:
        if state_shown(event) or event.status in (409, 416):
            yield Violation(9, "another team saw the job", event)
    gone = first_end(event for event in job.of("status") if event.status == 404)
    for event in job.events:
        if state_shown(event) and is_after(event, min(job.surely_removed, gone)):
            yield Violation(9, "a removed job was seen again", event)


def _check_rights(history: History, job: Job) -> Iterator[Violation]:
    for event in job.events:
        if history.is_too_late(event):
            yield Violation(12, "a token, share or address worked after its end", event)
        if event.status in (401, 403) and event.end < job.earliest_removal:
            yield Violation(12, "a token, share or address was refused before its end", event)


def _check_job_ends(history: History, job: Job) -> Iterator[Violation]:
    for event in job.showing("failed")[:1]:
        error, inputs = event.got.get("error", ""), history.inputs(job.submit)
        if not any(x.explains(error, job.submit.begin, job.surely_ended) for x in inputs):
            yield Violation(10, "the job failed, and named no input that was gone", event)
    if job.surely_ended == NEVER and job.earliest_removal > history.calm.get(job.submit.team, 0):
        yield Violation(10, "the job did not end after the faults", job.submit)


def _check_waits_are_explained(_: History, job: Job) -> Iterator[Violation]:
    for is_unexplained, its in groupby(
        job.of("status"), lambda e: e.got.get("state") == "queued" and not e.got.get("waiting_for")
    ):
        events = list(its)
        if is_unexplained and events[-1].begin - events[0].end > UNEXPLAINED_WAIT_S:
            yield Violation(10, "the job stayed queued and did not say why", events[-1])


def _check_retention(history: History, job: Job) -> Iterator[Violation]:
    """A wrong clock may put an expiry off, but only by its error."""
    for event in [e for e in job.showing("committed") if "state" in e.got][-1:]:
        faults = (fault for fault in history.faults if fault.begin < event.end)
        error = max((abs(fault.sent.get("clock_error_s", 0)) for fault in faults), default=0)
        kept_until = max(event.begin, event.got.get("expires", 0) - error)
        if kept_until > job.retirement_due + RETIREMENT_DELAY_S:
            yield Violation(13, "the epoch outlasted its expiry or its successors", event)


def _check_export(_: History, job: Job) -> Iterator[Violation]:
    for event in job.of("export")[-1:]:
        if event.got["export"] != "done":
            yield Violation(14, "an export that was repeated did not finish", event)


def _check_copies(history: History, job: Job) -> Iterator[Violation]:
    if _is_kept_to_the_end(history, job):
        calm = history.calm[job.submit.team]
        if not any(e.got.get("all_copies") for e in job.of("status") if e.begin > calm):
            yield Violation(15, "the epoch lacked copies after the faults", job.submit)
        if not any(event.ok for event in job.of("verify")):
            yield Violation(15, "the epoch's copies could not be verified", job.submit)


def _check_administration(history: History) -> Iterator[Violation]:
    """Each of these is repeated until it comes out well, so the last attempt counts."""
    asked = history.of("disk", "healing", "drain", "maintain", "backup", "restore", "orphans")
    asked += history.of("confirm")
    for event in {(e.kind, e.sent.get("target")): e for e in asked}.values():
        if event.kind == "disk" and event.got["blobs"]:
            yield Violation(9, "space did not come back", event)
        elif event.kind == "healing" and (not event.ok or any(event.got.values())):
            yield Violation(15, "datasets lacked copies after the faults", event)
        elif not event.ok:
            promise = 16 if event.kind in ("drain", "maintain") else 17
            yield Violation(promise, f"no {event.kind} ended", event)


def _check_notices(history: History) -> Iterator[Violation]:
    for event in history.of("notice"):
        if not event.ok:
            yield Violation(16, "a machine was not drained within its notice", event)


def _check_restored_tokens(history: History) -> Iterator[Violation]:
    for event in history.of("token"):
        if event.ok and history.is_too_late(event):
            yield Violation(12, "a restore brought back a revoked token", event)
        elif event.status == 401 and not event.grant and not history.may_be_closed(event):
            yield Violation(17, "a token that was given back was refused", event)
    for event in history.of("token", "submit", "status"):
        if event.ok and (event.team or event.kind == "token") and history.is_surely_closed(event):
            yield Violation(12, "a token worked before its team was confirmed", event)


def _check_memory(history: History) -> Iterator[Violation]:
    over = [e for e in history.of("memory") if e.got["peak_rss_bytes"] > e.got["memory_bytes"]]
    for event in {event.got["name"]: event for event in over}.values():
        yield Violation(18, "a worker passed its memory", event)
    for event in history.of("log"):
        if event.got["crashes"]:  # As a worker does whose allocation meets the limit.
            yield Violation(18, "a process ended by itself", event)


def _check_repeatability(history: History) -> Iterator[Violation]:
    seen: dict[object, str] = {}
    for job in history.jobs:
        recipe = history.recipe(job)
        for event in job.of("manifest", "read"):
            value = event.got.get("text") or event.got.get("etag")
            if value and seen.setdefault((recipe, event.sent.get("shard")), value) != value:
                yield Violation(2, "the same input and seed gave another manifest or ETag", event)


def _check_datasets(history: History) -> Iterator[Violation]:
    for submit in history.of("submit"):
        inputs = history.inputs(submit)
        if submit.ok and any(submit.end < dataset.earliest_whole() for dataset in inputs):
            yield Violation(7, "a dataset was used before all its parts were sent", submit)
        there = (
            x.surely_whole() < submit.begin and submit.end < x.earliest_removal() for x in inputs
        )
        if submit.status in (400, 404, 409) and all(there):
            yield Violation(6, "a dataset that was added could not be used", submit)
    for dataset in history.datasets.values():
        for sends in dataset.parts():
            for event in sends:
                if event.ok and event.sent["data"] != sends[0].sent["data"]:
                    yield Violation(7, "a different part was accepted", event)


def _check_removed_datasets(history: History) -> Iterator[Violation]:
    first_asked: dict[tuple[str, str], float] = {}
    for submit in history.of("submit"):
        begin = first_asked.setdefault((submit.team, json.dumps(submit.sent)), submit.begin)
        if submit.ok and any(x.surely_removed() < begin for x in history.inputs(submit)):
            yield Violation(7, "a removed dataset was given a new job", submit)


def _check_submissions(history: History) -> Iterator[Violation]:
    by_request = defaultdict(list)
    for job in history.jobs:
        for submit in job.of("submit"):
            if submit.sent != job.submit.sent:
                yield Violation(8, "two requests gave one job", submit)
        by_request[job.submit.team, json.dumps(job.submit.sent)].append(job)
    for jobs in by_request.values():
        for earlier, later in pairwise(jobs):
            given_up = earlier.showing("failed", "cancelled")
            if not given_up and later.submit.end < earlier.earliest_removal:
                yield Violation(8, f"the same request had given {earlier.submit.job}", later.submit)


def _never_began(event: Event) -> bool:
    """A load lists its objects first, and soon gives up on a store that has never answered."""
    if re.match(r"eshuf: s3://\S+ cannot connect", event.error):
        return event.kind == "add" and event.end - event.begin < START_S
    return event.error.startswith("eshuf: cannot connect") and not event.got.get("bytes")


def _check_commands(history: History) -> Iterator[Violation]:
    owed = [
        read
        for job in history.jobs
        for read in job.of("read")
        if read.via in ("cat", "get")
        and job.surely_committed < read.begin <= read.end < job.earliest_removal
        and not any(
            x.explains(read.error, read.begin - REFUSAL_MEMORY_S, read.end)
            for x in history.inputs(job.submit)
        )
    ]
    for dataset in history.datasets.values():
        adds = (e for x in dataset.parts() for e in x if e.sent["data"] == x[0].sent["data"])
        owed += [add for add in adds if add.end < history.undoing(add)]
    for event in owed:
        if (
            not event.ok
            and not _never_began(event)
            and not history.is_shut_out(event)
            and event.end - event.begin < COMMAND_PATIENCE_S
        ):
            yield Violation(11, "a command gave up early", event)
    for event in history.events:
        if event.error in ("hung", "crashed"):
            yield Violation(11, f"a command {event.error}", event)


def _check_ranks(history: History) -> Iterator[Violation]:
    for event in history.of("ranks-submit", "ranks-read", "ranks-stop"):
        if history.is_shut_out(event):
            continue
        if not event.ok:  # The package's patience outlasts all faults.
            yield Violation(6, "a trainer could not go on", event)
        elif event.got["wrong"] and event.kind == "ranks-submit":
            yield Violation(8, "ranks got different jobs for one request", event)
        elif event.got["wrong"]:
            yield Violation(1, "a rank got other tokens than its run's order", event)


def _check_teams_finish(history: History) -> Iterator[Violation]:
    last_events = {event.team: event for event in history.events if event.team}
    for team in sorted(last_events.keys() - history.calm.keys()):
        yield Violation(10, "the team's history stops before its last reads", last_events[team])


_JOB_CHECKS = (
    _check_refusals,
    _check_finality,
    _check_job_is_kept,
    _check_visibility,
    _check_rights,
    _check_job_ends,
    _check_waits_are_explained,
    _check_retention,
    _check_export,
    _check_copies,
)
_HISTORY_CHECKS = (
    _check_repeatability,
    _check_datasets,
    _check_removed_datasets,
    _check_submissions,
    _check_commands,
    _check_ranks,
    _check_teams_finish,
    _check_administration,
    _check_notices,
    census.violations,
    _check_restored_tokens,
    _check_memory,
)


def violations(
    history: History, map_jobs: Callable[..., Iterable[list[Violation]]] = map
) -> list[Violation]:
    """`map_jobs` may spread the comparison of bytes, which is most of the work, over processes."""
    jobs = sorted(history.jobs, key=lambda job: (job.submit.team, job.submit.sent["datasets"]))
    return [
        *chain(*map_jobs(content.violations, map(history.recipe, jobs), jobs)),
        *chain(*(check(history, job) for check in _JOB_CHECKS for job in jobs)),
        *chain(*(check(history) for check in _HISTORY_CHECKS)),
    ]
