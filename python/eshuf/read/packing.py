"""Decides which records share a row. Bookmarks count these rows, so the result must never change.

docs/internals/trainers.md defines it.
"""

import bisect
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

_ROWS_A_WINDOW = 512  # By default. Only a window's last rows stay partly empty.


class Packing(NamedTuple):
    window: int  # Records.
    lengths: NDArray[np.int32]  # Of each record, in tokens.
    rows: NDArray[np.int32]  # Of each record, counted in its window. An empty record has -1.
    first_rows: list[int]  # Of each window, and the number of all rows.


def pack(lengths: NDArray[np.int32], length: int, window: int | None) -> Packing:
    """No record may be longer than a row."""
    tokens = max(1, int(lengths.sum(dtype=np.int64)))
    window = window or max(1, -(-_ROWS_A_WINDOW * length * len(lengths) // tokens))
    rows, first_rows = np.full(len(lengths), -1, np.int32), [0]
    for begin in range(0, len(lengths), window):
        part = slice(begin, begin + window)
        first_rows.append(first_rows[-1] + _best_fit(lengths[part], length, rows[part]))
    return Packing(window, lengths, rows, first_rows)


def _best_fit(lengths: NDArray[np.int32], length: int, rows: NDArray[np.int32]) -> int:
    """Fills in `rows`, and returns their number. The longest record goes first, each into the
    fullest row that has room."""
    count = len(lengths)
    records = np.argsort(-lengths, kind="stable")[: np.count_nonzero(lengths)]
    open_rows: list[int] = []  # Sorted: a row's room times `count`, plus the record that began it.
    begun_by = []
    for record, size in zip(records.tolist(), lengths[records].tolist(), strict=True):
        at = bisect.bisect_left(open_rows, size * count)
        row = open_rows.pop(at) if at < len(open_rows) else length * count + record
        bisect.insort(open_rows, row - size * count)
        begun_by.append(row % count)
    # In the order in which they were begun, rows would go from long records to short ones.
    rows[records] = np.unique(np.array(begun_by, np.int64), return_inverse=True)[1]
    return len(open_rows)
