"""An epoch's stream of tokens, cut into sequences of one length wherever documents end."""

import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace
from typing import Any, NamedTuple, Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from eshuf.errors import RefusedError
from eshuf.read.lookup import Lookup
from eshuf.read.runs import Runs
from eshuf.read.samples import Derived, Samples
from eshuf.read.sources import Sources, WithSources
from eshuf.read.token_rows import Columns, cu_seqlens_of, position_ids_of, recut

_Read: TypeAlias = Callable[[Runs], Iterator[Columns]]

_BYTES_A_TOKEN = 17  # In a `TokenBatch`.


class TokenBatch(NamedTuple):
    """Arrays with a row for each sequence. They share no memory."""

    inputs: NDArray[np.int64]
    labels: NDArray[np.int64]  # The token after each input, so no model may shift them again.
    starts: NDArray[np.bool_]  # Whether a document begins with the input.
    numbers: NDArray[np.int64]  # Each sequence's place in the epoch.

    def cu_seqlens(self) -> NDArray[np.int32]:
        """Where each document or row begins among the flattened inputs, and where they end."""
        return cu_seqlens_of(self.starts)

    def position_ids(self) -> NDArray[np.int64]:
        """Counts from 0 wherever a document or a row begins."""
        return position_ids_of(self.starts)


class Stop(NamedTuple):
    """Where a run that stops between two sequences goes on."""

    position: int  # For `after`: so many documents have been begun.
    carry: list[int]  # For `sequences`: the rest of the last of those.


class Documents(Samples, Protocol):
    """`TokenEpoch` describes these members."""

    @property
    def dtype(self) -> np.dtype[Any]: ...
    @property
    def tokens(self) -> int: ...
    @property
    def excludes_carry(self) -> bool: ...
    @property
    def sources(self) -> Sources: ...
    def read_tokens(self, runs: Runs) -> Iterator[Columns]: ...
    def read_token_numbers(self, runs: Runs) -> Iterator[NDArray[np.uint64]]: ...
    def document_with(self, token: int) -> tuple[int, int]: ...
    def _locate(self, query: str) -> list[dict[str, Any]]: ...


