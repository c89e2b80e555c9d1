"""The requests for the epochs of one training run, all on the same datasets."""

import json
from collections.abc import Callable

from eshuf.api import Api
from eshuf.errors import NotFoundError, RefusedError
from eshuf.match import Fields, Match, find_match, pinned

_LISTED_MAX = 1_000_000


def _mixture(job: Fields) -> object:
    repeats = [source["repeat"] for source in job.get("sources", ())]
    return repeats, [job.get(name) for name in ("holdout", "holdout_by", "only_holdout")]


class Series:
    """`post` sends the fields of POST /v1/jobs, and `fields` are those that all epochs share."""

    def __init__(
        self, api: Api, post: Callable[[Fields], Fields], fields: Fields, match: Match | None
    ) -> None:
        if fields.get("consumed"):
            raise ValueError(
                "with `consumed`, every epoch would start at the same place. "
                "Call `submit` for each epoch instead"
            )
        self._api, self._post = api, post
        self._request = fields
        self.names: list[str] = fields["datasets"]
        self._ids: dict[str, str] = {}
        self.pin(match or find_match(fields, self._post_checked))
        self.is_new_match = not match

    def pin(self, match: Match | None) -> None:
        self._fields, self.match = pinned(self._request, match), match
        self.is_new_match = False

    def spent(self, number: int) -> list[str]:
        """The jobs that `keep_last` will remove once this epoch commits, whichever process read
        them. The rule is that of the coordinator's `IsSucceeded`."""
        if "keep_last" not in self._fields:
            return []
        preview = self._post_checked(self._fields | {"dry_run": True})
        kept = [
            job
            for job in self._listed()
            if (job["state"], job["dataset_ids"]) == ("committed", preview["dataset_ids"])
            and "keep_last" in job
            and (status := self._status(job))
            and _mixture(status) == _mixture(preview)
        ]
        spent, newer = [], {(number, self._fields["keep_last"])}
        for job in kept:
            successors = {epoch: keep for epoch, keep in sorted(newer) if epoch > job["epoch"]}
            if successors and len(successors) >= successors[max(successors)]:
                spent.append(job["job"])
            newer.add((job["epoch"], job["keep_last"]))
        return spent

    def _listed(self) -> list[Fields]:
        """The jobs with this seed, the newest first."""
        jobs = json.loads(self._api.call(f"/v1/jobs?limit={_LISTED_MAX}"))["jobs"]
        return [job for job in jobs if job["seed"] == self._fields["seed"]]

    def _status(self, job: Fields) -> Fields | None:
        try:
            return dict(json.loads(self._api.call(f"/v1/jobs/{job['job']}")))
        except NotFoundError:
            return None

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
