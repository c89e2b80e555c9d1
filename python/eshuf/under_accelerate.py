"""What an `EpochLoader` does so that Accelerate can save it, restore it and see its last batch."""

import functools
import itertools
import sys
import weakref
from collections.abc import Callable, Iterable, Mapping
from typing import Any, TypeAlias

from torch.optim.optimizer import register_optimizer_step_post_hook

from eshuf.callers import calls_from
from eshuf.position import Position

Saved: TypeAlias = Mapping[str, Any]


def runs() -> bool:
    state = sys.modules.get("accelerate.state")
    return bool(state and state.is_initialized())


_wrappers: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()


def callers_that_read_ahead() -> set[int]:
    """The ids of the wrappers of a prepared plain loader, if one is asking for a batch."""
    callers = {
        id(each): each
        for each, _ in calls_from("accelerate.data_loader")
        if hasattr(each, "end_of_dataloader") and type(each).__name__ != "SkipDataLoader"
    }
    _wrappers.update(callers)
    return set(callers)


def has_batches_left(wrapper: int, dataset_ended: bool) -> bool:
    """Its loop may end before its dataset does, and on several ranks after."""
    loader = _wrappers.get(wrapper)
    return not (dataset_ended if loader is None else loader.end_of_dataloader)


def _accelerator() -> object:
    """The one that is saving or loading its state now, if any."""
    calls = calls_from("accelerate.accelerator")
    return next((each for each, method in calls if method in ("save_state", "load_state")), None)


def _prepared(accelerator: object) -> list[Position]:
    """The oldest first."""
    found = (getattr(each, "_position", None) for each in getattr(accelerator, "_dataloaders", ()))
    return [position for position in found if isinstance(position, Position)]


def state_of(position: Position) -> dict[str, Any]:
    """Accelerate saves all loaders that it was ever given, and restores them by their order. A
    resumed run has not made those of earlier epochs, so each state holds the other loaders' too."""
    newest_first = _prepared(_accelerator())[::-1]
    latest = sorted(newest_first, key=_is_idle)
    return _own_state(position) | {"latest": [_own_state(each) for each in latest]}


def _is_idle(position: Position) -> bool:
    if position in _resume.waiting:
        return _resume.waiting[position]
    return not position.describes_open_loop()


def _own_state(position: Position) -> dict[str, Any]:
    if position in _resume.outdated:
        return dict(position.batches.state(0)) | {"idle": True, "outdated": True}
    if _resume.has_left_behind(position):
        return dict(position.batches.state(0)) | {"idle": True}
    return position.state() | {"idle": _is_idle(position), "trains": position.trains}


class _Resume:
    """What the last `load_state` has left to settle."""

    def __init__(self) -> None:
        # Those that were never seen to train, and whether each was idle, or between two loops. An
        # idle one validates and owes a whole loop, unless it may be the one that trains.
        self.waiting: weakref.WeakKeyDictionary[Position, bool] = weakref.WeakKeyDictionary()
        self.begun = False
        self.finished = weakref.WeakSet[Position]()  # Their restored state has no batch left.
        self.stepped = False  # Within any loop, since the load.
        self.training = False  # Another loader than the idle ones is known to train.
        self.accelerator: Callable[[], object] = lambda: None
        # In a process that has trained before, there are also loaders that were...
        self.unsaved = weakref.WeakSet[Position]()  # prepared after the checkpoint,
        self.sharing = weakref.WeakSet[Position]()  # given the same state as another,
        self.outdated = weakref.WeakSet[Position]()  # not in use since the load,
        self.replaced = weakref.WeakSet[Position]()  # or left without the state that they shared.

    def has_left_behind(self, position: Position) -> bool:
        return self.training and self.waiting.get(position, False)

    def forget(self, position: Position) -> None:
        self.waiting.pop(position, None)
        for kind in self.finished, self.sharing, self.outdated, self.replaced:
            kind.discard(position)

    def begin(self, prepared: list[Position], saved: int) -> None:
        """Ends what all but the first loader were doing, since some will be given no state."""
        self.unsaved = weakref.WeakSet(prepared[saved:] if saved else ())
        for each in prepared[1:]:
            self.outdate(each)
            each.loads += 1

    def outdate(self, position: Position) -> None:
        self.forget(position)
        self.outdated.add(position)
        position.clear()


_resume = _Resume()


def _saved_for(position: Position, latest: Iterable[Saved]) -> list[Saved]:
    found = [each for each in latest if each.get("manifest") == position.batches.epoch.digest]
    return [each for each in found if "outdated" not in each] or found


def _of_same_epoch(position: Position, prepared: list[Position]) -> list[Position]:
    return [x for x in prepared if x.batches.epoch.digest == position.batches.epoch.digest]


def _only(found: list[Saved], loaders: list[Position]) -> Saved:
    def place(state: Saved) -> tuple[int, bool]:
        return state["consumed"], bool(state["consumed"] and state.get("trains"))

    if len(loaders) > 1 and len({*map(place, found)}) > 1:
        raise RuntimeError(
            "several prepared EpochLoaders read this epoch, and it is unclear which saved state is "
            "whose: give `prepare` only the loader that trains"
        )
    return max((each for each in found if each["consumed"] == found[0]["consumed"]), key=place)