class Sequences(Derived):
    """Sequence s has the epoch's tokens from `s * length` on. `Batches` takes it for an epoch.

    Each token is an input once, but for the last `tail_tokens`, which are from 1 to `length`.
    Any `carry` comes before the epoch's own tokens.
    """

    def __init__(self, epoch: Documents, length: int, carry: Sequence[int] = ()) -> None:
        if length < 1:
            raise ValueError(f"a sequence cannot have {length} tokens")
        super().__init__(epoch)
        self.epoch, self.length = epoch, length
        self._carry = np.array(carry, epoch.dtype)
        self._after = (
            f" after the tokens {zlib.crc32(self._carry.tobytes()):08x}" if len(carry) else ""
        )
        self._lookups: dict[str, Lookup] = {}  # By digest, since a state may replace the epoch.

    def __repr__(self) -> str:
        return f"{self.epoch!r}.sequences({self.length}){self._after}"

    @property
    def tokens(self) -> int:
        return len(self._carry) + self.epoch.tokens

    @property
    def tail_tokens(self) -> int:
        return self.tokens - len(self) * self.length

    @property
    def is_carry_excluded(self) -> bool:
        return len(self._carry) > 0 and self.epoch.excludes_carry

    @property
    def digest(self) -> str:
        return f"{self.epoch.digest} in sequences of {self.length}{self._after}"

    @property
    def order(self) -> str:
        return f"{self.epoch.order} in sequences of {self.length}{self._after}"

    def describe(self) -> str:
        return f"{self.epoch.describe()} in sequences of {self.length}"

    def __len__(self) -> int:
        return max(0, self.tokens - 1) // self.length

    def __getitem__(self, number: int | slice) -> Any:  # noqa: ANN401
        """One row of a `TokenBatch`. PyTorch's `default_collate` makes a batch of such rows."""
        return self._lookup().one(number)

    def __getitems__(self, numbers: Iterable[int]) -> list[TokenBatch]:
        return self._lookup().many(numbers)

    def _lookup(self) -> Lookup:
        if self.epoch.digest not in self._lookups:
            lookup = Lookup(self._rows, len(self), self.tokens * _BYTES_A_TOKEN, mutable=True)
            self._lookups.setdefault(self.epoch.digest, lookup)
        return self._lookups[self.epoch.digest]

    def _rows(self, runs: Runs) -> Iterator[TokenBatch]:
        for batch in self.read_batches(runs, runs.run):
            yield from map(TokenBatch._make, zip(*batch, strict=True))

    def batch(self, begin: int, end: int) -> TokenBatch:
        """The sequences from `begin` up to `end`."""
        self._check(begin, end)
        return self.join(list(self.read_batches(Runs(begin, end), max(1, end - begin))))

    def locate(self, begin: int, end: int) -> list[dict[str, Any]]:
        """As `Epoch.locate`, for the documents that have inputs in these sequences."""
        self._check(begin, end)
        begin, end = (max(0, each * self.length - len(self._carry)) for each in (begin, end))
        return self.epoch._locate(f"begin={begin}&end={end}&sequence_length=1")

    def stop_at(self, count: int) -> Stop:
        """For a run that has used the first `count` sequences."""
        self._check(0, count)
        if (used := count * self.length - len(self._carry)) <= 0:
            return Stop(0, self._carry[count * self.length :].tolist())
        position, end = self.epoch.document_with(used - 1)
        rest = Runs(used, end)
        pieces = self.epoch.read_tokens(rest) if len(rest) else ()
        return Stop(position + 1, [id_ for ids, _ in pieces for id_ in ids.tolist()])

    def with_sources(self) -> WithSources:
        """As `Epoch.with_sources`, with the dataset of each input, or -1 for the carry."""
        return WithSources(self)

    @property
    def sources(self) -> Sources:
        return self.epoch.sources

    def _check(self, begin: int, end: int) -> None:
        if not 0 <= begin <= end <= len(self):
            raise ValueError(f"{begin} to {end} is no range in {len(self)} sequences")

    def read_batches(self, runs: Runs, size: int) -> Iterator[TokenBatch]:
        """As `Epoch.read_batches`. If the runs have gaps, each must be a batch."""
        length = self.length
        if runs.next_from(runs.begin) * length < len(self._carry) and self.is_carry_excluded:
            raise RefusedError(
                "the carry is the rest of a document that this epoch excludes. Leave it out"
            )
        read = _after([self._carry, np.zeros(len(self._carry), np.bool_)], self.epoch.read_tokens)
        for number, (ids, starts) in self._read(read, runs, size):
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

    def read_sources(self, runs: Runs, size: int) -> Iterator[NDArray[np.int64]]:
        ends = np.array(self.sources.ends, np.uint64)

        def read(tokens: Runs) -> Iterator[Columns]:
            for numbers in self.epoch.read_token_numbers(tokens):
                yield [ends.searchsorted(numbers, "right")]

        for _, (places,) in self._read(_after([np.full(len(self._carry), -1)], read), runs, size):
            yield places[:-1].reshape(size, self.length)

    def join_sources(self, parts: Sequence[NDArray[np.int64]]) -> NDArray[np.int64]:
        return np.concatenate([np.zeros((0, self.length), np.int64), *parts])

    def _read(self, read: _Read, runs: Runs, size: int) -> Iterator[tuple[int, Columns]]:
        """Each batch's first sequence, and what `read` gives for its inputs and its last label."""
        if len(runs) == 0:
            return iter(())
        first, gapless = runs.next_from(runs.begin), runs.run == runs.stride
        step, length, count = size if gapless else runs.stride, self.length, size * self.length
        firsts = range(first, first + len(runs) // size * step, step)
        begin, end = first * length, firsts[-1] * length + count + 1
        selected = (
            Runs(begin, end) if gapless else Runs(begin, end, begin, count + 1, step * length)
        )
        # Without gaps, a batch's last label is also the next one's first input.
        return zip(firsts, recut(read(selected), count + 1, overlap=int(gapless)), strict=True)


def _after(carry: Columns, read: _Read) -> _Read:
    """Reads a stream that has the carry before that of `read`."""
    count = len(carry[0])

    def read_both(runs: Runs) -> Iterator[Columns]:
        for part in runs.slices(0, count):
            yield [column[part] for column in carry]
        if len(own := runs.within(count, runs.end)):
            offset = (own.offset - count) % own.stride
            yield from read(
                replace(own, begin=own.begin - count, end=own.end - count, offset=offset)
            )

    return read_both if count else read
