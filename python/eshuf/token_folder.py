"""Tokens in a folder. Documents end at their EOS, or where Megatron's .idx files say."""

import zlib
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from itertools import accumulate, chain

import numpy as np

from eshuf.folder_epoch import FolderEpoch, IndexedShard, Span
from eshuf.prefetch import prefetched
from eshuf.runs import Runs
from eshuf.token_epoch import TokenEpoch, Tokens

_MEGATRON_HEADER_BYTES = 34
_READ_BYTES = 2 << 20


class TokenFolderEpoch(TokenEpoch, FolderEpoch):
    def read_tokens(self, runs: Runs) -> Iterator[Tokens]:
        width = self.dtype.itemsize
        firsts = [0, *accumulate(shard.bytes // width for shard in self.shards)]

        def edges(indexed: IndexedShard) -> list[int]:
            return [firsts[indexed.number] + offset // width for offset in indexed.offsets]

        def pick(span: Span, content: bytes) -> list[Tokens]:
            ids, starts = self._tokens_of(span, content)
            first = firsts[span.indexed.number] + span.offsets[0] // width
            return [Tokens(ids[part], starts[part]) for part in runs.slices(first, len(ids))]

        def read(spans: list[Span]) -> Iterator[Tokens]:
            """Reads at once. Checking would only compete for the interpreter, so it is lazy."""
            return chain.from_iterable(map(pick, spans, [*map(self._load, spans)]))

        bundles = _bundles(self._spans(runs, firsts, edges), self._store.gap_bytes)
        reads = (partial(read, spans) for spans in bundles)
        return chain.from_iterable(prefetched(reads, self._store.reads_ahead))

    def _read_span(self, span: Span, runs: Runs) -> Iterator[list[bytes]]:
        ids, starts = self._tokens_of(span, self._load(span))
        records = [part.tobytes() for part in np.split(ids, np.flatnonzero(starts)[1:])]
        return iter([runs.pick(records, span.indexed.first_position + self._records_of(span)[0])])

    def _records_of(self, span: Span) -> range:
        """In its shard."""
        end = min((span.blocks[-1] + 1) * self._block_records, span.indexed.shard.records)
        return range(span.blocks[0] * self._block_records, end)

    def _load(self, span: Span) -> bytes:
        return self._read_decoded(span.indexed, *span.offsets)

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
        if zlib.crc32(content, indexed.crcs[span.blocks[0]]) != indexed.crcs[span.blocks[-1] + 1]:
            raise self._damaged(f"{indexed.shard.name} from byte {span.offsets[0]}")
        ids = np.frombuffer(content, self.dtype)
        starts = np.zeros(len(ids), np.bool_)
        starts[0] = True
        if indexed.lengths is None:
            np.equal(ids[:-1], int(self.format.rpartition(":")[2]), out=starts[1:])
        else:
            records = self._records_of(span)
            starts[indexed.lengths[records.start : records.stop - 1].cumsum()] = True
        return Tokens(ids, starts)


def _bundles(spans: Iterator[Span], gap_bytes: int) -> Iterator[list[Span]]:
    """Neighbours, since a small slice of a batch is not worth a thread."""
    bundle: list[Span] = []
    size = 0
    for span in spans:
        if size >= _READ_BYTES:
            yield bundle
            bundle, size = [], 0
        bundle.append(span)
        size += span.offsets[1] - span.offsets[0] + gap_bytes
    if bundle:
        yield bundle
