"""An epoch in a folder of output, read through its index. See docs/internals/readers.md."""

import bisect
import struct
import time
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import accumulate, chain, pairwise
from typing import Any, NamedTuple, TypeVar

from eshuf.errors import CorruptError, RefusedError
from eshuf.read.epoch import Epoch, Shard
from eshuf.read.prefetch import prefetched
from eshuf.read.runs import Runs
from eshuf.read.stores import Store, read_across_gaps

INDEX = "_index"
INDEX_HEADER = struct.Struct("<8sIIQQ")
MARK = struct.Struct("<QI")
_FRAME_OFFSET = struct.Struct("<Q")
_TRAILER_BYTES_MAX = 1024
_READ_BYTES = 4 << 20
_READS_AHEAD = 8
# Threads that all make small reads spend half their time on handing the interpreter over. So there
# are few of them, unless the disk takes this long for one thread's reads.
_SMALL_READS_AHEAD = 2
_SLOW_DISK_SECONDS = 0.05

T = TypeVar("T")


def read_index_header(store: Store, place: str, shards: int) -> tuple[int, int]:
    """The decoded bytes in a frame, and the records from one mark to the next."""
    header = store.read(INDEX, 0, INDEX_HEADER.size).ljust(INDEX_HEADER.size, b"\0")
    magic, version, frame_bytes, block_records, indexed_shards = INDEX_HEADER.unpack(header)
    if magic != b"eshufidx" or indexed_shards != shards:
        raise CorruptError.in_folder(place, INDEX)
    if version != 1:
        raise RefusedError(f"{place}: its index needs a newer version of this package")
    return frame_bytes, block_records


@dataclass(frozen=True)
class IndexedShard:
    """Block i of a shard lies between its marks i and i + 1."""

    shard: Shard
    number: int
    first_position: int
    offsets: tuple[int, ...]
    crcs: tuple[int, ...]
    frame_offsets: list[int]
    sizes_crc: bytes  # Only Megatron's shards have one.
    lengths: Any = None  # Of their documents, in tokens.


class Span(NamedTuple):
    """Consecutive blocks. Only the marks at its two ends are checked, and so may be used."""

    indexed: IndexedShard
    records: range  # In the shard.
    begin: int  # Offsets in the decoded shard.
    end: int


