"""A trainer's place in its data, and how it is saved. See docs/internals/trainers.md."""

import json
from collections.abc import Mapping
from dataclasses import dataclass, fields
from typing import Any, TypedDict

from eshuf.match import Match
from eshuf.newer_typing import Self


class State(TypedDict):
    """A saved `Place`. torch.distributed.checkpoint loads just the keys that a fresh state has, and
    refuses a checkpoint that lacks one. So these never change, and `order` holds all the rest."""

    manifest: str  # Its SHA-256.
    order: str
    consumed: int  # Records, by all ranks together.


@dataclass(frozen=True)
class Place:
    """Between two global batches of a pass. A pass is one loop over an epoch."""

    number: int | None = None  # Of the pass. A run that has not begun has none.
    consumed: int = 0  # Records, by all ranks together.
    manifest: str = ""  # The epoch's digest. Any epoch fits the start of a pass.
    order: str | None = None  # The epoch's, which also fits other numbers of shards.
    match: Match | None = None
    overshoot: int = 0  # By which `consumed` of an old state may lie beyond the epoch's end.

    def saved(self) -> State:
        rest = {name: value for name, value in vars(self).items() if name != "consumed"}
        if not self.overshoot:
            del rest["overshoot"]
        return {"manifest": self.manifest, "order": json.dumps(rest), "consumed": self.consumed}

    @classmethod
    def read(cls, state: Mapping[str, Any]) -> Self:
        """From the state of any release. Only those after 0.5.0 have a `number`."""
        flat = fields_of(state)
        return cls(**{each.name: flat[each.name] for each in fields(cls) if each.name in flat})


def fields_of(state: Mapping[str, Any]) -> dict[str, Any]:
    """Releases up to 0.4.0 saved a key for each field, and not the epoch's number."""
    if "consumed" not in state:
        raise ValueError(f"this is no state of eshuf: it has {[*state]}")
    flat = {**state, "pass_number": state.get("pass"), "epoch": None}
    if str(flat.get("order")).startswith("{"):
        whole = json.loads(flat.pop("order"))
        # A partial load of an older checkpoint leaves the fresh state's text in place.
        flat |= whole if whole["manifest"] == flat.get("manifest") else {}
    return flat | {"consumed": int(flat["consumed"])}
