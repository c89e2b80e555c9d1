"""A committed epoch, wherever it is kept."""

import bisect
import hashlib
import itertools
import json
import math
import zlib
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property, partial
from typing import TYPE_CHECKING, Any, NamedTuple, TypeAlias

from eshuf.errors import CorruptError, RefusedError
from eshuf.match import Match, are_of_one_run, spellings
from eshuf.read.formats import Format, has_header, header_for, make_format, trailer_bytes
from eshuf.read.lookup import Lookup
from eshuf.read.never_short import NeverShort
from eshuf.read.records_crc import records_crc
from eshuf.read.runs import Runs
from eshuf.read.samples import Batch
from eshuf.read.sources import Sources, WithSources
from eshuf.read.takedowns import Numbers, moved_position

if TYPE_CHECKING:
    from eshuf.read.packed import Packed, TooLong
    from eshuf.read.sequences import Sequences

# `bytes`, but for Parquet a dict of typed values.
Record: TypeAlias = Any

ONLY_ON_A_CLUSTER = "a folder does not say where its records came from: ask its job"


def holds_parquet(manifest: bytes) -> bool:
    return b'\n  "format": "parquet",\n' in manifest


def holds_tokens(manifest: bytes) -> bool:
    return any(b'\n  "format": "%b:' % family in manifest for family in (b"tokens", b"megatron"))


@dataclass(frozen=True)
class Shard:
    name: str
    records: int
    bytes: int
    crc32: int


def shards_in(manifest: Mapping[str, Any]) -> list[Shard]:
    return [
        Shard(shard["name"], shard["records"], shard["bytes"], int(shard["crc32"], 16))
        for shard in manifest["shards"]
    ]


class Origin(NamedTuple):
    """Of an epoch that was asked for by pattern, or as one of a run."""

    patterns: list[str]
    match: Match | None
    is_new: bool  # The match was not given.
    reopen: Callable[[Match], "Epoch"]  # The same request's epoch, with another match.
    given: Match | None = None
    growth: Callable[[int, str], float] | None = None  # As `Epoch.growth`.
    # For a job's status, the stored epochs that are the same but for fewer exclusions.
    before_takedown: Callable[[dict[str, Any]], Iterator["Epoch"]] | None = None
    next_stage: Callable[[Match], "Epoch"] | None = None  # The same epoch, after that match's.


