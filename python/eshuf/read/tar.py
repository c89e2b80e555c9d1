"""Walks the files in a stretch of a shard's tar, which holds nothing but files."""

from collections.abc import Iterator
from typing import NamedTuple

_BLOCK_BYTES = 512


class Member(NamedTuple):
    start: int  # Of its first header.
    key: str
    extension: str
    data: slice


def members(content: bytes) -> Iterator[Member]:
    start = at = 0
    overrides: dict[bytes, bytes] = {}
    while at < len(content):
        header = content[at : at + _BLOCK_BYTES]
        kind = header[156:157]
        is_file = kind not in b"LKxX"
        size = int(overrides[b"size"]) if is_file and b"size" in overrides else _size_in(header)
        data = slice(at + _BLOCK_BYTES, at + _BLOCK_BYTES + size)
        at = data.stop + -size % _BLOCK_BYTES
        if is_file:
            name = (overrides.get(b"path") or _name_in(header)).decode(errors="surrogateescape")
            dot = name.index(".", name.rfind("/") + 1)
            yield Member(start, name[:dot], name[dot + 1 :].lower(), data)
            start, overrides = at, {}
        elif kind == b"L":
            overrides[b"path"] = _up_to_nul(content[data])
        elif kind != b"K":
            overrides.update(_pax_fields(content[data]))


def _up_to_nul(field: bytes) -> bytes:
    return field.partition(b"\0")[0]


def _size_in(header: bytes) -> int:
    if header[124] == 0x80:
        return int.from_bytes(header[125:136], "big")
    return int((_up_to_nul(header[124:136]).split() or [b"0"])[0], 8)


def _name_in(header: bytes) -> bytes:
    prefix = _up_to_nul(header[345:500]) if header[257:263] == b"ustar\0" else b""
    return (prefix and prefix + b"/") + _up_to_nul(header[:100])


def _pax_fields(text: bytes) -> Iterator[tuple[bytes, bytes]]:
    """Lines are "LENGTH KEY=VALUE"."""
    while text[:1].isdigit():
        digits = text.partition(b" ")[0]
        key, _, value = text[len(digits) + 1 : int(digits) - 1].partition(b"=")
        yield key, value
        text = text[int(digits) :]
