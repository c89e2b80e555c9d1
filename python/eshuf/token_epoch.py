"""An epoch whose records are documents of tokens. End to end, they are one stream of tokens."""

from abc import abstractmethod
from collections.abc import Iterator
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from eshuf.epoch import ONLY_ON_A_CLUSTER, Epoch
from eshuf.errors import RefusedError
from eshuf.runs import Runs


class Tokens(NamedTuple):
    ids: NDArray[Any]
    starts: NDArray[np.bool_]  # Whether a document begins with the token.


class TokenEpoch(Epoch):
    @cached_property
    def dtype(self) -> np.dtype[Any]:
        return np.dtype(self.format.split(":")[1]).newbyteorder("<")

    @cached_property
    def tokens(self) -> int:
        return self._bytes // self.dtype.itemsize

    def decode(self, record: bytes) -> NDArray[Any]:
        return np.frombuffer(bytearray(record), self.dtype)

    @abstractmethod
    def read_tokens(self, runs: Runs) -> Iterator[Tokens]:
        """The selected tokens of the stream, checked, in pieces of any size. Reads ahead."""

    def read_token_numbers(self, runs: Runs) -> Iterator[NDArray[np.uint64]]:
        """The same with the number of each token's document."""
        raise RefusedError(ONLY_ON_A_CLUSTER)
