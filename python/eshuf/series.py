"""The requests for the epochs of one training run."""

import json
from collections.abc import Callable, Mapping, Sequence
from decimal import Decimal
from typing import TypeAlias, TypedDict

from eshuf.api import Api
from eshuf.errors import NotFoundError, RefusedError
from eshuf.match import Fields, Match, find_match, pinned

_LISTED_MAX = 1_000_000


class Mixture(TypedDict, total=False):
    """What one epoch takes. These replace the arguments of `Client.epochs` of the same names."""

    datasets: str | Sequence[str]
    repeat: Sequence[float | str]
    weights: Sequence[float | str]
    size: int | str
    records: int
    max_repeat: float | str


Mixtures: TypeAlias = Callable[[int], Mixture] | Sequence[Mixture] | Mapping[int, Mixture]


def _mixture(job: Fields) -> object:
    repeats = [source["repeat"] for source in job.get("sources", ())]
    return repeats, [job.get(name) for name in ("holdout", "holdout_by", "only_holdout")]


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
        request = self._fields_for(number) | {"epoch": number}
        if self._ids:  # So that no job is started on the wrong dataset.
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
        return answer


class PhasedSeries(Series):
    """Each epoch has a mixture of its own. Its request depends on no job, so all ranks and any
    resumed run agree."""

    def __init__(
        self, api: Api, post: Callable[[Fields], Fields], fields: Fields, mixtures: Mixtures
    ) -> None:
        super().__init__(api, post, fields | {"datasets": []}, None)
        self._fields, self._mixtures = fields, mixtures
        self._matches: dict[str, Match | None] = {}  # By mixture.
        self._planned: list[Fields] = []  # For the epochs from 0 on.
        self._ends: dict[str, Decimal] = {}  # After those, by the datasets' digests.
        self._jobs: dict[int, str] = {}

    def __getstate__(self) -> Fields:
        """A loader's worker submits only epochs that are planned, and cannot pickle a lambda."""
        return self.__dict__ | {"_mixtures": ()}

    def spent(self, number: int) -> list[str]:
        """Of those that this run has submitted."""
        earlier = sorted((each for each in self._jobs if each < number), reverse=True)
        kept = self._fields.get("keep_last", len(earlier) + 1) - 1
        return [self._jobs.pop(each) for each in earlier[kept:]]

    def submit(self, number: int) -> str:
        self._jobs[number] = super().submit(number)
        return self._jobs[number]

    def _fields_for(self, number: int) -> Fields:
        while len(self._planned) <= max(number, 0):
            self._planned.append(self._plan(self._mixture_of(len(self._planned))))
        return self._planned[max(number, 0)]

    def _mixture_of(self, number: int) -> Mixture:
        try:
            mixture = self._mixtures(number) if callable(self._mixtures) else self._mixtures[number]
        except LookupError as error:
            raise ValueError(
                f"`mixture` has none for epoch {number}. It needs one for each epoch from 0 on, "
                "also in a resumed run"
            ) from error
        if unknown := mixture.keys() - Mixture.__optional_keys__:
            raise ValueError(f"`mixture` cannot set {', '.join(sorted(unknown))}")
        return mixture

    def _plan(self, mixture: Mixture) -> Fields:
        fields = self._fields | dict(mixture)
        if isinstance(fields["datasets"], str):
            fields["datasets"] = [fields["datasets"]]
        excluded = fields.pop("exclude", None) or {}
        if (key := json.dumps(mixture, sort_keys=True)) not in self._matches:
            self._matches[key] = find_match(fields, self._post_checked)
        fields = pinned(fields, self._matches[key])
        preview = self._post_checked(fields | {"dry_run": True})
        digests = preview["dataset_digests"]
        starts = [self._ends.get(digest, Decimal(0)) for digest in digests]
        for digest, start, source in zip(digests, starts, preview["sources"], strict=True):
            end = start + Decimal(str(source["repeat"]))
            self._ends[digest] = max(end, self._ends.get(digest, end))
        absent = {*self._fields["datasets"], *self._ids} - {*preview["datasets"]}
        return fields | {
            "consumed": [f"{start:f}" for start in starts],
            "exclude": {name: excluded[name] for name in sorted(excluded.keys() - absent)},
        }
