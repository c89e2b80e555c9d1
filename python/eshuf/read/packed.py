"""Whole records of Parquet's lists, packed into rows of one length, for fine-tuning."""

import itertools
import warnings
from collections.abc import Iterator, Sequence
from typing import Any, Literal, NamedTuple, Protocol, get_args

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from eshuf.read.packing import Packing, pack
from eshuf.read.runs import Runs
from eshuf.read.samples import Derived, Samples
from eshuf.read.token_rows import Columns, cu_seqlens_of, position_ids_of, recut

TooLong = Literal["refuse", "cut"]

IGNORED_LABEL = -100  # As PyTorch's cross entropy has it.
MASKS = "loss_mask", "completion_mask", "assistant_masks", "attention_mask"
_RECORDS_A_SCAN = 1024
_TOKENS_A_PIECE = 1 << 20  # Of the rows that are built at once, at 8 bytes for each column.


class PackedBatch(NamedTuple):
    """Arrays with a row for each packed row. Its records come first, and then its padding."""

    columns: dict[str, NDArray[Any]]  # Padding is 0, but -100 in a column named `labels`.
    segment_ids: NDArray[np.int64]  # Counts a row's records from 1. Padding is 0.
    numbers: NDArray[np.int64]  # Each row's place in the epoch.

    def cu_seqlens(self) -> NDArray[np.int32]:
        """Where each record or padding begins among the flattened rows, and where they end."""
        return cu_seqlens_of(self._starts())

    def position_ids(self) -> NDArray[np.int64]:
        """Counts from 0 wherever a record or padding begins."""
        return position_ids_of(self._starts())

    def _starts(self) -> NDArray[np.bool_]:
        return np.not_equal(self.segment_ids, np.roll(self.segment_ids, 1, axis=1))


class Rows(Samples, Protocol):
    """An epoch of Parquet."""

    @property
    def schema(self) -> pa.Schema: ...


