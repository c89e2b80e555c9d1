"""Tokens in a folder. Documents end at their EOS, or where Megatron's .idx files say."""

import zlib
from collections.abc import Callable, Iterator
from dataclasses import replace
from itertools import accumulate

import numpy as np

from eshuf.errors import RefusedError
from eshuf.read.folder_epoch import FolderEpoch, IndexedShard, Span, T
from eshuf.read.runs import Runs
from eshuf.read.token_epoch import TokenEpoch, Tokens

_MEGATRON_HEADER_BYTES = 34


class TokenFolderEpoch(TokenEpoch, FolderEpoch):
    def _is_in_long_list(self, source: int, record: int) -> bool:
        raise RefusedError(
            f"{self._place} has only the hash of its long list of exclusions, so it cannot tell "
            "whether the carry's document is among them. Read the sequences that hold the carry "
            "from the epoch's job, or leave the carry out"
        )

    def read_tokens(self, runs: Runs) -> Iterator[Tokens]:
        def pick(runs: Runs, _span: Span, first: int, tokens: Tokens) -> list[Tokens]:
            ids, starts = tokens
            return [Tokens(ids[part], starts[part]) for part in runs.slices(first, len(ids))]

        return self._read_by_tokens(runs, pick)

    def document_with(self, token: int) -> tuple[int, int]:
        def find(_runs: Runs, span: Span, first: int, tokens: Tokens) -> list[tuple[int, int]]:
            ends = first + np.append(np.flatnonzero(tokens.starts)[1:], len(tokens.ids))
            number = int(ends.searchsorted(token, "right"))
            return [(span.indexed.first_position + span.records[number], int(ends[number]))]

        return next(self._read_by_tokens(Runs(token, token + 1), find))

    def _read_by_tokens(
        self, runs: Runs, pick: Callable[[Runs, Span, int, Tokens], list[T]]
    ) -> Iterator[T]:
        """`pick` gets each span with the place of its first token in the stream."""
        width = self.dtype.itemsize
        firsts = [0, *accumulate(shard.bytes // width for shard in self.shards)]

        def edges(indexed: IndexedShard) -> list[int]:
            return [firsts[indexed.number] + offset // width for offset in indexed.offsets]

        def cut(runs: Runs, span: Span, content: bytes) -> list[T]:
            first = firsts[span.indexed.number] + span.begin // width
            return pick(runs, span, first, self._tokens_of(span, content))

        return self._read_spans(runs, firsts, edges, cut)

    def _split(self, span: Span, content: bytes) -> list[bytes]:
        ids, starts = self._tokens_of(span, content)
        return [part.tobytes() for part in np.split(ids, np.flatnonzero(starts)[1:])]

    def _load_index(self, number: int) -> IndexedShard:
        indexed = super()._load_index(number)
        if not indexed.sizes_crc:
            return indexed
        name, size = indexed.shard.name.partition(".")[0] + ".idx", 4 * indexed.shard.records
        listed = self._store.read(name, _MEGATRON_HEADER_BYTES, _MEGATRON_HEADER_BYTES + size)
        lengths = np.frombuffer(listed.ljust(size, b"\0"), "<i4")
        sizes = lengths.astype("<u4") * self.dtype.itemsize
        crc = zlib.crc32(sizes.tobytes()).to_bytes(4, "little")
        if (
            crc != indexed.sizes_crc
            or lengths.sum(dtype=np.int64) * self.dtype.itemsize != indexed.shard.bytes
        ):
            raise self._damaged(name)
        return replace(indexed, lengths=lengths)

    def _tokens_of(self, span: Span, content: bytes) -> Tokens:
        indexed = span.indexed
        ids = np.frombuffer(content, self.dtype)
        starts = np.zeros(len(ids), np.bool_)
        starts[0] = True
        if indexed.lengths is None:
            np.equal(ids[:-1], int(self.format.rpartition(":")[2]), out=starts[1:])
        else:
            records = span.records
            starts[indexed.lengths[records.start : records.stop - 1].cumsum()] = True
        return Tokens(ids, starts)
