"""One call of `EpochTrainer.train`: its loader and callback. See docs/internals/trainers.md."""

import copy
import itertools
import math
import sys
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import asdict, fields
from functools import cached_property
from typing import Any, NamedTuple

from torch.optim.lr_scheduler import LambdaLR, ReduceLROnPlateau
from transformers import TrainerCallback
from transformers.optimization import GreedyLR

from eshuf.read.epoch import Epoch
from eshuf.read.samples import Samples
from eshuf.train.bookmark import Bookmark, Step, Steps
from eshuf.train.schedule import Course, Plan
from eshuf.train.trainer_feed import Feed

KEY = "eshuf"  # Among the states of a checkpoint's callbacks.

_ENDLESS = ReduceLROnPlateau, GreedyLR  # These schedules have no length.
_OUTGROWN = 1.01  # Packing and fractional repeats make equal epochs differ by less, or by a step.
_RATES_COMPARED = 1000

_STEP_IN_BATCH = (
    "gradient_accumulation_steps has changed within a step, so no checkpoint could say which "
    "records were trained on: change it in on_step_end"
)
_NO_BATCH = (
    "this step's batches are not those of the run: have get_batch_samples give the trainer's "
    "iterator to that of EpochTrainer, and change batches in collate_fn"
)


class Look(Iterator[Any]):
    """A loop over a `Run`. If it `trains`, the trainer gets the run's next step in its place."""

    def __init__(self, micro_batches: Iterator[Any], *, trains: bool) -> None:
        self._micro_batches, self.trains = micro_batches, trains

    def __next__(self) -> Any:  # noqa: ANN401
        return next(self._micro_batches)


class _Pass(NamedTuple):
    number: int
    samples: Samples
    course: Course


