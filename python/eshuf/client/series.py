"""The requests for the epochs of one training run."""

import fnmatch
from collections.abc import Callable, Iterable

from eshuf.client.submitting import name_and_digest
from eshuf.client.takings import Takings
from eshuf.errors import RefusedError
from eshuf.match import (
    AMOUNTS,
    Fields,
    Match,
    digests_in,
    find_match,
    has_pattern,
    is_of_names,
    is_own,
    is_pattern,
    keys_of,
    partly_taken,
    patterns_in,
    pinned,
    plain_match,
    require_same_records,
    spellings,
)

_INPUTS_KEPT = 32  # The cluster follows a run from each of its jobs to the next.


def _without_team(name: str) -> str:
    return name.rpartition("/")[2]


class Series:
    """`post` sends the fields of POST /v1/jobs, and `fields` are those that all epochs share.

    `first` is the number of the epoch that this process begins with, and `last`, if known, of the
    one that it ends with. They tell one rank's look at an epoch from the run of all ranks.
    """

    _changes_mixture = False

    def __init__(
        self,
        post: Callable[[Fields], Fields],
        fields: Fields,
        match: Match | None,
        first: int,
        last: int | None,
    ) -> None:
        if any(fields.get(name) for name in ("consumed", "after", "recipe")):
            raise ValueError(
                "with `consumed`, `after` or `recipe`, every epoch would start at the same place. "
                "Give `mixture` instead, or call `submit` for each epoch"
            )
        self._post, self._first, self.given = post, first, match
        self._call = f"epochs {first} to {last}"
        self._begins_run = first == 0 and not match
        self._request = fields | {"exclude": None} if self._changes_mixture else fields
        self._excluded: dict[str, list[int]] = fields.get("exclude") or {}
        self.names: list[str] = fields["datasets"]
        self._patterns = [*filter(is_pattern, self.names)]
        self._match: Match | None = None
        self._ids: dict[str, str] = {}
        self._digests: dict[str, str] = {}  # Of the datasets that must stay as they are.
        self._noted: dict[str, str] = {}  # Of those that the run has seen before this process.
        self._partly_used: set[str] = set()  # Digests, from every match that it was given.
        self.inputs: list[str] = []  # Of the run's jobs, which `keep_last` counts together.
        self._takings = Takings(self._stage, fields["seed"], match)
        self._kept = patterns_in(match or {})  # The names that those patterns must stand for.
        if match and self._is_of_earlier_stage(match):
            self.go_on_after(match)
        else:
            self._begin(match)

    def go_on_after(self, match: Match) -> None:
        """Takes the match of the run's earlier stage, whose patterns keep what they matched."""
        self._kept = patterns_in(match)
        for pattern, names in self._patterns_found().items():
            if {*names} != {*self._kept.get(pattern, names)}:
                raise RefusedError(
                    f"{pattern} stood for other datasets in the checkpoint, which is of other "
                    "arguments. Give the earlier arguments, or name the datasets. If you mean to "
                    "take what it matches now, give `match={}`"
                )
        self._takings = Takings(self._stage, self._request["seed"], match)
        noted, own = match.get("noted", {}) | match.get("digests", {}), self._digests
        self._recall({"noted": noted, "partly_used": match.get("partly_used", ())})
        matched = {name for each in self.names for name in self._kept.get(each, ())}
        self._digests = own | self._digests | {name: noted[name] for name in matched & noted.keys()}
        if not self._match:
            self._begin(None)
        self._check_continued()

    def _patterns_found(self) -> dict[str, list[str]]:
        return patterns_in((self._match or {}) | {"asked": self._patterns})

    @property
    def _stage(self) -> str:
        """A hash of what decides how this series' epochs go on from each other."""
        return str(keys_of(self._request)["run"])

    def _is_of_earlier_stage(self, match: Match) -> bool:
        """A bookmark also gives its match to a run's next stage, which has other datasets or
        amounts. One that asks for the match's own epoch by the same pattern is a mistake. Matches
        of earlier releases do not say what their patterns were, so those could not be kept."""
        if self._fits(match):
            return False
        if is_of_names(match) or ("asked" in match and match["epoch"] != self._first):
            return True
        matched = [*map(_without_team, match.get("digests") or match["fields"]["datasets"])]
        patterns = map(_without_team, self._patterns)
        return not any(fnmatch.filter(matched, pattern) for pattern in patterns)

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
        return is_own(match, self._request)

    def _holds_out_by_place(self) -> bool:
        return bool(self._request.get("holdout")) and self._request.get("holdout_by") == "position"

    def _names_with_exclusions(self) -> list[str]:
        return [name_and_digest(source)[0] for source, numbers in self._excluded.items() if numbers]

    def _recall(self, match: Match) -> None:
        """A noted dataset may have changed, unless its records are left out by their places."""
        self._noted = match.get("noted", {})
        self._note_inputs(match.get("inputs", ()))
        self._partly_used.update(match.get("partly_used", ()))
        listed = set(map(_without_team, self._names_with_exclusions()))
        self._digests = {
            name: digest
            for name, digest in self._noted.items()
            if self._holds_out_by_place() or _without_team(name) in listed
        } | match.get("digests", {})  # 0.4.0 saved none.

    def _note_inputs(self, inputs: Iterable[str]) -> None:
        new = [each for each in inputs if each not in self.inputs]
        self.inputs = [*self.inputs, *new][-_INPUTS_KEPT:]

    def _begin(self, match: Match | None) -> None:
        self._fields = request = self._request
        # These choose records by their places, so a resumed run must notice a changed dataset.
        counts_places = self._holds_out_by_place() or any(
            map(request.get, ("exclude", "repeat", *AMOUNTS))
        )
        if match or counts_places or has_pattern(request):
            own = match or find_match(request, self._preview_first, self._call)
            self.pin(own if match else own | {"noted": self._noted})
        elif self._noted or request.get("keep_last") or request.get("holdout"):
            self.pin(plain_match(request) | {"noted": self._noted})
        self._is_new_match = not match and has_pattern(request)

    def resume(self, match: Match, number: int) -> None:
        """Takes a checkpoint's match after all, at the epoch with this number."""
        self._first, self.given = number, match
        self._takings = Takings(self._stage, self._request["seed"], match)
        self._kept = patterns_in(match)
        self.pin(match)

    def pin(self, match: Match) -> None:
        self._fields, self._match = pinned(self._request, match), match
        self._recall(match)
        self._is_new_match = False

    def match_of(self, number: int) -> tuple[Match | None, bool]:
        """With whether this run has matched a pattern anew, and was not given its match."""
        match, is_new = self._matched(number)
        if not match:
            return None, False
        preview = self._note_datasets(number)
        known = (self._noted | self._digests).items()
        own = match["patterns"] if self._changes_mixture else self._patterns
        return match | {
            "epoch": number,
            "asked": self._patterns,
            "earlier_patterns": {each: self._kept[each] for each in self._kept if each not in own},
            "taken": self._takings.add(number, preview, are_new=self._has_new_sources(number)),
            "noted": {
                name: digest for name, digest in known if name not in match.get("digests", {})
            },
            "partly_used": sorted(self._partly_used.union(match.get("partly_used", ()))),
        }, is_new

    def _has_new_sources(self, number: int) -> bool:
        return bool(self._request.get("new_sources"))

    def growth(self, number: int, later: int, unit: str) -> float:
        """As `Epoch.growth`, from the epoch with the first number."""
        return 1

    def _matched(self, number: int) -> tuple[Match | None, bool]:
        return self._match, self._is_new_match

    def _preview_first(self, fields: Fields) -> Fields:
        """Only a run's first epoch is refused if its exclusions upset its weights."""
        later = {"exclude": None, "matches": self._kept}
        return self._post_checked(fields if self._begins_run else fields | later)

    def _preview(self, number: int) -> Fields:
        return self._post_checked(
            self._fields | {"epoch": number, "exclude": None, "keep_last": None, "dry_run": True}
        )

    def _note_datasets(self, number: int) -> Fields:
        """Learns the digests that a match of this epoch must have. Returns its dry run."""
        return self._preview(number)

    def replaced_by(self, number: int, *, with_twins: bool = False) -> list[str]:
        """The jobs that `keep_last` removes once this epoch has committed, as the cluster says.

        Its twins are the run's jobs of the same number, with other exclusions or amounts.
        """
        if self._fields.get("keep_last") is None:
            return []
        preview = self._post_checked(self._request_for(number) | {"dry_run": True})
        return [*preview["replaces"], *(preview["twins"] if with_twins else ())]

    def submit(self, number: int) -> str:
        """The name of the epoch's job."""
        request = self._request_for(number)
        if self._ids or self._digests:  # So that no job is started on the wrong dataset.
            self._post_checked(request | {"dry_run": True})
        job = self._post_checked(request)
        self._note_inputs([job["input"]] if "input" in job else [])
        return str(job["job"])

    def _request_for(self, number: int) -> Fields:
        continued = {"continues": self.inputs} if self.inputs else {}
        return self._fields_for(number) | {"epoch": number} | continued

    def _fields_for(self, number: int) -> Fields:
        return self._fields

    def _post_checked(self, fields: Fields) -> Fields:
        answer = self._post(fields | {"new_sources": None})  # The cluster takes it with `after`.
        for name, found in zip(answer["datasets"], answer.get("dataset_ids", []), strict=False):
            if self._ids.setdefault(name, found) != found:
                raise RefusedError(
                    f"dataset {name} was replaced during this run: it had the id "
                    f"{self._ids[name]}, and the one with that name now has {found}"
                )
        require_same_records(self._digests, answer)
        self._digests |= digests_in(answer)
        return answer
