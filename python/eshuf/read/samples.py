"""What `Batches` divides among ranks: an epoch, or another way to look at one."""

from abc import abstractmethod
from collections.abc import Iterator, Sequence
from typing import Any, Protocol, TypeAlias

from eshuf.match import Match
from eshuf.read.runs import Runs

# A list of `bytes`, or else a `pyarrow.Table` of Parquet, a `TokenBatch` or a `PackedBatch`.
Batch: TypeAlias = Any


class Samples(Protocol):
    """`Epoch` describes these members."""

    @property
    def number(self) -> int: ...
    @property
    def digest(self) -> str: ...
    @property
    def order(self) -> str: ...
    @property
    def match(self) -> Match | None: ...
    @property
    def is_own_match(self) -> bool: ...
    def take_match(self, saved: Match) -> None: ...
    def go_on_after(self, saved: Match) -> None: ...
    def has_dataset_of(self, saved: Match) -> bool: ...
    def after_takedown(self, digest: str, position: int) -> int | None: ...
    def describe(self) -> str: ...
    def __len__(self) -> int: ...
    def read_batches(self, runs: Runs, size: int) -> Iterator[Batch]: ...
    def join(self, batches: Sequence[Batch]) -> Batch: ...


class Derived(Samples):
    """Samples that are made from others. They follow those to the epoch of a saved match."""

    def __init__(self, base: Samples) -> None:
        self._base = base

    @property
    def number(self) -> int:
        return self._base.number

    @property
    def digest(self) -> str:
        return self._base.digest

    @property
    def order(self) -> str:
        return self._base.order

    @property
    def match(self) -> Match | None:
        return self._base.match

    @property
    def is_own_match(self) -> bool:
        return self._base.is_own_match

    def take_match(self, saved: Match) -> None:
        self._base.take_match(saved)

    def go_on_after(self, saved: Match) -> None:
        self._base.go_on_after(saved)

    def has_dataset_of(self, saved: Match) -> bool:
        return self._base.has_dataset_of(saved)

    def after_takedown(self, digest: str, position: int) -> int | None:
        """Sequences and rows are cut anew, so no position fits."""
        return None

    def describe(self) -> str:
        return self._base.describe()

    def __len__(self) -> int:
        return len(self._base)

    @abstractmethod
    def read_batches(self, runs: Runs, size: int) -> Iterator[Batch]: ...

    @abstractmethod
    def join(self, batches: Sequence[Batch]) -> Batch: ...
