"""Submits jobs to a cluster, waits for them, and opens their epochs."""

import contextlib
import json
import os
import threading
import time
import urllib.parse
from collections.abc import Iterable, Iterator, Sequence
from concurrent import futures
from functools import partial
from typing import Any, TypedDict

from eshuf.arguments import in_order, seed_text, whole_number
from eshuf.client.phases import Mixtures, PhasedSeries
from eshuf.client.series import Series
from eshuf.client.submitting import Excluded, Recipe, as_json, post_job
from eshuf.errors import NotFoundError, QuotaError, RefusedError
from eshuf.match import Fields, Match, find_match, has_pattern, pinned, require_same_records
from eshuf.net.api import Api, Patience
from eshuf.newer_typing import Unpack
from eshuf.read.cluster_epoch import ClusterEpoch, Reshuffle, Summary
from eshuf.read.epoch import Epoch, Origin, holds_parquet, holds_tokens
from eshuf.read.prefetch import start
from eshuf.read.takedowns import differs_only_by_takedown

_POLL_SECONDS = 20
_ANSWER_SECONDS = 5

_MAKE_ROOM = (
    "If this run has had other datasets, mixtures or exclusions, keep_last removes its earlier "
    "epochs only if it gives its saved `match`, or has had one name as `run` from its start. "
    "Otherwise find them with `eshuf jobs`, and remove them with `eshuf rm`"
)


class JobOptions(TypedDict, total=False):
    shards: int
    run: str
    keep_last: int
    expire_after_seconds: int
    spare: bool
    repeat: Sequence[float | str]
    weights: Sequence[float | str]
    size: int | str
    records: int
    max_repeat: float | str
    holdout: float | str
    holdout_by: str  # "column:NAME", "content" or "position"
    only_holdout: bool
    consumed: Sequence[float | str]
    exclude: Excluded
    after: "Job | str"  # Or "JOB:POSITION".
    new_sources: bool
    several_sets: bool
    recipe: Recipe


class Job:
    def __init__(self, api: Api, name: str, origin: Origin | None = None) -> None:
        self.name = name
        self._api, self._origin = api, origin
        self._path = f"/v1/jobs/{urllib.parse.quote(name, safe='')}"

    def __repr__(self) -> str:
        return f"<eshuf job {self.name}>"

    def status(self, wait_seconds: int = 0, *, all_copies: bool = False) -> dict[str, Any]:
        """As `eshuf status --json`, as soon as `wait` would return or after `wait_seconds`."""
        path = f"{self._path}?wait={wait_seconds}&all_copies={all_copies:d}"
        return dict(json.loads(self._api.call(path, wait_seconds=wait_seconds)))

    def wait(self, timeout_seconds: float = float("inf"), *, all_copies: bool = False) -> Epoch:
        """The job's epoch, at its commit or else once all its copies exist.

        Raises RefusedError if the job failed or was cancelled, and TimeoutError after the timeout.
        """
        waiting = start(partial(self._await_commit, timeout_seconds, all_copies=all_copies))
        seconds = min(timeout_seconds + _ANSWER_SECONDS, threading.TIMEOUT_MAX)
        if not futures.wait([waiting], seconds).done:
            raise TimeoutError(f"no coordinator has said in time how job {self.name} is")
        waiting.result()
        return self._open()

    def _await_commit(
        self, timeout_seconds: float = float("inf"), *, all_copies: bool = False
    ) -> None:
        deadline = time.monotonic() + timeout_seconds
        poll_seconds = 0  # A frozen coordinator holds a poll for its whole length, so they grow.
        while True:
            seconds = round(min(poll_seconds, max(0, deadline - time.monotonic())))
            poll_seconds = min(2 * poll_seconds + 1, _POLL_SECONDS)
            status = self.status(seconds, all_copies=all_copies)
            committed = status["state"] == "committed"
            if committed and (not all_copies or status["all_copies"]):
                return
            if status["state"] in ("failed", "cancelled"):
                cause = status.get("error") or "someone asked for that"
                raise RefusedError(f"job {self.name} is {status['state']}: {cause}")
            if deadline - time.monotonic() < 0.5:
                phase = "short of copies" if committed else status["phase"]
                raise TimeoutError(f"job {self.name} is still {phase}")

    def _open(self, reshuffle: Reshuffle | None = None) -> Epoch:
        summary = Summary.parse(self._api.call(f"{self._path}/summary"))
        epoch: Epoch
        if holds_parquet(summary.unsharded):
            from eshuf.read.parquet_cluster import ParquetClusterEpoch

            epoch = ParquetClusterEpoch(summary, self._api, self._path, reshuffle)
        elif holds_tokens(summary.unsharded):
            from eshuf.read.token_cluster import TokenClusterEpoch

            epoch = TokenClusterEpoch(summary, self._api, self._path, reshuffle)
        else:
            epoch = ClusterEpoch(summary, self._api, self._path, reshuffle)
        epoch._origin = self._origin
        return epoch

    def _is_removed(self) -> bool:
        try:
            self.status()
        except NotFoundError:
            return True
        return False

    def recipe(self) -> dict[str, Any]:
        """As `eshuf recipe`: what `Client.submit` needs to make this epoch again."""
        return dict(json.loads(self._api.call(f"{self._path}/recipe")))

    def remove(self) -> None:
        """Removes the job and its epoch, as `eshuf rm` does."""
        self._api.call(self._path, method="DELETE")


