"""Which of a job's datasets each record or token of a batch came from."""

import itertools
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple, Protocol

from eshuf.read.runs import Runs
from eshuf.read.samples import Batch, Derived, Samples


class Sources(NamedTuple):
    """A source has the record numbers below its end, and from the end of the one before it."""

    names: list[str]
    ends: list[int]


class SourcedBatch(NamedTuple):
    batch: Batch
    # Places in `WithSources.names`: a list for records, and an array like `inputs` for sequences.
    sources: Any


class Traceable(Samples, Protocol):
    @property
    def sources(self) -> Sources: ...
    def read_sources(self, runs: Runs, size: int) -> Iterator[Any]: ...
    def join_sources(self, parts: Sequence[Any]) -> Any: ...  # noqa: ANN401


class WithSources(Derived):
    """The same batches, each as a `SourcedBatch`. A bookmark fits both."""

    _base: Traceable

    def __init__(self, base: Traceable) -> None:
        super().__init__(base)
        _ = self.names  # A folder is refused at once, and loader workers need not ask.

    @property
    def names(self) -> list[str]:
        return self._base.sources.names

    def after_takedown(self, digest: str, position: int) -> int | None:
        return self._base.after_takedown(digest, position)

    def read_batches(self, runs: Runs, size: int) -> Iterator[SourcedBatch]:
        both = self._base.read_batches(runs, size), self._base.read_sources(runs, size)
        return itertools.starmap(SourcedBatch, zip(*both, strict=True))

    def join(self, batches: Sequence[SourcedBatch]) -> SourcedBatch:
        return SourcedBatch(
            self._base.join([each.batch for each in batches]),
            self._base.join_sources([each.sources for each in batches]),
        )
