"""Tokens on a cluster. Workers send a rank just its own, wherever documents end."""

from collections.abc import Iterator
from typing import Any

import numpy as np

from eshuf.api import Api
from eshuf.bodies import Body
from eshuf.cluster_epoch import ClusterEpoch, Reshuffle
from eshuf.errors import UnavailableError
from eshuf.runs import Runs
from eshuf.token_epoch import TokenEpoch, Tokens

_FRAME_TOKENS = 32 << 10


class TokenClusterEpoch(TokenEpoch, ClusterEpoch):
    def __init__(
        self, manifest: bytes, api: Api, job_path: str, reshuffle: Reshuffle | None
    ) -> None:
        super().__init__(manifest, api, job_path, reshuffle)
        self._stream = _Stream(manifest, api, job_path, reshuffle)
        self._stream.dtype = self.dtype

    def read_tokens(self, runs: Runs) -> Iterator[Tokens]:
        return self._stream.read(runs)


class _Stream(ClusterEpoch):
    """The same epoch with tokens in the place of records."""

    dtype: np.dtype[Any]
    _UNIT = "token"
    _UNIT_OVERHEAD_BYTES = 1

    def _unpack(self, body: Body, counts: list[int], holder: str) -> list[Iterator[Any]]:
        total, width = sum(counts), self.dtype.itemsize
        if len(body.view) != total * width + -(-total // 8) + 4:
            raise UnavailableError(f"{holder}: its answer has another number of tokens")

        def pieces(begin: int, end: int) -> Iterator[Tokens]:
            for first in range(begin - begin % _FRAME_TOKENS, end, _FRAME_TOKENS):
                count, offset = min(_FRAME_TOKENS, total - first), first * width + first // 8
                ids = np.frombuffer(body.view, self.dtype, count, offset)
                bits = np.frombuffer(body.view, np.uint8, -(-count // 8), offset + count * width)
                starts = np.unpackbits(bits, count=count, bitorder="little").view(np.bool_)
                part = slice(max(0, begin - first), end - first)
                yield Tokens(ids[part], starts[part])

        ends = np.cumsum(counts).tolist()
        return [pieces(end - count, end) for end, count in zip(ends, counts, strict=True)]
