"""Where a run under Lightning resumes, and the counters that make Lightning begin there.

These are pure functions of a checkpoint. `loop` is its `["loops"]["fit_loop"]`.
"""

from dataclasses import dataclass, field, replace
from typing import Any, TypeAlias

Saved: TypeAlias = dict[str, Any]

_BATCHES = "epoch_loop.batch_progress"


@dataclass(frozen=True)
class Place:
    """Between two batches."""

    epoch: int
    batch: int  # Those before it in the epoch,
    total: int  # and in the run.
    states: list[Saved] = field(default_factory=list)  # Of the loaders, with their batch `size`.
    step: int = 0  # Lightning's `global_step`.
    last: bool = False  # No batch of the epoch is left,
    validating: bool = False  # but its validation may be.
    exact: bool = True  # Lightning has taken one batch of each loader for each of its own.

    @property
    def within(self) -> bool:
        """After a change to larger batches, a place within an epoch may be at batch 0."""
        return self.batch > 0 or any(state["consumed"] for state in self.states)


def start_of_resume(place: Place, loop: Saved) -> Place:
    """Lightning also counts an epoch that was cut short as processed."""
    processed = loop["epoch_progress"]["current"]["processed"] > place.epoch
    if (processed and loop[_BATCHES]["is_last_batch"]) or (place.last and not place.validating):
        states = [state | {"consumed": 0} for state in place.states]  # For their `match`.
        return Place(place.epoch + 1, 0, place.total, states, place.step)
    return place


def counted_to(place: Place, loop: Saved, *, is_done: bool = False) -> Saved:
    """Lightning asks for a loader before it finds that a run `is_done`. That is the last one."""
    within, batches = place.within, loop[_BATCHES]
    # Lightning ends a batch that was saved in `on_train_batch_end` itself, within an epoch.
    unended = batches["current"]["processed"] > batches["current"]["completed"]
    unended &= batches["total"]["processed"] == place.total

    def counts(begun: int, processed: int, completed: int) -> dict[str, int]:
        return {"ready": begun, "started": begun, "processed": processed, "completed": completed}

    def of_batches(count: int) -> dict[str, int]:
        return counts(count, count, count - (unended and within))

    completed = max(0, place.epoch - (is_done and not within))
    epochs = counts(place.epoch + within, place.epoch, completed)
    own = loop["epoch_loop.state_dict"]
    logged = own.get("_batches_that_stepped", 0) + (unended and not within)
    return loop | {
        "epoch_progress": {"total": epochs, "current": epochs},
        "epoch_loop.state_dict": own | {"_batches_that_stepped": logged},
        "state_dict": loop["state_dict"] if within else {},  # It has the loaders' states.
        _BATCHES: {
            "total": of_batches(place.total),
            "current": of_batches(place.batch),
            "is_last_batch": place.last,
        },
    }


def place_without_callback(loop: Saved, step: int, *, automatic: bool) -> Place:
    """Before the callback existed, a loader's state had its epoch as `loop`. It also had the
    `step` and `batch` at which the first batch since an optimizer step was taken, and as `before`
    the place of that batch. With manual optimization, `step` counted batches."""
    epochs, batches = loop["epoch_progress"]["current"], loop[_BATCHES]
    current, total = batches["current"], batches["total"]["processed"]
    states = [each for each in loop["state_dict"].get("combined_loader", []) if "consumed" in each]
    own = states[0] if states else {}
    begun = own.get("consumed", current["ready"]) and epochs["started"] == epochs["ready"]
    if not begun:
        return Place(epochs["processed"], 0, total, states, step)
    epoch = own.get("loop", epochs["started"] - 1)
    place = Place(epoch, max(1, current["processed"]), total, states, step)
    if own.get("step") == (step if automatic else total):
        untrained = [each | {"consumed": each["before"]} for each in states]
        total -= max(0, current["processed"] - own["batch"])
        return replace(place, batch=own["batch"], total=total, states=untrained)
    if "step" not in own and current["ready"] > current["processed"]:
        return replace(place, states=[])
    return replace(place, last=batches["is_last_batch"])