def restore(position: Position, state: Saved) -> None:
    accelerator = _accelerator()
    prepared, latest = _prepared(accelerator), state.get("latest", ())
    if position not in prepared:
        _load(position, state)
        return
    if position is prepared[0]:
        _resume.begin(prepared, len(latest))
    if position in _resume.unsaved:  # Its file is left over from an earlier checkpoint.
        return
    _resume.accelerator = weakref.ref(accelerator)
    _resume.begun = _resume.stepped = False
    _resume.training = any(each.get("trains") for each in latest)
    for each, saved in itertools.product(prepared, latest):
        each.batches.epoch.take_match_of(saved)
    # Accelerate has no file for the loaders after the saved ones, and tells them nothing.
    for each in position, *prepared[max(len(latest), prepared.index(position) + 1) :]:
        found, same = _saved_for(each, latest or [state]), _of_same_epoch(each, prepared)
        complete = len(prepared) >= len(latest) and len(same) >= len(found)
        if each is position and (not found or (complete and _is_own(state, found))):
            _load_prepared(each, state)
        elif found:
            _load_prepared(each, _only(found, same))
        if 0 < len(found) < len(same) and not (each is position and not latest):
            _resume.sharing.update(same)


def _is_own(state: Saved, found: list[Saved]) -> bool:
    return state.get("manifest") == found[0]["manifest"] and "outdated" not in state


def _load(position: Position, state: Saved) -> None:
    position.load(state)
    position.trains = state.get("trains", False)
    _resume.forget(position)


def _load_prepared(position: Position, state: Saved) -> None:
    _load(position, state)
    if "outdated" in state:
        _resume.outdated.add(position)
    if finished := _is_finished(position):  # Its loop may have stayed open after its last batch.
        _resume.finished.add(position)
    if position.consumed and not position.trains:
        _resume.waiting[position] = state.get("idle", finished) or (finished and _resume.training)


def _is_finished(position: Position) -> bool:
    return position.batches.count(position.consumed) == 0


def _stop_sharing(position: Position) -> None:
    """The first to begin has the state. An older loader is its former owner, and a newer one has
    another purpose."""
    same = _of_same_epoch(position, _prepared(_resume.accelerator()))
    _resume.sharing.discard(position)
    for each in [x for x in same if x in _resume.sharing]:
        loses = each.consumed and not _resume.has_left_behind(each)
        _resume.outdate(each)
        if same.index(each) > same.index(position):
            _resume.outdated.remove(each)  # Its turn is yet to come, so checkpoints must show it.
        elif loses:
            _resume.replaced.add(each)


def before_loop(position: Position) -> bool:
    """Returns whether the loop goes on from a state that may be that of a validation."""
    if position in _resume.replaced:
        raise RuntimeError(
            "after load_state, a newer loader of this epoch went on from this loader's state: give "
            "`prepare` only the loader that trains"
        )
    if position in _resume.sharing:
        _stop_sharing(position)
    if position in _resume.finished and _resume.stepped:  # The run has left that loop behind.
        _resume.outdate(position)
    _resume.finished.discard(position)
    _resume.outdated.discard(position)
    if position not in _resume.waiting:
        return False
    if _resume.has_left_behind(position):
        position.clear()
    elif not _resume.waiting[position]:
        _resume.training = True
    elif (
        _resume.begun
        or not all(_resume.waiting.values())
        or (_is_finished(position) and len(_prepared(_resume.accelerator())) > 1)
    ):
        raise RuntimeError(
            "several EpochLoaders are prepared, no optimizer has stepped in a loop over any, and "
            "this one was saved between two loops, so it is unclear whether its epoch is done: "
            "give `prepare` only the loader that trains"
        )
    _resume.begun = True
    return not _resume.waiting.pop(position)


_looping: list["LoopEnd"] = []  # The last is the one that was last asked for a batch.


@functools.cache
def _watch_optimizers() -> None:
    def note_step(*_: object) -> None:
        users = [loop for loop in _looping if not loop.only_validated()] or _looping
        for loop in _looping:
            loop.saw_step = True
        if users:
            users[-1].note_use()

    register_optimizer_step_post_hook(note_step)


class LoopEnd:
    """Tells `gather_for_metrics` what is padding, and `accumulate` when the loop ends."""

    def __init__(self, position: Position, skipped: int) -> None:
        """The loop may leave `skipped` records out only if it turns out to train."""
        _watch_optimizers()
        self._position, self._skipped, self.saw_step = position, skipped, False
        _looping.append(self)
        self.end_of_dataloader, self.remainder = False, 0
        self._gradients = sys.modules["accelerate.state"].GradientState()
        self._gradients._add_dataloader(self)

    def only_validated(self) -> bool:
        """Whether it gave all its batches without a step, and is open only for being kept."""
        return self.end_of_dataloader and not self.saw_step and not self._position.trains

    def note_use(self) -> None:
        """A step counts for the loop in use, and for those that go on after it. Any other may be
        an iterator that the program has merely kept."""
        _looping.remove(self)
        _looping.append(self)
        if self.saw_step:
            self._position.trains = _resume.training = _resume.stepped = True

    def note_batch(self, start: int) -> None:
        batches = self._position.batches
        self.end_of_dataloader = batches.count(start) == 1
        records = len(batches.epoch) - start
        self.remainder = records if records < batches.global_batch_size else 0
        _resume.training |= _resume.begun

    def check_whole(self) -> None:
        skipped, self._skipped = self._skipped, 0
        others_train = any(each.trains for each in _prepared(_resume.accelerator()))
        if skipped and others_train and not self.saw_step:
            raise RuntimeError(
                f"this loop did not train, and lacked its first {skipped} records, since an "
                "iterator of its loader was unfinished at save_state: give `prepare` only the "
                "loader that trains"
            )

    def close(self) -> None:
        _looping.remove(self)
        if self._gradients.initialized:
            self._gradients._remove_dataloader(self)
