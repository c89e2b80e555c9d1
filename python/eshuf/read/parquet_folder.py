"""Parquet shards in a folder of output, read through its index. See docs/internals/readers.md."""

import bisect
import io
import struct
import zlib
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import accumulate
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

from eshuf.errors import CorruptError
from eshuf.read.folder_epoch import INDEX, INDEX_HEADER, MARK, read_index_header
from eshuf.read.parquet_epoch import ParquetEpoch, open_file
from eshuf.read.parquet_pages import Excerpt, excerpt
from eshuf.read.prefetch import prefetched
from eshuf.read.runs import Runs
from eshuf.read.stores import Store, opened

_PART_HEAD = struct.Struct("<II")
_GROUPS_AHEAD = 4  # More threads only wait for the interpreter.
_PAGE_BYTES = 256 << 10  # About, and decoded.


class _Layout(NamedTuple):
    footer: pq.FileMetaData
    schema: pa.Schema
    plain_fields: dict[int, int]  # By their leaves: those that are neither nested nor categorical.

    @classmethod
    def of(cls, end_of_shard: bytes) -> "_Layout":
        file = open_file(pa.BufferReader(end_of_shard))
        footer, schema = file.metadata, file.schema_arrow
        plain_fields = {
            leaf: field
            for leaf, column in enumerate(footer.schema)
            if (column.path, column.max_repetition_level) == (column.name, 0)
            and (field := schema.get_field_index(column.name)) >= 0  # Or two have that name.
            and not pa.types.is_dictionary(schema.field(field).type)
        }
        return cls(footer, schema, plain_fields)


class _Block(NamedTuple):
    name: str  # Of its shard.
    begin: int
    crc_before: int
    end: int
    crc: int

    def has(self, size: int, crc: int) -> bool:
        return (size, crc) == (self.end - self.begin, self.crc)


