"""One rank's batches of an epoch. They depend on nothing but positions, so any can come first."""

import sys
from collections.abc import Iterator, Mapping
from typing import Any, Literal, TypedDict, get_args

from eshuf.newer_typing import Self
from eshuf.read.runs import Runs
from eshuf.read.samples import Batch, Samples
from eshuf.train import under_accelerate
from eshuf.train.comparison import Comparison
from eshuf.train.place import Place, State
from eshuf.world import (
    Rank,
    lacks_store,
    loader_workers,
    members_of,
    parent_has_process_group,
    place_in_environment,
    place_in_process_group,
)

Tail = Literal["drop", "pad", "short"]


class Division(TypedDict, total=False):
    """The arguments of `Batches` that say whose slices it gives."""

    rank: int | None
    ranks: int | None
    group: Any


class Batches:
    """Cuts the epoch into global batches, and each of those into a slice for each rank.

    Every rank gets the same number of batches. `tail` rules the records after the last full
    global batch: "drop" leaves them out, "pad" fills up with the epoch's first records, and
    "short" shares them out as they are, which may leave a rank an empty batch.

    `rank` and `ranks` default to those of torch.distributed or jax.distributed when reading begins,
    or else to RANK and WORLD_SIZE. A process that is one of several and has neither is refused.
    `group` is a process group to take them from instead. Under either library, ranks whose slices
    do not fit together get a ValueError.
    """

    def __init__(
        self,
        epoch: Samples,
        global_batch_size: int,
        *,
        tail: Tail,
        rank: int | None = None,
        ranks: int | None = None,
        group: Any = None,  # noqa: ANN401
    ) -> None:
        if tail not in get_args(Tail):
            raise ValueError(f"tail is {tail!r}, and must be one of {get_args(Tail)}")
        if (rank is None) != (ranks is None):
            raise ValueError("give both rank and ranks, or neither")
        if group is not None:
            if rank is not None:
                raise ValueError("give a group or rank and ranks, not both")
            rank, ranks = group.rank(), group.size()
        self.members = None if group is None else members_of(group)
        self.epoch, self.global_batch_size, self.tail = epoch, global_batch_size, tail
        self._given = None if rank is None or ranks is None else Rank(rank, ranks)
        self._inherited: Rank | None = None
        self._was_read_as_stream = False
        self._checked(self._given or Rank(0, 1))
        _ = epoch.order  # That may take a request, which `state` must not wait for.

    def __getstate__(self) -> dict[str, Any]:
        """A spawned loader worker is in no process group, so it is told its parent's place."""
        return self.__dict__ | {
            "_inherited": place_in_process_group() or self._inherited,
            "_was_read_as_stream": under_accelerate.is_reading_stream(),
        }

    @property
    def batches(self) -> Self:
        """As of an `EpochLoader`, so that a `Bookmark` takes either."""
        return self

    def rank(self) -> Rank:
        in_group = place_in_process_group() or self._inherited
        place = self._checked(self._given or in_group or place_in_environment())
        if place.ranks > 1 and not in_group and self.epoch.is_own_match:
            raise ValueError(
                "a pattern may match other datasets for each rank, and without a process group "
                "they cannot compare: initialize torch.distributed before the loop, or give all "
                "ranks one list of names, or one `match`"
            )
        if place.ranks > 1 and (self.members or not self._given) and lacks_store():
            raise ValueError(
                "MPI's process group has no store, so its ranks cannot compare what they read: use "
                "gloo or NCCL, or give rank and ranks, and the same epoch and state, to each"
            )
        return place

    def check_reader(self) -> None:
        """Raises RuntimeError if what reads these batches would divide them again, or is a loader
        worker that does not know its process's rank."""
        ranks = self.rank().ranks
        if ranks > 1:
            under_accelerate.refuse_second_division(
                has_group=self.members is not None, was_read_as_stream=self._was_read_as_stream
            )
        is_left_out = loader_workers() and not (place_in_process_group() or self._inherited)
        may_be_wrong = not self._given or (ranks > 1 and "accelerate" in sys.modules)
        if is_left_out and may_be_wrong and parent_has_process_group():
            raise RuntimeError(
                "this loader worker knows nothing of its process's group, so ranks could repeat or "
                "lose records: use an EpochLoader, or make the batches in the rank's own process, "
                "and start the process group before the loader's first loop"
            )

    def is_compared(self) -> bool:
        """Whether other ranks of a process group read the other slices."""
        return bool(place_in_process_group() or self._inherited) and self.rank().ranks > 1

    def _checked(self, place: Rank) -> Rank:
        if not 0 <= place.rank < place.ranks:
            raise ValueError(f"there is no rank {place.rank} among {place.ranks}")
        if self.global_batch_size < place.ranks:
            raise ValueError(
                f"a global batch of {self.global_batch_size} is too small for {place.ranks} ranks"
            )
        return place

    def count(self, consumed: int = 0) -> int:
        """The batches that are left after so many records."""
        full, rest = divmod(max(0, len(self.epoch) - consumed), self.global_batch_size)
        return full + (rest > 0 and self.tail != "drop")

    def end_of_batch(self, start: int) -> int:
        return min(start + self.global_batch_size, len(self.epoch))

    def place(self, consumed: int, number: int) -> Place:
        """After so many records of this epoch, in the pass with this number."""
        own = self.epoch
        return Place(number, min(consumed, len(own)), own.digest, own.order, own.match)

    def state(self, consumed: int) -> State:
        return self.place(consumed, self.epoch.number).saved()

    def consumed_in(self, state: Mapping[str, Any]) -> int:
        return self.position_of(Place.read(state))

    def has(self, place: Place) -> bool:
        return place.manifest == self.epoch.digest or place.order == self.epoch.order

    def position_of(self, place: Place) -> int:
        """Raises ValueError unless the place is in this epoch, or was before a takedown."""
        if not self.has(place):
            if (moved := self.epoch.after_takedown(place.manifest, place.consumed)) is not None:
                return moved
            raise ValueError(
                f"the state is of the manifest {place.manifest}, not of this epoch's, "
                f"{self.epoch.digest}: the data, seed, epoch or sequences differ"
                + self._advice_on(place)
            )
        if not 0 <= place.consumed <= len(self.epoch) + place.overshoot:
            raise ValueError(f"{place.consumed} is no position in {len(self.epoch)} records")
        return min(place.consumed, len(self.epoch))

    def _advice_on(self, place: Place) -> str:
        if not (own := self.epoch.match):
            return ""
        if place.match and place.match.get("digests") not in ({}, own.get("digests")):
            return ". If a pattern has matched anew, give `epochs` the `match`"
        return (
            ". If more records are excluded now, positions have moved. Those of sequences or "
            "packed rows cannot be followed, nor any once the state's job is removed. Finish this "
            "epoch with the earlier exclusions. Or leave the records out at once: give `submit` "
            f'the next epoch number, the new exclusions and after="JOB:{place.consumed}", where '
            "JOB is the state's job. For sequences, `stop_at` gives that position"
        )

    def read(self, consumed: int | None = None, every: int = 1) -> Iterator[Batch]:
        """This rank's slice of the global batch at `consumed`, and of every `every`-th after it.

        `consumed` defaults to 0, except in one of several loader workers.
        """
        return _Read(self, consumed, every)

    def placed(self, start: int, **_: bool) -> Iterator[tuple[int, Batch]]:
        """For a `Bookmark`: the batches after `start` records, each with the position after it."""
        read = _Read(self, start, 1)
        return map(lambda batch: (read.position, batch), read)  # noqa: C417 (It outlasts errors.)

    def read_alone(self, consumed: int, every: int = 1) -> Iterator[Batch]:
        """As `read`, without comparing with the other ranks."""
        size, total = self.global_batch_size, len(self.epoch)
        starts = range(consumed, total - size + 1, size * every)
        first, end = self._slice_of(size)
        if starts:
            runs = Runs(consumed, starts[-1] + size, consumed + first, end - first, starts.step)
            yield from self.epoch.read_batches(runs, end - first)
        tail_start = consumed + len(starts) * starts.step
        if tail_start < total and self.tail != "drop":
            yield self._read_tail(tail_start)

    def _slice_of(self, size: int) -> tuple[int, int]:
        rank, ranks = self.rank()
        return size * rank // ranks, size * (rank + 1) // ranks

    def _read_tail(self, start: int) -> Batch:
        total = len(self.epoch)
        first, end = self._slice_of(self.global_batch_size if self.tail == "pad" else total - start)
        parts: list[Batch] = []
        while first < end:
            begin = (start + first) % total
            count = min(total - begin, end - first)
            parts += self.epoch.read_batches(Runs(begin, begin + count), count)
            first += count
        return self.epoch.join(parts)


