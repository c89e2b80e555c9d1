"""The requests for the epochs of one training run."""

import json
from collections.abc import Callable, Iterable
from typing import TypeAlias

from eshuf.client.submitting import hash_of, union
from eshuf.errors import RefusedError
from eshuf.match import (
    AMOUNTS,
    Fields,
    Match,
    are_of_one_run,
    digests_in,
    find_match,
    has_pattern,
    is_of_names,
    keys_of,
    partly_taken,
    pinned,
    plain_match,
    require_same_records,
    spellings,
)
from eshuf.net.api import Api

_LISTED_MAX = 1_000_000

# By the digest of each dataset that has excluded records, the hash of their list.
Omitted: TypeAlias = dict[str, str | None]


def _outline(job: Fields) -> object:
    amounts = [(source["start"], source["repeat"]) for source in job.get("sources", ())]
    return amounts, [job.get(name) for name in ("holdout", "holdout_by", "only_holdout")]


def _without_team(name: str) -> str:
    return name.rpartition("/")[2]


class Series:
    """`post` sends the fields of POST /v1/jobs, and `fields` are those that all epochs share."""

    _changes_mixture = False

    def __init__(
        self, api: Api, post: Callable[[Fields], Fields], fields: Fields, match: Match | None
    ) -> None:
        if any(fields.get(name) for name in ("consumed", "after", "recipe")):
            raise ValueError(
                "with `consumed`, `after` or `recipe`, every epoch would start at the same place. "
                "Give `mixture` instead, or call `submit` for each epoch"
            )
        self._api, self._post = api, post
        self._request = fields | {"exclude": None} if self._changes_mixture else fields
        self._excluded: dict[str, list[int]] = fields.get("exclude") or {}
        self.names: list[str] = fields["datasets"]
        self._ids: dict[str, str] = {}
        self._digests: dict[str, str] = {}  # Of the datasets that must stay as they are.
        self._noted: dict[str, str] = {}  # Of those that the run has seen before this process.
        self._partly_used: set[str] = set()  # Digests, from every match that it was given.
        self._resumed: Match = {}
        self._first: int | None = None  # The epoch that this process began with.
        self._jobs: dict[str, int] = {}  # With their epochs' numbers.
        self._knows_earlier_jobs = False
        # A bookmark also gives its match to a run's next stage, which has other amounts.
        if match and is_of_names(match) and not self._fits(match):
            noted = match.get("noted", {}) | match["digests"]
            self._recall({"noted": noted, "partly_used": match.get("partly_used", ())})
            self._begin(None)
            self._check_continued()
        else:
            self._begin(match)

    def _check_continued(self) -> None:
        if self._partly_used.intersection(self._noted.values()):
            preview = self._preview(0)
            self._require_unchanged(partly_taken(preview), preview)

    def _require_unchanged(self, taken: Iterable[str], preview: Fields) -> None:
        """A stage that takes part of a partly used dataset may go on where the run ended. Repeats
        cannot show that it does not, since those that come from weights change with the data."""
        used = {name: digest for name, digest in self._noted.items() if digest in self._partly_used}
        names = set().union(*(spellings(name, preview) for name in taken))
        require_same_records({name: used[name] for name in names & used.keys()}, preview)

    def _fits(self, match: Match) -> bool:
        return are_of_one_run(match, keys_of(self._request))

    def _holds_out_by_place(self) -> bool:
        return bool(self._request.get("holdout")) and self._request.get("holdout_by") == "position"

    def _recall(self, match: Match) -> None:
        """A noted dataset may have changed, unless its records are left out by their places."""
        self._resumed, self._noted = match, match.get("noted", {})
        self._partly_used.update(match.get("partly_used", ()))
        listed = {_without_team(name) for name, numbers in self._excluded.items() if numbers}
        self._digests = {
            name: digest
            for name, digest in self._noted.items()
            if self._holds_out_by_place() or _without_team(name) in listed
        } | match.get("digests", {})  # 0.4.0 saved none.

    def _begin(self, match: Match | None) -> None:
        self._fields = request = self._request
        self._match: Match | None = None
        # These choose records by their places, so a resumed run must notice a changed dataset.
        counts_places = self._holds_out_by_place() or any(
            map(request.get, ("exclude", "repeat", *AMOUNTS))
        )
        if match or counts_places or has_pattern(request):
            self.pin(match or find_match(request, self._post_checked) | {"noted": self._noted})
        elif self._noted or request.get("keep_last"):
            self.pin(plain_match(request) | {"noted": self._noted})
        self._is_new_match = not match and has_pattern(request)

    def pin(self, match: Match) -> None:
        self._fields, self._match = pinned(self._request, match), match
        self._recall(match)
        self._is_new_match = False

    def match_of(self, number: int) -> tuple[Match | None, bool]:
        """With whether this run has matched a pattern anew, and was not given its match."""
        self._first = number if self._first is None else self._first
        match, is_new = self._matched(number)
        if not match:
            return None, False
        omitted = self._omitted(number)
        known = (self._noted | self._digests).items()
        return match | {
            "noted": {
                name: digest for name, digest in known if name not in match.get("digests", {})
            },
            "partly_used": sorted(self._partly_used.union(match.get("partly_used", ()))),
            "excluded": omitted,
            "earlier": self._earlier(omitted),
        }, is_new

    def _matched(self, number: int) -> tuple[Match | None, bool]:
        return self._match, self._is_new_match

    def _preview(self, number: int) -> Fields:
        return self._post_checked(
            self._fields | {"epoch": number, "exclude": None, "dry_run": True}
        )

    def _omitted(self, number: int) -> Omitted:
        preview, omitted = self._preview(number), {}
        for name, digest in digests_in(preview).items():
            listed = spellings(name, preview) & self._excluded.keys()
            if numbers := union(*(self._excluded[each] for each in listed)):
                omitted[digest] = hash_of(numbers)
        return omitted

    def _earlier(self, omitted: Omitted) -> list[Fields]:
        """The run's other exclusions than these. It had shuffled one epoch ahead."""
        earlier, before = list(self._resumed.get("earlier", ())), self._resumed.get("excluded")
        if before not in (None, omitted):
            earlier.append({"excluded": before, "last": (self._first or 0) + 1})
        return earlier

    def outlived(self, number: int) -> list[str]:
        """The run's jobs that `keep_last` does not keep beside this epoch, and that the cluster
        does not remove, since it counts those of each mixture and list of exclusions separately."""
        if self._fields.get("keep_last") is None:
            return []
        # Jobs with earlier exclusions may have the numbers of this process's first epochs.
        lasts = [each["last"] for each in self._earlier(self._omitted(number))]
        if not self._changes_mixture and not lasts:
            return []
        if not self._knows_earlier_jobs or number - 1 <= max(lasts, default=-2):
            before = [job for job in self._listed() if job["epoch"] < number]
            self._jobs |= {job["job"]: job["epoch"] for job in before if self._is_own(job)}
            self._knows_earlier_jobs = True
        earlier = sorted({each for each in self._jobs.values() if each < number}, reverse=True)
        numbers = set(earlier[self._fields["keep_last"] - 1 :])
        outlived = [job for job, each in self._jobs.items() if each in numbers]
        self._jobs = {job: each for job, each in self._jobs.items() if each not in numbers}
        return outlived

    def spent(self, number: int) -> list[str]:
        """The jobs whose room this epoch may take, whichever process read them."""
        if self._fields.get("keep_last") is None:
            return []
        listed = self._listed()
        replaced = [x["job"] for x in listed if x["epoch"] >= number and self._is_replaced(x)]
        # What `keep_last` will remove once it commits, by the coordinator's rule `IsSucceeded`.
        succeeded, newer = [], {(number, self._fields["keep_last"])}
        for job in filter(self._is_kept, listed):
            successors = {epoch: keep for epoch, keep in sorted(newer) if epoch > job["epoch"]}
            if successors and len(successors) >= successors[max(successors)]:
                succeeded.append(job["job"])
            newer.add((job["epoch"], job["keep_last"]))
        return [*dict.fromkeys(replaced + succeeded + self.outlived(number))]

    def _listed(self) -> list[Fields]:
        """The jobs with this seed, the newest first."""
        jobs = json.loads(self._api.call(f"/v1/jobs?limit={_LISTED_MAX}"))["jobs"]
        return [job for job in jobs if job["seed"] == self._fields["seed"]]

    def _is_kept(self, job: Fields) -> bool:
        """Whether the cluster counts it as a committed epoch of this run."""
        if self._changes_mixture or job["state"] != "committed" or "keep_last" not in job:
            return False
        return self._is_like(job, [self._omitted(job["epoch"])])

    def _is_own(self, job: Fields) -> bool:
        return self._is_like(job, self._lists_for(job))

    def _is_replaced(self, job: Fields) -> bool:
        lists = self._lists_for(job)
        return self._is_like(job, lists[1:]) and not self._is_like(job, lists[:1])

    def _lists_for(self, job: Fields) -> list[Omitted]:
        """The exclusions with which this run may have submitted it. Today's come first."""
        if job.get("keep_last") != self._fields["keep_last"]:
            return []
        omitted = self._omitted(job["epoch"])
        earlier = [x["excluded"] for x in self._earlier(omitted) if job["epoch"] <= x["last"]]
        return [omitted, *earlier]

    def _is_like(self, job: Fields, lists: list[Omitted]) -> bool:
        """Whether a listed job is this run's epoch of its number, with any of these exclusions."""
        if not lists:
            return False
        preview = self._preview(job["epoch"])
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
        found = [hash_of(source.get("excluded", [])) for source in mix["sources"]]
        return any(found == [*map(each.get, preview["dataset_digests"])] for each in lists)

    def submit(self, number: int) -> str:
        """The name of the epoch's job."""
        request = self._fields_for(number) | {"epoch": number}
        if self._ids or self._digests:  # So that no job is started on the wrong dataset.
            self._post_checked(request | {"dry_run": True})
        job = str(self._post_checked(request)["job"])
        self._jobs[job] = number
        return job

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
