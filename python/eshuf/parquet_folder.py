"""Parquet shards in a folder of output, read through its index. See docs/internals/readers.md."""

import bisect
import io
import struct
import zlib
from collections.abc import Callable, Iterator
from functools import partial
from itertools import accumulate

import pyarrow as pa
import pyarrow.parquet as pq

from eshuf.errors import CorruptError
from eshuf.folder_epoch import INDEX, INDEX_HEADER, MARK, read_index_header
from eshuf.parquet_epoch import ParquetEpoch, open_file
from eshuf.prefetch import prefetched
from eshuf.runs import Runs
from eshuf.stores import Store

_PART_HEAD = struct.Struct("<II")
_GROUPS_AHEAD = 4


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
            footer = pq.read_metadata(pa.BufferReader(self._read_footer(shard)))
            if footer.num_rows != self.shards[shard].records:
                raise CorruptError.in_folder(self._place, self.shards[shard].name)
            first = self._first_positions[shard]
            for group in range(footer.num_row_groups):
                rows = footer.row_group(group).num_rows
                if slices := list(runs.slices(first, rows)):
                    yield partial(self._read_group, shard, footer, group, slices)
                first += rows
            position = runs.next_from(first)

    def _read_group(
        self, shard: int, footer: pq.FileMetaData, group: int, slices: list[slice]
    ) -> pa.Table:
        file = open_file(_FileWithOneBlock(*self._read_block(shard, group)), footer)
        table = file.read_row_group(group, use_threads=False)
        return pa.concat_tables(table[part] for part in slices)


class _FileWithOneBlock(io.BytesIO):
    """Shows pyarrow the checked bytes of a row group at their offset in the shard."""

    def __init__(self, offset: int, content: bytes) -> None:
        super().__init__(content)
        self._offset = offset

    def seek(self, position: int, whence: int = io.SEEK_SET) -> int:
        super().seek(max(0, position - self._offset) if whence == io.SEEK_SET else position, whence)
        return self.tell()

    def tell(self) -> int:
        return self._offset + super().tell()