class Epoch(ABC):
    """Records in shuffled order. It holds no connection, so it can be forked and pickled.

    `number` is the epoch's number. `digest` is the SHA-256 of the manifest as it is without
    compression, so all copies of an epoch have the same.
    """

    _origin: Origin | None = None

    def __init__(self, manifest: bytes, place: str) -> None:
        self._place = place
        try:
            fields = json.loads(manifest)
            if fields["version"] != 1:
                raise RefusedError(f"{place}: its manifest needs a newer version of this package")
            self.seed: str = fields["seed"]
            self.number: int = fields["epoch"]
            self.format: str = fields["format"]
            self._listed = shards_in(fields)
            self._records: int = fields["records"]
            mix = fields.get("mix", {})
            self._numbers_of_sources: list[int] = [
                math.ceil(each.get("span", each["repeat"])) * each["records"]
                for each in mix.get("sources", ())
            ]
        except (ValueError, KeyError, TypeError) as error:
            raise CorruptError(f"{place}: its manifest is not eshuf's: {error!r}") from error
        if sum(shard.records for shard in self._listed) != self._records:
            raise CorruptError(f"{place}: the counts in its manifest do not add up")
        self._bytes = sum(shard.bytes for shard in self._listed)
        uncompressed = manifest.replace(b'.zst", "records"', b'", "records"')
        self.digest = hashlib.sha256(uncompressed).hexdigest()
        self._request = json.dumps(fields | {"shards": None}, sort_keys=True)

    def __repr__(self) -> str:
        """Grain refuses a checkpoint if this has changed."""
        return f"<eshuf epoch {self.number} with the digest {self.digest}>"

    @cached_property
    def shards(self) -> list[Shard]:
        return self._listed

    @cached_property
    def order(self) -> str:
        """A hash that is equal for epochs of the same records in the same order, whatever their
        numbers of shards."""
        header, trailer = self.header, trailer_bytes(self.format)
        counts = {0} | {shard.records for shard in self._listed}
        heads = {count: zlib.crc32(header_for(self.format, header, count)) for count in counts}
        parts = [(heads[x.records], x.bytes - len(header) - trailer, x.crc32) for x in self._listed]
        contents = heads[0], sum(size for _, size, _ in parts), records_crc(parts, trailer)
        return hashlib.sha256(f"{self._request} {contents}".encode()).hexdigest()

    @property
    def match(self) -> Match | None:
        """The datasets, as `Client.epochs` takes them. None if a resumed run needs none."""
        return self._origin.match if self._origin else None

    def take_match(self, saved: Match) -> None:
        """If a saved match is of this same request, and its patterns then matched other datasets,
        this becomes the epoch of those, and so do the run's later epochs."""
        own = self._origin
        if own and saved not in (own.match, own.given) and are_of_one_run(saved, own.match or {}):
            self.__dict__ = own.reopen(saved).__dict__

    def go_on_after(self, saved: Match) -> None:
        """If `Client.epochs` was given no match, and the saved one is of another request, it is
        checked and kept as if it had been given."""
        own = self._origin
        is_unasked = own and own.given is None and not are_of_one_run(saved, own.match or {})
        if own and own.next_stage and is_unasked:
            self._origin = own.next_stage(saved)._origin

    def has_dataset_of(self, saved: Match) -> bool:
        """Whether the saved match's run has used a dataset with the name of one of this epoch's."""
        names = saved.get("digests", {}).keys() | saved.get("noted", {}).keys()
        if not (names and self._origin and self._origin.next_stage):
            return False
        status = json.loads(self._ask_job(""))
        return any(names & spellings(name, status) for name in status["datasets"])

    def after_takedown(self, digest: str, position: int) -> int | None:
        """Where that position of the epoch with that digest is now, if this is the same epoch with
        more exclusions. None also if the cluster no longer has the other."""
        if find := self._origin and self._origin.before_takedown:
            for earlier in find(json.loads(self._ask_job(""))):
                if earlier.digest == digest:
                    both = (Numbers(len(each), each._read_numbers) for each in (earlier, self))
                    return moved_position(position, *both)
        return None

    def growth(self, number: int, unit: str) -> float:
        """How many times as many "records" or "bytes" the run's later epoch is expected to have."""
        growth = self._origin and self._origin.growth
        return growth(number, unit) if growth else 1

    def describe(self) -> str:
        return f"epoch {self.number} of the seed {self.seed!r} ({len(self)} records)"

    @property
    def is_own_match(self) -> bool:
        """Whether this run has matched its patterns anew, and was not given their match."""
        return self._origin is not None and self._origin.is_new

    def __len__(self) -> int:
        return self._records

    def __iter__(self) -> Iterator[Record]:
        return self.records()

    def __getitem__(self, position: int | slice) -> Record:
        """It reads ahead while the positions that are asked for keep to a pattern."""
        return self._lookup.one(position)

    def __getitems__(self, positions: Iterable[int]) -> list[Record]:
        return self._lookup.many(positions)

    @cached_property
    def _lookup(self) -> Lookup:
        return Lookup(self.read, len(self), self._bytes, mutable=self.format == "parquet")

    def records(self, begin: int = 0, end: int | None = None) -> Iterator[Record]:
        """The records at the positions from `begin` up to `end`, with their bytes as stored."""
        end = len(self) if end is None else end
        self._check(begin, end)
        return NeverShort(self.read(Runs(begin, end)))

    def _check(self, begin: int, end: int) -> None:
        if not 0 <= begin <= end <= len(self):
            raise ValueError(f"{begin} to {end} are not positions in {len(self)} records")

    def sequences(self, length: int, carry: Sequence[int] = ()) -> "Sequences":
        """Documents of tokens, packed end to end into sequences of `length` tokens."""
        raise ValueError(
            f"an epoch of the format {self.format} has no documents of tokens. Load the data "
            "with --format tokens:TYPE:EOS, or from Megatron's files"
        )

    def packed(
        self,
        length: int,
        *,
        columns: Sequence[str] | None = None,
        window: int | None = None,
        too_long: "TooLong" = "refuse",
    ) -> "Packed":
        """Whole records, packed into rows of `length` tokens within each `window` of positions.

        `columns` are lists with an entry for each token, and default to all lists of numbers.
        """
        if self.format != "parquet":
            raise ValueError(f"only Parquet's lists can be packed, and this epoch is {self.format}")
        from eshuf.read.packed import Packed

        return Packed(self, length, columns, window, too_long)

    def locate(self, begin: int, end: int) -> list[dict[str, Any]]:
        """Where each record from `begin` up to `end` came from, as `eshuf locate --json` says."""
        self._check(begin, end)
        return self._locate(f"begin={begin}&end={end}")

    def _locate(self, query: str) -> list[dict[str, Any]]:
        found: list[dict[str, Any]] = []
        page = {"next": 0}
        while "next" in page:
            page = answer = json.loads(self._ask_job(f"/positions?{query}&from={page['next']}"))
            found += answer["records"]
        return found

    def with_sources(self) -> WithSources:
        """For `Batches` and loaders: each batch comes with the dataset of each of its records."""
        return WithSources(self)

    @cached_property
    def sources(self) -> Sources:
        listed = json.loads(self._ask_job("")).get("sources")
        if not listed:
            raise RefusedError("eshuf 0.1.0 made this job, and kept no counts of its datasets")
        counts = self._numbers_of_sources or [each["records"] for each in listed]
        return Sources([each["name"] for each in listed], list(itertools.accumulate(counts)))

    def read_sources(self, runs: Runs, size: int) -> Iterator[list[int]]:
        """As `read_batches`, with each record's place in `sources`."""
        places = map(partial(bisect.bisect_right, self.sources.ends), self._read_numbers(runs))
        return (list(itertools.islice(places, size)) for _ in range(len(runs) // size))

    def join_sources(self, parts: Sequence[list[int]]) -> list[int]:
        return list(itertools.chain(*parts))

    def _ask_job(self, path: str) -> bytes:
        raise RefusedError(ONLY_ON_A_CLUSTER)

    def _read_numbers(self, runs: Runs) -> Iterator[int]:
        raise RefusedError(ONLY_ON_A_CLUSTER)

    def decode(self, record: Record) -> Any:  # noqa: ANN401
        """A record's value, whose type follows the format."""
        return self._format.decode(record)

    def read_batches(self, runs: Runs, size: int) -> Iterator[Batch]:
        """The selected records in batches of `size`, which divides their count."""
        records = self.read(runs)
        return (list(itertools.islice(records, size)) for _ in range(len(runs) // size))

    def join(self, batches: Sequence[Batch]) -> Batch:
        return list(itertools.chain(*batches))

    @property
    def schema(self) -> Any:  # noqa: ANN401
        """The `pyarrow.Schema` of Parquet rows, and None for other formats."""
        return None

    @cached_property
    def header(self) -> bytes:
        """What precedes the first shard's records: the header of a CSV, TSV or NumPy file."""
        return self._read_header() if has_header(self.format) else b""

    @cached_property
    def _format(self) -> Format:
        return make_format(self.format, self.header)

    @abstractmethod
    def read(self, runs: Runs) -> Iterator[Record]:
        """The selected records in order, checked. Reads ahead."""

    @abstractmethod
    def _read_header(self) -> bytes: ...
