"""The one thing that knows how far a run is. See docs/internals/trainers.md."""

import json
import operator
import os
import sys
import threading
import weakref
import zlib
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from dataclasses import replace
from typing import Any, NamedTuple, NoReturn, Protocol

from eshuf.match import Match
from eshuf.train.batches import Batches
from eshuf.train.comparison import comparison_at_take
from eshuf.train.fits import CallbackCheck
from eshuf.train.old_states import place_in
from eshuf.train.place import Place
from eshuf.train.read_ahead import ReadAhead
from eshuf.train.under_accelerate import USE_EPOCH_TRAINER

NO_SET_EPOCH = (
    "set_epoch changes no order and numbers no pass, so leave it out: make a loader for each "
    "epoch, and number several passes over one with bookmark.follow(loader, number). "
    f"{USE_EPOCH_TRAINER}"
)
_USE_STEPS = "read bookmark.steps(loader) instead, and give each step that trains to bookmark.take"
_LOOP_AGAIN = (
    "an earlier loop over `follow` was left within this pass, and its batches count as trained "
    "on. If it was a look, loop over the loader itself for that. If it trained, keep its "
    f"iterator, or {_USE_STEPS}"
)
_READ_AHEAD = f"another thread or process reads `follow`, maybe ahead of training: {_USE_STEPS}"
_SUSPECT = (
    "{} reads more at its start than later, as a prefetcher does. If it reads `follow` ahead of "
    f"training, a resume would skip batches: {_USE_STEPS}. If it holds no batch back, say so with "
    "bookmark.follow(loader, in_step=True)"
)
_IGNORED = (
    "this loader begins at the epoch's first record and moves no bookmark: train on what "
    "bookmark.follow(loader) returns"
)


class Loader(Protocol):
    """`Batches`, or an `EpochLoader`."""

    @property
    def batches(self) -> Batches: ...

    def placed(self, start: int, *, is_ahead: bool) -> Iterator[tuple[int, Any]]:
        """The batches after `start` records, each with the position after it.

        `is_ahead` says that they may be read before they train.
        """


class Ticket:
    """The places around a batch. It is no dataclass or tuple, so frameworks leave it alone."""

    def __init__(self, before: Place, after: Place, compare: Callable[[], None] | None) -> None:
        self.before, self.after, self.compare = before, after, compare


class Step(NamedTuple):
    """A batch that counts as trained on once `Bookmark.take` is given it."""

    batch: Any
    ticket: Ticket


