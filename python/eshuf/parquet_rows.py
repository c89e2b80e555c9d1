"""Turns Arrow tables into dicts of Python values."""

from collections.abc import Iterable, Iterator
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

_LISTS = (pa.ListType, pa.LargeListType, pa.FixedSizeListType)

# How `memoryview` names the numbers that it can read.
_CODES: dict[pa.DataType, Any] = {
    pa.int8(): "b",
    pa.uint8(): "B",
    pa.int16(): "h",
    pa.uint16(): "H",
    pa.int32(): "i",
    pa.uint32(): "I",
    pa.int64(): "q",
    pa.uint64(): "Q",
    pa.float32(): "f",
    pa.float64(): "d",
}


def rows_of(table: pa.Table) -> Iterator[dict[str, Any]]:
    """What `table.to_pylist()` gives, which takes ten times as long for lists of numbers."""
    names = table.column_names
    for batch in table.to_batches():
        for values in zip(*map(_values_of, batch.columns), strict=True):
            yield dict(zip(names, values, strict=True))


def _values_of(column: pa.Array) -> Iterable[Any]:
    if isinstance(column.type, _LISTS) and column.type.value_type in _CODES:
        numbers = column.flatten()
        if len(numbers) > 0 and numbers.null_count == 0:
            return _lists_of(numbers, pc.list_value_length(column).to_pylist())
    values: list[Any] = column.to_pylist()
    return values


def _lists_of(numbers: pa.Array, lengths: list[int | None]) -> Iterator[list[Any] | None]:
    width = numbers.type.byte_width
    data = numbers.buffers()[1].slice(numbers.offset * width, len(numbers) * width)
    rest = memoryview(data).cast(_CODES[numbers.type])
    for length in lengths:
        yield None if length is None else rest[:length].tolist()
        rest = rest[length or 0 :]