class FolderEpoch(Epoch):
    def __init__(self, manifest: bytes, store: Store, place: str) -> None:
        super().__init__(manifest, place)
        self._store = store
        self._frame_bytes, self._block_records = read_index_header(store, place, len(self.shards))
        if self._block_records == 0:
            raise self._damaged(INDEX)
        self._gap_bytes = max(store.gap_bytes, self._frame_bytes)
        self._first_positions = [0, *accumulate(shard.records for shard in self.shards)]
        parts = (sum(self._index_bytes(shard)) for shard in self.shards)
        self._index_offsets = list(accumulate(parts, initial=INDEX_HEADER.size))

    def read(self, runs: Runs) -> Iterator[bytes]:
        def edges(indexed: IndexedShard) -> range:
            first, step = indexed.first_position, self._block_records
            return range(first, first + len(indexed.offsets) * step, step)

        return self._read_spans(runs, self._first_positions, edges, self._cut)

    def _read_header(self) -> bytes:
        indexed = self._load_index(0)
        end = indexed.offsets[0]
        header = b"".join(self._read_decoded(indexed, [(0, end)] if end else []))
        if zlib.crc32(header) != indexed.crcs[0]:
            raise self._damaged(f"the header of {indexed.shard.name}")
        return header

    def _damaged(self, what: str) -> CorruptError:
        return CorruptError.in_folder(self._place, what)

    def _index_bytes(self, shard: Shard) -> tuple[int, int, int]:
        """Of the shard's marks, of the CRC of its records' sizes, and of its frame offsets."""
        marks = -(-shard.records // self._block_records) + 1
        frames = max(1, -(-shard.bytes // self._frame_bytes)) + 1 if self._frame_bytes else 0
        return (
            marks * MARK.size,
            4 * self.format.startswith("megatron"),
            frames * _FRAME_OFFSET.size,
        )

    def _load_index(self, number: int) -> IndexedShard:
        shard = self.shards[number]
        begin, end = self._index_offsets[number : number + 2]
        part = self._store.read(INDEX, begin, end)
        if len(part) != end - begin:
            raise self._damaged(INDEX)
        marks_bytes, crc_bytes, _ = self._index_bytes(shard)
        sizes_crc, frames = part[marks_bytes:][:crc_bytes], part[marks_bytes + crc_bytes :]
        offsets, crcs = zip(*MARK.iter_unpack(part[:marks_bytes]), strict=True)
        frame_offsets = [offset for [offset] in _FRAME_OFFSET.iter_unpack(frames)]
        # The last mark ties the index to the manifest. Only zeros follow a shard's records.
        trailer_bytes = shard.bytes - offsets[-1]
        if (
            not 0 <= trailer_bytes <= _TRAILER_BYTES_MAX
            or zlib.crc32(bytes(trailer_bytes), crcs[-1]) != shard.crc32
            or sorted(offsets) != list(offsets)
            or not all(0 < b - a <= 2 * self._frame_bytes for a, b in pairwise(frame_offsets))
        ):
            raise self._damaged(INDEX)
        return IndexedShard(
            shard, number, self._first_positions[number], offsets, crcs, frame_offsets, sizes_crc
        )

    def _read_spans(
        self,
        runs: Runs,
        firsts: list[int],
        edges: Callable[[IndexedShard], Sequence[int]],
        cut: Callable[[Runs, Span, bytes], Iterable[T]],
    ) -> Iterator[T]:
        """What `cut` makes of the checked spans that hold what is selected. In what the runs count,
        `firsts` say where the shards begin, and `edges` where a shard's blocks do."""
        are_small, disk_seconds = runs.is_sparse and self._gap_bytes == 0, 0.0

        def ahead() -> int:
            is_quick = disk_seconds < _SLOW_DISK_SECONDS
            return _SMALL_READS_AHEAD if are_small and is_quick else _READS_AHEAD

        def read(spans: list[Span]) -> Iterator[T]:
            """Cutting competes for the interpreter, so the consumer does it, unless it drops most
            bytes. Their memory is then used again at once."""
            nonlocal disk_seconds
            ranges, began = [(span.begin, span.end) for span in spans], time.monotonic()
            contents = [*self._read_decoded(spans[0].indexed, ranges)]
            disk_seconds = time.monotonic() - began
            for span, content in zip(spans, contents, strict=True):
                self._check_span(span, content)
            parts = map(partial(cut, runs), spans, contents)
            return chain(*parts) if runs.is_sparse else chain.from_iterable(parts)

        def reads() -> Iterator[Callable[[], Iterator[T]]]:
            position = runs.next_from(runs.begin)
            while position < runs.end:
                number = bisect.bisect_right(firsts, position) - 1
                indexed, shard_end = self._load_index(number), firsts[number + 1]
                spans = self._spans_in(indexed, runs.within(position, shard_end), edges(indexed))
                yield from (partial(read, some) for some in _bundles(spans, self._gap_bytes))
                position = runs.next_from(shard_end)

        return chain.from_iterable(prefetched(reads(), ahead))

    def _spans_in(self, indexed: IndexedShard, runs: Runs, edges: Sequence[int]) -> Iterator[Span]:
        offsets, step, position = indexed.offsets, self._block_records, runs.begin
        while position < runs.end:
            first = end = bisect.bisect_right(edges, position) - 1
            limit = offsets[first] + _READ_BYTES
            while position < runs.end and position < edges[end + 1] and offsets[end] < limit:
                end += 1
                position = runs.next_from(edges[end])
            records = range(first * step, min(end * step, indexed.shard.records))
            yield Span(indexed, records, offsets[first], offsets[end])

    def _check_span(self, span: Span, content: bytes) -> None:
        crcs, step, records = span.indexed.crcs, self._block_records, span.records
        if zlib.crc32(content, crcs[records[0] // step]) != crcs[records[-1] // step + 1]:
            raise self._damaged(f"{span.indexed.shard.name} from byte {span.begin}")

    def _cut(self, runs: Runs, span: Span, content: bytes) -> list[bytes]:
        records = self._split(span, content)
        if len(records) != len(span.records):
            raise self._damaged(INDEX)
        return runs.pick(records, span.indexed.first_position + span.records[0])

    def _split(self, span: Span, content: bytes) -> list[bytes]:
        return self._format.split(content, len(span.records))

    def _read_decoded(
        self, indexed: IndexedShard, ranges: list[tuple[int, int]]
    ) -> Iterator[bytes]:
        if self._frame_bytes:
            return read_across_gaps(partial(self._read_frames, indexed), ranges, self._gap_bytes)
        return self._store.read_each(indexed.shard.name, ranges)

    def _read_frames(self, indexed: IndexedShard, begin: int, end: int) -> bytes:
        import zstandard

        first, skipped = divmod(begin, self._frame_bytes)
        bounds = indexed.frame_offsets[first], indexed.frame_offsets[-(-end // self._frame_bytes)]
        name = indexed.shard.name
        frames = self._store.read(name, *bounds)
        try:
            stream = zstandard.ZstdDecompressor().stream_reader(frames, read_across_frames=True)
            stream.seek(skipped)
            return stream.read(end - begin)
        except zstandard.ZstdError as error:
            raise self._damaged(f"{name} from byte {bounds[0]}") from error


def _bundles(spans: Iterator[Span], gap_bytes: int) -> Iterator[list[Span]]:
    """Neighbours, since a small slice of a batch is not worth a thread."""
    bundle: list[Span] = []
    size = 0
    for span in spans:
        size += span.end - (max(bundle[-1].end, span.begin - gap_bytes) if bundle else span.begin)
        bundle.append(span)
        if size >= _READ_BYTES:
            yield bundle
            bundle, size = [], 0
    if bundle:
        yield bundle
