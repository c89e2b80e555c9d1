"""Makes Arrow tables of a cluster's rows of token ids, without the program's decoder.

That decoder writes two of Parquet's levels for each number, which pyarrow must then read. Here a
list is copied whole. docs/internals/stored-formats.md gives the encoding of rows.
"""

import array
import itertools
from collections.abc import Callable
from typing import NamedTuple, TypeAlias

import pyarrow as pa
import pyarrow.parquet as pq

_HEADER_START = b'{"version":2}\n'
_STORED_TYPES = {"INT32": pa.int32(), "INT64": pa.int64()}
_ROW_BYTES_PER_COLUMN_MIN = 512  # Shorter lists are not worth a step of the interpreter each.

# Definition levels, and those of the run that has a list's second and later numbers.
_NUMBER_PRESENT = 1
_ELEMENT_PRESENT = 3
_RUN_LEVELS = bytes([1, _ELEMENT_PRESENT])

# Gives None for rows that only the program can decode, or decodes faster.
Shortcut: TypeAlias = Callable[[list[bytes]], pa.Table | None]


class _Column(NamedTuple):
    name: str
    type: pa.DataType
    stored: pa.DataType
    is_list: bool


def shortcut_for(header: bytes, empty: pq.ParquetFile) -> Shortcut:
    """It serves if all columns are integers or lists of them, and nothing is null or empty."""
    schema, columns = empty.schema_arrow, []
    for field, leaf in zip(schema, empty.schema, strict=False):
        is_list = pa.types.is_list(field.type) or pa.types.is_large_list(field.type)
        number = field.type.value_type if is_list else field.type
        if not pa.types.is_integer(number) or not header.startswith(_HEADER_START):
            return lambda _rows: None
        columns.append(_Column(field.name, field.type, _STORED_TYPES[leaf.physical_type], is_list))
    columns.sort(key=lambda column: column.name.encode())
    return lambda rows: _table_of(rows, columns, schema)


def _table_of(rows: list[bytes], columns: list[_Column], schema: pa.Schema) -> pa.Table | None:
    if sum(map(len, rows)) < len(rows) * len(columns) * _ROW_BYTES_PER_COLUMN_MIN:
        return None
    places, arrays = [0] * len(rows), {}
    try:
        for column in columns:
            arrays[column.name] = _take_column(rows, places, column).cast(column.type, safe=False)
    except (IndexError, ValueError):
        return None
    if places != list(map(len, rows)):
        return None
    return pa.table([arrays[name] for name in schema.names], schema=schema)


def _take_column(rows: list[bytes], places: list[int], column: _Column) -> pa.Array:
    """Moves each row's place past it. Raises IndexError or ValueError at any other shape."""
    width, pieces, lengths = column.stored.byte_width, [], []
    level = _ELEMENT_PRESENT if column.is_list else _NUMBER_PRESENT
    for index, (row, begin) in enumerate(zip(rows, places, strict=True)):
        if row[begin] != level:
            raise ValueError
        at, more = begin + 1 + width, 0
        pieces.append(row[begin + 1 : at])
        if column.is_list:
            more, at = _number_at(row, at)
        if more:
            end = at + len(_RUN_LEVELS) + more * width
            if not row.startswith(_RUN_LEVELS, at) or row[end] != 0:
                raise ValueError
            pieces.append(row[at + len(_RUN_LEVELS) : end])
            at = end + 1
        lengths.append(1 + more)
        places[index] = at
    offsets = array.array("q", itertools.accumulate(lengths, initial=0))
    data = pa.py_buffer(b"".join(pieces))
    numbers = pa.Array.from_buffers(column.stored, offsets[-1], [None, data])
    if not column.is_list:
        return numbers
    ends = pa.Array.from_buffers(pa.int64(), len(offsets), [None, pa.py_buffer(offsets)])
    return pa.LargeListArray.from_arrays(ends, numbers)


def _number_at(row: bytes, at: int) -> tuple[int, int]:
    """An unsigned LEB128, and where it ends."""
    number = shift = 0
    while (byte := row[at]) > 0x7F:
        number |= (byte & 0x7F) << shift
        at, shift = at + 1, shift + 7
    return number | byte << shift, at + 1
