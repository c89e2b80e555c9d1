"""An epoch on a cluster, read from the workers that hold it. See docs/internals/readers.md.

Coordinators judge which workers are silent, and look ahead for lost segments. This only asks them:
while a request is overdue, after one has failed, and often while segments have no spare.
"""

import base64
import contextlib
import copy
import io
import itertools
import json
import math
import random
import struct
import time
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import wait
from functools import cached_property, partial
from typing import Any, NamedTuple, TypeAlias

from eshuf.errors import CorruptError, NotFoundError, UnavailableError
from eshuf.net.api import Api, Patience
from eshuf.net.connections import request
from eshuf.read.epoch import Epoch, Shard, shards_in
from eshuf.read.prefetch import prefetched, start
from eshuf.read.relays import is_worth_a_relay, relay_option, relayed_in
from eshuf.read.runs import Runs
from eshuf.read.stretches import Stretch, next_window, query_for, requests_for, stretches_in

# A window is what is fetched together. When many ranks share an epoch, a window reaches over many
# segments, and so over many workers. The first has one stretch, so that all ranks start soon.
_WINDOW_STRETCHES_MAX = 256
_WINDOW_BYTES_MAX = 30 << 20
_WINDOWS_AHEAD = 2
_LISTED_FIRST = 4
_LISTED_MAX = 256
_REQUESTS_AHEAD = 3
_SILENCE_SECONDS = 2.0  # Of a server, while there is another to try.
_REACH_SECONDS = 0.5  # The same for its machine, whose kernel answers however busy the server is.
_SOLE_SILENCE_SECONDS = 10.0
_RELAY_SILENCE_SECONDS = 30.0  # It may stand in line at holders, and meet silent ones.
_OVERDUE_SECONDS = 1.0
_RELAY_OVERDUE_SECONDS = 2.5
_DOUBT_SECONDS = 5.0  # After a holder has failed, others of its rack may prove silent too.
_ASKING_SECONDS = 0.25
_AVOID_SECONDS = 60.0
_UNRELAYED_SECONDS = 10.0  # After a relay has failed or refused.
_LISTING_SECONDS = 60.0
_SPARELESS_LISTING_SECONDS = 2.0

# Given the digest of a removed epoch, has it shuffled again and returns the path of the new job.
Reshuffle: TypeAlias = Callable[[str], str]


class View(NamedTuple):
    """What is read at the selected positions."""

    unit: str  # What positions count, as a listing's parameter.
    options: str  # For workers.
    overhead_bytes: int  # The memory that each takes beside its bytes.
    # Divides a checked body among its stretches, which have so many positions. Raises ValueError.
    unpack: Callable[[bytes, list[int]], list[Iterator[Any]]]


def _unpack_records(body: bytes, counts: list[int]) -> list[Iterator[bytes]]:
    """Cutting would only compete for the interpreter, so it is done lazily."""
    start = 4 * sum(counts)
    parts: list[Iterator[bytes]] = []
    for before, count in zip(itertools.accumulate(counts, initial=0), counts, strict=False):
        if start > len(body):
            break
        sizes = struct.unpack_from(f"<{count}I", body, 4 * before)
        stream = io.BytesIO(body)
        stream.seek(start)
        parts.append(map(stream.read, sizes))
        start += sum(sizes)
    if start + 4 != len(body):
        raise ValueError("its answer has another number of records")
    return parts


def _unpack_numbers(body: bytes, counts: list[int]) -> list[Iterator[int]]:
    if len(body) != 8 * sum(counts) + 4:
        raise ValueError("its answer has another number of records")
    firsts = zip(itertools.accumulate(counts, initial=0), counts, strict=False)
    return [iter(struct.unpack_from(f"<{count}Q", body, 8 * first)) for first, count in firsts]


class Summary(NamedTuple):
    """What a rank needs of a manifest, which may be megabytes long."""

    digest: str
    unsharded: bytes  # The manifest of the same records in one shard.
    header: bytes

    @classmethod
    def parse(cls, answer: bytes) -> "Summary":
        fields = json.loads(answer)
        return cls(
            fields["digest"], fields["unsharded"].encode(), base64.b64decode(fields["header"])
        )


class SummarisedEpoch(Epoch):
    def __init__(self, summary: Summary, job_path: str) -> None:
        super().__init__(summary.unsharded, job_path)
        self.digest, self._first_header = summary.digest, summary.header

    @cached_property
    def shards(self) -> list[Shard]:
        return shards_in(json.loads(self._ask_job("/manifest")))

    def _read_header(self) -> bytes:
        return self._first_header


