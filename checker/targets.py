"""Large jobs of the administrator, at which machines aim their faults.

A seed names a job. All who submit it get the same job, so each machine learns by itself how far it
has come. Only the client records what it asks.
"""

import time
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

from checker import history
from checker.patience import Patience
from checker.session import Session

DATASET = "aim"  # The records of this label do not compress.
READ_AFTER_S = 5

Status = dict[str, Any]


def is_under_way(job: Status) -> bool:
    return bool(job["progress"] > 0.3)


def _request(seed: str) -> dict[str, Any]:
    return {"datasets": [DATASET], "seed": seed, "epoch": 0, "shards": 4}


@dataclass(frozen=True)
class Targets:
    session: Session
    patience: Patience

    def prepare(self, size: int) -> None:
        self.patience.until_ok(partial(self.session.add, DATASET, 0, 1, (DATASET, size)))

    def run(self, seed: str) -> None:
        """On the client. The epoch is read once the fault has struck."""
        job = self.patience.until_answered(partial(self.session.submit, _request(seed))).job
        self.patience.until_ended(self.session, job)
        time.sleep(READ_AFTER_S)
        self.patience.until_ok(partial(self.session.cat, job))

    def _jobs(self) -> set[str]:
        events = history.load([self.session.recorder.path])
        submits = (x for x in events if x.kind == "submit" and x.team == self.session.team)
        return {event.job for event in submits if event.ok}

    def wait_for_copies(self) -> None:
        for job in self._jobs():
            self.patience.until_all_copies(self.session, job)

    def finish(self) -> None:
        self.session.note_calm()
        for job in self._jobs():
            self.patience.read_and_verify(self.session, job)
            self.patience.until_answered(partial(self.session.remove, job))
        self.patience.until_answered(partial(self.session.remove_dataset, DATASET))

    def follow(self, seed: str, until: Callable[[Status], bool] | None = None) -> Status:
        """Until the job is so, or has ended. It asks all coordinators, since one may be slow."""
        seen: list[Status] = []

        def ask(url: str) -> None:
            client = replace(self.session.client, urls=[url])
            job: Status = {}
            while not seen and not self.patience.is_over():
                if not job:
                    job = client.http("POST", "/v1/jobs", _request(seed)).json()
                elif job["state"] in history.FINAL_STATES or (until and until(job)):
                    seen.append(job)
                else:
                    path = f"/v1/jobs/{job['job']}?wait={0 if until else 1}"
                    job = client.http("GET", path).json() or job
                time.sleep(0.01)

        pool = ThreadPoolExecutor()
        wait([pool.submit(ask, url) for url in self.session.client.urls], None, FIRST_COMPLETED)
        pool.shutdown(wait=False)
        if not seen:
            raise TimeoutError(f"the job of seed {seed} was not seen to run")
        return seen[0]
