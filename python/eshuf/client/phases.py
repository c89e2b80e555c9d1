"""The requests of a run in which each epoch has a mixture of its own."""

import contextlib
import json
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple, TypeAlias, TypedDict

from eshuf.arguments import dataset_names
from eshuf.client.series import Series
from eshuf.client.submitting import as_json, name_and_digest, union
from eshuf.errors import NotFoundError, RefusedError
from eshuf.match import (
    Fields,
    Match,
    agreed,
    digests_in,
    is_pattern,
    partly_taken,
    request_key,
    require_own,
    require_same_records,
)

_FORESEEN_MAX = 10_000  # Epochs, for a function that has no last one.


class Mixture(TypedDict, total=False):
    """What one epoch takes. These replace the arguments of `Client.epochs` of the same names."""

    datasets: str | Sequence[str]
    repeat: Sequence[float | str]
    weights: Sequence[float | str]
    size: int | str
    records: int
    max_repeat: float | str
    new_sources: bool


Mixtures: TypeAlias = Callable[[int], Mixture] | Sequence[Mixture] | Mapping[int, Mixture]


class _Plan(NamedTuple):
    """Of one epoch. Its `match` covers those before it too."""

    fields: Fields  # Without exclusions.
    preview: Fields
    match: Match


_BEFORE_THE_FIRST = _Plan({}, {"consumed_after": {}}, {"patterns": {}, "digests": {}})