class Packed(Derived):
    """Each record is in one row, with others of its window. `Batches` takes it for an epoch.

    It reads the epoch once when it is made, to count the rows and to refuse bad records early.
    """

    def __init__(
        self,
        epoch: Rows,
        length: int,
        columns: Sequence[str] | None,
        window: int | None,
        too_long: TooLong,
    ) -> None:
        if length < 1:
            raise ValueError(f"a row cannot have {length} tokens")
        if window is not None and window < 1:
            raise ValueError(f"a window cannot have {window} records")
        if too_long not in get_args(TooLong):
            raise ValueError(f"too_long is {too_long!r}, and must be one of {get_args(TooLong)}")
        super().__init__(epoch)
        self.epoch, self.length, self._window, self._too_long = epoch, length, window, too_long
        self._types = _types_of(epoch.schema, columns)
        self._packings: dict[str, Packing] = {}  # By digest, since a state may replace the epoch.
        windows = f" in windows of {window}" if window else ""
        self._how = f" packed by {next(iter(self._types))} into rows of {length}{windows}"
        self._packing()

    def __repr__(self) -> str:
        return f"{self.epoch!r}{self._how}"

    @property
    def digest(self) -> str:
        return self.epoch.digest + self._how

    @property
    def order(self) -> str:
        return self.epoch.order + self._how

    def describe(self) -> str:
        return self.epoch.describe() + self._how

    def __len__(self) -> int:
        return self._packing().first_rows[-1]

    @property
    def tokens(self) -> int:
        """In all rows, without padding."""
        return int(self._packing().lengths.sum(dtype=np.int64))

    def positions(self, row: int) -> list[int]:
        """Of the records in that row, for `Epoch.locate` or `epoch[i]`."""
        if not 0 <= row < len(self):
            raise ValueError(f"there is no row {row} among {len(self)}")
        window, _, rows, first_rows = self._packing()
        number = int(np.searchsorted(first_rows, row, "right")) - 1
        found = np.flatnonzero(rows[number * window :][:window] == row - first_rows[number])
        return [number * window + each for each in found.tolist()]

    def _packing(self) -> Packing:
        if self.epoch.digest not in self._packings:
            parts, emptied = [np.zeros(0, np.int32)], 0
            for number, table in enumerate(self._tables(0, len(self.epoch), _RECORDS_A_SCAN)):
                parts.append(self._checked_lengths(number * _RECORDS_A_SCAN, table))
                emptied += self._count_emptied(table)
            self._tell_of_emptied(emptied)
            lengths = np.concatenate(parts)
            self._packings[self.epoch.digest] = pack(lengths, self.length, self._window)
        return self._packings[self.epoch.digest]

    def _tables(self, begin: int, end: int, size: int) -> Iterator[pa.Table]:
        """Of `size` records each, but for the last."""
        rest = (end - begin) % size
        if end - rest > begin:
            yield from self.epoch.read_batches(Runs(begin, end - rest), size)
        if rest:
            yield from self.epoch.read_batches(Runs(end - rest, end), rest)

    def _checked_lengths(self, first: int, table: pa.Table) -> NDArray[np.int32]:
        def refuse(where: Any, fault: str) -> None:  # noqa: ANN401
            if len(found := np.flatnonzero(where)):
                raise ValueError(f"the record at position {first + found[0]} {fault}")

        tokens = next(iter(self._types))
        lengths = pc.list_value_length(table[tokens]).to_numpy()
        for name in self._types:
            refuse(table[name].is_null(), f"has no {name}")
            if pc.list_flatten(table[name]).null_count:
                refuse([None in each for each in table[name].to_pylist()], f"has a null in {name}")
            own = pc.list_value_length(table[name]).to_numpy()
            refuse(own != lengths, f"has {tokens} and {name} of different lengths")
        if self._too_long == "refuse":
            advice = 'Take longer rows, or give too_long="cut" to leave out the rest'
            refuse(lengths > self.length, f"has more than {self.length} tokens. {advice}")
        return np.asarray(np.minimum(lengths, self.length), np.int32)

    def _loss_columns(self) -> dict[str, int]:
        """Each with the value by which it takes a token's loss away."""
        known = dict.fromkeys(MASKS, 0) | {"labels": IGNORED_LABEL}
        return {name: value for name, value in known.items() if name in self._types}

    def _count_emptied(self, table: pa.Table) -> int:
        """The records that have tokens with a loss, but only after the cut."""
        if self._too_long != "cut" or not (columns := self._loss_columns()):
            return 0
        lengths = pc.list_value_length(table[next(iter(columns))]).to_numpy()
        long = np.flatnonzero(lengths > self.length)
        values = {name: pc.list_flatten(table[name].take(long)).to_numpy() for name in columns}
        has_loss = np.all([values[name] != none for name, none in columns.items()], axis=0)
        records = np.split(has_loss, lengths[long].cumsum()[:-1])
        return sum(bool(each.any() and not each[: self.length].any()) for each in records)

    def _tell_of_emptied(self, count: int) -> None:
        text = (
            f"{count} of {len(self.epoch)} records train on nothing once they are cut to "
            f"{self.length} tokens, as their {' and '.join(self._loss_columns())} show. Take "
            "longer rows"
        )
        if count and count == len(self.epoch):
            raise ValueError(text)
        if count:
            warnings.warn(text, stacklevel=5)

    def read_batches(self, runs: Runs, size: int) -> Iterator[PackedBatch]:
        for *columns, segment_ids, numbers in recut(self._read_windows(runs), size, overlap=0):
            yield PackedBatch(dict(zip(self._types, columns, strict=True)), segment_ids, numbers)

    def _read_windows(self, runs: Runs) -> Iterator[Columns]:
        """Neighbouring windows are one read, which runs ahead."""
        window, _, _, first_rows = self._packing()
        count = max(1, _TOKENS_A_PIECE // self.length)
        parts = enumerate(itertools.starmap(runs.within, itertools.pairwise(first_rows)))
        for is_wanted, group in itertools.groupby(parts, lambda part: len(part[1]) > 0):
            if is_wanted and (wanted := [*group]):
                begin, end = wanted[0][0] * window, (wanted[-1][0] + 1) * window
                windows = self._windows(begin, min(end, len(self.epoch)), window)
                for number, own in wanted:
                    tables, first = next(windows), first_rows[number]
                    rows = np.array(own.pick([*range(first_rows[number + 1] - first)], first))
                    for at in range(0, len(rows), count):
                        yield self._rows_of(number, rows[at : at + count], tables)
                    del tables  # Before the next is read.

    def _windows(self, begin: int, end: int, window: int) -> Iterator[list[pa.Table]]:
        """Each in several tables, since making one of them would take twice the memory."""
        parts: list[pa.Table] = []
        for table in self._tables(begin, end, _RECORDS_A_SCAN):
            while len(table):
                parts.append(table.select([*self._types])[: window - begin % window])
                begin, table = begin + len(parts[-1]), table[len(parts[-1]) :]
                if begin % window == 0 or begin == end:
                    yield parts
                    parts = []

    def _rows_of(self, number: int, wanted: NDArray[np.int64], tables: list[pa.Table]) -> Columns:
        """These rows of the window with this number, whose records are in the tables."""
        window, lengths, rows, first_rows = self._packing()
        part, first = slice(number * window, (number + 1) * window), first_rows[number]
        records = np.flatnonzero(np.isin(rows[part], wanted))
        firsts = np.cumsum([0, *map(len, tables)])
        owns = np.split(records, records.searchsorted(firsts[1:-1]))
        taken = [each.take(own - at) for each, own, at in zip(tables, owns, firsts, strict=False)]
        order = np.argsort(rows[part][records], kind="stable")
        table, records = pa.concat_tables(taken), records[order]
        places, lengths = wanted.searchsorted(rows[part][records]), lengths[part][records]
        is_token = np.arange(self.length) < np.bincount(places, lengths)[:, None]
        segments = np.arange(1, len(places) + 1) - places.searchsorted(places)

        def padded(values: NDArray[Any], dtype: np.dtype[Any], padding: int) -> NDArray[Any]:
            filled = np.full(is_token.shape, padding, dtype)
            filled[is_token] = values
            return filled

        def column(name: str) -> NDArray[Any]:
            lists = table[name].take(order)
            if self._too_long == "cut":
                lists = pc.list_slice(lists, 0, self.length, return_fixed_size_list=False)
            padding = IGNORED_LABEL if name == "labels" else 0
            return padded(pc.list_flatten(lists).to_numpy(), self._types[name], padding)

        segment_ids = padded(segments.repeat(lengths), np.dtype(np.int64), 0)
        return [*map(column, self._types), segment_ids, first + wanted]

    def join(self, batches: Sequence[PackedBatch]) -> PackedBatch:
        def joined(dtype: Any, parts: Iterator[NDArray[Any]]) -> NDArray[Any]:  # noqa: ANN401
            return np.concatenate([np.zeros((0, self.length), dtype), *parts])

        types = self._types.items()
        return PackedBatch(
            {name: joined(own, (each.columns[name] for each in batches)) for name, own in types},
            joined(np.int64, (each.segment_ids for each in batches)),
            np.concatenate([np.zeros(0, np.int64), *(each.numbers for each in batches)]),
        )


def _types_of(schema: pa.Schema, columns: Sequence[str] | None) -> dict[str, np.dtype[Any]]:
    """In a batch. Integers become int64, which models take as ids and labels."""
    lists = pa.ListType, pa.LargeListType, pa.FixedSizeListType
    kinds = {each.name: each.type.value_type for each in schema if isinstance(each.type, lists)}
    known = {
        name: np.dtype(np.int64 if pa.types.is_integer(kind) else kind.to_pandas_dtype())
        for name, kind in kinds.items()
        if pa.types.is_integer(kind) or pa.types.is_floating(kind) or pa.types.is_boolean(kind)
    }
    names = [*known] if columns is None else [columns] if isinstance(columns, str) else columns
    if unknown := [name for name in names if name not in known]:
        raise ValueError(f"{unknown[0]!r} is no column of lists of numbers. Those are {[*known]}")
    if not names:
        raise ValueError(f"there is no column of lists of numbers to pack among {schema.names}")
    return {name: known[name] for name in names}
