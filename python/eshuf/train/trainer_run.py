"""One call of `EpochTrainer.train`: its loader and callback. See docs/internals/trainers.md."""

import itertools
import math
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from typing import Any

from transformers import TrainerCallback, TrainerControl, TrainerState, TrainingArguments

from eshuf.read.epoch import Epoch
from eshuf.torch import EpochLoader
from eshuf.train.bookmark import Bookmark, Step, Steps

KEY = "eshuf"  # Among the states of a checkpoint's callbacks.


class Run(TrainerCallback):
    """To the trainer this is a loader without a length, each loop over which gives the rest of a
    pass. So the trainer works out no place from its step, and the bookmark alone says where it is.

    A batch of `loader_of` is the list of micro-batches for one optimizer step.
    """

    def __init__(
        self,
        epochs: Callable[..., Iterator[Epoch]],
        loader_of: Callable[[Epoch], EpochLoader],
        args: TrainingArguments,
        saved: Mapping[str, Any] | None,
    ) -> None:
        self._bookmark, self._loader_of = Bookmark(), loader_of
        self._saved = saved or {}
        if saved:
            self._bookmark.load_state_dict(saved)
        self._passes: float | None = None if args.max_steps > 0 else args.num_train_epochs
        first = self._bookmark.epoch
        numbers = range(first, math.ceil(self._passes)) if self._passes else itertools.count(first)
        self._epochs = iter(epochs(numbers, match=self._bookmark.match))
        self._steps: Steps | None = None
        self._given = deque[Step]()  # To the trainer, which has not yet stepped on them.
        self._plan: dict[str, Any] = {}
        self._is_over = (
            False  # The trainer would take one more step after it resumes from its last.
        )

    def _open(self) -> Steps | None:
        """The pass that the bookmark is in. None once all have been trained on."""
        while not (self._steps and self._steps.number == self._bookmark.epoch):
            number = self._bookmark.epoch
            if self._passes is not None and number >= self._passes:
                return None
            if (epoch := next(self._epochs, None)) is None:
                raise ValueError(f"the run needs epoch {number}, and `epochs` has given no more")
            self._steps = self._bookmark.steps(loader := self._loader_of(epoch), number)
            if not len(self._steps):
                size = loader.batches.global_batch_size
                raise ValueError(f"{loader.batches.epoch.describe()} has no step of {size}")
            if not self._steps.left():  # With a larger batch, the rest may be a dropped tail.
                self._bookmark.skip_to(number + 1)
        return self._steps

    def _steps_left(self, passes: float) -> int:
        """Exact in the last pass. Before that, later epochs count as being as long as this one."""
        if (steps := self._open()) is None:
            return 0
        return max(0, steps.left() + math.ceil((passes - steps.number - 1) * len(steps)))

    def plan(self, max_steps: int, done: int, step_size: int) -> int:
        """The steps of the learning rate's schedule. A resume keeps them if it can."""
        if self._passes is None:
            return max_steps
        self._plan = {"passes": self._passes, "step_size": step_size}
        is_same = self._plan.items() <= self._saved.items()
        steps = self._saved["steps"] if is_same else done + self._steps_left(self._passes)
        self._plan["steps"] = steps
        return max(1, int(steps))

    def __iter__(self) -> Iterator[Any]:
        self._given.clear()
        for step in () if self._is_over else self._open() or ():
            self._given.append(step._replace(batch=None))
            yield from step.batch

    def on_epoch_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **_: object
    ) -> None:
        if self._passes is not None:
            state.max_steps = state.global_step + self._steps_left(self._passes)
        self._is_over = state.global_step >= state.max_steps

    def on_step_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **_: object
    ) -> None:
        assert self._steps is not None
        self._bookmark.take(self._given.popleft())
        number, is_last = self._steps.number, self._bookmark.epoch != self._steps.number
        state.epoch = number + 1 - (0 if is_last else self._steps.left() / len(self._steps))
        control.should_epoch_stop |= is_last
        self._note_place(state)

    def on_epoch_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **_: object
    ) -> None:
        """Another callback may have ended the epoch early, and so given up its rest."""
        if self._steps and control.should_epoch_stop and not control.should_training_stop:
            self._bookmark.skip_to(self._steps.number + 1)
            if self._passes is not None and self._bookmark.epoch >= self._passes:
                control.should_training_stop = True
        self._note_place(state)

    def _note_place(self, state: TrainerState) -> None:
        state.stateful_callbacks[KEY] = self._bookmark.state_dict() | self._plan  # type: ignore[index,call-overload]
