"""Has the ranks that divide a dataset compare their loops. See docs/internals/trainers.md.

The process group's store keeps what the first rank said, so no main thread waits for another rank.
"""

import contextlib
import hashlib
import os
import threading
import time
import weakref
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from eshuf.world import process_group, store_of_ranks

# By which a rank may be behind, as it saves, after its thread has begun a loop alone. Only a wrong
# program waits it out, and gets its error before NCCL's time-out of 600 s.
_THREAD_SECONDS = 300


class Claim(NamedTuple):
    """What a loop reads."""

    answer: str  # All ranks must give the same.
    words: str  # For an error's message.
    start: int
    is_spent: bool = False  # The loop resumes a pass that has no batch left.


@dataclass
class Turn:
    """How many loops a rank has begun. A loop that resumes an epoch counts apart, since
    a rank may do that alone after a failed read."""

    passes: int = 0
    resumes: int | None = 0  # In that pass. Unknown, if other ranks may have made fewer.
    has_failed: bool = False  # The latest read.
    is_unfinished: bool = False  # The latest loop, which began at its epoch's start.
    spent: Counter[str] = field(default_factory=Counter)  # Such loops since the last other one.


@dataclass
class _Ledger:
    """The ranks' shared list of the loops that threads have begun, in no fixed order."""

    listed: list[tuple[str, str]] = field(default_factory=list)  # As far as this rank has read.
    own: Counter[str] = field(default_factory=Counter)  # This rank's loops, by what they read.
    lock: threading.Lock = field(default_factory=threading.Lock)


class _Membership:
    """This process in one process group."""

    def __init__(self, group: Any) -> None:  # noqa: ANN401
        self.group, self.process = weakref.ref(group), os.getpid()
        self.turns = defaultdict[str, Turn](Turn)
        self.ledgers: dict[str, _Ledger] = {}
        self.asked = Counter[str]()
        self._rounds = f"eshuf/{group.size()}/round"
        self._round: str | None = None
        self._joining = threading.Lock()

    @property
    def rank(self) -> int:
        """Asking for it starts JAX's backends, which a mere fork must not."""
        return int(process_group().rank())

    def say(self, question: str, answer: str, words: str = "") -> tuple[str, str]:
        """Returns the answer and the words of the first rank that has said any."""
        first = f"{answer}\n{self.named(words)}"
        with contextlib.suppress(RuntimeError):  # The store ends with rank 0, which may be done.
            first = store_of_ranks().compare_set(self._key(question), "", first).decode()
        theirs, _, their_words = first.partition("\n")
        return theirs, their_words

    def is_said(self, question: str, *, once_ended: bool = False) -> bool:
        with contextlib.suppress(RuntimeError):
            return bool(store_of_ranks().check([self._key(question)]))
        return once_ended

    def named(self, words: str) -> str:
        return f"rank {self.rank} {words}"

    def difference(self, their_words: str, words: str) -> ValueError:
        return ValueError(
            f"{their_words}, and {self.named(words)}. That would lose and repeat records: have all "
            "ranks make the same loops in the same order, with the same datasets, seed, epoch, "
            "batch size, tail and state, and give each its own rank. If they do not divide one "
            "dataset, give each the `group` that does, or rank=0 and ranks=1"
        )

    def _key(self, question: str) -> str:
        return f"{self._join(store_of_ranks())}/{hashlib.sha256(question.encode()).hexdigest()}"

    def _join(self, store: Any) -> str:  # noqa: ANN401
        """A prefix for this run's keys. torchrun keeps its store when it restarts the ranks, so
        each run has a round, which is named by the time when it began. A rank begins another if
        it finds its number taken, or the round older than its process. The others follow."""
        with self._joining:
            found = store.compare_set(self._rounds, "", str(time.time())).decode()
            while found != self._round:
                is_old = self._round is None and float(found) < _restarted_at()
                if is_old or store.add(f"{self._rounds}/{found}/rank/{self.rank}", 1) > 1:
                    found = store.compare_set(self._rounds, found, str(time.time())).decode()
                else:
                    self._round = found
        return f"{self._rounds}/{found}"


def _restarted_at() -> float:
    """When torchrun started this process, which was after it had ended all of the last run."""
    status = Path("/proc/self/stat")
    if "TORCHELASTIC_RUN_ID" not in os.environ or not status.exists():
        return 0
    ticks = int(status.read_text().rpartition(")")[2].split()[19])  # Since the machine's start.
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + ticks / os.sysconf("SC_CLK_TCK")


