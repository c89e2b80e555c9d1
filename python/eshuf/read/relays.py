"""Plans the requests of a reader that has a relay. See docs/internals/readers.md."""

from collections.abc import Iterator
from typing import Any

from eshuf.read.runs import Runs
from eshuf.read.stretches import Stretch

# A request of this size costs less than a second hop does. So does the next, with a handshake.
_UNRELAYED_BYTES_ENOUGH = 32 << 10
_TLS_BYTES_ENOUGH = 512 << 10
_HOLDERS_CONNECTED_MAX = 128
_BANDS_MAX = 256
_BANDS_FEW = 32
_BAND_READERS_MIN = 8


def relay_option(runs: Runs) -> str:
    """What asks a listing for this reader's relay."""
    bands = _bands_wanted(runs)
    return f"&relay={_band_of(runs, bands) * _BANDS_MAX // bands}" * runs.is_sparse


def relayed_in(
    listing: dict[str, Any], listed_at: float, runs: Runs, starts: bool = False
) -> Iterator[Stretch]:
    """All of the share, as the listing's relay gives it. Neighbours ask for the same bands. If they
    all start here, the first is short."""
    relay, path, stride = listing["relay"], listing["path"], runs.stride
    bands, length = _bands_and_their_length(relay, runs)
    offset, next_offset = (-(-(_band_of(runs, bands) + x) * stride // bands) for x in (0, 1))
    # The last slice that begins in a band ends after it, and may be a record or a sequence longer.
    run = min(stride, next_offset - offset + runs.run * (1 if path.endswith("/records") else 2))
    begin, position = runs.begin - runs.begin % stride, runs.next_from(runs.begin)
    while position < runs.end:
        first = position - position % length
        end = min(first + length, relay["end"])
        if starts:
            end, starts = min(end, begin + (2 + length // stride // 8) * stride), False
        band, begin = Runs(max(first, begin), end, offset, run, stride), end
        yield Stretch(runs.within(position, end), 0, 1, [relay["url"]], path, listed_at, band)
        position = runs.next_from(end)


def is_worth_a_relay(listing: dict[str, Any], runs: Runs) -> bool:
    """Whether requests to the holders would be small, and those to the relay much larger."""
    if not (relay := listing.get("relay")):
        return False
    (bands, length), readers = _bands_and_their_length(relay, runs), runs.stride / runs.run
    segment = max(listing["segments"], key=lambda each: int(each["bytes"]))
    size = min(segment["bytes"], segment["stretch_bytes"])
    unrelayed_length = (segment["end"] - segment["begin"]) * size / max(1, segment["bytes"])
    shakes_hands = relay["url"].startswith("https:") and relay["bands"] > _HOLDERS_CONNECTED_MAX
    return bool(
        readers >= _BAND_READERS_MIN * bands
        and size / readers < (_TLS_BYTES_ENOUGH if shakes_hands else _UNRELAYED_BYTES_ENOUGH)
        and min(length, runs.end - runs.begin) > 2 * unrelayed_length
    )


def _bands_wanted(runs: Runs) -> int:
    most = runs.stride // (_BAND_READERS_MIN * runs.run)
    return 1 << min(max(most, _BANDS_FEW), _BANDS_MAX).bit_length() - 1


def _band_of(runs: Runs, bands: int) -> int:
    return runs.offset % runs.stride * bands // runs.stride


def _bands_and_their_length(relay: dict[str, Any], runs: Runs) -> tuple[int, int]:
    bands = min(relay["bands"], _bands_wanted(runs))
    return bands, relay["room"] * bands // runs.stride * runs.stride
