"""Tokens in a folder. Documents end at their EOS, or where Megatron's .idx files say."""

import zlib
from collections.abc import Iterator
from functools import partial
from itertools import accumulate, chain
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from eshuf.folder_epoch import FolderEpoch, IndexedShard, Span
from eshuf.prefetch import prefetched
from eshuf.runs import Runs
from eshuf.token_epoch import TokenEpoch, Tokens

_MEGATRON_HEADER_BYTES = 34
_READ_BYTES = 2 << 20
_REACH_BYTES = 64 << 20  # The lengths of all documents in between are read too.


class _Loaded(NamedTuple):
    content: bytes
    lengths: NDArray[np.int32] | None  # Of its documents, from Megatron's index.


class TokenFolderEpoch(TokenEpoch, FolderEpoch):
    def read_tokens(self, runs: Runs) -> Iterator[Tokens]:
        width = self.dtype.itemsize
        firsts = [0, *accumulate(shard.bytes // width for shard in self.shards)]

        def edges(indexed: IndexedShard) -> list[int]:
            return [firsts[indexed.number] + offset // width for offset in indexed.offsets]

        def pick(span: Span, loaded: _Loaded) -> list[Tokens]:
            ids, starts = self._tokens_of(span, loaded)
            first = firsts[span.indexed.number] + span.offsets[0] // width
            return [Tokens(ids[part], starts[part]) for part in runs.slices(first, len(ids))]

        def read(spans: list[Span]) -> Iterator[Tokens]:
            """Reads at once. Checking would only compete for the interpreter, so it is lazy."""
            return chain.from_iterable(map(pick, spans, self._load(spans)))

        bundles = _bundles(self._spans(runs, firsts, edges), self._store.gap_bytes)
        reads = (partial(read, spans) for spans in bundles)
        return chain.from_iterable(prefetched(reads, self._store.reads_ahead))

    def _read_span(self, span: Span, runs: Runs) -> Iterator[list[bytes]]:
        ids, starts = self._tokens_of(span, *self._load([span]))
        records = [part.tobytes() for part in np.split(ids, np.flatnonzero(starts)[1:])]
        return iter([runs.pick(records, span.indexed.first_position + self._records_of(span)[0])])

    def _records_of(self, span: Span) -> range:
        """In its shard."""
        end = min((span.blocks[-1] + 1) * self._block_records, span.indexed.shard.records)
        return range(span.blocks[0] * self._block_records, end)

    def _load(self, spans: list[Span]) -> list[_Loaded]:
        """They are of one shard."""
        indexed = spans[0].indexed
        contents = [self._read_decoded(indexed, *span.offsets) for span in spans]
        if self.format.startswith("tokens"):
            return [_Loaded(content, None) for content in contents]
        records = [self._records_of(span) for span in spans]
        first = records[0].start
        begin, end = (_MEGATRON_HEADER_BYTES + 4 * each for each in (first, records[-1].stop))
        listed = self._store.read(_index_of(indexed), begin, end).ljust(end - begin, b"\0")
        lengths = np.frombuffer(listed, "<i4")
        return [
            _Loaded(content, lengths[each.start - first : each.stop - first])
            for content, each in zip(contents, records, strict=True)
        ]

    def _tokens_of(self, span: Span, loaded: _Loaded) -> Tokens:
        indexed, (content, lengths) = span.indexed, loaded
        if zlib.crc32(content, indexed.crcs[span.blocks[0]]) != indexed.crcs[span.blocks[-1] + 1]:
            raise self._damaged(f"{indexed.shard.name} from byte {span.offsets[0]}")
        ids = np.frombuffer(content, self.dtype)
        starts = np.zeros(len(ids), np.bool_)
        starts[0] = True
        if lengths is None:
            np.equal(ids[:-1], int(self.format.rpartition(":")[2]), out=starts[1:])
            return Tokens(ids, starts)
        ends = lengths.cumsum(dtype=np.int64)
        if lengths.min() <= 0 or ends[-1] != len(ids):
            raise self._damaged(_index_of(indexed))
        starts[ends[:-1]] = True
        return Tokens(ids, starts)


def _index_of(indexed: IndexedShard) -> str:
    return indexed.shard.name.partition(".")[0] + ".idx"


def _bundles(spans: Iterator[Span], gap_bytes: int) -> Iterator[list[Span]]:
    """Neighbours in one shard, since a small slice of a batch is not worth a thread."""
    bundle: list[Span] = []
    size = 0
    for span in spans:
        if bundle and (
            size >= _READ_BYTES
            or span.indexed is not bundle[0].indexed
            or span.offsets[1] - bundle[0].offsets[0] > _REACH_BYTES
        ):
            yield bundle
            bundle, size = [], 0
        bundle.append(span)
        size += span.offsets[1] - span.offsets[0] + gap_bytes
    if bundle:
        yield bundle
