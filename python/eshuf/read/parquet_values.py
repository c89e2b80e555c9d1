"""Arrow's rows as Python's values. They equal those of `to_pylist`, which makes an object of
Arrow's for each value first, and so is ten times as slow on lists of tokens."""

import struct
from itertools import pairwise
from typing import Any

import pyarrow as pa

_CODES: dict[int, str] = {  # As `memoryview.cast` takes them.
    pa.int8().id: "b",
    pa.uint8().id: "B",
    pa.int16().id: "h",
    pa.uint16().id: "H",
    pa.int32().id: "i",
    pa.uint32().id: "I",
    pa.int64().id: "q",
    pa.uint64().id: "Q",
    pa.float32().id: "f",
    pa.float64().id: "d",
}


def rows_of(table: pa.Table) -> list[dict[str, Any]]:
    return [row for part in table.to_batches() for row in _dicts(part.schema.names, part.columns)]


def _dicts(names: list[str], columns: list[pa.Array]) -> list[dict[str, Any]]:
    return [dict(zip(names, row, strict=True)) for row in zip(*map(_values, columns), strict=True)]


def _values(array: pa.Array) -> list[Any]:
    kind = array.type
    if array.null_count or not len(array):
        return list(array.to_pylist())
    if pa.types.is_boolean(kind):
        return _numbers(array.cast(pa.uint8()), "?", len(array))
    if kind.id in _CODES:
        return _numbers(array, _CODES[kind.id], len(array))
    if pa.types.is_string(kind):
        text, ends = memoryview(array.buffers()[2] or b""), _numbers(array, "i", len(array) + 1)
        return [str(text[begin:end], "utf-8") for begin, end in pairwise(ends)]
    if pa.types.is_list(kind) or pa.types.is_large_list(kind):
        values, ends = _values(array.flatten()), _values(array.offsets)
        return [values[begin - ends[0] : end - ends[0]] for begin, end in pairwise(ends)]
    if pa.types.is_struct(kind) and 0 < len(names := kind.names) == len(set(names)):
        return _dicts(names, array.flatten())
    return list(array.to_pylist())


def _numbers(array: pa.Array, code: Any, count: int) -> list[Any]:  # noqa: ANN401
    """Those in the buffer after the array's marks of nulls."""
    size = struct.calcsize(code)
    own = memoryview(array.buffers()[1])[array.offset * size :][: count * size]
    values: list[Any] = own.cast("B").cast(code).tolist()
    return values
