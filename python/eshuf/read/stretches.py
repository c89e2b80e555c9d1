"""Cuts a reader's share of the listed segments into requests. See docs/internals/readers.md."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from eshuf.read.runs import Runs

_REQUEST_BYTES = 16 << 20
_REQUEST_BYTES_MIN = 16 << 10  # Smaller ones cost a worker more than missing its cache does.
_REQUEST_STRETCHES_MAX = 32
_CACHED_ROW_BYTES = 32
# Keeping within the caches has all ranks queue at a few holders. Longer runs gain too little by it.
_CACHED_RUN_BYTES_MAX = 32 << 10


class Stretch(NamedTuple):
    """Selected records in one segment."""

    runs: Runs
    memory_bytes: int
    cache_share: float  # Of what a holder keeps for one window of all ranks.
    holders: list[str]  # All ranks have the same one first.
    path: str
    listed_at: float
    band: Runs | None = None  # If set, it spans segments, and its one holder is a relay.


def stretches_in(
    listing: dict[str, Any], listed_at: float, runs: Runs, overhead_bytes: int
) -> Iterator[Stretch]:
    """All ranks cut a segment at the same places. Each record takes `overhead_bytes` more."""
    row_bytes = _CACHED_ROW_BYTES if listing["path"].endswith("/records") else 0
    for segment in listing["segments"]:
        begin, end, holders = segment["begin"], segment["end"], segment["holders"]
        size, readers = max(1, segment["bytes"]) / (end - begin), runs.stride / runs.run
        cached = float("inf")  # Positions, as is the next.
        if readers > 1 and runs.run * size < _CACHED_RUN_BYTES_MAX:
            cached = segment["stretch_bytes"] / (size + row_bytes)
            cached = max(cached, _REQUEST_BYTES_MIN * readers / size)
        own_max = max(1, int(_REQUEST_BYTES / (size + overhead_bytes)))
        length = max(1, int(min(cached, own_max * readers)))
        position = runs.next_from(max(begin, runs.begin))
        while position < min(end, runs.end):
            number = (position - begin) // length
            first = begin + number * length
            part = runs.within(position, min(end, first + length))
            if len(part) > own_max * 1.25:  # Its runs are about as long as a request, or longer.
                part = part.first(own_max)
            turn = number % max(1, len(holders))
            yield Stretch(
                part,
                int(len(part) * (size + overhead_bytes)),
                (min(length, end - first) + 1) / cached,
                holders[turn:] + holders[:turn],
                listing["path"],
                listed_at,
            )
            position = runs.next_from(part.end)


def next_window(stretches: Iterator[Stretch], bytes_enough: int, count_max: int) -> list[Stretch]:
    """Takes those that are fetched together. It ends once it fills some holder's cache."""
    window, size = [], 0
    shares: defaultdict[tuple[str, ...], float] = defaultdict(float)
    for stretch in stretches:
        window.append(stretch)
        size += stretch.memory_bytes
        shares[holder := tuple(stretch.holders[:1])] += stretch.cache_share
        if size >= bytes_enough or len(window) == count_max or shares[holder] >= 1:
            break
    return window


def requests_for(
    window: list[Stretch], best_first: Callable[[list[str]], list[str]]
) -> list[tuple[str | None, list[Stretch]]]:
    """Each one's holder, if there is any, and its stretches."""
    held = defaultdict(list)
    for stretch in window:
        held[next(iter(best_first(stretch.holders)), None)].append(stretch)
    return [(holder, bundle) for holder, own in held.items() for bundle in _bundles(own)]


def query_for(parts: list[Runs], band: Runs | None) -> str:
    """They are of one share."""
    begins, ends = ",".join(str(x.begin) for x in parts), ",".join(str(x.end) for x in parts)
    runs = parts[0]
    query = f"begin={begins}&end={ends}&offset={runs.offset}&run={runs.run}&stride={runs.stride}"
    if band is None:
        return query
    return f"{query}&band={band.begin},{band.end},{band.offset},{band.run}"


def _bundles(stretches: list[Stretch]) -> Iterator[list[Stretch]]:
    bundle, size = [], 0
    for stretch in stretches:
        bundle.append(stretch)
        size += stretch.memory_bytes
        if size >= _REQUEST_BYTES * 0.75 or len(bundle) == _REQUEST_STRETCHES_MAX:
            yield bundle
            bundle, size = [], 0
    if bundle:
        yield bundle