class ParquetFolderEpoch(ParquetEpoch):
    """Block i of a shard lies between its marks i and i + 1. The last block is the footer, and
    each other one a row group."""

    def __init__(self, manifest: bytes, store: Store, place: str) -> None:
        super().__init__(manifest, place)
        self._store = store
        self._first_positions = [0, *accumulate(shard.records for shard in self.shards)]
        read_index_header(store, place, len(self.shards))
        index, begin = store.read(INDEX), INDEX_HEADER.size
        self._marks: list[bytes] = []
        for shard in self.shards:
            head = index[begin : begin + _PART_HEAD.size].ljust(_PART_HEAD.size, b"\0")
            rows_crc, marks = _PART_HEAD.unpack(head)
            end = begin + _PART_HEAD.size + marks * MARK.size
            if rows_crc != shard.crc32 or marks == 0 or end > len(index):
                raise CorruptError.in_folder(place, INDEX)
            self._marks.append(bytes(MARK.size) + index[begin + _PART_HEAD.size : end])
            begin = end

    def _tables(self, runs: Runs) -> Iterator[pa.Table]:
        return prefetched(self._reads(runs), _GROUPS_AHEAD)

    def _read_footer(self, shard: int = 0) -> bytes:
        return self._read_block(shard, len(self._marks[shard]) // MARK.size - 2)[1]

    def _read_block(self, shard: int, block: int) -> tuple[int, bytes]:
        """Its offset and its bytes."""
        place = self._block(shard, block)
        content = self._store.read(place.name, place.begin, place.end)
        if not place.has(len(content), zlib.crc32(content, place.crc_before)):
            raise self._damaged(place)
        return place.begin, content

    def _block(self, shard: int, block: int) -> _Block:
        before = MARK.unpack_from(self._marks[shard], block * MARK.size)
        after = MARK.unpack_from(self._marks[shard], (block + 1) * MARK.size)
        place = _Block(self.shards[shard].name, *before, *after)
        if not 0 < place.end - place.begin <= 2 * self.shards[shard].bytes + 2**30:
            raise self._damaged(place)
        return place

    def _damaged(self, block: _Block) -> CorruptError:
        return CorruptError.in_folder(self._place, f"{block.name} from byte {block.begin}")

    def _reads(self, runs: Runs) -> Iterator[Callable[[], pa.Table]]:
        position = runs.next_from(runs.begin)
        while position < runs.end:
            shard = bisect.bisect_right(self._first_positions, position) - 1
            layout = _Layout.of(self._read_footer(shard))
            footer = layout.footer
            if footer.num_rows != self.shards[shard].records:
                raise CorruptError.in_folder(self._place, self.shards[shard].name)
            first = self._first_positions[shard]
            for group in range(footer.num_row_groups):
                rows = footer.row_group(group).num_rows
                if slices := list(runs.slices(first, rows)):
                    yield partial(self._read_group, shard, layout, group, slices)
                first += rows
            position = runs.next_from(first)

    def _read_group(self, shard: int, layout: _Layout, group: int, slices: list[slice]) -> pa.Table:
        footer, schema, plain_fields = layout
        chunks = footer.row_group(group)
        sparse = _sparse_chunks(chunks, plain_fields, slices)
        try:
            pieces, excerpts = self._read_pieces(self._block(shard, group), sparse, slices)
        except ValueError:  # The whole block tells damage from pages of another kind.
            pieces, excerpts = dict([self._read_block(shard, group)]), {}
        others = [leaf for leaf in range(chunks.num_columns) if leaf not in excerpts]
        reader = open_file(_FileOfPieces(pieces), footer).reader
        columns = _picked(reader.read_row_group(group, others, use_threads=False), slices).columns
        for leaf, some in excerpts.items():
            # With a buffer, pyarrow reads no further than its first batch takes it.
            file = _FileOfPieces({sparse[leaf].start: some.pages})
            reader = open_file(file, footer, len(some.pages)).reader
            count = some.slices[-1].stop
            rows = next(reader.iter_batches(count, [group], [leaf], use_threads=False))
            picked = _picked(pa.Table.from_batches([rows]), some.slices)
            columns.insert(plain_fields[leaf], picked[0])
        return pa.Table.from_arrays(columns, schema=schema)

    def _read_pieces(
        self, block: _Block, sparse: dict[int, range], slices: list[slice]
    ) -> tuple[dict[int, bytes], dict[int, Excerpt]]:
        """What lies between the sparse chunks, by its offset, and an excerpt of each of those.
        Raises ValueError unless that is enough to check them."""
        pieces, excerpts, begin, crc = {}, {}, block.begin, block.crc_before
        with opened(self._store, block.name, block.begin, block.end) as read:
            for leaf, chunk in sparse.items():
                if not begin <= chunk.start < chunk.stop <= block.end:
                    raise ValueError("a chunk lies outside its block")
                pieces[begin] = read(begin, chunk.start)
                excerpts[leaf] = excerpt(read, chunk, zlib.crc32(pieces[begin], crc), slices)
                begin, crc = chunk.stop, excerpts[leaf].crc
            pieces[begin] = rest = read(begin, block.end)
        if not block.has(begin + len(rest) - block.begin, zlib.crc32(rest, crc)):
            raise ValueError("the block's CRC differs")
        return pieces, excerpts


def _sparse_chunks(
    chunks: pq.RowGroupMetaData, leaves: Iterable[int], slices: list[slice]
) -> dict[int, range]:
    """The bytes of those leaves' chunks that have whole pages between the slices."""
    unwanted = 1 - sum(part.stop - part.start for part in slices) / chunks.num_rows
    sparse = {}
    for leaf in leaves:
        chunk = chunks.column(leaf)
        if chunk.total_uncompressed_size * unwanted > _PAGE_BYTES * len(slices):
            begin = chunk.dictionary_page_offset or chunk.data_page_offset
            sparse[leaf] = range(begin, begin + chunk.total_compressed_size)
    return sparse


def _picked(table: pa.Table, slices: list[slice]) -> pa.Table:
    return pa.concat_tables(table[part] for part in slices)


class _FileOfPieces(io.BytesIO):
    """Shows pyarrow checked bytes at ascending offsets, in a file that seems long enough."""

    def __init__(self, pieces: dict[int, bytes]) -> None:
        super().__init__()
        self._pieces, self._offsets, self._position = pieces, list(pieces), 0

    def seek(self, position: int, whence: int = io.SEEK_SET) -> int:
        self._position = position + (0, self._position, 1 << 60)[whence]
        return self._position

    def tell(self) -> int:
        return self._position

    def read(self, size: int | None = None) -> Any:  # noqa: ANN401
        offset = self._offsets[bisect.bisect_right(self._offsets, self._position) - 1]
        found = memoryview(self._pieces[offset])[self._position - offset :][:size]
        self._position += len(found)
        return found