class ClusterEpoch(SummarisedEpoch):
    _view = View("position", "", 16, _unpack_records)

    def __init__(
        self, summary: Summary, api: Api, job_path: str, reshuffle: Reshuffle | None
    ) -> None:
        super().__init__(summary, job_path)
        self._api, self._job_path = api, job_path
        self._reshuffle = reshuffle
        self._avoid_until: dict[str, float] = {}
        self._failed_at = self._asked_at = self._unrelayed_until = self._slow_at = -math.inf

    def read(self, runs: Runs) -> Iterator[bytes]:
        reads = self._windows(runs, may_relay=not self._view.options)
        first = (read() for read in itertools.islice(reads, 1))
        windows = itertools.chain(first, prefetched(reads, _WINDOWS_AHEAD))
        return itertools.chain.from_iterable(itertools.chain.from_iterable(windows))

    def _read_as(self, view: View, runs: Runs) -> Iterator[Any]:
        reader = copy.copy(self)
        reader._view = view
        return reader.read(runs)

    def _read_numbers(self, runs: Runs) -> Iterator[int]:
        return self._read_as(View("position", "&numbers=1", 48, _unpack_numbers), runs)

    def _ask_job(self, path: str) -> bytes:
        return self._call(path)

    def _call(self, what: str, patience: Patience | None = None) -> bytes:
        while True:
            path = self._job_path
            try:
                return self._api.call(path + what, patience=patience)
            except NotFoundError:
                if self._reshuffle is None or (new_path := self._reshuffle(self.digest)) == path:
                    raise
            self._job_path = new_path
            if patience:
                patience.note_rebuilding()

    def _listing(self, runs: Runs, patience: Patience, options: str) -> dict[str, Any]:
        """It begins with the first selected record."""
        query = f"{self._view.unit}={runs.next_from(runs.begin)}{options}"
        listing: dict[str, Any] = json.loads(self._call(f"/segments?{query}", patience=patience))
        if not listing["segments"]:
            raise CorruptError(f"{self._job_path} lists no records from {runs.begin} on")
        return listing

    def _stretches(
        self, runs: Runs, patience: Patience, options: str, starts: bool = False
    ) -> Iterator[Stretch]:
        """Those of one listing."""
        listed_at, listing = time.monotonic(), self._listing(runs, patience, options)
        if is_worth_a_relay(listing, runs):
            return relayed_in(listing, listed_at, runs, starts)
        return stretches_in(listing, listed_at, runs, self._view.overhead_bytes)

    def _windows(
        self, runs: Runs, may_relay: bool
    ) -> Iterator[Callable[[], list[Iterator[bytes]]]]:
        """A listing serves several, until its holders and its signature may be out of date."""
        count, limit = 1, _LISTED_FIRST
        while len(runs) > 0:
            relays = may_relay and time.monotonic() > self._unrelayed_until
            options = f"&limit={limit}{relay_option(runs) * relays}"
            stretches = self._stretches(runs, self._patience(), options, starts=count == 1)
            while window := next_window(stretches, _WINDOW_BYTES_MAX, count):
                if count == 1:  # All ranks connect at once, so they take all holders.
                    _shuffle(window[0].holders)
                yield partial(self._read_window, window)
                runs = runs.within(window[-1].runs.end, runs.end)
                count = min(2 * count, _WINDOW_STRETCHES_MAX)
                if self._is_stale(window):
                    break
            else:
                limit = min(4 * limit, _LISTED_MAX)

    def _patience(self) -> Patience:
        return Patience(self._api.patience_seconds, _SILENCE_SECONDS)

    def _is_stale(self, window: list[Stretch]) -> bool:
        lasts = window[0].band is not None or _have_spares(window)  # A relay finds holders itself.
        seconds = _LISTING_SECONDS if lasts else _SPARELESS_LISTING_SECONDS
        return window[0].listed_at < max(self._failed_at, time.monotonic() - seconds)

    def _read_window(self, window: list[Stretch]) -> list[Iterator[bytes]]:
        requests = requests_for(window, self._best_first)
        _shuffle(requests)  # All ranks need this window now, and should not queue in step.
        reads = (partial(self._read_bundle, *each) for each in requests)
        found: dict[int, Iterator[bytes]] = {}
        for (_, bundle), parts in zip(requests, prefetched(reads, _REQUESTS_AHEAD), strict=True):
            found.update(zip((stretch.runs.begin for stretch in bundle), parts, strict=True))
        return [found[stretch.runs.begin] for stretch in window]

    def _best_first(self, holders: list[str]) -> list[str]:
        now = time.monotonic()
        return sorted(holders, key=lambda holder: max(now, self._avoid_until.get(holder, now)))

    def _read_bundle(self, holder: str | None, bundle: list[Stretch]) -> list[Iterator[bytes]]:
        if bundle[0].band is not None:
            return [self._read_relayed(*bundle)]
        if holder is not None:
            with contextlib.suppress(UnavailableError):
                if _have_spares(bundle):
                    # Where answers are slow, long queues may hold up acknowledgements too.
                    is_quick = time.monotonic() > self._slow_at + _DOUBT_SECONDS
                    return self._fetch(holder, bundle, _SILENCE_SECONDS, _REACH_SECONDS * is_quick)
                return self._fetch(holder, bundle, _SOLE_SILENCE_SECONDS)
        return [self._read_spare(stretch, holder) for stretch in bundle]

    def _read_relayed(self, stretch: Stretch) -> Iterator[bytes]:
        with contextlib.suppress(UnavailableError):
            return self._fetch(stretch.holders[0], [stretch], _RELAY_SILENCE_SECONDS)[0]
        self._unrelayed_until = time.monotonic() + _UNRELAYED_SECONDS
        windows = [read() for read in self._windows(stretch.runs, may_relay=False)]
        return itertools.chain(*itertools.chain(*windows))

    def _read_spare(self, stretch: Stretch, failed: str | None) -> Iterator[bytes]:
        for holder in self._best_first([each for each in stretch.holders if each != failed])[:1]:
            with contextlib.suppress(UnavailableError):
                trusted = stretch._replace(listed_at=time.monotonic())
                return self._fetch(holder, [trusted], _SILENCE_SECONDS)[0]
        return self._read_again(stretch.runs)

    def _read_again(self, runs: Runs) -> Iterator[bytes]:
        """Lists afresh, since a rebuilt epoch may lie elsewhere and be cut into other segments."""
        records: list[bytes] = []
        while len(runs) > 0:
            end, some = self._read_first_stretch(runs)
            records += some
            runs = runs.within(end, runs.end)
        return iter(records)

    def _read_first_stretch(self, runs: Runs) -> tuple[int, Iterator[bytes]]:
        """Its end and its records, from any copy."""
        failure = UnavailableError("no worker holds them")
        patience = self._patience()
        for attempt, timeout_seconds in enumerate(patience.attempts()):
            stretch = next(self._stretches(runs, patience, f"&limit=1&failed={attempt > 0:d}"))
            for holder in self._best_first(stretch.holders):
                timeout = patience.limit(timeout_seconds)
                try:
                    return stretch.runs.end, self._fetch(holder, [stretch], timeout)[0]
                except UnavailableError as error:
                    failure = error
        raise patience.give_up(f"no good copy of the records from {runs.begin}: {failure}")

    def _fetch(
        self, holder: str, bundle: list[Stretch], timeout: float, reach_seconds: float = 0
    ) -> list[Iterator[bytes]]:
        """The records of each stretch. After a failure, other holders are preferred for a while."""
        path, query = bundle[0].path, query_for([x.runs for x in bundle], bundle[0].band)
        try:
            target = f"{path}?{query}{self._view.options}"
            send = partial(_download, holder, target, timeout, reach_seconds)
            began = time.monotonic()
            body = self._while_listed(holder, min(bundle, key=lambda x: len(x.holders)), send)
            if (now := time.monotonic()) - began > _REACH_SECONDS:
                self._slow_at = now
            try:
                return self._view.unpack(body, [len(stretch.runs) for stretch in bundle])
            except ValueError as error:
                raise UnavailableError(f"{holder}: {error}") from None
        except UnavailableError:
            self._failed_at = time.monotonic()
            self._avoid_until[holder] = self._failed_at + _AVOID_SECONDS
            raise

    def _while_listed(self, holder: str, stretch: Stretch, send: Callable[[], bytes]) -> bytes:
        """Gives up a holder once coordinators have, but never one that is only slow."""
        if stretch.listed_at < self._failed_at:
            stretch = self._confirm(holder, stretch)
        if _have_spares([stretch]) and time.monotonic() > self._failed_at + _DOUBT_SECONDS:
            return send()  # It times out before coordinators could tell.
        seconds = _OVERDUE_SECONDS if stretch.band is None else _RELAY_OVERDUE_SECONDS
        answer, overdue_at = start(send), time.monotonic() + seconds
        while not wait([answer], _ASKING_SECONDS).done:
            # Overdue requests take turns to ask, until a failure puts all of them in doubt.
            its_turn = time.monotonic() > max(overdue_at, self._asked_at + _ASKING_SECONDS)
            if its_turn or stretch.listed_at < self._failed_at:
                stretch = self._confirm(holder, stretch)
        return answer.result()

    def _confirm(self, holder: str, stretch: Stretch) -> Stretch:
        """Raises UnavailableError if a fresh listing lacks the holder."""
        listed_at = self._asked_at = time.monotonic()
        option = "" if stretch.band is None else relay_option(stretch.runs)
        try:
            listing = self._listing(stretch.runs, Patience(0), f"&limit=1{option}")
        except UnavailableError:
            return stretch
        relay = listing.get("relay")
        if holder not in ([relay["url"]] if relay else listing["segments"][0]["holders"]):
            raise UnavailableError(f"{holder}: it is silent, or has lost its copy")
        return stretch._replace(listed_at=listed_at)


def _download(holder: str, path: str, timeout_seconds: float, reach_seconds: float) -> bytes:
    answer = request(holder + path, timeout_seconds, {}, None, "GET", reach_seconds)
    if answer.status != 200:
        raise UnavailableError(f"{holder}: {answer.describe()}")
    if zlib.crc32(memoryview(answer.body)[:-4]).to_bytes(4, "little") != answer.body[-4:]:
        raise UnavailableError(f"{holder}: its answer fails its checksum")
    return answer.body


def _shuffle(items: list[Any]) -> None:
    """Trainers seed `random` alike on all ranks, and count on no one else drawing from it."""
    random.Random().shuffle(items)


def _have_spares(stretches: list[Stretch]) -> bool:
    return all(len(stretch.holders) > 1 for stretch in stretches)
