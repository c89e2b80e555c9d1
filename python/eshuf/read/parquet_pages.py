"""Finds the pages of a Parquet column that hold some rows, since pyarrow cannot skip any."""

import re
from collections.abc import Iterator
from typing import NamedTuple

from eshuf.errors import RefusedError

# A `PageHeader` in Thrift's compact protocol begins with the page's kind, decoded bytes, stored
# bytes and CRC. A struct for data or for a dictionary follows, with a count and an encoding first.
_INTEGER = rb"\x15([\x80-\xff]*[\x00-\x7f])"
_HEADER = re.compile(_INTEGER * 4 + rb"([\x1c\x3c])" + _INTEGER * 2 + rb"(?:\x15.)*", re.DOTALL)
_STORED_BYTES, _KIND, _VALUES, _ENCODING = 3, 5, 6, 7
_DATA, _PLAIN = b"\x1c", b"\0"
# That protocol's types.
_END, _BINARY, _STRUCT = 0, 8, 12
_BOOLEANS, _INTEGERS = (1, 2), (4, 5, 6)


class Excerpt(NamedTuple):
    pages: bytes
    slices: list[slice]  # Where the wanted rows lie in those.


def excerpt(chunk: memoryview, slices: list[slice]) -> Excerpt:
    """The pages with any of these ascending rows, and the dictionary if they use it. The chunk is a
    row group's checked part of a column that has one value for each row, as eshuf writes it."""
    kept: list[memoryview] = []
    moved: list[slice] = []
    dictionary, uses_it = chunk[:0], False
    first = skipped = at = 0  # The last counts the slices that end before the page.
    for page, rows, is_plain in _pages(chunk):
        first += rows
        if rows == 0:
            dictionary = page
        elif slices[at].start < first:
            kept.append(page)
            uses_it |= not is_plain
            while len(moved) < len(slices) and (part := slices[len(moved)]).start < first:
                moved.append(slice(part.start - skipped, part.stop - skipped))
            if slices[-1].stop <= first:
                break
            while slices[at].stop <= first:
                at += 1
        else:
            skipped += rows
    return Excerpt(b"".join([dictionary] * uses_it + kept), moved)


def _pages(chunk: memoryview) -> Iterator[tuple[memoryview, int, bool]]:
    """Each with its header, its number of rows, and whether its values are plain. Only a dictionary
    has no rows."""
    while chunk:
        if not (header := _HEADER.match(chunk)):
            raise _too_new()
        size = _end_of_structs(chunk, header.end(), 2) + _size(chunk, header.start(_STORED_BYTES))
        rows = _size(chunk, header.start(_VALUES))
        if header[_KIND] != _DATA:
            yield chunk[:size], 0, True
        elif rows > 0:
            yield chunk[:size], rows, header[_ENCODING] == _PLAIN
        chunk = chunk[size:]


def _end_of_structs(data: memoryview, at: int, depth: int) -> int:
    while depth > 0:
        kind, at = data[at] & 15, at + 1
        if kind in (_END, _STRUCT):
            depth += 1 if kind == _STRUCT else -1
        elif kind in _INTEGERS:
            at = _varint(data, at)[1]
        elif kind == _BINARY:
            at = sum(_varint(data, at))
        elif kind not in _BOOLEANS:
            raise _too_new()
    return at


def _size(data: memoryview, at: int) -> int:
    return _varint(data, at)[0] >> 1  # The lowest bit is the sign.


def _varint(data: memoryview, at: int) -> tuple[int, int]:
    value = shift = 0
    while (byte := data[at]) > 127:
        value, shift, at = value | (byte & 127) << shift, shift + 7, at + 1
    return value | byte << shift, at + 1


def _too_new() -> RefusedError:
    return RefusedError("these Parquet pages need a newer version of this package")
