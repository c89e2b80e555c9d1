"""Tokens on a cluster. Workers send a rank just its own, wherever documents end."""

from collections.abc import Iterator
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from eshuf.read.cluster_epoch import ClusterEpoch, View
from eshuf.read.runs import Runs
from eshuf.read.token_epoch import TokenEpoch, Tokens

_FRAME_TOKENS = 32 << 10
_PART = np.dtype([("tokens", "<u4"), ("number", "<u8")])


class TokenClusterEpoch(TokenEpoch, ClusterEpoch):
    def read_tokens(self, runs: Runs) -> Iterator[Tokens]:
        return self._read_as(View("token", "", 1, partial(_unpack_tokens, self.dtype)), runs)

    def read_token_numbers(self, runs: Runs) -> Iterator[NDArray[np.uint64]]:
        return self._read_as(View("token", "&numbers=1", 1, _unpack_numbers), runs)


def _unpack_tokens(dtype: np.dtype[Any], body: bytes, counts: list[int]) -> list[Iterator[Any]]:
    total, width = sum(counts), dtype.itemsize
    if len(body) != total * width + -(-total // 8) + 4:
        raise ValueError("its answer has another number of tokens")

    def pieces(begin: int, end: int) -> Iterator[Tokens]:
        for first in range(begin - begin % _FRAME_TOKENS, end, _FRAME_TOKENS):
            count, offset = min(_FRAME_TOKENS, total - first), first * width + first // 8
            ids = np.frombuffer(body, dtype, count, offset)
            bits = np.frombuffer(body, np.uint8, -(-count // 8), offset + count * width)
            starts = np.unpackbits(bits, count=count, bitorder="little").view(np.bool_)
            part = slice(max(0, begin - first), end - first)
            yield Tokens(ids[part], starts[part])

    ends = np.cumsum(counts).tolist()
    return [pieces(end - count, end) for end, count in zip(ends, counts, strict=True)]


def _unpack_numbers(body: bytes, counts: list[int]) -> list[Iterator[Any]]:
    parts = np.frombuffer(memoryview(body)[:-4], _PART)
    ends = parts["tokens"].cumsum(dtype=np.int64)
    if len(ends) == 0 or ends[-1] != sum(counts):
        raise ValueError("its answer has another number of tokens")

    def pieces(own: NDArray[Any]) -> Iterator[NDArray[np.uint64]]:
        yield np.repeat(own["number"], own["tokens"])

    return [pieces(own) for own in np.split(parts, ends.searchsorted(np.cumsum(counts)[:-1]) + 1)]
