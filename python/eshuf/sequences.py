"""An epoch's stream of tokens, cut into sequences of one length wherever documents end."""

from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from eshuf.epoch import Epoch
from eshuf.runs import Runs
from eshuf.token_epoch import TokenEpoch, Tokens


class TokenBatch(NamedTuple):
    """Arrays with a row for each sequence. They share no memory."""

    inputs: NDArray[np.int64]
    labels: NDArray[np.int64]  # The token after each input.
    starts: NDArray[np.bool_]  # Whether a document begins with the input.
    numbers: NDArray[np.int64]  # Each sequence's place in the epoch.

    def cu_seqlens(self) -> NDArray[np.int32]:
        """Where each document or row begins among the flattened inputs, and where they end."""
        starts = np.asarray(self.starts).copy()  # A DataLoader may have made it a tensor.
        starts[:, 0] = True
        return np.append(np.flatnonzero(starts), starts.size).astype(np.int32)

    def position_ids(self) -> NDArray[np.int64]:
        """Counts from 0 wherever a document or a row begins."""
        bounds = self.cu_seqlens()
        firsts = np.repeat(bounds[:-1], np.diff(bounds))
        return (np.arange(int(bounds[-1]), dtype=np.int64) - firsts).reshape(self.starts.shape)


class Sequences:
    """Sequence s has the epoch's tokens from `s * length` on. `Batches` takes it for an epoch.

    Each token is an input once, but for the last `tail_tokens`, which are from 1 to `length`.
    """

    def __init__(self, epoch: Epoch, length: int) -> None:
        if not isinstance(epoch, TokenEpoch):
            raise ValueError(
                f"an epoch of the format {epoch.format} has no documents of tokens. Load the data "
                "with --format tokens:TYPE:EOS, or from Megatron's files"
            )
        if length < 1:
            raise ValueError(f"a sequence cannot have {length} tokens")
        self.epoch, self.length = epoch, length
        self.tokens = epoch.tokens
        self.tail_tokens = self.tokens - len(self) * length
        self.digest = f"{epoch.digest} in sequences of {length}"

    def __len__(self) -> int:
        return max(0, self.tokens - 1) // self.length

    def batch(self, begin: int, end: int) -> TokenBatch:
        """The sequences from `begin` up to `end`."""
        self._check(begin, end)
        return self.join(list(self.read_batches(Runs(begin, end), max(1, end - begin))))

    def locate(self, begin: int, end: int) -> list[dict[str, Any]]:
        """As `Epoch.locate`, for the documents that have inputs in these sequences."""
        self._check(begin, end)
        return self.epoch._locate(f"begin={begin}&end={end}&sequence_length={self.length}")

    def _check(self, begin: int, end: int) -> None:
        if not 0 <= begin <= end <= len(self):
            raise ValueError(f"{begin} to {end} is no range in {len(self)} sequences")

    def read_batches(self, runs: Runs, size: int) -> Iterator[TokenBatch]:
        """As `Epoch.read_batches`. If the runs have gaps, each must be a batch."""
        if len(runs) == 0:
            return
        first, gapless = runs.next_from(runs.begin), runs.run == runs.stride
        step, length, count = size if gapless else runs.stride, self.length, size * self.length
        firsts = range(first, first + len(runs) // size * step, step)
        begin, end = first * length, firsts[-1] * length + count + 1
        selected = (
            Runs(begin, end) if gapless else Runs(begin, end, begin, count + 1, step * length)
        )
        # Without gaps, a batch's last label is also the next one's first input.
        arrays = _recut(self.epoch.read_tokens(selected), count + 1, overlap=int(gapless))
        for number, (ids, starts) in zip(firsts, arrays, strict=True):
            yield TokenBatch(
                ids[:-1].astype(np.int64).reshape(size, length),
                ids[1:].astype(np.int64).reshape(size, length),
                starts[:-1].reshape(size, length),
                np.arange(number, number + size, dtype=np.int64),
            )

    def join(self, batches: Sequence[TokenBatch]) -> TokenBatch:
        rows = np.zeros((0, self.length), np.int64)
        none = TokenBatch(rows, rows, rows.astype(np.bool_), rows[:, 0])
        return TokenBatch(*map(np.concatenate, zip(none, *batches, strict=True)))


def _recut(pieces: Iterator[Tokens], count: int, overlap: int) -> Iterator[Tokens]:
    """Copies of `count` tokens at a time, each beginning with the last `overlap` of the last."""
    held: list[Tokens] = []
    missing = count
    for ids, starts in pieces:
        begin = 0
        while begin + missing <= len(ids):
            end = begin + missing
            held.append(Tokens(ids[begin:end], starts[begin:end]))
            yield Tokens(*map(np.concatenate, zip(*held, strict=True)))
            held, begin, missing = [], end - overlap, count
        held.append(Tokens(ids[begin:], starts[begin:]))
        missing -= len(ids) - begin
