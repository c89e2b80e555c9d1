"""The requests for the epochs of one training run: on the same datasets, and never replaying."""

import hashlib
import json
import sys
from collections.abc import Callable, Mapping, Sequence
from decimal import Decimal
from typing import Any, TypedDict

from eshuf.errors import RefusedError
from eshuf.world import place_in_process_group

Fields = dict[str, Any]


class Mixture(TypedDict, total=False):
    """What one epoch takes. These replace the arguments of `Client.epochs` of the same names."""

    datasets: str | Sequence[str]
    repeat: Sequence[float | str]
    weights: Sequence[float | str]
    size: int | str
    records: int
    max_repeat: float | str


Mixtures = Callable[[int], Mixture] | Sequence[Mixture] | Mapping[int, Mixture]


def has_pattern(fields: Fields) -> bool:
    return any(mark in name for name in fields["datasets"] for mark in "*?[")


def agreed(fields: Fields, preview: Fields) -> Fields:
    """Under torch.distributed, the preview of whichever rank first had one for these fields.

    The ranks' store keeps it, so no rank waits for another, and not all need to call.
    """
    if not has_pattern(fields) or not place_in_process_group():
        return preview
    store = sys.modules["torch.distributed"].distributed_c10d._get_default_store()
    key = hashlib.sha256(json.dumps(fields, sort_keys=True).encode()).hexdigest()
    return dict(json.loads(store.compare_set(f"eshuf/{key}", "", json.dumps(preview))))


def pinned(fields: Fields, preview: Fields) -> Fields:
    """A request for the job of the preview that stays so if a pattern comes to match more."""
    sources = preview["sources"]
    request = {name: fields[name] for name in fields.keys() - Mixture.__optional_keys__}
    if fields.get("consumed"):
        request["consumed"] = [source["start"] for source in sources]
    return request | {"datasets": preview["datasets"], "repeat": [s["repeat"] for s in sources]}


class Series:
    """`post` sends the fields of POST /v1/jobs, and `fields` are those that all epochs share."""

    def __init__(
        self, post: Callable[[Fields], Fields], fields: Fields, mixtures: Mixtures | None
    ) -> None:
        if fields.get("consumed") or fields.get("after"):
            raise ValueError(
                "with `consumed` or `after`, every epoch would start at the same place. "
                "Give `mixture` instead, from which each epoch's start follows"
            )
        self._post = post
        self._fields = fields
        self._mixtures = mixtures
        self._ids: dict[str, str] = {}
        self._previews: dict[str, Fields] = {}
        self._requests: list[Fields] = []  # With mixtures: for the epochs from 0 on.
        self._ends: dict[str, Decimal] = {}  # After those, by the sources' fingerprints.

    def __getstate__(self) -> Fields:
        """A loader's worker submits only epochs that were submitted, and cannot pickle a lambda."""
        return self.__dict__ | {"_mixtures": None if self._mixtures is None else {}}

    def submit(self, number: int) -> str:
        """The name of the epoch's job."""
        request = self._request(number)
        if self._ids:  # So that no job is started on the wrong dataset.
            self._post_checked(request | {"dry_run": True})
        return str(self._post_checked(request)["job"])

    def _request(self, number: int) -> Fields:
        if self._mixtures is None or number < 0:
            fields = self._fields
            if has_pattern(fields):
                fields = pinned(fields, self._preview(fields))
            return fields | {"epoch": number}
        while len(self._requests) <= number:
            self._requests.append(self._plan(len(self._requests), self._mixtures))
        return self._requests[number]

    def _plan(self, number: int, mixtures: Mixtures) -> Fields:
        """It depends on no job, so all ranks and any resumed run agree."""
        try:
            mixture = mixtures(number) if callable(mixtures) else mixtures[number]
        except LookupError as error:
            raise ValueError(
                f"`mixture` has none for epoch {number}. It needs one for each epoch from 0 on, "
                "also in a resumed run"
            ) from error
        fields = self._fields | dict(mixture)
        if isinstance(fields["datasets"], str):
            fields["datasets"] = [fields["datasets"]]
        preview = self._preview(fields)
        sources = preview["sources"]
        starts = [self._ends.get(source["fingerprint"], Decimal(0)) for source in sources]
        for source, start in zip(sources, starts, strict=True):
            end = start + Decimal(str(source["repeat"]))
            self._ends[source["fingerprint"]] = max(end, self._ends.get(source["fingerprint"], end))
        return pinned(fields, preview) | {"epoch": number, "consumed": [f"{s:f}" for s in starts]}

    def _preview(self, fields: Fields) -> Fields:
        key = json.dumps(fields, sort_keys=True)
        if key not in self._previews:
            self._previews[key] = agreed(fields, self._post_checked(fields | {"dry_run": True}))
        return self._previews[key]

    def _post_checked(self, fields: Fields) -> Fields:
        answer = self._post(fields)
        for name, found in zip(answer["datasets"], answer.get("dataset_ids", []), strict=False):
            if self._ids.setdefault(name, found) != found:
                raise RefusedError(
                    f"dataset {name} was replaced during this run: it had the id "
                    f"{self._ids[name]}, and the one with that name now has {found}"
                )
        return answer
