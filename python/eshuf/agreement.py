"""Has the ranks that divide a dataset compare their epochs. See docs/internals/trainers.md.

The process group's store keeps what the first rank said, so no rank waits for another.
"""

import contextlib
import os
import weakref
from collections import Counter
from typing import Any, NamedTuple

from eshuf.world import process_group, store_of_ranks


class Claim(NamedTuple):
    """That this rank reads its slices of an epoch."""

    dataset: str  # Equal for all epochs of a dataset, and for all ranks that divide it.
    order: str
    words: str  # For an error's message.


class _Membership:
    """This process in one process group."""

    def __init__(self, group: Any) -> None:  # noqa: ANN401
        self.group, self.process = weakref.ref(group), os.getpid()
        self._prefix: str | None = None
        self._epochs = Counter[str]()  # Of each dataset, so far.

    def compare(self, claim: Claim) -> str | None:
        """The n-th epoch of a dataset must be the same for all ranks. Says why, if it is not."""
        group: Any = self.group()
        store = store_of_ranks()
        self._prefix = self._prefix or _join(store, group.rank(), group.size())
        self._epochs[claim.dataset] += 1
        key = f"{self._prefix}/{claim.dataset}/{self._epochs[claim.dataset]}"
        own = f"rank {group.rank()} has {claim.words}"
        first = store.compare_set(key, "", f"{claim.order}\n{own}").decode()
        order, _, theirs = first.partition("\n")
        if order == claim.order:
            return None
        return (
            f"{theirs}, and {own}. Slices of different epochs would lose and repeat records: give "
            "all ranks the same datasets, seed and epoch. If they do not divide one dataset, give "
            "each the `group` that does, or rank=0 and ranks=1"
        )


def _join(store: Any, rank: int, ranks: int) -> str:  # noqa: ANN401
    """A prefix for this run's keys. torchrun keeps its store when it restarts the ranks, so a rank
    that finds its number taken begins a new round."""
    key = f"eshuf/{ranks}/round"
    store.compare_set(key, "", "0")
    number = store.add(key, 0)
    while store.add(f"{key}/{number}/rank/{rank}", 1) > 1:
        number = int(store.compare_set(key, str(number), str(number + 1)))
    return f"{key}/{number}"


_membership: _Membership | None = None
_waiting: dict[tuple[str, str], Claim] = {}  # For a process group, the oldest first.
_faults: dict[tuple[str, str], str | None] = {}


def agree(claim: Claim) -> None:
    """Raises ValueError if another rank has claimed another epoch in this one's place. Without a
    process group, the claim waits for one."""
    _waiting.setdefault(claim[:2], claim)
    _compare_waiting()
    if fault := _faults.get(claim[:2]):
        raise ValueError(fault)


def _compare_waiting() -> None:
    global _membership
    if (group := process_group()) is None:
        return
    if _membership is None or _membership.group() is not group:
        _membership = _Membership(group)
        _faults.clear()
    if _membership.process != os.getpid():  # A fork shares its parent's connection to the store.
        return
    for name in [*_waiting]:
        if (claim := _waiting.pop(name, None)) and name not in _faults:
            _faults[name] = None
            # The store ends with rank 0, which may have finished. MPI's groups have none.
            with contextlib.suppress(RuntimeError):
                _faults[name] = _membership.compare(claim)


os.register_at_fork(before=_compare_waiting)  # So a loader worker inherits the outcome.
