"""Where a run under Lightning resumes, and the counters that make Lightning begin there.

These are pure functions of a checkpoint. `loop` is its `["loops"]["fit_loop"]`.
"""

from dataclasses import dataclass, field, replace
from typing import Any, TypeAlias

Saved: TypeAlias = dict[str, Any]

_BATCHES = "epoch_loop.batch_progress"


@dataclass(frozen=True)
class Progress:
    """Between two batches."""

    epoch: int
    batch: int  # Those before it in the epoch,
    total: int  # and in the run.
    states: list[Saved] = field(default_factory=list)  # Of the loaders, with their batch `size`.
    step: int = 0  # Lightning's `global_step`.
    last: bool = False  # No batch of the epoch is left,
    validating: bool = False  # but its validation may be.
    exact: bool = True  # Lightning has taken one batch of each loader for each of its own.
    # If a loader keeps its own place: the `state` and `length` of each that Lightning saves.
    stateful: list[Saved] | None = None
    first_epoch: int = 0  # Of the `fit` that the run began with, from which reloads are counted.

    @property
    def within(self) -> bool:
        """After a change to larger batches, a place within an epoch may be at batch 0."""
        return self.batch > 0 or any(state["consumed"] for state in self.states)


def start_of_resume(place: Progress, loop: Saved) -> Progress:
    """Lightning also counts an epoch that was cut short as processed."""
    processed = loop["epoch_progress"]["current"]["processed"] > place.epoch
    if (processed and loop[_BATCHES]["is_last_batch"]) or (place.last and not place.validating):
        states = [state | {"consumed": 0} for state in place.states]  # For their `match`.
        after = Progress(place.epoch + 1, 0, place.total, states, place.step)
        return replace(after, first_epoch=place.first_epoch)
    return place


def has_loader_ahead(place: Progress, loop: Saved) -> bool:
    """0.4.0 went back to the last optimizer step only with its own loaders."""
    has_others = len(loop["state_dict"].get("combined_loader", ())) > len(place.states)
    went_back = loop[_BATCHES]["total"]["ready"] > place.total
    return place.within and place.stateful is None and has_others and went_back


def epoch_of_loaders(place: Progress, reloads_every: int, *, is_done: bool) -> int:
    """The epoch in which an unbroken run made the loaders that it has at this place. Lightning asks
    for loaders before it finds that a run `is_done`. Those are the last ones."""
    epoch = max(0, place.epoch - (is_done and not place.within))
    return max(0, epoch - (epoch - place.first_epoch) % max(1, reloads_every))


def counted_to(place: Progress, loop: Saved, current_epoch: int) -> Saved:
    """`current_epoch` is what the program will read."""
    within, batches = place.within, loop[_BATCHES]
    # Lightning ends a batch that was saved in `on_train_batch_end` itself, within an epoch.
    unended = batches["current"]["processed"] > batches["current"]["completed"]
    unended &= batches["total"]["processed"] == place.total

    def counts(begun: int, processed: int, completed: int) -> dict[str, int]:
        return {"ready": begun, "started": begun, "processed": processed, "completed": completed}

    def of_batches(count: int) -> dict[str, int]:
        return counts(count, count, count - (unended and within))

    epochs = counts(place.epoch + within, place.epoch, place.epoch)
    loaders = loop["state_dict"] if within else {}
    if within and place.stateful is not None:
        loaders = {"combined_loader": [each["state"] for each in place.stateful]}
    own = loop["epoch_loop.state_dict"]
    logged = own.get("_batches_that_stepped", 0) + (unended and not within)
    return loop | {
        "epoch_progress": {"total": epochs, "current": epochs | {"completed": current_epoch}},
        "epoch_loop.state_dict": own | {"_batches_that_stepped": logged},
        "state_dict": loaders,
        _BATCHES: {
            "total": of_batches(place.total),
            "current": of_batches(place.batch),
            "is_last_batch": place.last,
        },
    }


def place_without_callback(loop: Saved, step: int, *, automatic: bool) -> Progress:
    """Before the callback existed, a loader's state had its epoch as `loop`. It also had the
    `step` and `batch` at which the first batch since an optimizer step was taken, and as `before`
    the place of that batch. With manual optimization, `step` counted batches."""
    epochs, batches = loop["epoch_progress"]["current"], loop[_BATCHES]
    current, total = batches["current"], batches["total"]["processed"]
    states = [each for each in loop["state_dict"].get("combined_loader", []) if "consumed" in each]
    own = states[0] if states else {}
    begun = own.get("consumed", current["ready"]) and epochs["started"] == epochs["ready"]
    if not begun:
        return Progress(epochs["processed"], 0, total, states, step)
    epoch = own.get("loop", epochs["started"] - 1)
    place = Progress(epoch, max(1, current["processed"]), total, states, step)
    if own.get("step") == (step if automatic else total):
        untrained = [each | {"consumed": each["before"]} for each in states]
        total -= max(0, current["processed"] - own["batch"])
        return replace(place, batch=own["batch"], total=total, states=untrained)
    if "step" not in own and current["ready"] > current["processed"]:
        return replace(place, states=[])
    return replace(place, last=batches["is_last_batch"])
