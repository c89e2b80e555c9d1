"""What the patterns of a request stood for, so that ranks and resumed runs can ask for the same."""

import ctypes
import hashlib
import json
from collections.abc import Callable
from typing import Any, TypeAlias

from eshuf.errors import RefusedError
from eshuf.train.agreement import first_answer

Fields: TypeAlias = dict[str, Any]

# A hash of the `request`, one of its `run` that leaves out exclusions, its datasets' `digests` by
# their names, the `fields` that replace its patterns and amounts, and the default `name` of its run
# from before that. With `mixture`, it has the names for each of the `patterns` in place of those
# fields. From `epochs`, it also has the `noted` digests of datasets that it does not depend on yet,
# the digests of those that the run has `partly_used`, the number of its `epoch`, what it has
# `taken` of each dataset (see client/takings.py), any `mixtures` so far, and its jobs' `inputs`.
# It also names the patterns that it has `asked` by, and has the names for its earlier stages' other
# patterns as `earlier_patterns`. It is plain JSON.
Match: TypeAlias = dict[str, Any]

AMOUNTS = {"weights", "size", "records", "max_repeat"}  # These come down to repeats.
# These change no epoch.
_KEEPING = frozenset(
    {"run", "keep_last", "expire_after_seconds", "spare", "several_sets", "new_sources"}
)
_C_LIBRARY = ctypes.CDLL(None)


def request_key(fields: Fields, without: frozenset[str] = _KEEPING | {"shards"}) -> str:
    request = {name: fields[name] for name in fields.keys() - without}
    if request.get("holdout_by") == "content:unchecked":  # A run may add that as it resumes.
        request["holdout_by"] = "content"
    return hashlib.sha256(json.dumps(request, sort_keys=True).encode()).hexdigest()


def is_pattern(name: str) -> bool:
    return any(mark in name for mark in "*?[")


def digests_in(preview: Fields) -> dict[str, str]:
    """By the datasets' names. Only the answer to a dry run has any."""
    return dict(zip(preview["datasets"], preview.get("dataset_digests", ()), strict=False))


def partly_taken(preview: Fields) -> dict[str, str]:
    """The digests of the datasets whose repeats are not whole, by their names."""
    sources = zip(preview["datasets"], preview["sources"], strict=True)
    names = {name for name, source in sources if source["repeat"] % 1}
    return {name: digest for name, digest in digests_in(preview).items() if name in names}


def spellings(name: str, preview: Fields) -> set[str]:
    """A team may name its own datasets with its name or without."""
    own = f"{preview['team']}/"
    return {name.removeprefix(own), own + name.removeprefix(own)}


def require_same_records(digests: dict[str, str], preview: Fields) -> None:
    for name, digest in digests_in(preview).items():
        if any(digests.get(each, digest) != digest for each in spellings(name, preview)):
            raise RefusedError(
                f"dataset {name} was replaced during this run, and has other records, so what the "
                "run excluded or used would come again. Put the earlier data back, give the new "
                "data another name, or begin anew without the run's match and state"
            )


def agreed(key: str, found: Any) -> Any:  # noqa: ANN401
    """Under torch.distributed, what the first rank has found at its equally late call.

    The ranks' store keeps it, so no rank waits for another, and not all need to call.
    """
    return json.loads(first_answer(key, json.dumps(found)))


def has_pattern(fields: Fields) -> bool:
    return any(map(is_pattern, fields["datasets"]))


def find_match(fields: Fields, post: Callable[[Fields], Fields], call: str = "") -> Match:
    """Ranks agree only with each other's calls that are described alike."""
    preview = post(fields | {"dry_run": True})
    found = {"datasets": preview["datasets"], "repeat": [s["repeat"] for s in preview["sources"]]}
    if fields.get("consumed"):
        found["consumed"] = [source["start"] for source in preview["sources"]]
    takes_rest = fields.get("after") and not fields.get("repeat") and not fields.get("weights")
    if takes_rest or fields.get("recipe"):
        del found["repeat"]
    match = keys_of(fields) | {"fields": found, "digests": digests_in(preview)}
    match["partly_used"] = sorted(partly_taken(preview).values())
    if not fields.get("run"):
        match["name"] = preview["run"]
    if not has_pattern(fields):
        match["patterns"] = {}
    return dict(agreed(f"{match['request']} {call}", match))


def plain_match(fields: Fields) -> Match:
    """Of a request that takes each of its named datasets whole, whatever their records."""
    return keys_of(fields) | {"fields": {}, "digests": {}, "patterns": {}}


def keys_of(fields: Fields) -> Match:
    return {"request": request_key(fields), "run": request_key(fields | {"exclude": None})}


def are_of_one_run(one: Match, other: Match) -> bool:
    """A resumed run may exclude more records. Matches of 0.4.0 have only their `request`."""
    return any(key in one and one[key] == other.get(key) for key in ("request", "run"))


def is_of_names(match: Match) -> bool:
    """Whether its run had no pattern."""
    return match.get("patterns") == {}


def patterns_in(match: Match) -> dict[str, list[str]]:
    """The names that each pattern has stood for, in any stage of the run."""
    names = match.get("fields", {}).get("datasets", ())
    own = {
        pattern: [name for name in names if _is_matched(name, pattern)]
        for pattern in match.get("asked", ())
        if names
    }
    return dict(match.get("earlier_patterns", {}) | own | match.get("patterns", {}))


def _is_matched(name: str, pattern: str) -> bool:
    """As the cluster does, with C's `fnmatch`: Python's has no classes, escapes or `^`."""
    is_alike = ("/" in name) == ("/" in pattern)
    return is_alike and not _C_LIBRARY.fnmatch(pattern.encode(), name.encode(), 0)


def is_own(match: Match, fields: Fields) -> bool:
    earlier = {"request": request_key(fields, _KEEPING)}  # As 0.3.0 saved it.
    return are_of_one_run(match, keys_of(fields)) or are_of_one_run(match, earlier)


def require_own(fits: bool) -> None:
    if not fits:
        raise ValueError("the match is that of a run with other datasets, amounts or seed")


def pinned(fields: Fields, match: Match | None) -> Fields:
    """A request for the same job, which stays so if a pattern comes to match more."""
    if match is None:
        return fields
    require_own(is_own(match, fields))
    kept = {name: fields[name] for name in fields.keys() - AMOUNTS}
    return kept | dict(match["fields"]) | {"run": fields.get("run") or match.get("name")}
