"""Ranks that read packed sequences with the Python package, and compare each token on the spot."""

from dataclasses import dataclass
from itertools import islice, zip_longest
from typing import Any

import numpy as np

import eshuf

TOKEN = np.dtype("<u2")


class Stream:
    """The tokens that an epoch must give after a carry."""

    def __init__(self, carry: list[int], documents: list[bytes], sources: list[int]) -> None:
        lengths = [len(carry), *(len(document) // TOKEN.itemsize for document in documents)]
        self.carry, self.ends = carry, np.cumsum(lengths)
        self.tokens = np.frombuffer(b"".join([np.array(carry, TOKEN).tobytes(), *documents]), TOKEN)
        self.sources = np.repeat(np.array([-1, *sources], np.int8), lengths)
        self.starts = np.zeros(len(self.tokens), np.bool_)
        self.starts[self.ends[:-1]] = True

    def stop_at(self, tokens: int) -> tuple[int, list[int]]:
        position = int(self.ends.searchsorted(tokens))
        return position, self.tokens[tokens : self.ends[position]].tolist()


@dataclass(frozen=True)
class Leg:
    """The sequences that some ranks read between two checkpoints."""

    length: int
    begin: int
    end: int  # That of a global batch, or of the epoch.
    batch_size: int
    ranks: int

    def count_wrong_batches(self, job: eshuf.Job, stream: Stream, rank: int) -> int:
        sequences = job.wait().sequences(self.length, stream.carry).with_sources()
        batches = eshuf.Batches(
            sequences, self.batch_size, tail="short", rank=rank, ranks=self.ranks
        )
        firsts = range(self.begin, self.end, self.batch_size)
        got = islice(batches.read(self.begin), len(firsts) + (self.end == len(sequences)))
        return sum(
            first is None or batch is None or not self._is_right(batch, stream, first, rank)
            for first, batch in zip_longest(firsts, got)
        )

    def _is_right(self, got: tuple[Any, Any], stream: Stream, first: int, rank: int) -> bool:
        (batch, sources), size = got, min(self.batch_size, self.end - first)
        low, high = ((first + size * n // self.ranks) * self.length for n in (rank, rank + 1))
        pairs = [
            (batch.inputs, stream.tokens[low:high]),
            (batch.labels, stream.tokens[low + 1 : high + 1]),
            (batch.starts, stream.starts[low:high]),
            (sources, stream.sources[low:high]),
        ]
        return all(np.array_equal(rows.ravel(), wanted) for rows, wanted in pairs)