class Run(TrainerCallback):
    """To the trainer this is its loader, and its first callback.

    A step moves the bookmark as it is read. Checkpoints get the bookmark as it was when the
    optimizer last stepped, at which time the model must have had all that was read.
    """

    def __init__(self, feed: Feed, saved: Mapping[str, Any] | None, steps_done: int) -> None:
        self._feed, self._trainer = feed, feed.trainer
        self._saved, self._steps_done = saved or {}, steps_done
        self._bookmark = Bookmark()
        if saved:
            self._bookmark.load_state_dict(saved)
        self._trained = self._bookmark.state_dict()
        # A scheduler that the user gave to the trainer follows no plan.
        self._is_scheduled = not self._trainer.lr_scheduler or self._trainer._created_lr_scheduler
        self._passes: float | None = None  # None under `max_steps`.
        self._plan: Plan | None = None
        self._pass: _Pass | None = None
        self._loop: Iterator[Step] | None = None
        self._shape = 0, 0  # The micro-batches in a step of that loop, and in a whole step.
        self._consumed = self._size = 0  # Samples: read of the pass, and in a whole step.
        self._given = 0  # Micro-batches, since the trainer's epoch began.
        self._in_hand = 0  # Those of them that the model has not had.
        self._is_accumulating = False
        self._has_begun = self._is_in_epoch = self._next_loop_trains = False

    def begin(self) -> tuple[int, int]:
        """The passes that the trainer is to make, and the steps of its schedule. A search has set
        its trial's arguments by now."""
        args, done, self._has_begun = self._trainer.args, self._steps_done, True
        if args.max_steps > 0:
            return sys.maxsize if done < args.max_steps and self._open() else 0, args.max_steps
        passes = self._passes = args.num_train_epochs
        if isinstance(epochs := self._feed.epochs, Sequence) and len(epochs) < passes:
            raise ValueError(f"num_train_epochs is {passes}, and `epochs` has {len(epochs)}")
        size = self._trainer.get_total_train_batch_size(args)
        present, left = self._open(), 0
        if present:
            course = present.course
            left = course.steps_left(self._consumed, size) + course.later_steps(size)
        if (self._saved.get("passes"), self._saved.get("step_size")) == (passes, size):
            names = self._saved.keys() & {each.name for each in fields(Plan)}
            self._plan = Plan(**{name: self._saved[name] for name in names})
        else:
            plan = Plan(passes, size, done + left)
            self._plan = plan.fitted(present.course, 0) if present else plan
        return math.ceil(passes) - self._bookmark.epoch if left else 0, max(1, self._plan.steps)

    @cached_property
    def _epochs(self) -> Iterator[Epoch]:
        first, passes = self._bookmark.epoch, self._passes
        numbers = range(first, math.ceil(passes)) if passes else itertools.count(first)
        return self._feed.open(numbers, self._bookmark.match)

    def _open(self) -> _Pass | None:
        """The pass that the bookmark is in. None once all have been trained on."""
        while not (self._pass and self._pass.number == self._bookmark.epoch):
            number, args = self._bookmark.epoch, self._trainer.args
            if self._passes is not None and number >= self._passes:
                return None
            epoch = _next_epoch(self._epochs, number)
            samples = self._feed.samples_of(epoch)
            steps = self._steps_of(samples, number, args.gradient_accumulation_steps)
            if not len(steps):
                size = steps.batches.global_batch_size
                raise ValueError(f"{samples.describe()} has no step of {size}")
            if not steps.left():  # With a larger batch, the rest may be a dropped tail.
                self._bookmark.skip_to(number + 1)
                continue
            passes, self._consumed = self._passes or number + 1, steps.start()
            later = self._feed.lengths_of(range(number + 1, math.ceil(passes)), epoch)
            course = Course(passes, number, len(samples), later, args.dataloader_drop_last)
            self._pass = _Pass(number, samples, course)
        return self._pass

    def _steps_of(self, samples: Samples, number: int, count: int) -> Steps:
        return self._bookmark.steps(self._feed.training_loader(samples, number, count), number)

    def set_epoch(self, _number: int) -> None:
        """The trainer calls this just before it begins its own loop."""
        self._next_loop_trains = True

    def __iter__(self) -> Look:
        trains, self._next_loop_trains = self._next_loop_trains, False
        return Look(self._look(), trains=trains)

    def __len__(self) -> int:
        """The micro-batches of a look."""
        return len(self._loader_to_look_at())

    def _look(self) -> Iterator[Any]:
        """One rank may look alone, so it compares nothing with the others."""
        loader = self._loader_to_look_at()
        for batch in loader.batches.read_alone(0):
            yield from loader.collate_fn(batch)

    def _loader_to_look_at(self) -> Any:  # noqa: ANN401
        if self._is_in_epoch and not self._given:
            self._open()
        if self._pass:
            return self._feed.training_loader(self._pass.samples, self._pass.number, 1)
        number = max(0, self._bookmark.epoch - self._has_begun)  # The last, if the run is over.
        epoch = _next_epoch(
            self._feed.open(range(number, number + 1), self._bookmark.match), number
        )
        return self._feed.training_loader(self._feed.samples_of(epoch), number, 1)

    def next_step(self) -> list[Any]:
        """The micro-batches up to the optimizer's next step. If there are none, the epoch ends."""
        trainer, feed = self._trainer, self._feed
        if trainer.state.global_step >= trainer.state.max_steps:
            trainer.control.should_training_stop = True
            return []
        step, present = None, self._pass
        if self._given and present and present.number == self._bookmark.epoch:
            step = self._read(present)
        while not self._given and (present := self._open()) and not (step := self._read(present)):
            self._bookmark.skip_to(present.number + 1)  # A callback has made its rest a tail.
            self._loop = None
        if present is None or step is None:
            if self._is_accumulating:
                raise RuntimeError(_STEP_IN_BATCH)
            trainer.control.should_epoch_stop = True
            return []
        if not self._given:
            feed.check_model(trainer.model_wrapped, present.samples, trains=True)
        batches: list[Any] = self._bookmark.take(step)
        self._given, self._in_hand = self._given + len(batches), len(batches)
        return batches

    def _read(self, present: _Pass) -> Step | None:
        """The trainer steps after each so many micro-batches of its epoch. So the first step after
        a callback has changed that number may be a short one."""
        whole = self._trainer.args.gradient_accumulation_steps
        shape = whole - self._given % whole, whole
        is_new = self._loop is None or shape != self._shape
        if self._loop is None or is_new:
            self._loop = iter(self._steps_of(present.samples, present.number, shape[0]))
            self._shape = shape
            self._size = self._trainer.get_total_train_batch_size(self._trainer.args)
        if step := next(self._loop, None):
            end = self._consumed + self._size // whole * shape[0]
            self._consumed = min(end, len(present.samples))
            if is_new:
                self._fit_plan(present.course)
        return step

    def _fit_plan(self, course: Course) -> None:
        if self._plan is None:
            return
        state, size = self._trainer.state, self._size
        left = course.steps_left(self._consumed, size) + course.later_steps(size)
        state.max_steps = state.global_step + 1 + left
        before, self._plan = self._plan, self._plan.fitted(course, state.max_steps)
        if before.steps != self._plan.steps and self._is_scheduled:
            self._reschedule(before.steps, self._plan)

    def _reschedule(self, planned: int, plan: Plan) -> None:
        """From here on, the rates are those of a schedule that had this length from the start.
        One that is not what `create_scheduler` makes has no known length, and stays as it is."""
        own = self._trainer.lr_scheduler
        if isinstance(own, LambdaLR):
            if _have_same_rates(own, self._scheduler_for(planned), planned):
                own.lr_lambdas = self._scheduler_for(plan.steps).lr_lambdas
                groups = own.optimizer.param_groups
                for group, base, rate in zip(groups, own.base_lrs, own.lr_lambdas, strict=True):
                    group["lr"] = base * rate(own.last_epoch)
        elif (
            not isinstance(own, _ENDLESS)
            and plan.steps > _OUTGROWN * planned + plan.passes
            and type(own) is type(self._scheduler_for(planned))
        ):
            raise ValueError(
                f"the schedule of {type(own).__name__} has {planned} steps, and the run turns out "
                f"to have {plan.steps}: give max_steps, or `epochs` as a list"
            )

    def _scheduler_for(self, steps: int) -> Any:  # noqa: ANN401
        """What `create_scheduler` makes. The trainer and its optimizer stay as they were."""
        trainer, groups = self._trainer, self._trainer.optimizer.param_groups
        own, settings = (trainer.lr_scheduler, trainer._created_lr_scheduler), [*map(dict, groups)]
        trainer.lr_scheduler = None
        trainer.create_scheduler(num_training_steps=steps)
        made = trainer.lr_scheduler
        trainer.lr_scheduler, trainer._created_lr_scheduler = own
        for group, saved in zip(groups, settings, strict=True):
            group.update(saved)
        return made

    def end_loop(self) -> None:
        """Its loader workers end with it."""
        self._loop, self._is_in_epoch = None, False

    def note_place(self) -> None:
        place = self._trained
        if self._gives_up_pass():
            place = self._after_pass().state_dict()
        plan = asdict(self._plan) if self._plan else {}
        self._trainer.state.stateful_callbacks[KEY] = place | plan

    def _gives_up_pass(self) -> bool:
        """A callback that also stops the training leaves the rest of the pass for a resume."""
        control = self._trainer.control
        has_read = self._is_in_epoch and self._given > 0
        return has_read and control.should_epoch_stop and not control.should_training_stop

    def _after_pass(self) -> Bookmark:
        assert self._pass is not None
        (after := copy.copy(self._bookmark)).skip_to(self._pass.number + 1)
        return after

    def on_train_begin(self, *_: object, **__: object) -> None:
        state = self._trainer.state
        if self._passes is not None:
            state.num_train_epochs = math.ceil(self._passes)
            state.max_steps = max(state.max_steps, state.global_step + bool(self._pass))
        elif self._pass:
            size = self._trainer.get_total_train_batch_size(self._trainer.args)
            state.num_train_epochs = math.ceil(
                state.max_steps / self._pass.course.steps_left(0, size)
            )
        self.note_place()

    def on_epoch_begin(self, *_: object, **__: object) -> None:
        self._is_in_epoch, self._given, self._in_hand = True, 0, 0
        self._is_accumulating = False

    def on_step_begin(self, *_: object, **__: object) -> None:
        if not self._in_hand:
            raise RuntimeError(_NO_BATCH)

    def on_substep_end(self, *_: object, **__: object) -> None:
        self._in_hand, self._is_accumulating = self._in_hand - 1, True

    def on_pre_optimizer_step(self, *_: object, **__: object) -> None:
        if self._in_hand != 1:
            raise RuntimeError(_STEP_IN_BATCH)

    def on_optimizer_step(self, *_: object, **__: object) -> None:
        self._trained, self._in_hand, self._is_accumulating = self._bookmark.state_dict(), 0, False
        self.note_place()

    def on_step_end(self, *_: object, **__: object) -> None:
        assert self._pass is not None
        course = self._pass.course
        self._trainer.state.epoch = course.number + course.part_done(self._consumed, self._size)

    def on_epoch_end(self, *_: object, **__: object) -> None:
        if self._gives_up_pass():
            self._bookmark = self._after_pass()
            self._trained = self._bookmark.state_dict()
        self.end_loop()
        self.note_place()


def _have_same_rates(own: LambdaLR, other: object, steps: int) -> bool:
    tried = range(0, steps, 1 + steps // _RATES_COMPARED)
    return isinstance(other, LambdaLR) and all(
        rate(step) == its_rate(step)
        for rate, its_rate in zip(own.lr_lambdas, other.lr_lambdas, strict=False)
        for step in tried
    )


def _next_epoch(epochs: Iterator[Epoch], number: int) -> Epoch:
    if (epoch := next(epochs, None)) is None:
        raise ValueError(f"the run needs epoch {number}, and `epochs` has given no more")
    return epoch
