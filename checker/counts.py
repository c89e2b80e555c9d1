"""How much a history holds of each thing that the promises are about."""

from collections import Counter
from collections.abc import Callable

from checker import census
from checker.facts import NEVER, History, Job
from checker.history import FINAL_STATES

RECENT_S = 2
SEARCH_S = 20  # How long the search for moved data may usually take after a restore.
_NO_REQUESTS = (
    "fault",
    "flip",
    "loss",
    "calm",
    "disk",
    "look",
    "log",
    "change-source",
    "mend-source",
)


def _is_mixed(job: Job) -> bool:
    return bool(job.submit.sent.keys() & {"repeat", "weights", "holdout"})


def _holds_out_by_content(job: Job) -> bool:
    return job.submit.sent.get("holdout_by") == "content" and job.submit.sent["holdout"] != "0"


def _is_compressed(job: Job) -> bool:
    told = (event.got for event in job.of("status") if event.got.get("bytes_moved"))
    return any(0 < got["bytes_moved"]["exchanged"] < 0.7 * got["bytes"] for got in told)


def _waited_for_space(job: Job) -> bool:
    return any("disk space" in (event.got.get("waiting_for") or "") for event in job.events)


def _was_retired(job: Job) -> bool:
    return job.retirement_due < NEVER and any(event.status == 404 for event in job.events)


def _was_forgotten(job: Job) -> bool:
    gone = (event for event in job.events if event.status == 404)
    return any(job.forgotten < event.end < job.surely_removed for event in gone)


def _lacked_spares_at(job: Job, time: float) -> bool:
    """Whether it was seen to commit just before, and to lack them."""
    told = [e for e in job.events if "all_copies" in e.got and job.surely_committed <= e.end < time]
    is_recent = time - RECENT_S < job.surely_committed < time < job.earliest_removal
    return is_recent and bool(told) and not any(event.got["all_copies"] for event in told)


def counts(history: History) -> dict[str, int]:
    reads, faults = history.of("read", "manifest"), [fault.begin for fault in history.faults]
    restores = [event.end for event in history.of("restore") if event.ok]
    legs = [event.sent for event in history.of("ranks-read") if event.ok]
    paths: Counter[str] = Counter()
    for log in history.of("log"):
        paths.update(log.got["paths"])

    def jobs(test: Callable[[Job], object]) -> int:
        return sum(bool(test(job)) for job in history.jobs)

    return {
        "teams": len({event.team for event in history.events} - {""}),
        "requests": len(history.events) - len(history.of(*_NO_REQUESTS)),
        "datasets": len(history.datasets),
        "jobs": len(history.jobs),
        **{f"jobs {x}": sum(bool(j.showing(x)) for j in history.jobs) for x in FINAL_STATES},
        "mixtures": jobs(_is_mixed),
        "holdouts by content": jobs(_holds_out_by_content),
        "jobs on compressed records": jobs(_is_compressed),
        "jobs that waited for space": jobs(_waited_for_space),
        "sources changed": len(history.of("change-source")),
        **{f"logged {name}": count for name, count in paths.items()},
        "epochs of changed runs": sum("after" in e.sent for e in history.of("ranks-submit")),
        "tokens read by ranks": sum((x["end"] - x["begin"]) * x["length"] for x in legs),
        "ranks started": sum(leg["ranks"] for leg in legs),
        "epochs retired": jobs(_was_retired),
        "epochs exported": jobs(lambda job: job.of("export")),
        "exports repaired": jobs(lambda job: any(e.sent.get("damaged") for e in job.of("export"))),
        "faults": len(faults),
        **Counter(f"  {fault.sent['name']}" for fault in history.faults),
        "jobs under way at a fault": jobs(lambda job: any(map(job.under_way_at, faults))),
        "spares still due at a fault": jobs(lambda j: any(_lacked_spares_at(j, x) for x in faults)),
        "workers drained": len({e.sent["target"] for e in history.of("drain") if e.ok}),
        "workers maintained": len({e.sent["target"] for e in history.of("maintain") if e.ok}),
        **census.counts(history),
        "restores interrupted": len({e.sent["target"] for e in history.of("half-restore") if e.ok}),
        "restores": len(restores),
        "jobs forgotten by a restore": jobs(_was_forgotten),
        "jobs just after a restore": jobs(
            lambda job: any(0 < job.submit.end - time < SEARCH_S for time in restores)
        ),
        "refusals of a restored token": sum(e.status == 401 for e in history.of("token")),
        "reads": len(reads),
        "reads served": sum(read.ok for read in reads),
        "reads refused as uncommitted": sum(read.status == 409 for read in reads),
        "reads cut short": sum(not e.ok and bool(e.got.get("bytes")) for e in reads),
        "reads after a withdrawal": sum(map(history.is_too_late, reads)),
        "bytes read": sum(read.got.get("bytes", 0) for read in reads),
        "highest RSS of a worker": max(
            (event.got["peak_rss_bytes"] for event in history.of("memory")), default=0
        ),
    }
