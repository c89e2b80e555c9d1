"""Has the ranks that divide a dataset compare what they read. See docs/internals/trainers.md.

The process group's store keeps what the first rank said, so no rank waits for another.
"""

import contextlib
import hashlib
import os
import weakref
from collections import Counter
from typing import Any, NamedTuple

from eshuf.world import process_group, store_of_ranks


class Claim(NamedTuple):
    """The n-th different `answer` to a `question` must be the same for all ranks that give one."""

    question: str
    answer: str
    words: str  # For an error's message.


class _Membership:
    """This process in one process group."""

    def __init__(self, group: Any) -> None:  # noqa: ANN401
        self.group, self.process = weakref.ref(group), os.getpid()
        self.faults: dict[tuple[str, str], str | None] = {}  # Of each question and answer.
        self._prefix: str | None = None
        self._answers = Counter[str]()

    def compare(self, claim: Claim) -> str | None:
        """Says how another rank differs, if one does."""
        group: Any = self.group()
        store = store_of_ranks()
        self._prefix = self._prefix or _join(store, group.rank(), group.size())
        self._answers[claim.question] += 1
        question = hashlib.sha256(claim.question.encode()).hexdigest()
        key = f"{self._prefix}/{question}/{self._answers[claim.question]}"
        own = f"rank {group.rank()} {claim.words}"
        first = store.compare_set(key, "", f"{claim.answer}\n{own}").decode()
        answer, _, theirs = first.partition("\n")
        return None if answer == claim.answer else f"{theirs}, and {own}"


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


def agree(claim: Claim) -> None:
    """Raises ValueError if another rank has claimed otherwise."""
    if (membership := _current()) is None:
        return
    faults = membership.faults
    # A fork shares its parent's connection to the store.
    if claim[:2] not in faults and membership.process == os.getpid():
        faults[claim[:2]] = None
        # The store ends with rank 0, which may have finished. MPI's groups have none.
        with contextlib.suppress(RuntimeError):
            faults[claim[:2]] = membership.compare(claim)
    if fault := faults.get(claim[:2]):
        raise ValueError(
            f"{fault}. That would lose and repeat records: give all ranks the same datasets, seed, "
            "epoch, batch size and state, and each its own rank. If they do not divide one "
            "dataset, give each the `group` that does, or rank=0 and ranks=1"
        )


def _current() -> _Membership | None:
    global _membership
    if (group := process_group()) is None:
        return None
    if _membership is None or _membership.group() is not group:
        _membership = _Membership(group)
    return _membership


os.register_at_fork(before=_current)  # So that a fork knows that the group is not its own.
