"""What the patterns of a request stood for, so that ranks and resumed runs can ask for the same."""

import hashlib
import json
from collections.abc import Callable
from typing import Any, TypeAlias

from eshuf.world import place_in_process_group, store_of_ranks

Fields: TypeAlias = dict[str, Any]

# A hash of the `request`, and the `fields` that replace its patterns and amounts. It is plain JSON.
Match: TypeAlias = dict[str, Any]

_AMOUNTS = {"weights", "size", "records", "max_repeat"}  # These come down to repeats.
_KEEPING = frozenset({"keep_last", "expire_after_seconds", "spare"})  # These change no epoch.


def _key(fields: Fields, without: frozenset[str] = _KEEPING | {"shards"}) -> str:
    request = {name: fields[name] for name in fields.keys() - without}
    return hashlib.sha256(json.dumps(request, sort_keys=True).encode()).hexdigest()


def find_match(fields: Fields, post: Callable[[Fields], Fields]) -> Match | None:
    """None without a pattern. Under torch.distributed, that of whichever rank first had one.

    The ranks' store keeps it, so no rank waits for another, and not all need to call.
    """
    if not any(mark in name for name in fields["datasets"] for mark in "*?["):
        return None
    preview = post(fields | {"dry_run": True})
    found = {"datasets": preview["datasets"], "repeat": [s["repeat"] for s in preview["sources"]]}
    if fields.get("consumed"):
        found["consumed"] = [source["start"] for source in preview["sources"]]
    if fields.get("after") and not fields.get("repeat") and not fields.get("weights"):
        del found["repeat"]  # It takes the rest of that job.
    if place_in_process_group():
        store = store_of_ranks()
        found = json.loads(store.compare_set(f"eshuf/{_key(fields)}", "", json.dumps(found)))
    return {"request": _key(fields), "fields": found}


def pinned(fields: Fields, match: Match | None) -> Fields:
    """A request for the same job, which stays so if a pattern comes to match more."""
    if match is None:
        return fields
    if match["request"] not in (_key(fields), _key(fields, _KEEPING)):  # As 0.3.0 saved it.
        raise ValueError("the match is that of a run with other datasets, amounts or seed")
    return {name: fields[name] for name in fields.keys() - _AMOUNTS} | dict(match["fields"])
