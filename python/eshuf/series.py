"""The requests for the epochs of one training run, all on the same datasets."""

import hashlib
import json
import sys
from collections.abc import Callable
from typing import Any

from eshuf.errors import RefusedError
from eshuf.world import place_in_process_group

Fields = dict[str, Any]

_AMOUNTS = {"weights", "size", "records", "max_repeat"}  # These come down to repeats.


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
    request = {name: fields[name] for name in fields.keys() - _AMOUNTS}
    if fields.get("consumed"):
        request["consumed"] = [source["start"] for source in sources]
    return request | {"datasets": preview["datasets"], "repeat": [s["repeat"] for s in sources]}


class Series:
    """`post` sends the fields of POST /v1/jobs, and `fields` are those that all epochs share."""

    def __init__(self, post: Callable[[Fields], Fields], fields: Fields) -> None:
        if fields.get("consumed"):
            raise ValueError(
                "with `consumed`, every epoch would start at the same place. "
                "Call `submit` for each epoch instead"
            )
        self._post = post
        self._fields = fields
        self._ids: dict[str, str] = {}
        if has_pattern(fields):
            preview = self._post_checked(fields | {"dry_run": True})
            self._fields = pinned(fields, agreed(fields, preview))

    def submit(self, number: int) -> str:
        """The name of the epoch's job."""
        request = self._fields | {"epoch": number}
        if self._ids:  # So that no job is started on the wrong dataset.
            self._post_checked(request | {"dry_run": True})
        return str(self._post_checked(request)["job"])

    def _post_checked(self, fields: Fields) -> Fields:
        answer = self._post(fields)
        for name, found in zip(answer["datasets"], answer.get("dataset_ids", []), strict=False):
            if self._ids.setdefault(name, found) != found:
                raise RefusedError(
                    f"dataset {name} was replaced during this run: it had the id "
                    f"{self._ids[name]}, and the one with that name now has {found}"
                )
        return answer