class _Read(Iterator[Batch]):
    """After any error, the next call begins anew at the same batch."""

    def __init__(self, batches: Batches, start: int | None, every: int) -> None:
        self._batches, self._has_start, self._every = batches, start is not None, every
        self.position, self._given = start or 0, 0  # Of the next batch.
        self._comparison = Comparison(batches, self.position) if every == 1 else None
        self._source: Iterator[Batch] | None = None

    def __next__(self) -> Batch:
        batches = self._batches
        if not self._has_start and loader_workers() > 1:
            raise RuntimeError(
                "each loader worker would give the same batches: use an EpochLoader. If you "
                "divide them among the workers yourself, say where to begin, as in read(0)"
            )
        if self._comparison:
            self._comparison.before_batch(self._given)
        elif not self._given:
            batches.check_reader()
        source, self._source = self._source or self._begin(), None
        try:
            batch = next(source)
        except StopIteration:
            self.close()
            raise
        except Exception:
            if self._comparison:
                self._comparison.after_failure()
            raise
        self._source, self._given = source, self._given + 1
        step = self._every * batches.global_batch_size
        self.position = min(self.position + step, len(batches.epoch))
        return batch

    def _begin(self) -> Iterator[Batch]:
        read, start = self._batches.read_alone, self.position
        return read(start) if self._every == 1 else read(start, self._every)

    def close(self) -> None:
        """Ends the read, as for a generator."""
        self._source, self._comparison, self.position = None, None, len(self._batches.epoch)
