"""Finds the pages of a Parquet column that hold some rows, since pyarrow cannot skip any."""

from collections.abc import Iterator
from typing import Any, NamedTuple

from eshuf.errors import RefusedError

# The types of Thrift's compact protocol, and the fields of a `PageHeader` in it.
_BINARY, _STRUCT = 8, 12
_BOOLEANS, _INTEGERS = (1, 2), (4, 5, 6)
_STORED_BYTES, _DATA_HEADER, _VALUES = 3, 5, 1


class Excerpt(NamedTuple):
    pages: bytes
    rows: int
    slices: list[slice]  # Where the wanted rows lie among those.


def excerpt(chunk: memoryview, slices: list[slice]) -> Excerpt:
    """The dictionary, and the pages with any of these ascending rows. The chunk is a row group's
    checked part of a column that has one value for each row, as eshuf writes it."""
    kept: list[memoryview] = []
    moved: list[slice] = []
    first = skipped = at = 0  # The last counts the slices that end before the page.
    for page, rows in _pages(chunk):
        while at < len(slices) and slices[at].stop <= first:
            at += 1
        first += rows
        if rows == 0 or (at < len(slices) and slices[at].start < first):
            kept.append(page)
        else:
            skipped += rows
        while len(moved) < len(slices) and (part := slices[len(moved)]).start < first:
            moved.append(slice(part.start - skipped, part.stop - skipped))
    return Excerpt(b"".join(kept), first - skipped, moved)


def _pages(chunk: memoryview) -> Iterator[tuple[memoryview, int]]:
    """Each with its header, and its number of values. A dictionary has none."""
    while chunk:
        header, size = _struct(chunk, 0)
        size += header[_STORED_BYTES]
        yield chunk[:size], header[_DATA_HEADER][_VALUES] if _DATA_HEADER in header else 0
        chunk = chunk[size:]


def _struct(data: memoryview, at: int) -> tuple[dict[int, Any], int]:
    """Its integers and structs by their fields' numbers, and where it ends."""
    fields: dict[int, Any] = {}
    number = 0
    while head := data[at]:
        number, kind, at = number + (head >> 4), head & 15, at + 1
        if kind in _INTEGERS:
            zigzag, at = _varint(data, at)
            fields[number] = (zigzag >> 1) ^ -(zigzag & 1)
        elif kind == _STRUCT:
            fields[number], at = _struct(data, at)
        elif kind == _BINARY:
            at = sum(_varint(data, at))
        elif kind not in _BOOLEANS:
            raise RefusedError("these Parquet pages need a newer version of this package")
    return fields, at + 1


def _varint(data: memoryview, at: int) -> tuple[int, int]:
    value = shift = 0
    while (byte := data[at]) > 127:
        value, shift, at = value | (byte & 127) << shift, shift + 7, at + 1
    return value | byte << shift, at + 1
