"""Cuts a reader's share of the listed segments into requests. See docs/internals/readers.md."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from eshuf.runs import Runs

_REQUEST_BYTES = 4 << 20
_REQUEST_BYTES_MIN = 16 << 10  # Smaller ones cost a worker more than missing its cache does.
_REQUEST_STRETCHES_MAX = 32
_CACHED_ROW_BYTES = 32
# Keeping within the caches has all ranks queue at a few holders. Longer runs gain too little by it.
_CACHED_RUN_BYTES_MAX = 32 << 10
# Such a request, with its new connection, costs less than a second hop does.
_UNRELAYED_BYTES_ENOUGH = {"http": 32 << 10, "https": 512 << 10}
_BANDS_MAX = 256
_BAND_READERS_MIN = 8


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


def relay_option(runs: Runs) -> str:
    """What asks a listing for this reader's relay."""
    is_wanted = runs.stride >= _BAND_READERS_MIN * runs.run
    return f"&relay={runs.offset % runs.stride * _BANDS_MAX // runs.stride}" * is_wanted


def relayed_in(
    listing: dict[str, Any], listed_at: float, runs: Runs, starts: bool = False
) -> Iterator[Stretch]:
    """All of the share, as the listing's relay gives it. Neighbours ask for the same bands. If they
    all start here, the first is short."""
    relay, stride = listing["relay"], runs.stride
    number = runs.offset % stride * relay["bands"] // stride
    offset, next_offset = (-(-each * stride // relay["bands"]) for each in (number, number + 1))
    # The last slice that begins in a band ends after it, and may be one record longer than this.
    run = min(stride, next_offset - offset + runs.run)
    length, position = _relayed_length(relay, stride), runs.next_from(runs.begin)
    begin = runs.begin - runs.begin % stride
    while length and position < runs.end:
        first = position - position % length
        end = min(first + length, listing["records"])
        if starts:
            end, starts = min(end, begin + (2 + length // stride // 8) * stride), False
        band, begin = Runs(max(first, begin), end, offset, run, stride), end
        yield Stretch(
            runs.within(position, end), 0, 1, [relay["url"]], listing["path"], listed_at, band
        )
        position = runs.next_from(end)


def is_worth_a_relay(listing: dict[str, Any], runs: Runs) -> bool:
    """Whether requests to the holders would be small, and those to the relay much larger."""
    relay = listing.get("relay")
    if not relay or runs.stride < _BAND_READERS_MIN * relay["bands"] * runs.run:
        return False
    segment = max(listing["segments"], key=lambda each: int(each["bytes"]))
    size = min(segment["bytes"], segment["stretch_bytes"])
    length = (segment["end"] - segment["begin"]) * size / max(1, segment["bytes"])
    relayed = min(_relayed_length(relay, runs.stride), runs.end - runs.begin)
    enough = _UNRELAYED_BYTES_ENOUGH[relay["url"].partition(":")[0]]
    return bool(size * runs.run < enough * runs.stride and relayed > 2 * length)


def _relayed_length(relay: dict[str, Any], stride: int) -> int:
    return int(relay["records"] * relay["bands"] // stride * stride)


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