class Client:
    """A cluster, by default that of ESHUF_URL and ESHUF_TOKEN.

    A call or a read that finds no coordinator or no copy goes on trying for `patience_seconds`.
    """

    def __init__(
        self, url: str | None = None, token: str | None = None, patience_seconds: float = 600
    ) -> None:
        url, token = url or os.environ.get("ESHUF_URL"), token or os.environ.get("ESHUF_TOKEN")
        if not url or not token:
            raise ValueError("set ESHUF_URL and ESHUF_TOKEN, or give a url and a token")
        self._api = Api(url, token, patience_seconds)

    def job(self, name: str) -> Job:
        return Job(self._api, name)

    def submit(
        self,
        datasets: str | Sequence[str] = (),
        *,
        seed: str | int | None = None,
        epoch: int | None = None,
        **options: Unpack[JobOptions],
    ) -> Job:
        """Starts a shuffle. The same request gives the same job, so every rank may call.

        It needs datasets and a seed, unless it has a `recipe`. The epoch is 0 by default.
        Under torch.distributed, a pattern matches the same datasets for all ranks. A read-only
        token gets the job if it exists, and is refused otherwise.
        """
        if epoch is None and not options.get("recipe"):
            epoch = 0
        fields = as_json({"datasets": datasets, "seed": seed, "epoch": epoch, **options})
        return self._submit(fields, None)

    def _submit(self, fields: Fields, given: Match | None) -> Job:
        match = given or (find_match(fields, self._preview) if has_pattern(fields) else None)
        if given:
            preview = self._post_job(pinned(fields, given) | {"dry_run": True})
            require_same_records(given.get("digests", {}), preview)
        reopen = partial(self._submit_again, fields)
        origin = Origin(fields["datasets"], match, not given, reopen) if match else None
        return Job(self._api, self._post_job(pinned(fields, match))["job"], origin)

    def _preview(self, fields: Fields) -> Fields:
        """Once the job of `after` is gone, only the pinned request finds its successor."""
        try:
            return self._post_job(fields)
        except NotFoundError:
            if not fields.get("after"):
                raise
        return self._post_job(fields | {"after": None, "new_sources": None})

    def _submit_again(self, fields: Fields, match: Match) -> Epoch:
        return self._submit(fields, match).wait()

    def dry_run(
        self,
        datasets: str | Sequence[str] = (),
        *,
        seed: str | int = "any",
        epoch: int = 0,
        **options: Unpack[JobOptions],
    ) -> dict[str, Any]:
        """What an epoch would hold of each source, as `eshuf submit --dry-run --json` says."""
        order = {} if options.get("recipe") else {"seed": seed, "epoch": epoch}
        return self._post_job(as_json({"datasets": datasets, "dry_run": True, **order, **options}))

    def _post_job(self, fields: Fields) -> Fields:
        return post_job(self._api, fields)

    def epochs(
        self,
        datasets: str | Sequence[str],
        numbers: Iterable[int],
        *,
        seed: str | int,
        match: Match | None = None,
        mixture: Mixtures | None = None,
        **options: Unpack[JobOptions],
    ) -> Iterator[Epoch]:
        """Yields the epochs with these numbers. While one is in use, the next is shuffled.

        A pattern is matched once, and alike for all ranks of torch.distributed. A resumed run
        gives its saved `Epoch.match` instead. Raises RefusedError if a dataset is replaced by
        another of the same name.

        `mixture` gives the `Mixture` of each epoch from 0 on, as a list or as a function of the
        epoch's number. Each epoch then goes on in each source where those before it ended. An
        entry counts as it is when its epoch is due, and a `match` keeps those of the run's past.
        """
        if options.get("keep_last", 2) < 2:
            raise ValueError("keep_last must be 2 or more, or the epoch in use would be removed")
        fields = as_json({"datasets": datasets, "seed": seed_text(seed), **options})
        upcoming = (whole_number(x, "an epoch's number") for x in in_order(numbers, "numbers"))
        if (number := next(upcoming, None)) is None:
            return
        end = numbers[-1] if isinstance(numbers, Sequence) else None
        if mixture is None:
            series = Series(self._post_job, fields, match, number, end)
        else:
            series = PhasedSeries(self._post_job, fields, match, number, end, mixture)
        last: Job | None = None
        while number is not None:
            job, epoch = self._open_in_series(series, number)
            self._remove_all(series.replaced_by(number))  # The next may need their room at once.
            if (number := next(upcoming, None)) is not None:
                # It is asked for again when it is due. Until then, `mixture` may have no answer.
                with contextlib.suppress(Exception):
                    # If the last epoch was shuffled again, it counts as later than this one, which
                    # the next would then push out, and so on for ever.
                    if not ("keep_last" in options and last and last._is_removed()):
                        series.submit(number)
                        if epoch.match:  # A resume must know of this job, if it is a wrong guess.
                            epoch.match["inputs"] = series.inputs
            last = job
            yield epoch

    def _open_in_series(self, series: Series, number: int) -> tuple[Job, Epoch]:
        """The job may expire at any time, or another run with the same name may push it out."""
        reopen = partial(self._open_with_match, series, number)
        match, is_new = series.match_of(number)
        next_stage = partial(self._open_as_next_stage, series, number)
        calls = partial(series.growth, number), self._before_takedown, next_stage
        while True:
            name = self._submit_within_quota(series, number)
            match = match and match | {"inputs": series.inputs}
            origin = Origin(series.names, match, is_new, reopen, series.given, *calls)
            job = Job(self._api, name, origin)
            with contextlib.suppress(NotFoundError):
                job._await_commit()
                return job, job._open(partial(self._reshuffle, series, number))

    def _before_takedown(self, status: Fields) -> Iterator[Epoch]:
        wanted = {"team": status["team"], "dataset": status["dataset_ids"][0], "state": "committed"}
        query = urllib.parse.urlencode(wanted | {"limit": 2**32})
        for listed in json.loads(self._api.call(f"/v1/jobs?{query}"))["jobs"]:
            if (listed["seed"], listed["epoch"]) == (status["seed"], status["epoch"]):
                with contextlib.suppress(NotFoundError):
                    if differs_only_by_takedown((job := self.job(listed["job"])).status(), status):
                        yield job._open()

    def _open_with_match(self, series: Series, number: int, match: Match) -> Epoch:
        series.resume(match, number)
        return self._open_in_series(series, number)[1]

    def _open_as_next_stage(self, series: Series, number: int, match: Match) -> Epoch:
        series.go_on_after(match)
        return self._open_in_series(series, number)[1]

    def _reshuffle(self, series: Series, number: int, digest: str) -> str:
        job, epoch = self._open_in_series(series, number)
        if epoch.digest != digest:
            raise RefusedError(
                f"epoch {epoch.number} was removed, and job {job.name}, which shuffled it again, "
                "has another manifest"
            )
        return job._path

    def _submit_within_quota(self, series: Series, number: int) -> str:
        """Removes the spent jobs only if their room is needed, and then waits for room."""
        with contextlib.suppress(QuotaError):
            return series.submit(number)
        spent = series.replaced_by(number, with_twins=True)
        for _ in Patience(self._api.patience_seconds).attempts():
            with contextlib.suppress(QuotaError):
                return series.submit(number)
            self._remove_all(spent)
        try:
            return series.submit(number)
        except QuotaError as error:
            error.args = (f"{error}. {_MAKE_ROOM}",)
            raise

    def _remove_all(self, jobs: list[str]) -> None:
        while jobs:
            with contextlib.suppress(RefusedError):  # Another rank was first.
                self.job(jobs.pop()).remove()
