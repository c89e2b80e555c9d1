"""A checksum of an epoch's records that does not depend on where its shards begin.

A CRC is the remainder of a polynomial, so the shards' CRCs give it without a read. Polynomials have
their lowest power in the highest bit, as in zlib.
"""

import functools
import zlib
from collections.abc import Iterable

_ONES = 0xFFFFFFFF
_POLYNOMIAL = 0xEDB88320
_ONE = 1 << 31
_PAGE = memoryview(bytes(4096))


def records_crc(shards: Iterable[tuple[int, int, int]], trailer_bytes: int) -> int:
    """For each shard: its header's CRC-32, its records' bytes, and its own CRC-32. Each shard ends
    in `trailer_bytes` zeros."""
    total = 0
    for header_crc, size, crc in shards:
        total = _followed(total ^ _followed(header_crc ^ _ONES, trailer_bytes), size) ^ crc ^ _ONES
    return total


def joined_crc(first: int, second: int, second_bytes: int) -> int:
    """The CRC-32 of two strings end to end, from those of each."""
    return _followed(first, second_bytes) ^ second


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
