"""Reads what the loaders and bookmarks of releases up to 0.5.0 saved."""

from collections.abc import Iterator, Mapping
from dataclasses import replace
from typing import Any

from eshuf.train.place import Place, fields_of

_NEEDS_EPOCH = (
    "an earlier release saved this state, which does not show the number of its pass: give that "
    "as Bookmark(saved_epoch=...). It is the epoch's number, or the one that you now give to "
    "`follow` for the pass in which the state was saved"
)
_NEEDS_RECORDS = (
    "an earlier release saved this state after a loop of one batch, which may have been a look: "
    "give the records of that pass that all ranks had trained on as Bookmark(saved_records=...). "
    "That is {} if the loop trained"
)


def states_in(state: object) -> Iterator[Mapping[str, Any]]:
    """Those of eshuf, also within the state of another library's loader."""
    if isinstance(state, Mapping):
        if state.keys() >= {"manifest", "consumed"}:
            yield state
        else:
            for part in state.values():
                yield from states_in(part)


def own_state(state: Mapping[str, Any]) -> dict[str, Any]:
    """A `StatefulDataLoader` saved a state for each worker, as of its latest snapshot."""
    found = [*states_in(state)]
    if len({each["manifest"] for each in found}) != 1:
        raise ValueError(f"this is not the state of one dataset of eshuf: it has {[*state]}")
    own = dict(max(found, key=lambda each: each["consumed"]))
    if "turns" in own:
        _, batch_size = own["turns"]
        own["consumed"] += batch_size * max(0, state.get("_steps_since_snapshot", 0))
        own["overshoot"] = batch_size - 1  # The last of those steps may have been a tail.
    return own


def place_in(state: Mapping[str, Any], epoch: int | None, records: int | None) -> Place:
    """`epoch` and `records` are the user's, and count only for a state of an earlier release."""
    if state.keys() <= {"epoch"} and state.get("epoch") == 0:  # A bookmark before its first loader.
        return Place()
    own = own_state(state)
    place, saved = Place.read(own), fields_of(own)
    if "number" in saved:
        return place
    if (number := _number(state, saved) if epoch is None else epoch) is None:
        raise ValueError(_NEEDS_EPOCH)
    if saved.get("may_be_look"):
        if records is None:
            raise ValueError(_NEEDS_RECORDS.format(place.consumed))
        return replace(place, number=number, consumed=records)
    if saved.get("ended") or state.get("_iterator_finished"):
        return Place(number + 1, match=place.match)
    return replace(place, number=number)


def _number(state: Mapping[str, Any], saved: Mapping[str, Any]) -> int | None:
    """The epoch's number, if the run made one pass over each epoch.

    A bookmark put the number to begin with beside its loader's state. 0.4.0 saved no other, and
    took that of a numbered pass for it.
    """
    begins_with: int | None = state.get("epoch")
    own = begins_with if saved["epoch"] is None else saved["epoch"]
    has_come_back = any(map(str(saved.get("order")).startswith, state.get("made", ())))
    has_passes = saved["pass_number"] is not None or saved.get("reused") or has_come_back
    return own if begins_with in (None, own) and not has_passes else None
