"""An epoch in a folder of output, read through its index. See docs/internals/readers.md."""

import bisect
import os
import struct
import zlib
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import accumulate, chain, pairwise
from pathlib import Path
from typing import Any, NamedTuple

from eshuf.epoch import Epoch, Shard, holds_parquet, holds_tokens
from eshuf.errors import CorruptError, RefusedError
from eshuf.prefetch import prefetched
from eshuf.runs import Runs
from eshuf.stores import DiskStore, S3Store, Store

INDEX = "_index"
INDEX_HEADER = struct.Struct("<8sIIQQ")
MARK = struct.Struct("<QI")
_FRAME_OFFSET = struct.Struct("<Q")
_TRAILER_BYTES_MAX = 1024
_SPAN_BYTES = 4 << 20
_SPANS_AHEAD = 8


def open_folder(place: str | os.PathLike[str], patience_seconds: float = 600) -> Epoch:
    """The epoch that `eshuf shuffle`, `get` or `export` wrote to a folder or to `s3://...`.

    A read from S3 that is throttled or broken goes on trying for `patience_seconds`.
    """
    place = os.fspath(place)
    store: Store = DiskStore(Path(place).absolute())
    if place.startswith("s3://"):
        bucket, _, prefix = place.removeprefix("s3://").partition("/")
        store = S3Store(bucket, prefix and prefix.removesuffix("/") + "/", patience_seconds)
    manifest = store.read("manifest.json")
    if holds_tokens(manifest):
        from eshuf.token_folder import TokenFolderEpoch

        return TokenFolderEpoch(manifest, store, place)
    if not holds_parquet(manifest):
        return FolderEpoch(manifest, store, place)
    from eshuf.parquet_folder import ParquetFolderEpoch

    return ParquetFolderEpoch(manifest, store, place)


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
    """Blocks that are worth one read."""

    indexed: IndexedShard
    blocks: list[int]

    @property
    def offsets(self) -> tuple[int, int]:
        return self.indexed.offsets[self.blocks[0]], self.indexed.offsets[self.blocks[-1] + 1]


class FolderEpoch(Epoch):
    def __init__(self, manifest: bytes, store: Store, place: str) -> None:
        super().__init__(manifest, place)
        self._store = store
        self._frame_bytes, self._block_records = read_index_header(store, place, len(self.shards))
        if self._block_records == 0:
            raise self._damaged(INDEX)
        self._first_positions = [0, *accumulate(shard.records for shard in self.shards)]
        parts = (sum(self._index_bytes(shard)) for shard in self.shards)
        self._index_offsets = list(accumulate(parts, initial=INDEX_HEADER.size))

    def read(self, runs: Runs) -> Iterator[bytes]:
        def edges(indexed: IndexedShard) -> range:
            first, step = indexed.first_position, self._block_records
            return range(first, first + len(indexed.offsets) * step, step)

        spans = self._spans(runs, self._first_positions, edges)
        reads = (partial(self._read_span, span, runs) for span in spans)
        return chain.from_iterable(chain.from_iterable(prefetched(reads, _SPANS_AHEAD)))

    def _read_header(self) -> bytes:
        indexed = self._load_index(0)
        header = self._read_decoded(indexed, 0, indexed.offsets[0])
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

    def _spans(
        self, runs: Runs, firsts: list[int], edges: Callable[[IndexedShard], Sequence[int]]
    ) -> Iterator[Span]:
        """Those that hold what is selected. In what the runs count, `firsts` say where the shards
        begin, and `edges` where a shard's blocks do."""
        position = runs.next_from(runs.begin)
        while position < runs.end:
            number = bisect.bisect_right(firsts, position) - 1
            indexed, shard_end = self._load_index(number), firsts[number + 1]
            yield from self._spans_in(indexed, runs.within(position, shard_end), edges(indexed))
            position = runs.next_from(shard_end)

    def _spans_in(self, indexed: IndexedShard, runs: Runs, edges: Sequence[int]) -> Iterator[Span]:
        offsets, gap_bytes = indexed.offsets, max(self._store.gap_bytes, self._frame_bytes)
        blocks: list[int] = []
        position = runs.begin
        while position < runs.end:
            block = bisect.bisect_right(edges, position) - 1
            if blocks and (
                offsets[block] - offsets[blocks[-1] + 1] > gap_bytes
                or offsets[block + 1] - offsets[blocks[0]] > _SPAN_BYTES
            ):
                yield Span(indexed, blocks)
                blocks = []
            blocks.append(block)
            position = runs.next_from(edges[block + 1])
        yield Span(indexed, blocks)

    def _read_span(self, span: Span, runs: Runs) -> Iterator[list[bytes]]:
        """Reads at once. Cutting would only compete for the interpreter, so it is done lazily."""
        indexed, (begin, end) = span.indexed, span.offsets
        offsets, crcs = indexed.offsets, indexed.crcs
        whole = self._read_decoded(indexed, begin, end)

        def cut(block: int) -> list[bytes]:
            content = whole[offsets[block] - begin : offsets[block + 1] - begin]
            if zlib.crc32(content, crcs[block]) != crcs[block + 1]:
                raise self._damaged(f"{indexed.shard.name} from byte {offsets[block]}")
            before = block * self._block_records
            count = min(self._block_records, indexed.shard.records - before)
            records = self._format.split(content, count)
            if len(records) != count:
                raise self._damaged(INDEX)
            return runs.pick(records, indexed.first_position + before)

        return map(cut, span.blocks)

    def _read_decoded(self, indexed: IndexedShard, begin: int, end: int) -> bytes:
        if begin == end:
            return b""
        if not self._frame_bytes:
            return self._store.read(indexed.shard.name, begin, end)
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
