"""Finds the pages of a Parquet column that hold some rows, since pyarrow cannot skip any."""

import re
import zlib
from collections.abc import Iterator
from typing import NamedTuple

from eshuf.read.records_crc import joined_crc
from eshuf.read.stores import ReadRange

# A `PageHeader` in Thrift's compact protocol begins with the page's kind, decoded bytes, stored
# bytes and CRC. A struct for data or for a dictionary follows, with a count and an encoding first.
_INTEGER = rb"\x15([\x80-\xff]*[\x00-\x7f])"
_HEADER = re.compile(_INTEGER * 4 + rb"([\x1c\x3c])" + _INTEGER * 2 + rb"(?:\x15.)*", re.DOTALL)
_STORED_BYTES, _CRC, _KIND, _VALUES, _ENCODING = 3, 4, 5, 6, 7
_DATA, _PLAIN = b"\x1c", b"\0"
_HEADER_BYTES_MAX = 2048  # eshuf writes no minimum or maximum of over 256 bytes.
# That protocol's types.
_END, _BINARY, _STRUCT = 0, 8, 12
_BOOLEANS, _INTEGERS = (1, 2), (4, 5, 6)


class Excerpt(NamedTuple):
    pages: bytes
    slices: list[slice]  # Where the wanted rows lie in those.
    crc: int  # Of all bytes up to the end of the chunk.


class _Page(NamedTuple):
    begin: int
    end: int
    header: bytes
    body_crc: int  # As the header says.
    rows: int  # Only a dictionary has none.
    is_plain: bool  # Its values need no dictionary.


def excerpt(read: ReadRange, chunk: range, crc: int, slices: list[slice]) -> Excerpt:
    """The pages with any of these ascending rows, and the dictionary if they use it. The chunk is a
    row group's part of a column that has one value for each row, as eshuf writes it.

    Of other pages only the headers are read. The CRCs in those stand for their bodies, so the
    result's CRC vouches for all that was read, given the `crc` of the bytes before the chunk.
    Raises ValueError for a header that it cannot parse."""
    pages = list(_pages(read, chunk))
    kept, moved = _choose(pages, slices)
    contents = []
    for page in pages:
        if page.begin in kept:
            contents.append(read(page.begin, page.end))
            if not contents[-1].startswith(page.header):
                raise ValueError("the file has changed")
            crc = zlib.crc32(contents[-1], crc)
        else:
            body_bytes = page.end - page.begin - len(page.header)
            crc = joined_crc(zlib.crc32(page.header, crc), page.body_crc, body_bytes)
    return Excerpt(b"".join(contents), moved, crc)


def _choose(pages: list[_Page], slices: list[slice]) -> tuple[set[int], list[slice]]:
    """The beginnings of the pages to keep, and where the slices lie in those pages."""
    kept: set[int] = set()
    moved: list[slice] = []
    first = skipped = at = 0  # `at` counts the slices that end before the page.
    for page in pages:
        first += page.rows
        if page.rows == 0 or slices[at].start >= first:
            skipped += page.rows
            continue
        kept |= {page.begin} if page.is_plain else {page.begin, pages[0].begin}
        while len(moved) < len(slices) and (part := slices[len(moved)]).start < first:
            moved.append(slice(part.start - skipped, part.stop - skipped))
        if slices[-1].stop <= first:
            break
        while slices[at].stop <= first:
            at += 1
    return kept, moved


def _pages(read: ReadRange, chunk: range) -> Iterator[_Page]:
    begin = chunk.start
    while begin < chunk.stop:
        data = read(begin, min(begin + _HEADER_BYTES_MAX, chunk.stop))
        if not (header := _HEADER.match(data)):
            raise ValueError("no header of a page")
        try:
            header_bytes = _end_of_structs(data, header.end(), 2)
        except IndexError:
            raise ValueError("a header is too long") from None
        end = begin + header_bytes + _size(data, header.start(_STORED_BYTES))
        if end > chunk.stop:
            raise ValueError("a page is too long")
        crc = _varint(data, header.start(_CRC))[0]
        rows = _size(data, header.start(_VALUES)) if header[_KIND] == _DATA else 0
        is_plain = header[_ENCODING] == _PLAIN
        yield _Page(
            begin, end, data[:header_bytes], (crc >> 1 ^ -(crc & 1)) % 2**32, rows, is_plain
        )
        begin = end


def _end_of_structs(data: bytes, at: int, depth: int) -> int:
    while depth > 0:
        kind, at = data[at] & 15, at + 1
        if kind in (_END, _STRUCT):
            depth += 1 if kind == _STRUCT else -1
        elif kind in _INTEGERS:
            at = _varint(data, at)[1]
        elif kind == _BINARY:
            at = sum(_varint(data, at))
        elif kind not in _BOOLEANS:
            raise ValueError("a field of an unknown type")
    return at


def _size(data: bytes, at: int) -> int:
    return _varint(data, at)[0] >> 1  # The lowest bit is the sign.


def _varint(data: bytes, at: int) -> tuple[int, int]:
    value = shift = 0
    while (byte := data[at]) > 127:
        value, shift, at = value | (byte & 127) << shift, shift + 7, at + 1
    return value | byte << shift, at + 1
