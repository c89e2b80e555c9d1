"""The requests for the epochs of one training run."""

import json
from collections.abc import Callable
from typing import TypeAlias

from eshuf.api import Api
from eshuf.errors import RefusedError
from eshuf.match import (
    Fields,
    Match,
    are_of_one_run,
    digests_in,
    find_match,
    has_pattern,
    is_of_names,
    keys_of,
    pinned,
    require_same_records,
)
from eshuf.submitting import hash_of, union

_LISTED_MAX = 1_000_000


# For each source of a job, the hash of its excluded records, if it has any.
Omitted: TypeAlias = list[str | None]


def _outline(job: Fields) -> object:
    amounts = [(source["start"], source["repeat"]) for source in job.get("sources", ())]
    return amounts, [job.get(name) for name in ("holdout", "holdout_by", "only_holdout")]


class Series:
    """`post` sends the fields of POST /v1/jobs, and `fields` are those that all epochs share."""

    def __init__(
        self, api: Api, post: Callable[[Fields], Fields], fields: Fields, match: Match | None
    ) -> None:
        if any(fields.get(name) for name in ("consumed", "after", "recipe")):
            raise ValueError(
                "with `consumed`, `after` or `recipe`, every epoch would start at the same place. "
                "Give `mixture` instead, or call `submit` for each epoch"
            )
        self._api, self._post = api, post
        self._request = fields
        self.names: list[str] = fields["datasets"]
        self._ids: dict[str, str] = {}
        self._digests: dict[str, str] = {}
        # A bookmark also gives its match to a run's next stage, which has other amounts.
        if match and is_of_names(match) and not self._fits(match):
            self._digests, match = dict(match["digests"]) if self._omits() else {}, None
        self._begin(match)

    def _fits(self, match: Match) -> bool:
        return are_of_one_run(match, keys_of(self._request))

    def _omits(self) -> bool:
        """Whether the run leaves out records by their places."""
        by_place = self._request.get("holdout") and self._request.get("holdout_by") != "content"
        return bool(by_place or self._request.get("exclude"))

    def _begin(self, match: Match | None) -> None:
        self._fields = self._request
        self._match: Match | None = None
        # These choose records by their places, so a resumed run must notice a changed dataset.
        counts_places = self._omits() or any(map(self._request.get, ("repeat", "weights")))
        if match or counts_places or has_pattern(self._request):
            self.pin(match or find_match(self._request, self._post_checked))
        self._is_new_match = not match and has_pattern(self._request)

    def pin(self, match: Match) -> None:
        self._fields, self._match = pinned(self._request, match), match
        self._digests = dict(match.get("digests", {}))  # 0.4.0 saved none.
        self._is_new_match = False

    def match_of(self, number: int) -> tuple[Match | None, bool]:
        """With whether this run has matched a pattern anew, and was not given its match."""
        return self._match, self._is_new_match

    def spent(self, number: int) -> list[str]:
        """The jobs that `keep_last` will remove once this epoch commits, whichever process read
        them. The rule is that of the coordinator's `IsSucceeded`."""
        if "keep_last" not in self._fields:
            return []
        kept = [job for job in self._listed() if self._is_kept(job)]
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

    def _is_kept(self, job: Fields) -> bool:
        """Whether it is a committed epoch of this run."""
        if job["state"] != "committed" or "keep_last" not in job:
            return False
        preview = self._post_checked(self._fields | {"epoch": job["epoch"], "dry_run": True})
        own, excluded = f"{job['team']}/", self._fields.get("exclude") or {}
        names = [name.removeprefix(own) for name in preview["datasets"]]
        lists = [union(excluded.get(name, []), excluded.get(own + name, [])) for name in names]
        counts = [source.get("excluded", 0) for source in preview["sources"]]
        return counts == [*map(len, lists)] and self._is_like(job, preview, [*map(hash_of, lists)])

    def _is_like(self, job: Fields, preview: Fields, *omitted: Omitted) -> bool:
        """Whether a listed job is the previewed one, with any of these exclusions."""
        if any(job[key] != preview[key] for key in ("team", "dataset_ids")):
            return False
        try:
            if _outline(json.loads(self._api.call(f"/v1/jobs/{job['job']}"))) != _outline(preview):
                return False
            mix = json.loads(self._api.call(f"/v1/jobs/{job['job']}/recipe"))["mix"]
        except RefusedError:  # It has failed, or is gone.
            return False
        if "resting" in mix or any("stops" in source for source in mix["sources"]):
            return False
        return [hash_of(source.get("excluded", [])) for source in mix["sources"]] in omitted

    def submit(self, number: int) -> str:
        """The name of the epoch's job."""
        request = self._fields_for(number) | {"epoch": number}
        if self._ids or self._digests:  # So that no job is started on the wrong dataset.
            self._post_checked(request | {"dry_run": True})
        return str(self._post_checked(request)["job"])

    def _fields_for(self, number: int) -> Fields:
        return self._fields

    def _post_checked(self, fields: Fields) -> Fields:
        answer = self._post(fields)
        for name, found in zip(answer["datasets"], answer.get("dataset_ids", []), strict=False):
            if self._ids.setdefault(name, found) != found:
                raise RefusedError(
                    f"dataset {name} was replaced during this run: it had the id "
                    f"{self._ids[name]}, and the one with that name now has {found}"
                )
        require_same_records(self._digests, answer)
        self._digests |= digests_in(answer)
        return answer