_membership: _Membership | None = None


def agree(question: str, answer: str, words: str) -> None:
    """Raises ValueError if another rank has answered otherwise."""
    if membership := _current():
        theirs, their_words = membership.say(question, answer, words)
        if theirs != answer:
            raise membership.difference(their_words, words)


def first_answer(question: str, answer: str) -> str:
    """That of the first rank that has been asked this question equally often."""
    if (membership := _current()) is None:
        return answer
    membership.asked[question] += 1
    return membership.say(f"{question} {membership.asked[question]}", answer)[0]


def announce_loop(loops: str, claim: Claim) -> None:
    """Before its first batch. Other ranks need not make a loop that this one has left early."""
    if (membership := _current()) and (turn := membership.turns[loops]).is_unfinished:
        left = f"{loops} {turn.passes} left"
        for question in left, f"{left} for {claim.answer}":
            membership.say(question, "yes")


def _after_previews(membership: _Membership, loops: str, claim: Claim) -> Turn:
    """This rank's turn, past any loops that another has left early for the one that is claimed."""
    turn = membership.turns[loops]
    if turn.resumes is None or (claim.start and turn.has_failed):
        return turn
    first, _ = membership.say(f"{loops} {turn.passes} {turn.resumes}", claim.answer, claim.words)
    passes = turn.passes + 1
    while first != claim.answer and membership.is_said(left := f"{loops} {passes} left"):
        if membership.is_said(f"{left} for {claim.answer}"):
            return Turn(passes)
        passes += 1
    return turn


def agree_on_loop(loops: str, claim: Claim) -> None:
    """Raises ValueError if another rank's next loop among these `loops` was another."""
    if (membership := _current()) is None:
        return
    if claim.is_spent:  # It reads nothing, so it takes no turn.
        _agree_on_start(loops, turn := membership.turns[loops], claim)
        turn.spent[claim.answer] += 1
        return
    turn = _after_previews(membership, loops, claim)
    after = Turn(turn.passes + 1)
    if claim.start:
        resumes = None if turn.has_failed or turn.resumes is None else turn.resumes + 1
        after = Turn(turn.passes, resumes)
    membership.turns[loops] = after
    if None not in (turn.resumes, after.resumes):
        agree(f"{loops} {turn.passes} {turn.resumes}", claim.answer, claim.words)
        _agree_on_start(loops, turn, claim)


def _agree_on_start(loops: str, turn: Turn, claim: Claim) -> None:
    if turn.resumes is not None:
        loop = f"{loops} {turn.passes} {turn.resumes} {claim.answer} {turn.spent[claim.answer]}"
        agree(f"{loop} start", str(claim.start), f"begins after {claim.start} records")


def agree_in_any_order(loops: str, claim: Claim) -> None:
    """For a thread. Raises ValueError if this rank and another each have a loop that the other has
    not begun. A rank that is merely ahead has all the loops of the one behind."""
    if (membership := _current()) is None or claim.is_spent:
        return
    if claim.start and membership.turns[loops].has_failed:  # A rank may try again alone.
        return
    ledger = membership.ledgers.setdefault(loops, _Ledger())
    words, read = f"{claim.words}, from record {claim.start}", f"{claim.start} {claim.answer}"
    with ledger.lock:
        ledger.own[read] += 1
        loop = f"{ledger.own[read]} {read}"
        membership.say(f"{loops} {membership.rank} {loop}", "begun")
        entry = f"{membership.rank} {loop}"
        while all(theirs.partition(" ")[2] != loop for theirs, _ in ledger.listed):
            ledger.listed.append(membership.say(f"{loops} {len(ledger.listed)}", entry, words))
    deadline = time.monotonic() + _THREAD_SECONDS
    for theirs, their_words in [*ledger.listed]:
        rank, count, their_read = theirs.split(" ", 2)
        while ledger.own[their_read] < int(count):
            if membership.is_said(f"{loops} {rank} {loop}", once_ended=True):
                break
            if time.monotonic() > deadline:
                raise membership.difference(their_words, words)
            time.sleep(0.05)


def turn_of(loops: str) -> Turn:
    return membership.turns[loops] if (membership := _current()) else Turn()


def _current() -> _Membership | None:
    """None in a fork too, which shares its parent's connection to the store."""
    global _membership
    if (group := process_group()) is None:
        return None
    if _membership is None or _membership.group() is not group:
        _membership = _Membership(group)
    return _membership if _membership.process == os.getpid() else None


os.register_at_fork(before=_current)  # So that a fork knows that the group is not its own.
