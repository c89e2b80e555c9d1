"""An epoch whose records are documents of tokens. End to end, they are one stream of tokens."""

import json
import math
from abc import abstractmethod
from collections.abc import Iterator, Sequence
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from eshuf.errors import RefusedError
from eshuf.read.epoch import ONLY_ON_A_CLUSTER, Epoch
from eshuf.read.runs import Runs
from eshuf.read.sequences import Sequences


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

    @cached_property
    def excludes_carry(self) -> bool:
        """Whether the document in which the run last stopped is among the excluded ones."""
        mix = json.loads(self._request).get("mix", {})
        sources = [*mix.get("sources", ()), *mix.get("resting", ())]
        stops = [(n, stop) for n, source in enumerate(sources) for stop in source.get("stops", ())]
        last = max((stop["epoch"] for _, stop in stops), default=None)
        for n, stop in stops:
            number, records = stop["last_number"] - stop["first_number"], sources[n]["records"]
            if stop["epoch"] == last and 0 <= number < math.ceil(stop["span"]) * records:
                excluded = sources[n].get("excluded", [])
                if isinstance(excluded, list):
                    return number % records in excluded
                return self._is_in_long_list(n, number % records)
        return False

    def _is_in_long_list(self, source: int, record: int) -> bool:
        return bool(json.loads(self._ask_job(f"/exclusions/{source}/{record}"))["excluded"])

    def sequences(self, length: int, carry: Sequence[int] = ()) -> Sequences:
        return Sequences(self, length, carry)

    def document_with(self, token: int) -> tuple[int, int]:
        """The position of the document that has this token of the stream, and where it ends."""
        [found] = self._locate(f"begin={token}&end={token + 1}&sequence_length=1")
        return found["position"], found["first_token"] + found["tokens"]

    @abstractmethod
    def read_tokens(self, runs: Runs) -> Iterator[Tokens]:
        """The selected tokens of the stream, checked, in pieces of any size. Reads ahead."""

    def read_token_numbers(self, runs: Runs) -> Iterator[NDArray[np.uint64]]:
        """The same with the number of each token's document."""
        raise RefusedError(ONLY_ON_A_CLUSTER)