class Bookmark:
    """The place of a whole run, which fits any number of ranks and any batch size.

    It exists before any loader does, so a framework can restore it first. `saved_epoch` and
    `saved_records` are for a checkpoint of an earlier release whose load asks for them.
    """

    def __init__(self, *, saved_epoch: int | None = None, saved_records: int | None = None) -> None:
        self._told = saved_epoch, saved_records
        self._compared: int | None = None  # The last pass that `take` compared among the ranks.
        self._go_to(Place())

    def _go_to(self, place: Place) -> None:
        self._place = place
        self._loaded_match = place.match  # Until the run takes a batch.
        self._spent: Place | None = None  # A place that a loop has found no batch after.
        self._followed: int | None = None  # The pass in which `follow` has last given a batch.
        self._reader: int | None = None  # The thread to which it gave that.
        self._wrapper_reads = Counter[str]()  # For `ReadAhead`.

    @property
    def epoch(self) -> int:
        """The number of the pass to go on with, which by default is that of its epoch."""
        return self._place.number or 0

    @property
    def match(self) -> Match | None:
        """What the run's patterns stood for, for `Client.epochs`."""
        return self._place.match

    def follow(
        self, loader: Loader, number: int | None = None, *, in_step: bool = False
    ) -> "Followed":
        """The rest of the pass. Each batch counts as trained on as soon as it is given out.

        A wrapper that reads as a prefetcher does is refused, unless `in_step` says that it holds no
        batch back.
        """
        followed = Followed(self, loader, number, in_step=in_step)
        if self._place.number is None:
            self._place = Place(followed.number, match=loader.batches.epoch.match)
        return followed

    def steps(self, loader: Loader, number: int | None = None) -> "Steps":
        """The rest of the pass, for `take`. Reading it moves nothing."""
        return Steps(self, loader, number)

    def take(self, step: Step) -> Any:  # noqa: ANN401
        """Counts the batch as trained on, and returns it. Raises unless it is the next one."""
        batch, ticket = step
        if not isinstance(ticket, Ticket):
            raise TypeError("`take` needs a step of bookmark.steps(loader), with its ticket")
        own, its = self._place, ticket.before
        if own.number is None:
            own = Place(its.number)
        elif own is self._spent and its.number != own.number:
            own = Place(own.number + 1)
        is_same_data = not own.consumed or its.manifest == own.manifest or its.order == own.order
        if (its.number, its.consumed) != (own.number, own.consumed) or not is_same_data:
            raise RuntimeError(
                f"the run is after {own.consumed} records of pass {own.number}, and this batch "
                f"comes after {its.consumed} of pass {its.number}"
                f"{'' if is_same_data else ' over other data'}. Let nothing skip, repeat or "
                "reorder batches, and begin a new loop after a load. To give up the rest of a "
                "pass, call bookmark.skip_to"
            )
        if ticket.compare and self._compared != its.number:
            ticket.compare()
            self._compared = its.number
        self._place, self._loaded_match = ticket.after, None
        return batch

    def skip_to(self, number: int) -> None:
        """Gives up whatever is left before the pass with this number."""
        if self._place.number is None or operator.index(number) > self._place.number:
            self._place = Place(operator.index(number), match=self.match)

    def state_dict(self) -> dict[str, str]:
        """One text, since torch.distributed.checkpoint loads only the keys that it expects."""
        if self._reader not in (None, threading.get_ident()):
            raise RuntimeError(_READ_AHEAD)
        return {"bookmark": json.dumps(self._place.saved())}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Takes the state of a bookmark, or that of a loader of an earlier release."""
        own = json.loads(state["bookmark"]) if "bookmark" in state else state
        self._go_to(place_in(own, *self._told))

    def to_array(self, size: int = 1 << 16) -> Any:  # noqa: ANN401
        """The state as a NumPy array of `size` bytes, for libraries that save only arrays."""
        import numpy

        packed = zlib.compress(json.dumps(self.state_dict()).encode())
        if len(packed) > size:
            raise ValueError(f"this run's match needs more room, as in to_array({2 * len(packed)})")
        return numpy.frombuffer(bytearray(packed.ljust(size, b"\0")), numpy.uint8)

    def load_array(self, array: Any) -> None:  # noqa: ANN401
        import numpy

        try:
            text = zlib.decompress(numpy.asarray(array).astype(numpy.uint8).tobytes())
        except zlib.error as error:
            raise ValueError(f"this array is not from Bookmark.to_array: {error}") from error
        self.load_state_dict(json.loads(text))

    def _start_of(self, number: int, batches: Batches) -> Place:
        """Where a loop over that pass begins."""
        own = self._place
        if own.number is not None and number < own.number:
            raise RuntimeError(
                f"pass {number} is over, and the run is at pass {own.number}: begin at "
                "bookmark.epoch. For several passes over an epoch, give each a higher number, as "
                "in bookmark.follow(loader, number)"
            )
        if self._loaded_match:
            batches.epoch.take_match(self._loaded_match)
        if number != own.number:
            return batches.place(0, number)
        start = batches.place(own.consumed and batches.position_of(own), number)
        if own.consumed and not batches.has(own):  # A takedown has moved the same place.
            own = self._place = start
        if not batches.count(start.consumed):
            self._spent = own
        return start


class Steps:
    """A pass from wherever the bookmark is when a loop asks for its first batch.

    All else is the loader's, and its length is that of a whole pass.
    """

    def __init__(self, bookmark: Bookmark, loader: Loader, number: int | None) -> None:
        if not hasattr(loader, "placed"):
            raise TypeError(
                f"a bookmark needs an EpochLoader or Batches, not a {type(loader).__name__}"
            )
        self._bookmark, self._loader, self.sampler = bookmark, loader, CallbackCheck()
        self.number = loader.batches.epoch.number if number is None else operator.index(number)

    def __getattr__(self, name: str) -> Any:  # noqa: ANN401
        if name in ("_loader", "placed") or name.startswith("__"):
            raise AttributeError(name)
        return getattr(self._loader, name)

    def __len__(self) -> int:
        return self._loader.batches.count()

    def __iter__(self) -> Iterator[Any]:
        return self._watched(_StepLoop(self._bookmark, self._loader, self.number))

    def left(self) -> int:
        """The batches that a loop would give now."""
        return self._loader.batches.count(self.start())

    def start(self) -> int:
        """The position at which a loop would begin now."""
        return self._bookmark._start_of(self.number, self._loader.batches).consumed

    def read(self) -> Iterator[Any]:
        """As of `Batches`, whose own would begin at the epoch's first record."""
        return iter(self)

    def _watched(self, loop: "_StepLoop") -> "_StepLoop":
        self.sampler.watch(loop)
        return loop

    def state_dict(self) -> dict[str, str]:
        """The bookmark's, for frameworks that save their loaders."""
        return self._bookmark.state_dict()

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        self._bookmark.load_state_dict(state)

    def set_epoch(self, _number: int) -> NoReturn:
        raise RuntimeError(NO_SET_EPOCH)


