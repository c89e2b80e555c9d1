"""Parquet shards in a folder of output, read through its index. See docs/internals/readers.md."""

import bisect
import io
import struct
import zlib
from collections.abc import Callable, Iterator
from functools import partial
from itertools import accumulate
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

from eshuf.errors import CorruptError
from eshuf.read.folder_epoch import INDEX, INDEX_HEADER, MARK, read_index_header
from eshuf.read.parquet_epoch import ParquetEpoch, open_file
from eshuf.read.parquet_pages import excerpt
from eshuf.read.prefetch import prefetched
from eshuf.read.runs import Runs
from eshuf.read.stores import Store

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
        begin, crc_before = MARK.unpack_from(self._marks[shard], block * MARK.size)
        end, crc = MARK.unpack_from(self._marks[shard], (block + 1) * MARK.size)
        name = self.shards[shard].name
        possible = 0 < end - begin <= 2 * self.shards[shard].bytes + 2**30
        content = self._store.read(name, begin, end) if possible else b""
        if not possible or len(content) != end - begin or zlib.crc32(content, crc_before) != crc:
            raise CorruptError.in_folder(self._place, f"{name} from byte {begin}")
        return begin, content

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
        offset, content = self._read_block(shard, group)
        footer, schema, plain_fields = layout
        chunks = footer.row_group(group)
        unwanted = 1 - sum(part.stop - part.start for part in slices) / chunks.num_rows
        # Those that have whole pages between the slices.
        sparse = {
            leaf: field
            for leaf, field in plain_fields.items()
            if chunks.column(leaf).total_uncompressed_size * unwanted > _PAGE_BYTES * len(slices)
        }
        file = open_file(_FileWithOneBlock(offset, content), footer)
        others = [leaf for leaf in range(chunks.num_columns) if leaf not in sparse]
        table = file.reader.read_row_group(group, others, use_threads=False)
        columns = _picked(table, slices).columns
        for leaf, field in sparse.items():
            chunk = chunks.column(leaf)
            begin = chunk.dictionary_page_offset or chunk.data_page_offset
            pages = memoryview(content)[begin - offset :][: chunk.total_compressed_size]
            some = excerpt(pages, slices)
            # With a buffer, pyarrow reads no further than its first batch takes it.
            reader = open_file(_FileWithOneBlock(begin, some.pages), footer, len(some.pages)).reader
            count = some.slices[-1].stop
            rows = next(reader.iter_batches(count, [group], [leaf], use_threads=False))
            columns.insert(field, _picked(pa.Table.from_batches([rows]), some.slices)[0])
        return pa.Table.from_arrays(columns, schema=schema)


def _picked(table: pa.Table, slices: list[slice]) -> pa.Table:
    return pa.concat_tables(table[part] for part in slices)


class _FileWithOneBlock(io.BytesIO):
    """Shows pyarrow some checked bytes at an offset, in a file that seems long enough."""

    def __init__(self, offset: int, content: bytes) -> None:
        super().__init__(content)
        self._offset = offset

    def seek(self, position: int, whence: int = io.SEEK_SET) -> int:
        origins = {io.SEEK_SET: 0, io.SEEK_CUR: self.tell(), io.SEEK_END: 1 << 60}
        super().seek(max(0, origins[whence] + position - self._offset))
        return self.tell()

    def tell(self) -> int:
        return self._offset + super().tell()