class PhasedSeries(Series):
    """An epoch's request depends on no job, so all ranks and any resumed run agree.

    The cluster's dry run of each epoch says where the next one starts. An epoch is planned and
    shuffled ahead on a guess, and its mixture is asked for again when it is due. A match keeps the
    mixtures of the epochs that have been due, each under the number of the first that has it.
    """

    _changes_mixture = True

    def __init__(
        self,
        post: Callable[[Fields], Fields],
        fields: Fields,
        match: Match | None,
        first: int,
        last: int | None,
        mixtures: Mixtures,
    ) -> None:
        self._mixtures = mixtures
        self._phases: list[Fields] = []  # For the epochs from 0 on. So is the next.
        self._plans: list[_Plan] = []
        self._settled = 0  # Later phases are guesses.
        self._sizes: dict[str, Fields] = {}  # The dry runs for `growth`, by their mixtures.
        self._given: dict[str, list[str]] = {}  # By pattern. So is the next.
        self._found: dict[str, list[str]] = {}
        self._awaited: set[str] = set()  # Excluded names that a later epoch has.
        self._name: str | None = None
        self._must_have_matched = False
        self._has_looked_ahead = False
        super().__init__(post, fields, match, first, last)

    def __getstate__(self) -> Fields:
        """A loader's worker submits only epochs that are planned, and cannot pickle a lambda."""
        return self.__dict__ | {"_mixtures": self._phases.__getitem__}

    @property
    def _stage(self) -> str:
        return request_key(self._request | {"mixture": True})

    def _fits(self, match: Match) -> bool:
        return bool(match["request"] == self._stage)

    def _begin(self, match: Match | None) -> None:
        self._fields = self._request
        if match:
            self.pin(match)
            self._must_have_matched = True

    def _patterns_found(self) -> dict[str, list[str]]:
        return self._found

    def _has_new_sources(self, number: int) -> bool:
        return bool((self._fields | self._phase(number)).get("new_sources"))

    def _check_continued(self) -> None:
        """The mixtures say what it goes on in, so `_plan_next` checks that."""

    def pin(self, match: Match) -> None:
        require_own(self._fits(match))
        self._given, self._plans, self._phases = match["patterns"], [], []
        self._name = match.get("name")
        self._recall(match)
        last = match.get("epoch", -1)  # Earlier releases saved no mixtures.
        for number in range(last + 1 if last <= self._first else self._first):
            self._phases.append(match["mixtures"].get(str(number), (self._phases or [{}])[-1]))
        self._settled = len(self._phases)

    def _settle(self, number: int) -> None:
        """Drops the guesses from the first one on that is not its epoch's mixture any more."""
        for each in range(self._settled, min(number + 1, len(self._phases))):
            if (phase := self._ask(each)) != self._phases[each]:
                self._phases[each:], self._plans[each:] = [phase], []
                break

    def growth(self, number: int, later: int, unit: str) -> float:
        with contextlib.suppress(Exception):  # Its mixture or its datasets may not exist yet.
            if (phase := self._ask(later)) != self._phases[number]:
                return self._size_of(phase, unit) / self._size_of(self._phases[number], unit)
        return 1

    def _size_of(self, phase: Fields, unit: str) -> float:
        """It matches no pattern for the run, and notes no dataset."""
        if (key := json.dumps(phase)) not in self._sizes:
            request = self._fields | phase | {"new_sources": None, "keep_last": None}
            known = {"matches": self._kept | self._found | self._given, "dry_run": True}
            self._sizes[key] = self._post(request | known)
        return float(self._sizes[key][unit])

    def _matched(self, number: int) -> tuple[Match, bool]:
        self._settle(number)
        match = self._plan_of(number).match
        self._settled = max(self._settled, number + 1)
        if self._holds_out_by_place():
            for name in self._foreseen_names():
                self._note(name)
            if not callable(self._mixtures) and not self._has_looked_ahead:
                self._refuse_disguised_from(number + 1, match["digests"])
                self._has_looked_ahead = True
        match = match | {"name": self._default_name()}
        return match, not match["patterns"].keys() <= self._given.keys()

    def _note(self, name: str) -> str | None:
        """The run must not take other records under this name than it has now, if it has any.

        Returns their digest.
        """
        if name not in self._digests:
            with contextlib.suppress(NotFoundError):
                found = digests_in(self._post(self._preview_as_matched(name)))
                self._digests = found | self._digests
        return self._digests.get(name)

    def _foreseen_names(self) -> set[str]:
        """A function is not asked ahead, since its answer may depend on how the run goes."""
        known: Iterable[Mapping[str, Any]] = self._phases
        if not callable(given := self._mixtures):
            known = given.values() if isinstance(given, Mapping) else given
        named = (x["datasets"] for x in known if isinstance(x, Mapping) and "datasets" in x)
        return set(self.names).union(*map(dataset_names, named))

    def _preview(self, number: int) -> Fields:
        return self._plan_of(number).preview

    def _note_datasets(self, number: int) -> Fields:
        self._excluded_by_digest(plan := self._plan_of(number))
        return plan.preview

    def _request_for(self, number: int) -> Fields:
        """Without a match, the mixtures say which epoch the run goes on from."""
        if number and not self.inputs and self._fields.get("keep_last"):
            before = self._fields_for(number - 1) | {"epoch": number - 1, "dry_run": True}
            self._note_inputs([self._post(before)["input"]])
        return super()._request_for(number)

    def _fields_for(self, number: int) -> Fields:
        plan = self._plan_of(number)
        fields = plan.fields | {"exclude": self._excluded_from(plan), "run": self._run_name()}
        if fields.get("keep_last"):
            fields["changes_mixture"] = True
        return fields | {"consumed": None} if number == 0 and self._begins_run else fields

    def _run_name(self) -> str:
        return str(self._fields.get("run") or self._default_name())

    def _default_name(self) -> str:
        """It follows from the mixtures that are known as the run begins, which of a function is
        only the first. The match keeps it, since they may change."""
        if self._name is None:
            named = {"request": self._stage, "first": request_key(self._phase(0))}
            if not self.given or not self._fits(self.given):  # Earlier releases saved no name.
                named |= self._listed_changes()
            self._name = f"auto:{request_key(named)[:16]}"
        return self._name

    def _listed_changes(self) -> dict[str, str]:
        """A hash of each listed mixture that differs from the one before, by its epoch."""
        keys = []
        with contextlib.suppress(TypeError, ValueError):  # The rest may not be decided yet.
            for number in range(0 if callable(self._mixtures) else len(self._mixtures)):
                keys.append(request_key(self._ask(number)))
        return {str(n): key for n, key in enumerate(keys) if n and key != keys[n - 1]}

    def _plan_of(self, number: int) -> _Plan:
        while len(self._plans) <= max(number, 0):
            self._plans.append(self._plan_next(is_past=len(self._plans) < number))
        self._must_have_matched = False
        return self._plans[max(number, 0)]

    def _plan_next(self, *, is_past: bool) -> _Plan:
        last = self._plans[-1] if self._plans else _BEFORE_THE_FIRST
        consumed = last.preview["consumed_after"]
        phase = self._phase(number := len(self._plans))
        fields = self._fields | phase | {"consumed": consumed}
        fields.pop("new_sources", None)
        patterns = list(filter(is_pattern, fields["datasets"]))
        if is_past and self._must_have_matched and not self._given.keys() >= set(patterns):
            raise ValueError(
                f"the match does not say what the patterns of epoch {len(self._plans)} stood for. "
                "Give that of the last epoch that the run has read"
            )
        if matches := {pattern: self._names_for(pattern, is_past=is_past) for pattern in patterns}:
            fields["matches"] = matches
        preview = self._post_checked(fields | {"keep_last": None, "dry_run": True})
        if is_past:  # An earlier stage may have read it, and later epochs go on after that.
            require_same_records(self._noted, preview)
        self._refuse_disguised(number, phase, last.match["digests"], digests_in(preview))
        parts = partly_taken(preview)
        self._require_unchanged((name for name in parts if parts[name] not in consumed), preview)
        partly_used = {*last.match.get("partly_used", ()), *parts.values()}
        is_new = not number or phase != self._phases[number - 1]
        match = {
            "mixtures": last.match.get("mixtures", {}) | ({str(number): phase} if is_new else {}),
            "request": self._stage,
            "patterns": last.match["patterns"] | matches,
            "digests": last.match["digests"] | digests_in(preview),
            "partly_used": sorted(partly_used),
        }
        return _Plan(fields, preview, match)

    def _refuse_disguised_from(self, first: int, earlier: dict[str, str]) -> None:
        """So that a run does not stop halfway, this checks the later mixtures of a list as far as
        their datasets are known."""
        for number in range(first, _FORESEEN_MAX):
            try:
                phase = self._ask(number)
            except ValueError:
                return
            names = phase.get("datasets", self.names)
            if not self._digests.keys() >= set(names):
                return
            now = {name: self._digests[name] for name in names}
            self._refuse_disguised(number, phase, earlier, now)
            earlier = earlier | now

    def _refuse_disguised(
        self, number: int, phase: Fields, earlier: dict[str, str], now: dict[str, str]
    ) -> None:
        """Only the user can tell a new dataset from a changed copy of one that is left out."""
        known, present = set(earlier.values()), set(now.values())
        unknown = [name for name, digest in now.items() if digest not in known]
        if not unknown or known <= present or (self._fields | phase).get("new_sources"):
            return
        was_due = number < self._settled  # Its holdout has been read, and its phase is the match's.
        holds_out = self._holds_out_by_place() and not was_due
        at_stake = (
            known if holds_out else set(map(self._note, self._names_with_exclusions()))
        ) - present
        missing = [name for name, digest in earlier.items() if digest in at_stake]
        if not missing or (was_due and self._ask(number).get("new_sources")):
            return
        raise RefusedError(
            f"epoch {number} leaves out {', '.join(missing)[:500]}, of which records are "
            f"{'held out by position' if holds_out else 'excluded'}. Those would come if a changed "
            f"copy is among its new datasets: {', '.join(unknown)[:500]}. If they are other data, "
            'or you exclude records by their new numbers, add `"new_sources": True` to that '
            "epoch's mixture"
        )

    def _phase(self, number: int) -> Fields:
        if number == len(self._phases):
            self._phases.append(self._ask(number))
        return self._phases[number]

    def _ask(self, number: int) -> Fields:
        try:
            mixture = self._mixture_of(number)
        except LookupError as error:
            raise ValueError(
                f"`mixture` has none for epoch {number}. It needs one for each epoch from 0 on"
            ) from error
        return _checked(mixture)

    def _names_for(self, pattern: str, *, is_past: bool) -> list[str]:
        """In the past, it stood for those of an earlier stage's datasets that it matches."""
        if pattern in self._given:
            return list(self._given[pattern])
        if pattern in self._kept:
            return list(self._kept[pattern])
        if pattern not in self._found:
            names = self._post(_preview_of(pattern))["datasets"]
            names = [name for name in names if is_past and name in self._noted] or names
            self._found[pattern] = agreed(f"{self._stage} {self._call} {pattern}", names)
        return self._found[pattern]

    def _excluded_from(self, plan: _Plan) -> dict[str, list[int]]:
        """Exclusions go by the records, however an epoch names their dataset."""
        lists, digests = self._excluded_by_digest(plan), digests_in(plan.preview).items()
        return {name: lists[digest] for name, digest in digests if digest in lists}

    def _excluded_by_digest(self, plan: _Plan) -> dict[str, list[int]]:
        by_digest: dict[str | None, list[list[int]]] = {}
        for source, numbers in self._excluded.items():
            name, listed = name_and_digest(source)
            digest = None if is_pattern(name) else self._note(name)
            if listed and digest and listed != digest:
                raise RefusedError(
                    f"the exclusions of {source} count other records than {name} has now, whose "
                    f"digest is {digest}, so they would hit the wrong ones. Put the earlier data "
                    "back. Or remove those lines, and locate the records again in an epoch of the "
                    f"present {name}"
                )
            if digest not in plan.match["digests"].values() and not self._may_come(name):
                raise RefusedError(
                    f"records of {name[:200]!r} are to be excluded, but that is none of the run's "
                    "datasets"
                )
            by_digest.setdefault(digest, []).append(numbers)
        return {digest: union(*lists) for digest, lists in by_digest.items() if digest}

    def _may_come(self, name: str) -> bool:
        """Whether `datasets` or any epoch has this dataset's records, or else its very name."""
        if name not in self._awaited and any(self._has(each, name) for each in self._all_names()):
            self._awaited.add(name)
        return name in self._awaited

    def _has(self, named: str, name: str) -> bool:
        if name not in self._digests:
            return named == name and not is_pattern(name)
        with contextlib.suppress(NotFoundError):
            preview = self._post(self._preview_as_matched(named))
            return self._digests[name] in preview["dataset_digests"]
        return False

    def _preview_as_matched(self, name: str) -> Fields:
        return _preview_of(name) | {"matches": self._kept | self._found | self._given}

    def _all_names(self) -> Iterator[str]:
        yield from (seen := set(self.names))
        for number in range(_FORESEEN_MAX):
            try:
                names = set(_checked(self._mixture_of(number)).get("datasets", ()))
            except LookupError:
                return
            yield from names - seen
            seen |= names

    def _mixture_of(self, number: int) -> Mixture:
        return self._mixtures(number) if callable(self._mixtures) else self._mixtures[number]


def _preview_of(name: str) -> Fields:
    return {"datasets": [name], "seed": "any", "several_sets": True, "dry_run": True}


def _checked(mixture: Mixture) -> Fields:
    if not isinstance(mixture, Mapping):
        raise ValueError(f"each entry of `mixture` must be a dict, not {mixture!r:.100}")
    if unknown := mixture.keys() - Mixture.__optional_keys__:
        raise ValueError(f"`mixture` cannot set {', '.join(sorted(unknown))}")
    return as_json(mixture)
