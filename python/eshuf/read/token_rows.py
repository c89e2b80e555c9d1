"""What sequences and packed records share: rows of tokens, with marks where documents start."""

from collections.abc import Iterator, Sequence
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

Columns: TypeAlias = Sequence[NDArray[Any]]  # Arrays of one length.


def cu_seqlens_of(starts: NDArray[np.bool_]) -> NDArray[np.int32]:
    starts = np.asarray(starts).copy()  # A DataLoader may have made it a tensor.
    starts[:, 0] = True
    return np.append(np.flatnonzero(starts), starts.size).astype(np.int32)


def position_ids_of(starts: NDArray[np.bool_]) -> NDArray[np.int64]:
    bounds = cu_seqlens_of(starts)
    firsts = np.repeat(bounds[:-1], np.diff(bounds))
    return (np.arange(int(bounds[-1]), dtype=np.int64) - firsts).reshape(starts.shape)


def recut(pieces: Iterator[Columns], count: int, overlap: int) -> Iterator[Columns]:
    """Copies of `count` entries at a time, each beginning with the last `overlap` of the last."""
    held: list[Columns] = []
    missing = count
    for piece in pieces:
        begin = 0
        while begin + missing <= len(piece[0]):
            end = begin + missing
            held.append([column[begin:end] for column in piece])
            yield [np.concatenate(parts) for parts in zip(*held, strict=True)]
            held, begin, missing = [], end - overlap, count
        held.append([column[begin:] for column in piece])
        missing -= len(piece[0]) - begin