class Followed(Steps):
    def __init__(
        self, bookmark: Bookmark, loader: Loader, number: int | None, *, in_step: bool
    ) -> None:
        super().__init__(bookmark, loader, number)
        self._process, self._in_step = os.getpid(), in_step
        _unused[loader] = weakref.ref(self)

    def __iter__(self) -> Iterator[Any]:
        if os.getpid() != self._process:
            raise RuntimeError(_READ_AHEAD)
        _unused.pop(self._loader, None)
        return self._watched(
            _FollowedLoop(self._bookmark, self._loader, self.number, in_step=self._in_step)
        )


# What `follow` has returned for each loader, until a loop over that begins.
_unused = weakref.WeakKeyDictionary[Loader, weakref.ref[Followed]]()


def refuse_in_place_of_follow(loader: Loader, batches_given: int) -> None:
    """For a plain loop. Up to 0.5.0 `follow` returned its loader, which a program could ignore."""
    if (followed := _unused.get(loader)) and (batches_given or followed() is None):
        raise RuntimeError(_IGNORED)


class _StepLoop(Iterator[Any]):
    """No generator, since one that has raised would say that its pass is over."""

    _is_ahead = True
    _compare: Callable[[], None] | None = None

    def __init__(self, bookmark: Bookmark, loader: Loader, number: int) -> None:
        self._bookmark, self.loader, self._number = bookmark, loader, number
        self._source: Iterator[tuple[int, Any]] | None = None

    @property
    def has_begun(self) -> bool:
        return self._source is not None

    def __next__(self) -> Any:  # noqa: ANN401
        step = self._read()
        after = step.ticket.after
        if not self.loader.batches.count(after.consumed):
            step.ticket.after = Place(self._number + 1, match=after.match)
        return step

    def _begin(self) -> Place:
        return self._bookmark._start_of(self._number, self.loader.batches)

    def _read(self) -> Step:
        if self._source is None:
            self._at = self._begin()
            if self._is_ahead:
                self._compare = comparison_at_take(self.loader.batches, self._at.consumed)
            self._source = self.loader.placed(self._at.consumed, is_ahead=self._is_ahead)
        end, batch = next(self._source)
        before, self._at = self._at, replace(self._at, consumed=end)
        return Step(batch, Ticket(before, self._at, self._compare))


class _FollowedLoop(_StepLoop):
    """Its pass ends when the loop does, so a resume repeats what the program does after a loop
    only if the checkpoint is from within it."""

    _is_ahead = False
    _expected: Place | None = None  # The bookmark's place, unless something else has moved that.

    def __init__(self, bookmark: Bookmark, loader: Loader, number: int, *, in_step: bool) -> None:
        super().__init__(bookmark, loader, number)
        self._read_ahead, self._in_step = ReadAhead(bookmark._wrapper_reads), in_step

    def _begin(self) -> Place:
        bookmark, number = self._bookmark, self._number
        if bookmark._followed == number == bookmark.epoch:
            raise RuntimeError(_LOOP_AGAIN)
        start, own = super()._begin(), bookmark._place
        has_left_off = own.number is None or bookmark._followed is not None
        if number != own.number and not has_left_off:
            raise RuntimeError(
                f"this is pass {number}, and the run is after {own.consumed} records of pass "
                f"{own.number}: begin at bookmark.epoch, or call bookmark.skip_to({number})"
            )
        bookmark.skip_to(number)
        self._expected = bookmark._place
        return start

    def __next__(self) -> Any:  # noqa: ANN401
        bookmark = self._bookmark
        if self._expected is not None and self._expected is not bookmark._place:
            raise RuntimeError("a load or another loop has moved the bookmark: begin a new loop")
        try:
            step = self._read()
            if suspect := self._read_ahead.suspect:
                raise RuntimeError(_SUSPECT.format(suspect))
            batch = bookmark.take(step)
        except StopIteration:
            self._read_ahead.stop()
            bookmark.skip_to(self._number + 1)
            self._note_move()
            raise
        except BaseException:
            if self.has_begun:  # A new loop may try again, and none may skip the rest.
                bookmark._followed = None
            raise
        self._note_move()
        if not self._in_step:
            self._read_ahead.note_read(sys._getframe().f_back)
        return batch

    def _note_move(self) -> None:
        bookmark = self._bookmark
        bookmark._followed, bookmark._reader = self._number, threading.get_ident()
        self._expected = bookmark._place
