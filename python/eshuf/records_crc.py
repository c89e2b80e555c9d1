"""Arithmetic on the CRCs of records.

A CRC is the remainder of a polynomial. Polynomials have their lowest power in the highest bit, as
in zlib.
"""

import functools
import zlib
from collections.abc import Iterable

_ONES = 0xFFFFFFFF
_POLYNOMIAL = 0xEDB88320
_ONE = 1 << 31
_PAGE = memoryview(bytes(4096))
_OF_BYTES = [zlib.crc32(bytes([byte]), _ONES) ^ _ONES for byte in range(256)]
# Undoes the step over one zero, by the highest byte that it has left.
_BYTE_BACK = {remainder >> 24: remainder << 8 | byte for byte, remainder in enumerate(_OF_BYTES)}


def records_crc(shards: Iterable[tuple[int, int, int]], trailer_bytes: int) -> int:
    """A checksum of an epoch's records that does not depend on where its shards begin. It takes for
    each shard its header's CRC-32, its records' bytes, and its own CRC-32. Each shard ends in
    `trailer_bytes` zeros."""
    total = 0
    for header_crc, size, crc in shards:
        total = _followed(total ^ _followed(header_crc ^ _ONES, trailer_bytes), size) ^ crc ^ _ONES
    return total


def all_match(parts: Iterable[tuple[int, bytes, int]]) -> bool:
    """Whether each part's bytes lead from the CRC-32 before them to the one after. It is one call of
    zlib, during which other threads have the interpreter.

    Four bytes before each part take the remainder from 0 to its first CRC, and four after it take
    its second back to 0. Any difference stays in the remainder to the end."""
    pieces: list[bytes] = []
    for before, content, after in parts:
        lead = before ^ _ONES
        for _ in range(4):
            lead = (lead << 8) ^ _BYTE_BACK[lead >> 24]
        pieces += lead.to_bytes(4, "little"), content, (after ^ _ONES).to_bytes(4, "little")
    return zlib.crc32(b"".join(pieces), _ONES) == _ONES


def _followed(remainder: int, zeros: int) -> int:
    pages, rest = divmod(zeros, len(_PAGE))
    remainder = zlib.crc32(_PAGE[:rest], remainder ^ _ONES) ^ _ONES
    return _product(remainder, _factor(pages)) if pages else remainder


@functools.lru_cache(maxsize=1 << 14)
def _factor(pages: int) -> int:
    """Shards are about equally large, so few are needed."""
    if pages == 1:
        return zlib.crc32(_PAGE, _ONE ^ _ONES) ^ _ONES
    return _product(_factor(pages // 2), _factor(pages - pages // 2))


def _product(first: int, second: int) -> int:
    product = 0
    for bit in f"{first:032b}":
        if bit == "1":
            product ^= second
        second = (second >> 1) ^ (_POLYNOMIAL if second & 1 else 0)
    return product
