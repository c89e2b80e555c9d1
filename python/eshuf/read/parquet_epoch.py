"""An epoch of Parquet rows. Its records are dicts of typed values, and its batches Arrow tables."""

from abc import abstractmethod
from collections.abc import Iterator, Sequence
from functools import cached_property

import pyarrow as pa
import pyarrow.parquet as pq

from eshuf.read.epoch import Epoch, Record
from eshuf.read.parquet_values import rows_of
from eshuf.read.runs import Runs
from eshuf.read.samples import Batch


def open_file(
    source: object, metadata: pq.FileMetaData | None = None, buffer_size: int = 0
) -> pq.ParquetFile:
    # As nanoseconds, Spark's INT96 times outside the years 1677 to 2262 would wrap round.
    return pq.ParquetFile(
        source,
        metadata=metadata,
        buffer_size=buffer_size,
        pre_buffer=False,
        coerce_int96_timestamp_unit="us",
    )


class ParquetEpoch(Epoch):
    @cached_property
    def schema(self) -> pa.Schema:
        return open_file(pa.BufferReader(self._read_footer())).schema_arrow

    def read(self, runs: Runs) -> Iterator[Record]:
        return (row for table in self._tables(runs) for row in rows_of(table))

    def read_batches(self, runs: Runs, size: int) -> Iterator[Batch]:
        parts: list[pa.Table] = []
        missing = size
        for table in self._tables(runs):
            taken = 0
            while len(table) - taken >= missing:
                yield self.join([*parts, table.slice(taken, missing)])
                parts, missing, taken = [], size, taken + missing
            parts.append(table.slice(taken))
            missing -= len(table) - taken

    def join(self, batches: Sequence[Batch]) -> Batch:
        """This copies: a slice would take its whole row group along out of a loader worker."""
        parts = [part for table in batches for part in table.to_batches()]
        return pa.Table.from_batches([pa.concat_batches(parts)] if parts else [], self.schema)

    def decode(self, record: Record) -> Record:
        return record

    def _read_header(self) -> bytes:
        return b""

    @abstractmethod
    def _tables(self, runs: Runs) -> Iterator[pa.Table]:
        """The selected rows in order, checked. Reads ahead."""

    @abstractmethod
    def _read_footer(self) -> bytes:
        """The end of a Parquet file of this schema."""
