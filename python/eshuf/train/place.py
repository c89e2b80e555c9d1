"""A trainer's place in its data, and how it is saved. See docs/internals/trainers.md."""

import json
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, fields
from typing import Any, Self, TypedDict

from eshuf.match import Match


class State(TypedDict):
    """A saved `Place`. torch.distributed.checkpoint loads just the keys that a fresh state has, and
    refuses a checkpoint that lacks one. So these never change, and `order` holds all the rest."""

    manifest: str  # Its SHA-256.
    order: str
    consumed: int  # Records, by all ranks together.


@dataclass(frozen=True)
class Place:
    """Between two global batches."""

    manifest: str = ""
    order: str | None = None  # The epoch's, which also fits other numbers of shards.
    epoch: int | None = None  # Releases up to 0.4.0 did not save it.
    match: Match | None = None
    pass_number: int | None = None  # From `set_epoch`.
    first_pass: int | None = None  # The lowest such number in this epoch.
    changes_loaders: bool = False  # That pass had another loader.
    consumed: int = 0
    ended: bool = False  # The loop over this pass was over.
    reused: bool = False  # A whole pass had come before it, or an earlier epoch had two.
    looked: bool = False  # A loop had been left after one batch.
    may_be_look: bool = False  # The place is that of such a loop.

    def saved(self) -> State:
        rest = {name: value for name, value in vars(self).items() if name != "consumed"}
        return {"manifest": self.manifest, "order": json.dumps(rest), "consumed": self.consumed}

    @classmethod
    def read(cls, state: Mapping[str, Any]) -> Self:
        """From the state of any release. Those up to 0.4.0 have a key for each field."""
        flat = {**state, "pass_number": state.get("pass"), "epoch": None}
        if str(flat.get("order")).startswith("{"):
            whole = json.loads(flat.pop("order"))
            # A partial load of an older checkpoint leaves the fresh state's text in place.
            flat |= whole if whole["manifest"] == flat.get("manifest") else {}
        if "consumed" not in flat:
            raise ValueError(
                f"this is not the state of an EpochLoader or EpochDataset: it has {[*state]}"
            )
        flat["consumed"] = int(flat["consumed"])
        return cls(**{each.name: flat[each.name] for each in fields(cls) if each.name in flat})


def places_in(state: object) -> Iterator[Place]:
    """Those that lie within the state of another library's loader."""
    if isinstance(state, Mapping):
        if state.keys() >= {"manifest", "consumed"}:
            yield Place.read(state)
        for part in state.values():
            yield from places_in(part)
