"""Finds the pages of a Parquet column that hold some rows, since pyarrow cannot skip any."""

import re
import zlib
from typing import NamedTuple

from eshuf.errors import RefusedError
from eshuf.read.records_crc import crc_after

# A `PageHeader` in Thrift's compact protocol begins with the page's kind, decoded bytes, stored
# bytes and CRC. A struct for data or for a dictionary follows, with a count and an encoding first.
_INTEGER = rb"\x15([\x80-\xff]*[\x00-\x7f])"
_HEADER = re.compile(_INTEGER * 4 + rb"([\x1c\x3c])" + _INTEGER * 2 + rb"(?:\x15.)*", re.DOTALL)
_STORED_BYTES, _CRC, _KIND, _VALUES, _ENCODING = 3, 4, 5, 6, 7
_DATA, _PLAIN = b"\x1c", b"\0"
# That protocol's types.
_END, _BINARY, _STRUCT = 0, 8, 12
_BOOLEANS, _INTEGERS = (1, 2), (4, 5, 6)


class Page(NamedTuple):
    header: memoryview
    body: memoryview
    crc: int  # Of the body, as the header says.
    rows: int | None  # A dictionary has none.
    is_plain: bool


class Excerpt(NamedTuple):
    pages: bytes
    slices: list[slice]  # Where the wanted rows lie in those.
    is_sound: bool  # Those pages have the CRCs in their headers.


def pages_of(chunk: memoryview) -> list[Page]:
    """The chunk is a row group's part of a column that has one value for each row, as eshuf writes
    it. Damage may raise RefusedError or IndexError."""
    pages = []
    while chunk:
        if not (header := _HEADER.match(chunk)):
            raise _too_new()
        begin = _end_of_structs(chunk, header.end(), 2)
        end = begin + _size(chunk, header.start(_STORED_BYTES))
        signed = _varint(chunk, header.start(_CRC))[0]
        crc = (signed >> 1 ^ -(signed & 1)) & 0xFFFFFFFF
        rows = _size(chunk, header.start(_VALUES)) if header[_KIND] == _DATA else None
        pages.append(Page(chunk[:begin], chunk[begin:end], crc, rows, header[_ENCODING] == _PLAIN))
        chunk = chunk[end:]
    return pages


def crc_through(pages: list[Page], crc: int) -> int:
    """As `zlib.crc32(chunk, crc)` if the headers are right, without a look at any body."""
    for page in pages:
        crc = crc_after(zlib.crc32(page.header, crc), len(page.body), page.crc)
    return crc


def excerpt(pages: list[Page], slices: list[slice]) -> Excerpt:
    """The pages with any of these ascending rows, and the dictionary if they use it."""
    kept: list[Page] = []
    moved: list[slice] = []
    first = skipped = at = 0  # The last counts the slices that end before the page.
    for page in pages:
        if not page.rows:
            continue
        first += page.rows
        if slices[at].start < first:
            kept.append(page)
            while len(moved) < len(slices) and (part := slices[len(moved)]).start < first:
                moved.append(slice(part.start - skipped, part.stop - skipped))
            if slices[-1].stop <= first:
                break
            while slices[at].stop <= first:
                at += 1
        else:
            skipped += page.rows
    if not all(page.is_plain for page in kept):
        kept[:0] = (page for page in pages if page.rows is None)
    content = b"".join(part for page in kept for part in (page.header, page.body))
    return Excerpt(content, moved, all(zlib.crc32(page.body) == page.crc for page in kept))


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
